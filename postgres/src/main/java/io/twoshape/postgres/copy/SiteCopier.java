package io.twoshape.postgres.copy;

import com.google.common.base.Stopwatch;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.WorkOrder;
import io.twoshape.core.driver.WorkPriority;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.pacing.Pacer;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Orders;
import io.twoshape.postgres.term.ParallelCalls;
import io.twoshape.postgres.term.Reconciler;
import io.twoshape.postgres.term.ShardTerm;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads the rows of the slot's snapshot into the standby, and then builds its indexes and foreign
 * keys. All progress is in the standby. A table that it cannot copy is delegated to the
 * subscription, which copies it with one process and a newer snapshot.
 */
public final class SiteCopier extends Reconciler {
  private static final Logger LOG = LoggerFactory.getLogger(SiteCopier.class);

  /** Across a link, a worker waits for round trips for over half of its time. */
  private static final int WORKER_COUNT_MAX = 8;

  /** Each worker's range exceeds a rate limit at first, so a limit gets fewer workers. */
  private static final int LIMITED_WORKER_COUNT_MAX = 4;

  /** A worker that the pacer does not allow yet checks again after this time. */
  private static final Duration IDLE_WORKER_DELAY = Duration.ofMillis(50);

  /** The subscription copies about this many times more slowly. */
  private static final int SUBSCRIPTION_SLOWDOWN = 4;

  private static final String IS_UNFINISHED =
      "EXISTS (SELECT FROM twoshape.list_pending_pages(copy_tables))";

  private interface WorkerTask {
    void runTask(int workerIndex) throws InterruptedException;
  }

  private final BooleanSupplier isStreaming;
  private final Pacer pacer = new Pacer(WORKER_COUNT_MAX);

  public SiteCopier(ShardTerm term, BooleanSupplier isStreaming) {
    super(term, Duration.ofMinutes(5));
    this.isStreaming = isStreaming;
  }

  @Override
  protected Duration runStep(Orders orders) throws InterruptedException {
    Epoch epoch = orders.epoch();
    try {
      // A new leader knows the rate limit only once it has an order.
      if (!epoch.replicating()
          || epoch.tables().isEmpty()
          || isStreaming.getAsBoolean()
          || orders.work().equals(WorkOrder.NONE)) {
        return IDLE_DELAY;
      }
      Site target = epoch.primarySite().getOther();
      CopyState state =
          DriverSchema.readControlRow(getSharedSession(target), term.shard().formatIdentity(target))
              .flatMap(_ -> CopyState.readState(getSharedSession(target)))
              .orElse(null);
      if (state == null || state.stage() != CopyState.Stage.LOADING) {
        return IDLE_DELAY;
      }
      continueCopy(epoch.primarySite(), state);
      return Duration.ZERO;
    } finally {
      // A failure may have left a transaction open.
      closeSessions();
    }
  }

  private void continueCopy(Site source, CopyState state) throws InterruptedException {
    SqlSession primary = getSession(source);
    CopySnapshot snapshot =
        new CopySnapshot(state.snapshotName(), state.snapshot(), state.slotLsn());
    if (snapshot.name().isEmpty() || !snapshot.hasSlot(primary, getSlotName(source))) {
      startFromNewSlot(source, snapshot);
    } else if (state.pendingBytes() == 0) {
      finishCopy(source, snapshot);
    } else if (snapshot.isHeld(primary)) {
      copyRanges(source, snapshot);
    } else if (countUnfinishedBytes(source) * SUBSCRIPTION_SLOWDOWN
        < state.copiedBytes() + state.pendingBytes()) {
      LOG.warn("{}", describe(source, "the copy's snapshot is lost; the finished tables are kept"));
      delegateTables(getSession(source.getOther()), snapshot, IS_UNFINISHED);
    } else {
      startFromNewSlot(source, snapshot);
    }
  }

  private long countUnfinishedBytes(Site source) {
    return getSession(source.getOther())
        .queryLong(
            "SELECT sum(page_count * page_bytes) FROM twoshape.copy_tables WHERE " + IS_UNFINISHED);
  }

  private void startFromNewSlot(Site source, CopySnapshot previous) {
    SqlSession primary = getSession(source);
    SqlSession standby = getSession(source.getOther());
    String slotName = getSlotName(source);
    // Another attempt would retain as much WAL, so the controller abandons this copy.
    if (primary.queryBoolean(
        "SELECT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = ? AND wal_status = 'lost')",
        slotName)) {
      standby.execute(
          formatFence(previous)
              + "UPDATE twoshape.control SET copy_failure = 'the WAL of the copy exceeded max_slot_wal_keep_size'");
      throw new DatabaseException("the copy's replication slot is lost");
    }
    if (!previous.name().isEmpty()) {
      LOG.warn("{}", describe(source, "the copy starts again from a new snapshot"));
    }
    standby.execute(formatFence(previous));
    primary.execute(
        formatPrimaryFence() + CopySnapshot.END_HOLDER + "SELECT twoshape.drop_slot(?)", slotName);
    CopySnapshot snapshot =
        callWithSession(
            source,
            term.createReplicationSession(source),
            session -> CopySnapshot.createSlot(session, slotName));
    List<String> plan =
        primary.queryTexts(
            snapshot.formatBegin()
                + "SELECT twoshape.describe_published_tables() UNION ALL SELECT jsonb_agg(epochs) FROM twoshape.epochs");
    primary.execute("COMMIT");
    getSession(source.getOther())
        .execute(
            formatFence(previous)
                + """
                SELECT twoshape.plan_copy(?::jsonb, ?::jsonb);
                UPDATE twoshape.site_copy SET snapshot_name = ?, snapshot = ?, slot_lsn = ?::pg_lsn
                """,
            plan.getFirst(),
            plan.getLast(),
            snapshot.name(),
            snapshot.contents(),
            snapshot.slotLsn());
  }

  private void copyRanges(Site source, CopySnapshot snapshot) throws InterruptedException {
    RangeQueue queue =
        new RangeQueue(PageRange.listPending(getSession(source.getOther())), this::getWork);
    StandbyVacuum vacuum = new StandbyVacuum();
    AtomicInteger workerCount = new AtomicInteger(countWorkers(source));
    runWorkers(
        WORKER_COUNT_MAX,
        workerIndex -> {
          try {
            while (queue.hasRange()) {
              if (workerIndex >= workerCount.get()) {
                Thread.sleep(IDLE_WORKER_DELAY);
                continue;
              }
              copyNextRange(source, workerIndex, snapshot, queue, vacuum);
              if (workerIndex == 0) {
                workerCount.set(countWorkers(source));
              }
            }
          } catch (RuntimeException e) {
            queue.close();
            throw e;
          }
        });
  }

  /** It uses the sessions of the first worker. */
  private int countWorkers(Site source) {
    int count =
        pacer.countWorkers(getWork().priority(), getSession(source), getSession(source.getOther()));
    return getWork().rowsPerSecondMax() == 0 ? count : Math.min(count, LIMITED_WORKER_COUNT_MAX);
  }

  private void copyNextRange(
      Site source, int workerIndex, CopySnapshot snapshot, RangeQueue queue, StandbyVacuum vacuum)
      throws InterruptedException {
    PageRange range = queue.takeRange().orElse(null);
    if (range == null) {
      return;
    }
    Stopwatch stopwatch = Stopwatch.createStarted();
    long rowCount = copyRange(source, workerIndex, snapshot, range, queue);
    pacer.paceBatch(getSession(source, workerIndex), stopwatch.elapsed());
    queue.awaitRate(rowCount);
    vacuum.addRange(getSession(source.getOther(), workerIndex), range);
  }

  /** Returns the number of copied rows. Closes {@code queue} if its ranges are outdated. */
  private long copyRange(
      Site source, int workerIndex, CopySnapshot snapshot, PageRange range, RangeQueue queue) {
    SqlSession primary = getSession(source, workerIndex);
    SqlSession standby = getSession(source.getOther(), workerIndex);
    long rowCount;
    try {
      rowCount = range.copyRows(snapshot, primary, standby);
    } catch (DatabaseException e) {
      queue.close();
      primary.close();
      standby.close();
      if (e.isTransient()) {
        throw e;
      }
      if (snapshot.isHeld(primary)) {
        // The error's message may quote a value.
        LOG.info(
            "{}",
            describe(
                source,
                "the subscription will copy table %s, after SQLSTATE %s"
                    .formatted(range.table().name(), e.getSqlState())));
        delegateTables(standby, snapshot, "source_id = " + range.table().sourceId());
      }
      return 0;
    }
    range.commitRows(primary, standby, formatFence(snapshot));
    return rowCount;
  }

  private void finishCopy(Site source, CopySnapshot snapshot) throws InterruptedException {
    Site target = source.getOther();
    // The primary's vacuum need not wait for the indexes.
    getSession(source).execute(formatPrimaryFence() + CopySnapshot.END_HOLDER);
    delegateTables(
        getSession(target),
        snapshot,
        "NOT is_delegated AND to_regclass(name) IS DISTINCT FROM target_id");
    // The lock waits for a script that an interrupted step has left running.
    String countScripts =
        "SELECT count(*) FROM (SELECT FROM twoshape.deferred_scripts FOR UPDATE) AS scripts";
    while (getSession(target).queryLong(countScripts) > 0) {
      // No application uses the standby, so the priority does not matter.
      runWorkers(
          pacer.countWorkers(WorkPriority.SPEED, getSession(target)),
          workerIndex ->
              runWithoutTimeout(
                  target,
                  workerIndex,
                  session ->
                      session.execute(
                          "CALL twoshape.run_deferred_stage(?, ?)", term.term(), snapshot.name())));
    }
    if (hasInapplicableChange(source)) {
      startFromNewSlot(source, snapshot);
      return;
    }
    // The stream skips the earlier changes of a delegated table.
    delegateTables(
        getSession(target),
        snapshot,
        "NOT is_delegated AND twoshape.has_stricter_definition(copy_tables)");
    if (getSession(target).queryLong(countScripts) > 0) {
      return;
    }
    getSession(target)
        .execute(formatFence(snapshot) + "UPDATE twoshape.site_copy SET stage = 'loaded'");
  }

  /**
   * The stream could not apply a change of a table or column that both sites have since dropped.
   */
  private boolean hasInapplicableChange(Site source) {
    String missingTables =
        getSession(source.getOther())
            .queryTexts(
                "SELECT twoshape.select_missing_tables(jsonb_agg(copy_tables)) FROM twoshape.copy_tables")
            .getFirst();
    return callWithSession(
        source,
        term.createSession(source, Duration.ZERO),
        session ->
            session.queryBoolean(
                "SELECT twoshape.has_pending_change(?, twoshape.select_missing_tables(?::jsonb))",
                getSlotName(source),
                missingTables));
  }

  /** The fence comes last, so that no command waits while this waits for a table's lock. */
  private void delegateTables(SqlSession standby, CopySnapshot snapshot, String condition) {
    standby.execute(
        "SELECT twoshape.delegate_tables(ARRAY(SELECT source_id FROM twoshape.copy_tables WHERE %s)); %s"
            .formatted(condition, formatFence(snapshot)));
  }

  private static void runWorkers(int workerCount, WorkerTask task) throws InterruptedException {
    List<Callable<Boolean>> calls =
        IntStream.range(0, workerCount)
            .<Callable<Boolean>>mapToObj(
                workerIndex ->
                    () -> {
                      task.runTask(workerIndex);
                      return true;
                    })
            .toList();
    var _ = ParallelCalls.runAll(calls);
  }

  /** A copy spans epochs, so each transaction takes the one that is current at its end. */
  private String formatFence(CopySnapshot snapshot) {
    return term.formatCommand(term.orders().get().epoch())
        + "SELECT twoshape.check_copier(%s, %s); "
            .formatted(term.term(), Sql.quoteText(snapshot.name()));
  }

  private String formatPrimaryFence() {
    return term.formatFence(term.orders().get().epoch());
  }

  private WorkOrder getWork() {
    return term.orders().get().work();
  }

  private String getSlotName(Site source) {
    return term.shard().formatSlotName(source);
  }

  private String describe(Site source, String message) {
    return term.shard().locateMessage(source, message);
  }
}
