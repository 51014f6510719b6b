package io.twoshape.postgres.work;

import com.google.common.hash.Hashing;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.FailedRows;
import io.twoshape.core.driver.ShardStatus;
import io.twoshape.core.driver.WorkOrder;
import io.twoshape.core.driver.WorkPriority;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.core.schema.Table;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.shape.ShapeRepairs;
import io.twoshape.postgres.shape.ShapeScripts;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Orders;
import io.twoshape.postgres.term.Reconciler;
import io.twoshape.postgres.term.ShardTerm;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Runs a shard's scans, one round per step: conversion, verification, and the purge's checks. */
final class BulkWorker extends Reconciler {
  private static final Duration INSTALLATION_INTERVAL = Duration.ofMillis(50);
  private static final int WORKER_COUNT_MAX = 4;

  /** A conversion holds its row locks for about 10 ms. */
  private static final int CONVERSION_ROW_COUNT = 400;

  private static final int VERIFICATION_ROW_COUNT = 4000;

  /** A verification that any of these changes interrupt starts again. */
  private record RunKey(long workId, long primarySince, String copyId) {}

  private final BooleanSupplier isStreaming;
  private volatile Progress progress = Progress.UNKNOWN;
  private volatile long rewriteId;
  private volatile ShardStatus.Verification verification = ShardStatus.Verification.NONE;
  private volatile ShardStatus.Loss fencedLoss = ShardStatus.Loss.NONE;
  private long nextRoundNanos = System.nanoTime();
  private @Nullable VerificationRun run;
  private @Nullable ShapeLayout layout;
  private final LayoutCache layouts;
  private final RejectedRows rejectedRows;

  BulkWorker(ShardTerm term, BooleanSupplier isStreaming, LongSupplier databaseVersion) {
    super(term, Duration.ofMinutes(5));
    this.isStreaming = isStreaming;
    layouts = new LayoutCache(databaseVersion);
    rejectedRows = new RejectedRows(databaseVersion);
  }

  Progress getProgress() {
    return progress;
  }

  ShardStatus.Work getStatus() {
    WorkOrder order = term.orders().get().work();
    // The progress is written before a verification is reported, so it is read after.
    ShardStatus.Verification lastVerification = verification;
    Progress last = progress;
    return new ShardStatus.Work(
        last.rowCount(),
        Math.max(last.rowCount(), last.scannedCount()),
        last.byteCount(),
        new ShardStatus.Rewrite(
            rewriteId,
            true,
            last.scannedCount(),
            last.scannedCount() - last.lostRaceCount(),
            last.lostRaceCount(),
            ""),
        lastVerification,
        order.lossFenceId() != 0 && fencedLoss.fenceId() == order.lossFenceId()
            ? fencedLoss
            : new ShardStatus.Loss(last.verificationId(), last.lossyCount(), 0),
        "");
  }

  @Override
  protected Duration runStep(Orders orders) throws InterruptedException {
    Duration delay = runRound(orders);
    if (delay.equals(IDLE_DELAY)) {
      closeSessions();
    }
    return delay;
  }

  private Duration runRound(Orders orders) throws InterruptedException {
    // A change of inputs ends a delay early, but must not lift the rate limit.
    long pauseNanos = nextRoundNanos - System.nanoTime();
    if (pauseNanos > 0 && orders.work().rowsPerSecondMax() != 0) {
      return Duration.ofNanos(pauseNanos);
    }
    Epoch epoch = orders.epoch();
    WorkOrder order = orders.work();
    if (epoch.sealed() || epoch.tables().isEmpty() || order.epoch() != epoch.number()) {
      return IDLE_DELAY;
    }
    SqlSession session = getSession(epoch.primarySite());
    DriverSchema.ControlRow control =
        DriverSchema.readControlRow(session, term.shard().formatIdentity(epoch.primarySite()))
            .orElse(null);
    if (control == null || control.epoch() != epoch.number() || control.term() != term.term()) {
      return INSTALLATION_INTERVAL;
    }
    progress = Progress.read(session);
    ShapeLayout current =
        orders
            .findMigratingTable()
            .flatMap(table -> layouts.findLayout(session, table))
            .orElse(null);
    if (current == null && orders.findMigratingTable().isPresent()) {
      return INSTALLATION_INTERVAL;
    }
    layout = current;
    // This precedes the conversion, whose own failures need no second attempt.
    if (current != null) {
      rejectedRows.retryRows(session, current, term.formatFence(epoch));
    }
    if (control.lossFenceId() != order.lossFenceId()) {

      session.execute(
          "UPDATE twoshape.control SET loss_fence_id = ?; "
              + term.formatFence(epoch)
              + "SELECT twoshape.run_script(?)",
          order.lossFenceId(),
          layout == null ? "" : ShapeScripts.planLossFence(layout, order.lossFenceId()));
    }
    if (order.paused()) {
      return IDLE_DELAY;
    }
    long startNanos = System.nanoTime();
    if (layout != null && !progress.isScanned(orders)) {
      long rowCount = convertRound(orders, layout);
      if (order.rowsPerSecondMax() != 0) {
        nextRoundNanos = startNanos + (long) (1e9 * rowCount / order.rowsPerSecondMax());
      }
      return Duration.ZERO;
    }
    if (order.rewriteId() != rewriteId) {
      if (Transitions.isPurging(epoch)) {
        runWithoutTimeout(epoch.primarySite(), purger -> purgeState(purger, epoch));
      } else if (order.rewriteId() != 0 && layout != null && !verification.mismatch().isEmpty()) {
        // The mismatch may be a row that has passed no trigger.
        session.execute(term.formatFence(epoch) + ShapeRepairs.RESTART_SCAN);
      }
      rewriteId = order.rewriteId();
      return Duration.ZERO;
    }
    boolean verifying =
        order.verificationId() != 0
            && !(verification.id() == order.verificationId() && verification.done());
    if (verifying && (!epoch.replicating() || isStreaming.getAsBoolean())) {
      verifyRound(
          orders, new RunKey(order.verificationId(), epoch.primarySince(), control.copyId()));
    } else if (!verifying
        && order.lossFenceId() > 0
        && order.lossFenceId() != fencedLoss.fenceId()) {
      countLossRound(orders, new RunKey(order.lossFenceId(), epoch.primarySince(), ""));
    } else if (order.lossFenceId() == ShapeScripts.SOURCE_FENCE_ID
        && progress.verificationId() == 0) {
      verifyRoundForContract(orders, new RunKey(order.lossFenceId(), epoch.primarySince(), ""));
    } else {
      return IDLE_DELAY;
    }
    return Duration.ZERO;
  }

  /** Returns the number of rows converted. */
  private long convertRound(Orders orders, ShapeLayout current) throws InterruptedException {
    Site site = orders.epoch().primarySite();
    String fence = term.formatFence(orders.epoch());
    if (progress.attempt() != current.migration().attempt()) {
      getSession(site)
          .execute(
              fence
                  + "DELETE FROM twoshape.checkpoints; "
                  + "UPDATE twoshape.progress SET attempt = ?, last_key = '{}', is_scanned = ?, scanned_count = 0, lost_race_count = 0, verification_id = 0",
              current.migration().attempt(),
              !current.needsConversion());
      run = null;
      return 0;
    }
    RowConverter converter = new RowConverter(current, fence);
    double rateMax = orders.work().rowsPerSecondMax();
    RangeWorkers.Round<RowConverter.Counts> round =
        createWorkers(
                orders,
                rateMax == 0
                    ? CONVERSION_ROW_COUNT
                    : Math.clamp((long) rateMax / 10, 1, CONVERSION_ROW_COUNT))
            .runRound(
                getSession(site),
                current.stored(),
                progress.lastKey(),
                (index, range) -> converter.convertRange(getSession(site, index), range));
    long rowCount = round.results().stream().mapToLong(RowConverter.Counts::rowCount).sum();
    getSession(site)
        .execute(
            fence
                + "UPDATE twoshape.progress SET last_key = ?, is_scanned = ?, scanned_count = scanned_count + ?, lost_race_count = lost_race_count + ?",
            round.end(),
            round.end().isEmpty(),
            rowCount,
            round.results().stream().mapToLong(RowConverter.Counts::lostRaceCount).sum());
    return rowCount;
  }

  private void verifyRound(Orders orders, RunKey key) throws InterruptedException {
    Epoch epoch = orders.epoch();
    VerificationRun current = continueRun(orders, key, epoch.replicating());
    Findings findings = current.getFindings();
    if (current.isDone()) {
      SqlSession session = getSession(epoch.primarySite());
      session.execute(
          term.formatFence(epoch)
              + "UPDATE twoshape.progress SET verification_id = ?, lossy_count = ?, verified_copy_id = nullif(?, '')::uuid",
          key.workId(),
          findings.lossyCount(),
          findings.mismatch().isEmpty() ? key.copyId() : "");
      progress = Progress.read(session);
    }
    verification =
        new ShardStatus.Verification(
            key.workId(),
            current.isDone(),
            findings.checkedCount(),
            findings.unparsedCount(),
            findings.mismatch(),
            FailedRows.NONE,
            List.of(),
            !epoch.replicating());
  }

  /** Writes do not maintain the count, so it is taken again once the fence keeps it from rising. */
  private void countLossRound(Orders orders, RunKey key) throws InterruptedException {
    VerificationRun current = continueRun(orders, key, false);
    if (!current.getFindings().mismatch().isEmpty()) {
      throw new DatabaseException(
          current.getFindings().mismatch() + "; repair it and run 'migrate verify'");
    }
    if (current.isDone()) {
      long lossyCount = current.getFindings().lossyCount();
      getSession(orders.epoch().primarySite())
          .execute(
              term.formatFence(orders.epoch()) + "UPDATE twoshape.progress SET lossy_count = ?",
              lossyCount);
      fencedLoss = new ShardStatus.Loss(progress.verificationId(), lossyCount, key.workId());
    }
  }

  /**
   * Once contract has committed, no command can repeat a voided verification. This one stays at a
   * mismatch until the owner has corrected the row.
   */
  private void verifyRoundForContract(Orders orders, RunKey key) throws InterruptedException {
    VerificationRun current = continueRun(orders, key, false);
    String mismatch = current.getFindings().mismatch();
    if (!mismatch.isEmpty()) {
      current.clearMismatch();
      throw new DatabaseException(
          mismatch
              + "; contract has committed, so the only remedy now is to write the row's right values in the new shape");
    }
    if (current.isDone()) {
      // The next such scan has the same key.
      current.getCheckpoint().deleteScan(getSession(orders.epoch().primarySite()));
      run = null;
      getSession(orders.epoch().primarySite())
          .execute(
              term.formatFence(orders.epoch()) + "UPDATE twoshape.progress SET verification_id = ?",
              key.workId());
    }
  }

  private VerificationRun continueRun(Orders orders, RunKey key, boolean comparesCopy)
      throws InterruptedException {
    Site site = orders.epoch().primarySite();
    // Another plan or another definition of the table starts the scan again.
    String shapes = layout == null ? "" : layout.migration().attempt() + " " + layout.stored();
    Checkpoint checkpoint =
        new Checkpoint(
            "verification", key + " " + Hashing.sha256().hashUnencodedChars(shapes), term.term());
    if (run == null || !run.getCheckpoint().equals(checkpoint)) {
      run =
          new VerificationRun(
              site,
              this::getSession,
              checkpoint,
              layout,
              comparesCopy ? TableComparison.listTables(getSession(site)) : List.of());
    }
    if (!run.isDone()) {
      run.runRound(createVerificationWorkers(orders));
    }
    return run;
  }

  /** Validating a constraint scans its table in one statement, but blocks no client. */
  private void purgeState(SqlSession session, Epoch epoch) {
    // The next attempt of a rolled-back table adopts its edits.
    List<String> keptAttempts =
        epoch.tables().stream()
            .filter(Table::isRolledBack)
            .map(table -> Long.toString(Objects.requireNonNull(table.migration()).attempt()))
            .toList();
    session.execute(
        term.formatFence(epoch)
            + "SET LOCAL lock_timeout = '50ms'; "
            + (keptAttempts.isEmpty()
                ? "TRUNCATE twoshape.queue"
                : "DELETE FROM twoshape.queue WHERE written_fields IS NULL OR attempt NOT IN ("
                    + String.join(", ", keptAttempts)
                    + ")"));
    session
        .queryTexts(
            "SELECT format('ALTER TABLE %s VALIDATE CONSTRAINT %I', conrelid::regclass, conname) FROM pg_constraint WHERE starts_with(conname, ?) AND NOT convalidated",
            ShapeScripts.CONSTRAINT_PREFIX)
        .forEach(session::execute);
  }

  static RangeWorkers createVerificationWorkers(Orders orders) {
    return createWorkers(orders, VERIFICATION_ROW_COUNT);
  }

  private static RangeWorkers createWorkers(Orders orders, int rangeRowCount) {
    return new RangeWorkers(
        orders.work().priority() == WorkPriority.SPEED ? WORKER_COUNT_MAX : 1, rangeRowCount);
  }
}
