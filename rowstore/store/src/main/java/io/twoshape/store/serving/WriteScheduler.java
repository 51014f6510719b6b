package io.twoshape.store.serving;

import io.twoshape.core.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Queues the writes of a hot shard, and runs a few in each iteration of the event loop. Its backlog
 * thus waits here, and not in sockets ahead of other shards' requests (journal/hot-shards.md). To
 * the protocol, this is only a delay of the request.
 */
public final class WriteScheduler {
  private record Entry(ServerCall call, int rowCount, int bytes) {}

  /** About half a millisecond of work. */
  static final int ITERATION_ROW_COUNT = 64;

  /**
   * While input waits, the loop's time goes to reading it, since it holds other shards' requests.
   */
  static final int BACKLOGGED_ITERATION_ROW_COUNT = 4;

  static final long INPUT_BACKLOG_NANOS_MAX = 5_000_000;

  /** After this long without another shard's request, the input holds none to yield to. */
  static final long NEIGHBOR_IDLE_NANOS = 1_000_000_000;

  /** Further writes of the shard are refused, and their clients back off. */
  static final int SHARD_CALL_COUNT_MAX = 4096;

  /**
   * Beyond this, a shard with a backlog refuses writes, and the other shards' writes run at once.
   */
  static final long QUEUED_BYTES_MAX = 16 << 20;

  private final EventLoop loop;
  private final LongSupplier inputBacklogNanos;
  private final int shardRowsPerMilli;
  private final Consumer<ServerCall> handler;
  private final Map<Integer, ShardQueue> queuesByShard = new HashMap<>();
  private long queuedBytes;
  private int lastShard;
  private long shardChangeNanos;

  private final class ShardQueue {
    final LoopBudget budget = new LoopBudget(shardRowsPerMilli, loop.nanoTime());
    final Queue<Entry> entries = new ArrayDeque<>();
    final SustainedRate sustainedRate = new SustainedRate(loop.nanoTime());
    long backlogStartNanos;
  }

  public WriteScheduler(
      EventLoop loop,
      LongSupplier inputBacklogNanos,
      int shardRowsPerMilli,
      Consumer<ServerCall> handler) {
    this.loop = loop;
    this.inputBacklogNanos = inputBacklogNanos;
    this.shardRowsPerMilli = shardRowsPerMilli;
    this.handler = handler;
    shardChangeNanos = loop.nanoTime();
  }

  /** Records a get or scan of a shard that this node leads. */
  public void recordRead(ServerCall call) {
    ShardQueue queue = recordRequest(call);
    queue.sustainedRate.recordRead(queue.entries.isEmpty(), call.arrivalNanos());
  }

  private ShardQueue recordRequest(ServerCall call) {
    int shard = call.request().shard();
    if (shard != lastShard) {
      lastShard = shard;
      shardChangeNanos = call.arrivalNanos();
    }
    return queuesByShard.computeIfAbsent(shard, _ -> new ShardQueue());
  }

  /** Passes {@code call} to the handler now or later, or returns false if its queue is full. */
  public boolean trySchedule(ServerCall call, int rowCount) {
    ShardQueue queue = recordRequest(call);
    if (queue.entries.size() == SHARD_CALL_COUNT_MAX
        || (queuedBytes >= QUEUED_BYTES_MAX && !queue.entries.isEmpty())) {
      queue.sustainedRate.recordRefusal();
      return false;
    }
    queue.sustainedRate.recordRows(rowCount, queue.entries.isEmpty(), call.arrivalNanos());
    if (queuedBytes >= QUEUED_BYTES_MAX
        || (queue.entries.isEmpty() && queue.budget.tryCharge(rowCount, call.arrivalNanos()))) {
      handler.accept(call);
      return true;
    }
    if (queue.entries.isEmpty()) {
      queue.backlogStartNanos = call.arrivalNanos();
      scheduleWrites(queue);
    }
    Entry entry = new Entry(call, rowCount, call.estimateHeapBytes());
    queue.entries.add(entry);
    queuedBytes += entry.bytes;
    return true;
  }

  /** Returns the longest time since a shard's queue was last empty. */
  public long getBacklogNanos() {
    return queuesByShard.values().stream()
        .filter(queue -> !queue.entries.isEmpty())
        .mapToLong(queue -> loop.nanoTime() - queue.backlogStartNanos)
        .max()
        .orElse(0);
  }

  private void scheduleWrites(ShardQueue queue) {
    // Unlike a queued task, a timer runs after the sockets have been polled again.
    loop.schedule(Duration.ZERO, () -> runWrites(queue));
  }

  private void runWrites(ShardQueue queue) {
    int rowCountMax =
        inputBacklogNanos.getAsLong() > INPUT_BACKLOG_NANOS_MAX
            ? BACKLOGGED_ITERATION_ROW_COUNT
            : ITERATION_ROW_COUNT;
    long nowNanos = loop.nanoTime();
    boolean alone = nowNanos - shardChangeNanos >= NEIGHBOR_IDLE_NANOS;
    for (int rowCount = 0; !queue.entries.isEmpty(); ) {
      // A backlog must not lower the shard's rate, or it would never end.
      int nextRowCount = queue.entries.element().rowCount;
      boolean withinBudget =
          (alone || queue.sustainedRate.tryCharge(nextRowCount, nowNanos))
              && queue.budget.tryCharge(nextRowCount, nowNanos);
      if (!withinBudget && rowCount >= rowCountMax) {
        break;
      }
      Entry entry = queue.entries.remove();
      queuedBytes -= entry.bytes;
      rowCount += entry.rowCount;
      handler.accept(entry.call);
    }
    if (!queue.entries.isEmpty()) {
      scheduleWrites(queue);
    }
  }
}
