package io.twoshape.postgres.ddl;

import com.google.common.collect.Maps;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.replication.StandbyObserver;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Shard;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Runs a file on one shard. Each transaction records the file's progress, so a repeat continues
 * after the last commit. The methods throw {@link DatabaseException} or {@link DdlFileException}.
 */
public final class DdlRunner implements AutoCloseable {
  /** The indexes of the statements that ran under one lock. */
  private record Execution(int startIndex, int endIndex) {}

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(30);

  private static final String IS_OPEN =
      """
      SELECT is_serving AND is_open AND twoshape.was_timeline_confirmed() FROM twoshape.control, twoshape.fence
      """;

  private final Shard shard;
  private final Supplier<Epoch> epochs;
  private final DdlFile file;
  private final DdlOptions options;
  private final Map<Site, SqlSession> sessions;

  /** {@code epochs} returns the current epoch. */
  public DdlRunner(Shard shard, Supplier<Epoch> epochs, DdlFile file, DdlOptions options) {
    this.shard = shard;
    this.epochs = epochs;
    this.file = file;
    this.options = options;
    sessions =
        Maps.toMap(
            shard.listSites(),
            site -> new SqlSession(shard.getUrl(site), DdlSession.APPLICATION_NAME, QUERY_TIMEOUT));
  }

  /** Runs the statements that have not run at the primary yet, and returns their number. */
  public int runFile() throws InterruptedException {
    Execution first = executeFile();
    int endIndex = first.endIndex();
    while (endIndex < file.getStatementCount()) {
      endIndex = executeFile().endIndex();
    }
    return endIndex - first.startIndex();
  }

  private Execution executeFile() throws InterruptedException {
    Wait wait = new Wait(options);
    while (true) {
      Epoch epoch = epochs.get();
      Site site = epoch.primarySite();
      requireSchema(epoch);
      try (DdlSession session =
          new DdlSession(shard.getUrl(site), options, file.listCustomSettings())) {
        session.requireValidSyntax(file.getStatements());
        Optional<String> obstacle = lockPrimary(site, session);
        while (obstacle.isPresent() && getSession(site).queryBoolean(IS_OPEN)) {
          wait.delayAttempt(obstacle.get(), POLL_INTERVAL);
          obstacle = lockPrimary(site, session);
        }
        if (obstacle.isEmpty()) {
          FileProgress progress = FileProgress.readProgress(getSession(site), file);
          int endIndex =
              new FileExecution(session, createObserver(site), file, options).runFrom(progress);
          // The server would release the lock only once it has noticed the closed connection.
          session.unlock();
          return new Execution(progress.statementCount(), endIndex);
        }
        wait.delayAttempt(obstacle.get(), POLL_INTERVAL);
      }
    }
  }

  /** Waits until any standby has the file's changes, and the rows of its new tables. */
  public void awaitStandby() throws InterruptedException {
    Wait wait = new Wait(options);
    StandbyObserver observer = createObserver(epochs.get().primarySite());
    for (Optional<String> work = observer.findUnfinishedWork();
        work.isPresent();
        work = observer.findUnfinishedWork()) {
      wait.delayAttempt(work.get(), POLL_INTERVAL);
    }
  }

  @Override
  public void close() {
    sessions.values().forEach(SqlSession::close);
  }

  /** The driver creates its schema with the first migration, and the progress needs it earlier. */
  private void requireSchema(Epoch epoch) {
    SqlSession primary = getSession(epoch.primarySite());
    String identity = shard.formatIdentity(epoch.primarySite());
    if (DriverSchema.readControlRow(primary, identity).isPresent()) {
      return;
    }
    if (!epoch.tables().isEmpty()) {
      throw new DatabaseException("the database has no schema twoshape; see 'migrate status'");
    }
    primary.execute(DriverSchema.formatCreation(identity, 0, epoch.number(), true));
  }

  /** Takes the lock, or returns why the file cannot run now. */
  private Optional<String> lockPrimary(Site site, DdlSession session) {
    // The driver needs the lock to remove most obstacles, and a seal that cannot get it aborts.
    Optional<String> obstacle = findObstacle(site);
    if (obstacle.isPresent()) {
      return obstacle;
    }
    if (!session.tryLock()) {
      return Optional.of("another 'twoshape ddl' is running, or the driver is adding a table");
    }
    obstacle = findObstacle(site);
    if (obstacle.isPresent()) {
      session.unlock();
    }
    return obstacle;
  }

  private Optional<String> findObstacle(Site site) {
    if (!getSession(site).queryBoolean(IS_OPEN)) {
      return Optional.of("site " + site + " is not open, as during a cutover");
    }
    FileProgress progress = FileProgress.readProgress(getSession(site), file);
    // The stream may be waiting for the rest of an interrupted statement.
    return progress.statementCount() == file.getStatementCount()
            || progress.pendingObjects() != null
        ? Optional.empty()
        : createObserver(site).findUnsettledTable();
  }

  /** A topology with one site never has a copy, so the second session is then unused. */
  private StandbyObserver createObserver(Site site) {
    return new StandbyObserver(
        shard,
        site.getOther(),
        getSession(site),
        sessions.getOrDefault(site.getOther(), getSession(site)));
  }

  private SqlSession getSession(Site site) {
    return Objects.requireNonNull(sessions.get(site));
  }
}
