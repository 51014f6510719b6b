package io.twoshape.postgres.controller;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.catalog.EpochRecord;
import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.shape.ShapeScripts;
import io.twoshape.postgres.shape.ViewFence;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Orders;
import io.twoshape.postgres.term.Reconciler;
import io.twoshape.postgres.term.ShardTerm;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Brings one database to the current epoch: installs or seals it, or confirms it at the standby.
 */
public final class EpochInstaller extends Reconciler {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration REPORT_AGE_MAX = Duration.ofSeconds(3);

  private static final String CONNECTION_EXCEPTION_CLASS = "08";

  /** Each step waits for the previous epoch, except one rollback or abort. */
  private static final int EPOCH_GAP_MAX = 2;

  /** The last epoch that the database has durably, and the request that this answers. */
  public record Report(long epoch, long refreshId, Duration roundTrip) {}

  private final Site site;
  private final Supplier<EpochInstaller> peer;
  private final ViewFence viewFence;
  private final Runnable onConnectionLoss;
  private volatile @Nullable Report report;
  private volatile long answerNanos = System.nanoTime();
  private boolean termStarted;
  private boolean retired;
  private Epoch installed = Epoch.INITIAL;

  /** {@code onConnectionLoss} runs whenever the server has reset or ignored a connection. */
  EpochInstaller(
      ShardTerm term, Site site, Supplier<EpochInstaller> peer, Runnable onConnectionLoss) {
    super(term, Duration.ofSeconds(5));
    this.site = site;
    this.peer = peer;
    this.onConnectionLoss = onConnectionLoss;
    viewFence = new ViewFence(term);
  }

  /** Returns empty unless the database has answered recently. */
  public Optional<Report> findReport() {
    return Optional.ofNullable(report).filter(_ -> getSilence().compareTo(REPORT_AGE_MAX) < 0);
  }

  /** Returns the time since the database's last answer, or since the term began. */
  Duration getSilence() {
    return Duration.ofNanos(System.nanoTime() - answerNanos);
  }

  @Override
  protected void onFailure(DatabaseException error) {
    if (error.getSqlState().startsWith(CONNECTION_EXCEPTION_CLASS)) {
      onConnectionLoss.run();
    }
  }

  @Override
  protected Duration runStep(Orders orders) {
    Epoch epoch = orders.epoch();
    boolean primary = epoch.primarySite() == site;
    if (!primary && !epoch.replicating()) {
      retireStandby(epoch);
      return POLL_INTERVAL;
    }
    retired = false;
    long startNanos = System.nanoTime();
    // Inside a write pause, each round trip counts.
    boolean inCutover =
        termStarted
            && epoch.number() == installed.number() + 1
            && (epoch.sealed() || installed.sealed());
    if (!inCutover && !pollDatabase(orders)) {
      return POLL_INTERVAL;
    }
    if (installed.number() == epoch.number()) {
      return POLL_INTERVAL;
    }
    if (primary) {
      viewFence.installEpoch(getSession(site), epoch, () -> installAtPrimary(epoch, inCutover));
    } else if (!getSession(site)
        .queryBoolean("SELECT twoshape.confirm_epoch(?, ?)", term.term(), epoch.number())) {
      return epoch.sealed() ? Duration.ofMillis(1) : POLL_INTERVAL;
    }
    installed = epoch;
    publishReport(orders, startNanos);
    return POLL_INTERVAL;
  }

  /** Returns whether the database has the driver's schema, and this term. */
  private boolean pollDatabase(Orders orders) {
    Epoch epoch = orders.epoch();
    SqlSession session = getSession(site);
    long startNanos = System.nanoTime();
    if (!termStarted) {
      term.terminateEarlierSessions(session);
    }
    Optional<DriverSchema.ControlRow> control = readUpgradedControlRow(session);
    // The first migration is the first change to the database.
    long storedEpoch = control.map(DriverSchema.ControlRow::epoch).orElse(1L);
    if (epoch.tables().isEmpty()) {
      installed = epoch;
    } else if (storedEpoch < installed.number()) {
      installed = Epoch.INITIAL;
    }
    publishReport(orders, startNanos);
    boolean primary = epoch.primarySite() == site;
    // A failover that has lost commits stops the steps below, but not the applications.
    if (primary && control.isPresent() && epoch.replicating() && !epoch.sealed()) {
      session.execute("SELECT twoshape.confirm_timeline(?)", epoch.primarySince());
    }
    if (primary && epoch.number() - storedEpoch > EPOCH_GAP_MAX) {
      throw new DatabaseException(
          "the database is at epoch %s of %s, so it is an old copy or has lost commits in a failover"
              .formatted(storedEpoch, epoch.number()));
    }
    if (control.isEmpty()) {
      if (!primary || epoch.tables().isEmpty()) {
        return false;
      }
      requireFirstMigration(orders);
      session.execute(
          DriverSchema.formatCreation(
              term.shard().formatIdentity(site), term.term(), storedEpoch, true));
    } else if (control.get().term() != term.term()) {
      term.terminateEarlierSessions(session);
      session.execute("SELECT twoshape.check_command(?, ?)", term.term(), storedEpoch);
    }
    termStarted = true;
    return true;
  }

  private Optional<DriverSchema.ControlRow> readUpgradedControlRow(SqlSession session) {
    if (!termStarted) {
      DriverSchema.adoptAfterMove(session, term.shard().formatIdentity(site), term.term());
    }
    DriverSchema.upgradeSchema(session, term.shard().formatIdentity(site));
    return DriverSchema.readControlRow(session, term.shard().formatIdentity(site));
  }

  /**
   * A database that was emptied for pg_restore must stay empty. That creates schemas before tables.
   */
  private void requireFirstMigration(Orders orders) {
    if (termStarted || orders.epoch().phase().compareTo(Phase.EXPAND) > 0) {
      throw new DatabaseException(
          "the database has lost schema twoshape; restore it from a dump that includes that schema");
    }
    var _ = orders.findMigratingTable().map(table -> ShapeLayout.read(getSession(site), table));
  }

  private void installAtPrimary(Epoch epoch, boolean inCutover) {
    SqlSession session = getSession(site);
    if (epoch.sealed()) {
      session.execute("CALL twoshape.seal_database(?, ?)", term.term(), epoch.number());
      return;
    }
    ShapeScripts.Script script =
        inCutover ? ShapeScripts.Script.EMPTY : ShapeScripts.planEpoch(session, epoch);
    session.execute(
        "SELECT twoshape.install_epoch(?, ?, ?, ?, ?); " + EpochRecord.formatUpdate(epoch),
        term.term(),
        epoch.number(),
        epoch.primarySince(),
        script.preparation(),
        script.changes());
  }

  /** An outdated copy stays sealed. Its session ends, so that its owner can drop the database. */
  private void retireStandby(Epoch epoch) {
    report = null;
    installed = Epoch.INITIAL;
    if (retired || epoch.tables().isEmpty()) {
      return;
    }
    // A standby that is ahead would keep a restarted primary from being confirmed.
    if (peer.get().findReport().filter(last -> last.epoch() >= epoch.number()).isEmpty()) {
      return;
    }
    try (SqlSession session = getSession(site)) {
      if (readUpgradedControlRow(session).isPresent()) {
        session.execute(
            term.formatCommand(epoch) + "SELECT twoshape.stop_replication(?)",
            term.shard().formatSlotName(site));
      }
    }
    retired = true;
  }

  private void publishReport(Orders orders, long startNanos) {
    Report last = findReport().orElse(null);
    answerNanos = System.nanoTime();
    report =
        new Report(
            installed.number(), orders.refreshId(), Duration.ofNanos(answerNanos - startNanos));
    if (last == null
        || last.epoch() != installed.number()
        || last.refreshId() != orders.refreshId()) {
      term.onChange().run();
    }
  }
}
