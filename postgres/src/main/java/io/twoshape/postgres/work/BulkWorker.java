package io.twoshape.postgres.work;

import com.google.common.hash.Hashing;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.FailedRows;
import io.twoshape.core.driver.ShardStatus;
import io.twoshape.core.driver.WorkOrder;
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
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs a shard's scans, one round per step: conversion, verification, and the purge's checks. */
final class BulkWorker extends Reconciler {
  private static final Duration INSTALLATION_INTERVAL = Duration.ofMillis(50);

  private static final Duration LOSS_RECOUNT_DELAY = Duration.ofSeconds(1);

  /** Under a rate limit, a round converts the rows of this fraction of a second. */
  private static final int LIMITED_ROUNDS_PER_SECOND = 4;

  /** A verification that any of these changes interrupt starts again. */
  private record RunKey(long workId, long primarySince, String copyId) {}

  private final BooleanSupplier isStreaming;
  private volatile Progress progress = Progress.UNKNOWN;
  private volatile long rewriteId;
  private volatile ShardStatus.Verification verification = ShardStatus.Verification.NONE;
  private volatile ShardStatus.Loss fencedLoss = ShardStatus.Loss.NONE;
  private volatile ConversionVacuum.@Nullable Scan conversionScan;
  private long nextRoundNanos = System.nanoTime();
  private @Nullable RangeWorkers<RowConverter.Counts> conversionWorkers;
  private @Nullable VerificationRun run;
  private final RangePruner pruner = new RangePruner();
  private List<ShapeLayout> layouts = List.of();
  private final LayoutCache layoutCache;
  private final RejectedRows rejectedRows;

  BulkWorker(ShardTerm term, BooleanSupplier isStreaming, LongSupplier databaseVersion) {
    super(term, Duration.ofMinutes(5));
    this.isStreaming = isStreaming;
    layoutCache = new LayoutCache(databaseVersion);
    rejectedRows = new RejectedRows(databaseVersion);
  }

  private boolean hasCopy(Site site, String copyId) {
    return DriverSchema.readControlRow(getSession(site), term.shard().formatIdentity(site))
        .filter(control -> control.copyId().equals(copyId))
        .isPresent();
  }

  Progress getProgress() {
    return progress;
  }

  /** Returns the table that is being converted. */
  Optional<ConversionVacuum.Scan> findConversionScan() {
    return Optional.ofNullable(conversionScan);
  }

  ShardStatus.Work getStatus() {
    WorkOrder order = term.orders().get().work();
    // The progress is written before a verification is reported, so it is read after.
    ShardStatus.Verification lastVerification = verification;
    Progress last = progress;
    boolean precedesBackfill = order.rewriteId() == 0;
    return new ShardStatus.Work(
        last.rowCount(),
        Math.max(last.rowCount(), last.scannedCount()),
        last.byteCount(),
        new ShardStatus.Rewrite(
            precedesBackfill ? 0 : rewriteId,
            !precedesBackfill || last.scanned(),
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

  /** The next session may reach a restored database, whose own checkpoint then counts. */
  @Override
  protected void onFailure(DatabaseException error) {
    if (error.hasEndedSession()) {
      run = null;
    }
  }

  @Override
  protected Duration runStep(Orders orders) throws InterruptedException {
    Duration delay = runRound(orders);
    if (delay.equals(IDLE_DELAY)) {
      closeSessions();
      conversionWorkers = null;
      conversionScan = null;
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
    SqlSession session = getSharedSession(epoch.primarySite());
    DriverSchema.ControlRow control =
        DriverSchema.readControlRow(session, term.shard().formatIdentity(epoch.primarySite()))
            .orElse(null);
    if (control == null || control.epoch() != epoch.number() || control.term() != term.term()) {
      return INSTALLATION_INTERVAL;
    }
    progress = Progress.read(session);
    List<ShapeLayout> current =
        layoutCache.findLayouts(session, orders.listMigratingTables()).orElse(null);
    if (current == null) {
      return INSTALLATION_INTERVAL;
    }
    layouts = current;
    // This precedes the conversion, whose own failures need no second attempt.
    if (!layouts.isEmpty()) {
      rejectedRows.retryRows(session, layouts, term.formatFence(epoch));
    }
    if (control.lossFenceId() != order.lossFenceId()) {
      // The source fence is stricter than the one under which the rows were counted.
      session.execute(
          "UPDATE twoshape.control SET loss_fence_id = ?, is_loss_checked = is_loss_checked AND ?; "
              + term.formatFence(epoch)
              + "SELECT twoshape.run_script(?)",
          order.lossFenceId(),
          order.lossFenceId() == ShapeScripts.SOURCE_FENCE_ID,
          ShapeScripts.planLossFence(layouts, order.lossFenceId()));
    }
    if (order.paused()) {
      return IDLE_DELAY;
    }
    long startNanos = System.nanoTime();
    if (!layouts.isEmpty() && !progress.isScanned(orders)) {
      long rowCount = convertRound(orders);
      if (order.rowsPerSecondMax() != 0) {
        nextRoundNanos = startNanos + (long) (1e9 * rowCount / order.rowsPerSecondMax());
      }
      return Duration.ZERO;
    }
    if (order.rewriteId() != rewriteId) {
      if (Transitions.isPurging(epoch)) {
        // An operator may have set the control row's epoch in a database that lacks its script.
        if (session.queryLong("SELECT max(number) FROM twoshape.epochs") != epoch.number()) {
          return INSTALLATION_INTERVAL;
        }
        runWithoutTimeout(epoch.primarySite(), purger -> purgeState(purger, epoch));
      } else if (order.rewriteId() != 0
          && !layouts.isEmpty()
          && !verification.mismatch().isEmpty()) {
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
      // Just after a recopy, isStreaming can still describe the previous copy.
      if (epoch.replicating() && !hasCopy(epoch.primarySite().getOther(), control.copyId())) {
        return RETRY_DELAY;
      }
      verifyRound(
          orders, new RunKey(order.verificationId(), epoch.primarySince(), control.copyId()));
    } else if (!verifying
        && order.lossFenceId() > 0
        && order.lossFenceId() != fencedLoss.fenceId()) {
      countLossRound(orders, new RunKey(order.lossFenceId(), epoch.primarySince(), ""));
    } else if (order.lossFenceId() == ShapeScripts.SOURCE_FENCE_ID
        && (progress.verificationId() == 0 || awaitsLossCount(session))) {
      return verifyRoundForContract(
          orders, new RunKey(order.lossFenceId(), epoch.primarySince(), ""));
    } else {
      return IDLE_DELAY;
    }
    return Duration.ZERO;
  }

  /** Returns the number of rows converted. */
  private long convertRound(Orders orders) throws InterruptedException {
    Site site = orders.epoch().primarySite();
    String fence = term.formatFence(orders.epoch());
    long attempt = layouts.getFirst().migration().attempt();
    if (progress.attempt() != attempt) {
      getSession(site)
          .execute(
              fence
                  + "DELETE FROM twoshape.checkpoints; "
                  + "UPDATE twoshape.progress SET attempt = ?, table_index = 0, last_key = '{}', is_scanned = ?, scanned_count = 0, lost_race_count = 0, verification_id = 0",
              attempt,
              layouts.stream().noneMatch(ShapeLayout::needsConversion));
      run = null;
      return 0;
    }
    ShapeLayout current = layouts.get(progress.tableIndex());
    if (!current.needsConversion()) {
      storeRound(orders, List.of(), 0, 0);
      return 0;
    }
    conversionScan =
        new ConversionVacuum.Scan(current.stored().quoteName(), progress.scannedCount());
    DirectConverter converter = new DirectConverter(current, new RowConverter(current, fence));
    double rateMax = orders.work().rowsPerSecondMax();
    if (conversionWorkers == null) {
      conversionWorkers = new RangeWorkers<>(term.orders(), converter.getRangeSize());
    }
    conversionWorkers.limitRounds(
        rateMax == 0 ? Long.MAX_VALUE : (long) rateMax / LIMITED_ROUNDS_PER_SECOND);
    RangeWorkers.Round<RowConverter.Counts> round =
        conversionWorkers.runRound(
            index -> getSession(site, index),
            null,
            current.stored(),
            progress.lastKey(),
            (index, range) -> {
              RowConverter.Counts counts = converter.convertRange(getSession(site, index), range);
              pruner.pruneEarlierRanges(getSession(site, index), range);
              return counts;
            });
    conversionWorkers.setRangeSize(converter.getRangeSize());
    long rowCount = round.results().stream().mapToLong(RowConverter.Counts::rowCount).sum();
    storeRound(
        orders,
        round.end(),
        rowCount,
        round.results().stream().mapToLong(RowConverter.Counts::lostRaceCount).sum());
    return rowCount;
  }

  /** An empty {@code lastKey} ends the scan of a table. */
  private void storeRound(Orders orders, List<String> lastKey, long rowCount, long lostRaceCount) {
    int nextIndex = progress.tableIndex() + (lastKey.isEmpty() ? 1 : 0);
    if (lastKey.isEmpty()) {
      // The next table's rows have another size.
      conversionWorkers = null;
      conversionScan = null;
    }
    getSession(orders.epoch().primarySite())
        .execute(
            term.formatFence(orders.epoch())
                // Waiting for the flush would idle every worker. A crash only repeats this round.
                + (lastKey.isEmpty() ? "" : "SET LOCAL synchronous_commit = off; ")
                + "UPDATE twoshape.progress SET table_index = ?, last_key = ?, is_scanned = ?, scanned_count = scanned_count + ?, lost_race_count = lost_race_count + ?",
            Math.min(nextIndex, layouts.size() - 1),
            lastKey,
            nextIndex == layouts.size(),
            rowCount,
            lostRaceCount);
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
              "UPDATE twoshape.control SET is_loss_checked = ? AND loss_fence_id = ?; "
                  + term.formatFence(orders.epoch())
                  + "UPDATE twoshape.progress SET lossy_count = ?",
              lossyCount == 0,
              key.workId(),
              lossyCount);
      fencedLoss = new ShardStatus.Loss(progress.verificationId(), lossyCount, key.workId());
    }
  }

  private boolean awaitsLossCount(SqlSession session) {
    return layouts.stream().anyMatch(layout -> !layout.table().acceptedLoss())
        && !session.queryBoolean("SELECT is_loss_checked FROM twoshape.control");
  }

  /**
   * Once contract has committed, no command can repeat a voided verification or count of lossy
   * rows. This one stays at a mismatch, and repeats after a lossy row, until the owner has
   * corrected the row. Returns the delay before the next round.
   */
  private Duration verifyRoundForContract(Orders orders, RunKey key) throws InterruptedException {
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
      long lossyCount = current.getFindings().lossyCount();
      getSession(orders.epoch().primarySite())
          .execute(
              // After a bypass, the earlier count is void. The operator's word is not.
              "UPDATE twoshape.control SET is_loss_checked = ? OR (is_loss_checked AND verification_id <> 0) FROM twoshape.progress; "
                  + term.formatFence(orders.epoch())
                  + "UPDATE twoshape.progress SET verification_id = ?, lossy_count = ?",
              lossyCount == 0,
              key.workId(),
              lossyCount);
      return lossyCount == 0 ? Duration.ZERO : LOSS_RECOUNT_DELAY;
    }
    return Duration.ZERO;
  }

  private VerificationRun continueRun(Orders orders, RunKey key, boolean comparesCopy)
      throws InterruptedException {
    Site site = orders.epoch().primarySite();
    // Another plan or another definition of a table starts the scan again.
    String shapes =
        layouts.stream()
            .map(layout -> layout.migration().attempt() + " " + layout.stored())
            .collect(Collectors.joining());
    Checkpoint checkpoint =
        new Checkpoint(
            "verification", key + " " + Hashing.sha256().hashUnencodedChars(shapes), term);
    if (run == null || !run.getCheckpoint().equals(checkpoint)) {
      run =
          new VerificationRun(
              site,
              term.orders(),
              this::getSession,
              checkpoint,
              layouts,
              comparesCopy ? TableComparison.listTables(getSession(site)) : List.of());
    }
    if (!run.isDone()) {
      run.runRound();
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
}
