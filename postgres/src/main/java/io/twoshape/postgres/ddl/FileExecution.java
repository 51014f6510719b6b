package io.twoshape.postgres.ddl;

import io.twoshape.postgres.ddl.DdlSession.ConcurrentChange;
import io.twoshape.postgres.replication.DdlLock;
import io.twoshape.postgres.replication.StandbyObserver;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.ServerDefaults;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Runs a file's transactions in a session that has the lock of {@link DdlLock}. */
final class FileExecution {
  /** How an attempt of a transaction has ended. */
  private enum Outcome {
    COMMITTED,
    LOCK_TIMEOUT,
    CONFLICT
  }

  private static final String LOCK_NOT_AVAILABLE = "55P03";
  private static final String NEEDS_NO_TRANSACTION = "25001";
  private static final String ENDS_TRANSACTION = "2D000";

  /** Clients then wait for at most a fifth of the time. */
  private static final int RETRY_DELAY_FACTOR = 4;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final DdlSession session;
  private final StandbyObserver observer;
  private final DdlFile file;
  private final DdlOptions options;
  private int line;

  /** The objects before the statement that is running outside a transaction, or was interrupted. */
  private @Nullable String pendingObjects;

  FileExecution(DdlSession session, StandbyObserver observer, DdlFile file, DdlOptions options) {
    this.session = session;
    this.observer = observer;
    this.file = file;
    this.options = options;
  }

  /**
   * Returns the number of statements that have now run. It stops after an interrupted statement,
   * because the caller has not checked the standby's tables for the others.
   */
  int runFrom(FileProgress progress) throws InterruptedException {
    List<DdlFile.Transaction> transactions = file.listTransactions(progress.statementCount());
    if (transactions.isEmpty()) {
      return progress.statementCount();
    }
    if (progress.pendingObjects() != null) {
      transactions = transactions.subList(0, 1);
    }
    session.applySettings(
        List.of(ServerDefaults.readForJdbc(observer.primary().getUrl()), progress.settings()));
    pendingObjects = progress.pendingObjects();
    for (DdlFile.Transaction transaction : transactions) {
      line = file.getStatements().get(transaction.endIndex() - 1).line();
      Wait wait = new Wait(options);
      for (Outcome outcome = tryTransaction(transaction);
          outcome != Outcome.COMMITTED;
          outcome = tryTransaction(transaction)) {
        session.execute("ROLLBACK");
        wait.delayAttempt(
            outcome == Outcome.LOCK_TIMEOUT
                ? "line %d does not get its locks within --lock-timeout of %d ms"
                    .formatted(line, options.lockTimeout().toMillis())
                : "line %d conflicts with other sessions, which change the schema or deadlock with it"
                    .formatted(line),
            options.lockTimeout().multipliedBy(RETRY_DELAY_FACTOR));
      }
    }
    return transactions.getLast().endIndex();
  }

  private Outcome tryTransaction(DdlFile.Transaction transaction) throws InterruptedException {
    try {
      Optional<Outcome> outcome =
          pendingObjects == null ? runInTransaction(transaction) : Optional.empty();
      if (outcome.isEmpty()) {
        runOutsideTransaction(transaction);
      }
      return outcome.orElse(Outcome.COMMITTED);
    } catch (DatabaseException e) {
      if (e.getSqlState().equals(LOCK_NOT_AVAILABLE)) {
        return Outcome.LOCK_TIMEOUT;
      } else if (e.isConflict()) {
        return Outcome.CONFLICT;
      }
      throw new DatabaseException(
          "line %d: %s%s"
              .formatted(
                  line,
                  e.getMessage(),
                  e.getSqlState().equals(ENDS_TRANSACTION)
                      ? "; a procedure that commits could not be resumed, so run it with psql at the primary, and the stream carries its rows"
                      : ""));
    }
  }

  /** Returns empty if the server runs the only statement outside a transaction only. */
  private Optional<Outcome> runInTransaction(DdlFile.Transaction transaction) {
    try {
      session.execute(transaction.opening());
      for (DdlStatement statement : transaction.statements()) {
        line = statement.line();
        if (!session.tryStatement(
            transaction.isImplicit() ? session.replaceIdentityDrop(statement) : statement)) {
          return Optional.of(Outcome.CONFLICT);
        }
      }
      if (!transaction.commits()) {
        session.execute("ROLLBACK; BEGIN");
      }
      commitProgress(transaction.endIndex());
      return Optional.of(Outcome.COMMITTED);
    } catch (DatabaseException e) {
      if (transaction.isImplicit() && e.getSqlState().equals(NEEDS_NO_TRANSACTION)) {
        session.execute("ROLLBACK");
        return Optional.empty();
      }
      throw e;
    }
  }

  private void commitProgress(int statementCount) {
    String settings = session.recordProgress(file, statementCount, null);
    session.requireStreamableTables(/* isCommit= */ true);
    session.execute("COMMIT");
    // The commit has undone each SET LOCAL.
    if (!session.readSettings().equals(settings)) {
      var _ = session.recordProgress(file, statementCount, null);
    }
  }

  /** No replay can run such a statement, so the standby gets its effects on the catalog. */
  private void runOutsideTransaction(DdlFile.Transaction transaction) throws InterruptedException {
    if (!transaction.isImplicit() || transaction.statements().isEmpty()) {
      throw new DatabaseException(
          "a statement outside a transaction was interrupted here; run the file as it was then");
    }
    DdlStatement statement = transaction.statements().getFirst();
    String objects = pendingObjects;
    if (objects == null) {
      awaitStandby();
      objects = session.listConcurrentObjects(statement);
      recordPendingObjects(transaction, objects);
    }
    if (repairObjects(statement, objects).stream().noneMatch(ConcurrentChange::isComplete)) {
      try {
        session.runOutsideTransaction(statement.text(), statement.words().contains("CONCURRENTLY"));
      } catch (DatabaseException e) {
        // After any other failure, the session may have lost its lock.
        if (e.getSqlState().matches("(2|3|4|55|0A).*")
            && repairObjects(statement, objects).isEmpty()) {
          recordPendingObjects(transaction, null);
        }
        throw e;
      }
    }
    for (ConcurrentChange change : session.listConcurrentChanges(statement, objects)) {
      if (change.standbyScript() != null && observer.hasCopy()) {
        observer.standby().execute("SELECT twoshape.run_script(?)", change.standbyScript());
      }
    }
    session.execute("BEGIN");
    session.sendConcurrentChanges(statement, objects);
    commitProgress(transaction.endIndex());
    pendingObjects = null;
  }

  /** Drops an unfinished index or finishes a detach, and returns the changes that remain. */
  private List<ConcurrentChange> repairObjects(DdlStatement statement, String objects) {
    for (ConcurrentChange change : session.listConcurrentChanges(statement, objects)) {
      if (change.repair() != null) {
        session.runOutsideTransaction(change.repair(), true);
      }
    }
    return session.listConcurrentChanges(statement, objects);
  }

  private void recordPendingObjects(DdlFile.Transaction transaction, @Nullable String objects) {
    var _ = session.recordProgress(file, transaction.endIndex() - 1, objects);
    pendingObjects = objects;
  }

  private void awaitStandby() throws InterruptedException {
    Wait wait = new Wait(options);
    for (Optional<String> reason = observer.findPendingTransaction();
        reason.isPresent();
        reason = observer.findPendingTransaction()) {
      wait.delayAttempt(reason.get(), POLL_INTERVAL);
    }
  }
}
