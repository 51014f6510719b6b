package io.twoshape.postgres.controller;

import com.google.common.collect.Comparators;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.catalog.EpochRecord;
import io.twoshape.postgres.promotion.PromotionGuard;
import io.twoshape.postgres.promotion.SiteFence;
import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.shape.ShapeScripts;
import io.twoshape.postgres.shape.ViewFence;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.GateRequest;
import io.twoshape.postgres.term.Orders;
import io.twoshape.postgres.term.Reconciler;
import io.twoshape.postgres.term.ShardTerm;
import io.twoshape.postgres.work.PendingEpoch;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Brings one database to the current epoch: installs or seals it, or confirms it at the standby.
 */
public final class EpochInstaller extends Reconciler {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  /**
   * A poll takes several round trips, for which the decision would have to wait. This is below the
   * lowest dead_node_timeout_ms.
   */
  private static final Duration CUTOVER_POLL_INTERVAL = Duration.ofMillis(700);

  /** A write pause cannot afford the usual delay. This one is multiplied by the failure count. */
  private static final Duration CUTOVER_RETRY_DELAY = Duration.ofMillis(20);

  private static final Duration FENCED_POLL_INTERVAL = Duration.ofSeconds(3);
  private static final Duration REPORT_AGE_MAX = Duration.ofSeconds(3);

  private static final String CONNECTION_EXCEPTION_CLASS = "08";

  /** The SQLSTATE of a seal that no retry can complete. */
  private static final String SEAL_REFUSED = "TS002";

  /**
   * A router may spend 200 ms of it waiting for the other shards, and 250 ms for open transactions.
   */
  private static final long ROUTER_TIMEOUT_MILLIS_MIN = 600;

  /** The waits for both tiers must fit the session's timeout. */
  private static final long ROUTER_TIMEOUT_MILLIS_MAX = 2000;

  /** The last epoch that the database has durably, and the request that this answers. */
  public record Report(long epoch, long refreshId, Duration roundTrip) {}

  private record Refusal(long epoch, String reason) {}

  private final Site site;
  private final long routerTimeoutMillis;
  private final Supplier<EpochInstaller> peer;
  private final ViewFence viewFence;
  private final InstallBackoff backoff = new InstallBackoff();
  private final PromotionGuard promotionGuard;
  private final Runnable onConnectionLoss;
  private volatile @Nullable Report report;
  private volatile long answerNanos = System.nanoTime();
  private volatile Refusal refusal = new Refusal(0, "");
  private List<Long> preparedRequest = List.of();
  private long attemptedSealEpoch;
  private volatile long lateSealEpoch;
  private boolean termStarted;
  private boolean retired;

  /** After a lost connection, the URL may lead to a restored database. */
  private boolean hasReconnected;

  private volatile @Nullable PendingEpoch pending;
  private volatile String logConflict = "";
  private volatile boolean isFenced;
  private Epoch installed = Epoch.INITIAL;

  /** {@code onConnectionLoss} runs whenever the server has reset or ignored a connection. */
  EpochInstaller(
      ShardTerm term,
      Site site,
      Duration drainTimeout,
      Supplier<EpochInstaller> peer,
      PromotionGuard promotionGuard,
      Runnable onConnectionLoss) {
    super(term, InstallBackoff.TIMEOUT);
    this.site = site;
    routerTimeoutMillis =
        Math.clamp(
            drainTimeout.toMillis() / 2, ROUTER_TIMEOUT_MILLIS_MIN, ROUTER_TIMEOUT_MILLIS_MAX);
    this.peer = peer;
    this.promotionGuard = promotionGuard;
    this.onConnectionLoss = onConnectionLoss;
    viewFence = new ViewFence(term);
  }

  /** Returns empty unless the database has answered recently. */
  public Optional<Report> findReport() {
    return Optional.ofNullable(report).filter(_ -> !isSilent());
  }

  /** A database that only stalls is silent too, but has not failed a poll. */
  boolean isUnreachable() {
    return isSilent() && findProblem().isPresent();
  }

  private boolean isSilent() {
    return getSilence().compareTo(REPORT_AGE_MAX) >= 0;
  }

  /** Returns why the database has refused the seal of {@code epoch} for good. */
  Optional<String> findSealRefusal(Epoch epoch) {
    return Optional.of(refusal)
        .filter(last -> last.epoch() == epoch.number() && epoch.sealed())
        .map(Refusal::reason);
  }

  /** Returns whether {@code epoch} is a seal that this standby has once failed to confirm. */
  boolean isSealLate(Epoch epoch) {
    return epoch.sealed() && lateSealEpoch == epoch.number();
  }

  /** Says that this detached database has returned after the other site's promotion. */
  Optional<String> describeFence() {
    return isFenced
        ? Optional.of(term.shard().locateMessage(site, SiteFence.describeFence(site)))
        : Optional.empty();
  }

  /** Returns the epoch that this primary has last tried and failed to install. */
  Optional<PendingEpoch> findPendingEpoch() {
    return Optional.ofNullable(pending).filter(_ -> findProblem().isPresent());
  }

  /** Says that this database has an epoch or a term that the control log lacks. */
  Optional<String> findLogConflict() {
    return Optional.of(logConflict).filter(text -> !text.isEmpty());
  }

  /** Returns the time since the database's last answer, or since the term began. */
  Duration getSilence() {
    return Duration.ofNanos(System.nanoTime() - answerNanos);
  }

  @Override
  protected void onFailure(DatabaseException error) {
    isFenced = false;
    hasReconnected |= error.hasEndedSession();
    if (error.getSqlState().startsWith(CONNECTION_EXCEPTION_CLASS)) {
      onConnectionLoss.run();
    } else if (error.getSqlState().equals(SEAL_REFUSED)) {
      refusal =
          new Refusal(attemptedSealEpoch, term.shard().locateMessage(site, error.getMessage()));
      term.onChange().run();
    }
  }

  @Override
  protected SqlSession createOwnSession(Site site, Duration timeout) {
    return term.createPrioritySession(site, timeout);
  }

  @Override
  protected Duration computeRetryDelay(int failureCount) {
    Orders orders = term.orders().get();
    return orders.installersOnly() && findSealRefusal(orders.epoch()).isEmpty()
        ? Comparators.min(RETRY_DELAY, CUTOVER_RETRY_DELAY.multipliedBy(failureCount))
        : RETRY_DELAY;
  }

  @Override
  protected Duration runStep(Orders orders) {
    Epoch epoch = orders.epoch();
    boolean primary = epoch.primarySite() == site;
    if (!primary) {
      pending = null;
      logConflict = "";
    }
    if (!primary && !epoch.replicating()) {
      retireStandby(epoch);
      return isFenced ? FENCED_POLL_INTERVAL : POLL_INTERVAL;
    }
    retired = false;
    isFenced = false;
    // Inside a write pause, each round trip counts.
    boolean inCutover =
        termStarted
            && !hasReconnected
            && (epoch.number() == installed.number() + 1
                ? epoch.sealed() || installed.sealed()
                : epoch.number() == installed.number() + 2
                    && epoch.number() == attemptedSealEpoch + 1);
    if (epoch.sealed()) {
      attemptedSealEpoch = epoch.number();
    } else if (installed.number() == epoch.number()) {
      prepareSeal(orders);
    }
    long startNanos = System.nanoTime();
    if (!inCutover && !pollDatabase(orders)) {
      return POLL_INTERVAL;
    }
    if (installed.number() == epoch.number()) {
      return POLL_INTERVAL;
    }
    if (!primary && inCutover && epoch.primarySince() == epoch.number()) {
      // Requests then cross the link while the new primary opens.
      getSession(site).execute("SELECT twoshape.notify_routers('handover', ?)", epoch.number());
    }
    if (primary) {
      PendingEpoch next = inCutover ? null : Objects.requireNonNull(pending);
      Epoch step = next == null ? epoch : next.epoch();
      backoff.requireEndedBreak(step.number());
      viewFence.installEpoch(getSession(site), step, () -> installAtPrimary(step, next, epoch));
      pending = null;
      if (step.number() < epoch.number()) {
        return Duration.ZERO;
      }
    } else if (!getSession(site)
        .queryBoolean(
            "SELECT twoshape.confirm_epoch(?, ?, ?)",
            term.term(),
            epoch.number(),
            epoch.sealed())) {
      if (epoch.sealed() && lateSealEpoch != epoch.number()) {
        lateSealEpoch = epoch.number();
        term.onChange().run();
      }
      return epoch.sealed() ? Duration.ofMillis(1) : POLL_INTERVAL;
    }
    installed = epoch;
    publishReport(orders, startNanos);
    return inCutover ? CUTOVER_POLL_INTERVAL : POLL_INTERVAL;
  }

  /** Runs once for each cutover command, and again for its preflight, which waits for it. */
  private void prepareSeal(Orders orders) {
    List<Long> request = List.of(orders.gateRequest().id(), orders.refreshId());
    if (termStarted
        && orders.gateRequest().kind() == GateRequest.Kind.CUTOVER
        && !request.equals(preparedRequest)) {
      preparedRequest = request;
      getSession(site).execute("SELECT twoshape.prepare_seal()");
    }
  }

  /** Returns whether the database has the driver's schema, and this term. */
  private boolean pollDatabase(Orders orders) {
    Epoch epoch = orders.epoch();
    SqlSession session = getSession(site);
    long startNanos = System.nanoTime();
    if (!termStarted) {
      term.terminateEarlierSessions(session);
    }
    Optional<DriverSchema.ControlRow> control =
        promotionGuard.checkDatabase(site, session, readUpgradedControlRow(session), epoch);
    boolean primary = epoch.primarySite() == site;
    // The first migration is the first change to the database.
    long storedEpoch = control.map(DriverSchema.ControlRow::epoch).orElse(1L);
    if (epoch.tables().isEmpty()) {
      installed = epoch;
    } else if (storedEpoch < installed.number()
        || (hasReconnected
            && primary
            && control.isPresent()
            && !EpochReplay.hasEpoch(session, installed.number()))) {
      installed = Epoch.INITIAL;
    }
    hasReconnected = false;
    publishReport(orders, startNanos);
    // A failover that has lost commits stops the steps below, but not the applications.
    if (primary && control.isPresent() && epoch.replicating() && !epoch.sealed()) {
      session.execute("SELECT twoshape.confirm_timeline(?)", epoch.primarySince());
    }
    if (primary) {
      logConflict = control.map(row -> describeLogConflict(row, epoch)).orElse("");
      if (!logConflict.isEmpty()) {
        throw new DatabaseException(logConflict);
      }
    }
    if (control.isEmpty()) {
      if (!primary || epoch.tables().isEmpty()) {
        return false;
      }
      requireFirstMigration(orders);
      session.execute(
          DriverSchema.formatCreation(
              term.shard().formatIdentity(site), term.term(), storedEpoch, true));
    }
    if (primary && installed.number() != epoch.number()) {
      prepareNextEpoch(session, epoch);
    }
    if (control.isPresent() && control.get().term() != term.term()) {
      term.terminateEarlierSessions(session);
      session.execute("SELECT twoshape.check_command(?, epoch) FROM twoshape.control", term.term());
    }
    termStarted = true;
    return true;
  }

  private void prepareNextEpoch(SqlSession session, Epoch epoch) {
    try {
      pending = EpochReplay.prepareNextEpoch(session, term.term(), epoch);
    } catch (DatabaseException e) {
      pending = null;
      throw e;
    }
  }

  private String describeLogConflict(DriverSchema.ControlRow control, Epoch epoch) {
    if (control.epoch() > epoch.number() && epoch.equals(term.orders().get().epoch())) {
      return EpochReplay.describeRestoredLog(
          "the database has epoch %s, and the control log ends at epoch %s"
              .formatted(control.epoch(), epoch.number()),
          site,
          control.serving());
    }
    // A term that has been accepted once is superseded by an ordinary election.
    return control.term() > term.term() && !termStarted
        ? EpochReplay.describeRestoredLog(
            "a command of term %s is stale, because the database has term %s"
                .formatted(term.term(), control.term()),
            site,
            control.serving())
        : "";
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
    if (termStarted
        || orders.epoch().number() > 1 + EpochReplay.EPOCH_GAP_MAX
        || orders.epoch().phase().compareTo(Phase.EXPAND) > 0) {
      throw new DatabaseException(
          "the database has lost schema twoshape; restore it from a dump that includes that schema");
    }
    var _ = ShapeLayout.readAll(getSession(site), orders.listMigratingTables());
  }

  /** {@code next} is null inside a cutover, whose epochs change no table. */
  private void installAtPrimary(Epoch epoch, @Nullable PendingEpoch next, Epoch current) {
    SqlSession session = getSession(site);
    if (epoch.sealed()) {
      session.execute(
          "CALL twoshape.seal_database(?, ?, ?)", term.term(), epoch.number(), routerTimeoutMillis);
      return;
    }
    ShapeScripts.Script script = ShapeScripts.Script.EMPTY;
    String checks = "";
    if (next != null) {
      StepChecks.requireNoDependents(session, next);
      script = ShapeScripts.planEpoch(session, epoch);
      checks =
          StepChecks.formatChecks(next)
              + (next.isReplay() && epoch.equals(current) ? EpochReplay.END_REPLAY : "");
    }
    String preparation =
        new ShapeScripts.Script(
                script.preconditions() + checks, script.locks(), script.checks(), "")
            .formatPreparation();
    String changes = script.changes();
    Runnable transaction =
        () ->
            session.execute(
                "SELECT twoshape.install_epoch(?, ?, ?, ?, ?); " + EpochRecord.formatUpdate(epoch),
                term.term(),
                epoch.number(),
                epoch.primarySince(),
                preparation,
                changes);
    if (script.locks().isEmpty()) {
      transaction.run();
    } else {
      backoff.runAttempt(session, transaction);
    }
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
      Optional<DriverSchema.ControlRow> control = readUpgradedControlRow(session);
      isFenced =
          control.filter(row -> promotionGuard.fenceIfReplaced(site, session, row)).isPresent();
      if (control.isPresent() && !isFenced) {
        session.execute(
            term.formatCommand(epoch) + "SELECT twoshape.stop_replication(?)",
            term.shard().formatSlotName(site));
      }
    }
    // Status names a fenced database until it is emptied or dropped.
    retired = !isFenced;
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
