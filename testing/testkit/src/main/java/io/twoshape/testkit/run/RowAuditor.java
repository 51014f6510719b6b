package io.twoshape.testkit.run;

import io.twoshape.checker.history.Event;
import io.twoshape.core.row.VersionedRow;
import io.twoshape.testkit.database.BenchDatabase;
import io.twoshape.testkit.database.BenchDatabase.TableShape;
import io.twoshape.testkit.measure.RunClock;
import io.twoshape.testkit.measure.RunListener;
import io.twoshape.testkit.task.TaskGroup;
import io.twoshape.testkit.workload.GeneratorShare;
import io.twoshape.testkit.workload.ToolClient;
import io.twoshape.testkit.workload.Workload;
import io.twoshape.testkit.workload.WorkloadClient;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Scans the rows of a run in parallel, and records each in the history. */
final class RowAuditor {
  /** One scan moves a page per round trip, so a few large shards are scanned in several ranges. */
  static final int RANGE_COUNT_MIN = 4;

  private static final int PARALLELISM = 2 * Runtime.getRuntime().availableProcessors();

  private final BenchDatabase database;
  private final List<ToolClient> clients;
  private final Workload workload;
  private final RunListener listener;
  private final int rowCount;
  private final int rangeCountPerShard;

  RowAuditor(
      BenchDatabase database, List<ToolClient> clients, Workload workload, RunListener listener) {
    this.database = database;
    this.clients = clients;
    this.workload = workload;
    this.listener = listener;
    rowCount = workload.scenario().rows().count();
    rangeCountPerShard = Math.ceilDiv(RANGE_COUNT_MIN, workload.shardCount());
  }

  /** Scans the run's keys in the shards of {@code share}. */
  void auditRows(int auditId, TableShape shape, GeneratorShare share) {
    RowProgress progress = new RowProgress(listener, rowCount, share);
    Consumer<List<VersionedRow>> onRows =
        rows -> {
          rows.forEach(row -> recordRow(auditId, shape, row));
          progress.addRows(rows.size());
        };
    int[] shards = share.selectIndexes(workload.shardCount()).toArray();
    TaskGroup.runForEach(
        IntStream.range(0, shards.length * rangeCountPerShard).toArray(),
        PARALLELISM,
        task ->
            scanRange(
                clients.get(task % clients.size()),
                shape,
                shards[task / rangeCountPerShard],
                task % rangeCountPerShard,
                onRows));
  }

  /** Scans this generator's shards in every readable shape. Steps use the lower audit ids. */
  Map<Integer, TableShape> auditReadableShapes() {

    Map<Integer, TableShape> shapesByAuditId = new TreeMap<>();
    for (TableShape shape : database.listReadableShapes(clients.getFirst().fetchEpoch())) {
      int auditId = workload.scenario().steps().size() + shapesByAuditId.size();
      listener.onStageStarted(
          "audit every row of " + shape.table() + " in shape " + shape.shape(), "");
      auditRows(auditId, shape, workload.share());
      shapesByAuditId.put(auditId, shape);
    }
    return shapesByAuditId;
  }

  /** Declares that every shard has been scanned since {@code startMicros}, by any generator. */
  void completeAudit(int auditId, TableShape shape, long startMicros) {
    workload
        .history()
        .accept(
            new Event.Audit(
                auditId, shape.table(), shape.shape(), startMicros, RunClock.readMicros()));
  }

  private void recordRow(int auditId, TableShape shape, VersionedRow row) {
    workload
        .history()
        .accept(
            new Event.AuditRow(
                auditId, shape.table(), shape.shape(), row.key(), row.version(), row.columns()));
  }

  private void scanRange(
      ToolClient client,
      TableShape shape,
      int shard,
      int range,
      Consumer<List<VersionedRow>> onRows) {
    Predicate<String> isInRange =
        range == rangeCountPerShard - 1
            ? key -> key.startsWith(workload.keys().getPrefix())
            : isAtMost(formatRangeEnd(range));
    String afterKey = range == 0 ? workload.keys().getPrefix() : formatRangeEnd(range - 1);
    while (afterKey != null && isInRange.test(afterKey)) {
      WorkloadClient.Page page = client.scanPage(shape.table(), shape.shape(), shard, afterKey);
      onRows.accept(page.rows().stream().filter(row -> isInRange.test(row.key())).toList());
      afterKey = page.resumeAfterKey();
    }
  }

  private static Predicate<String> isAtMost(String lastKey) {
    return key -> key.compareTo(lastKey) <= 0;
  }

  private String formatRangeEnd(int range) {
    return workload.keys().formatRowKey((range + 1L) * rowCount / rangeCountPerShard);
  }
}
