package io.twoshape.client;

import io.twoshape.core.row.RowProblem;
import io.twoshape.core.schema.Shape;
import io.twoshape.core.schema.ShapeDefinitions;
import io.twoshape.protocol.ClientMessage;
import io.twoshape.protocol.ShardMap;
import java.util.concurrent.CompletableFuture;

/**
 * A connection to a cluster. It is thread-safe; an application needs only one.
 *
 * <pre>{@code
 * try (TwoshapeClient client = TwoshapeClient.builder().clusterDirectory(Path.of(".twoshape")).connect()) {
 *   TableClient orders = client.getTable("orders", "v1");
 *   orders.put("o-1", Row.of("quantity", 3));
 * }
 * }</pre>
 */
public final class TwoshapeClient implements AutoCloseable {
  private final ClientRuntime runtime;
  private final int shardCount;

  TwoshapeClient(ClientRuntime runtime, int shardCount) {
    this.runtime = runtime;
    this.shardCount = shardCount;
  }

  /** Returns a builder, which needs either a cluster directory, or seeds and a token. */
  public static ClientBuilder builder() {
    return new ClientBuilder();
  }

  /**
   * Returns a handle that reads and writes {@code table} in {@code shape}. Each request checks both
   * names. The first rows that the handle reads bind it to the shape's columns: if a later plan
   * gives the name other columns, its calls throw {@link ShapeRetiredException}.
   */
  public TableClient getTable(String table, String shape) {
    return new TableClient(
        runtime, new TableCalls(table, shape, ShapeDefinitions.UNBOUND), shardCount);
  }

  /**
   * As {@link #getTable}, but bound from the start to the columns of {@code shape}, which comes
   * from {@link #describeCluster}.
   */
  public TableClient getBoundTable(String table, Shape shape) {
    return new TableClient(
        runtime,
        new TableCalls(table, shape.name(), ShapeDefinitions.computeId(shape)),
        shardCount);
  }

  /**
   * As {@link AsyncTableClient#scanPage}, for the rows of {@code table} that have {@code problem}.
   * Each row has only the text column {@code reason}.
   */
  public CompletableFuture<ScanPage> scanProblemPage(
      String table, RowProblem problem, int shard, String afterKey) {
    return runtime.submitCall(TableCalls.createProblemScan(table, problem, shard, afterKey));
  }

  /** Fetches the shard map and the newest epoch, with its tables, that one store node knows. */
  public ClientMessage.ClusterDescription describeCluster() {
    return runtime.describeCluster();
  }

  /** Returns the number of shards, which is fixed for the life of a cluster. */
  public int getShardCount() {
    return shardCount;
  }

  /** Returns the shard of {@code key}, by which the rows of a batch are grouped. */
  public int computeShard(String key) {
    return ShardMap.computeShard(key, shardCount);
  }

  /**
   * Refuses new calls, waits for the outstanding ones, and closes the connections. The client's
   * timeout or an interrupt ends the wait, and the remaining calls then fail as if they had timed
   * out.
   */
  @Override
  public void close() {
    runtime.close();
  }
}
