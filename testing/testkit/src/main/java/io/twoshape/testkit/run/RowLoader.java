package io.twoshape.testkit.run;

import io.twoshape.checker.history.Event;
import io.twoshape.core.row.Limits;
import io.twoshape.core.row.Mutation;
import io.twoshape.protocol.ShardMap;
import io.twoshape.testkit.data.ShipmentGenerator;
import io.twoshape.testkit.measure.RunListener;
import io.twoshape.testkit.task.TaskGroup;
import io.twoshape.testkit.workload.ToolClient;
import io.twoshape.testkit.workload.Workload;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Writes a generator's share of the initial rows in parallel batches, and records each in the
 * history.
 */
final class RowLoader {
  private static final int BATCH_BYTES_MAX = 200_000;
  private static final int CHUNK_ROW_COUNT_MAX = 100_000;
  private static final int PARALLELISM = 2 * Runtime.getRuntime().availableProcessors();

  private final List<ToolClient> clients;
  private final Workload workload;
  private final RowProgress progress;
  private final int rowCount;
  private final int batchRowCount;

  /** A chunk holds about one batch per shard. */
  private final int chunkRowCount;

  RowLoader(List<ToolClient> clients, Workload workload, RunListener listener) {
    this.clients = clients;
    this.workload = workload;
    rowCount = workload.scenario().rows().count();
    progress = new RowProgress(listener, rowCount, workload.share());
    batchRowCount =
        Math.clamp(
            BATCH_BYTES_MAX / workload.scenario().rows().bytesMax(),
            1,
            Limits.BATCH_ROW_COUNT_MAX / 2);
    chunkRowCount =
        Math.min(
            Math.min(CHUNK_ROW_COUNT_MAX, Math.ceilDiv(rowCount, workload.share().count())),
            Math.ceilDiv(batchRowCount * 4, 5) * workload.shardCount());
  }

  /**
   * Then closes the clients, whose idle connections to every node would cost CPU time under load.
   */
  void loadRows() {
    TaskGroup.runForEach(
        workload.share().selectIndexes(Math.ceilDiv(rowCount, chunkRowCount)).toArray(),
        PARALLELISM,
        this::loadChunk);
    clients.forEach(ToolClient::close);
  }

  private void loadChunk(int chunk) {
    int firstIndex = chunk * chunkRowCount;
    List<List<Integer>> indexesByShard =
        new ArrayList<>(
            IntStream.range(firstIndex, Math.min(rowCount, firstIndex + chunkRowCount))
                .boxed()
                .collect(Collectors.groupingBy(this::computeShard))
                .values());
    // Concurrent chunks would otherwise all write to the same shard at once.
    Collections.rotate(indexesByShard, chunk);
    indexesByShard.stream()
        .flatMap(indexes -> indexes.stream().gather(Gatherers.windowFixed(batchRowCount)))
        .forEach(indexes -> loadBatch(clients.get(chunk % clients.size()), indexes));
  }

  private int computeShard(int rowIndex) {
    return ShardMap.computeShard(workload.keys().formatRowKey(rowIndex), workload.shardCount());
  }

  private void loadBatch(ToolClient client, List<Integer> indexes) {
    List<Mutation> batch = indexes.stream().map(this::generateMutation).toList();
    long version =
        client.writeRows(ShipmentGenerator.OLD_SHAPE, batch).requireVersion("loading rows");
    for (Mutation row : batch) {
      workload
          .history()
          .accept(
              new Event.Load(
                  ShipmentGenerator.TABLE,
                  ShipmentGenerator.OLD_SHAPE,
                  row.key(),
                  version,
                  row.columns()));
    }
    progress.addRows(batch.size());
  }

  private Mutation generateMutation(int rowIndex) {
    return new Mutation(
        Mutation.Kind.PUT,
        workload.keys().formatRowKey(rowIndex),
        workload.rows().generateRow(rowIndex),
        Mutation.ANY_VERSION);
  }
}
