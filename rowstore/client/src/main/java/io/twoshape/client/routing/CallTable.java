package io.twoshape.client.routing;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The outstanding calls of each shard, in the order of their deadlines. */
final class CallTable {
  private static final class ShardCalls extends IntrusiveList<Call> {}

  /** The shards that have calls. */
  private final BitSet activeShards = new BitSet();

  private @Nullable ShardCalls[] callsByShard = new ShardCalls[0];

  private int callCount;

  int getCallCount() {
    return callCount;
  }

  boolean isEmpty() {
    return activeShards.isEmpty();
  }

  void addCall(int shard, Call call) {
    call.assignShard(shard);
    callCount++;
    activeShards.set(shard);
    getCalls(shard).insertSorted(call, Call.DEADLINE_ORDER);
  }

  /** Removes {@code call}, and returns whether it was the last of its shard. */
  boolean removeCall(Call call) {
    ShardCalls calls = getCalls(call.getShard());
    calls.remove(call);
    callCount--;
    if (calls.isEmpty()) {
      activeShards.clear(call.getShard());
    }
    return calls.isEmpty();
  }

  @Nullable Call findOldestCall(int shard) {
    return getCalls(shard).peekFirst();
  }

  List<Call> copyCalls(int shard) {
    return getCalls(shard).copyElements();
  }

  /** Visits the calls of {@code shard}. {@code action} must not remove any. */
  void forEachCall(int shard, Consumer<Call> action) {
    getCalls(shard).forEach(action);
  }

  void forEachActiveShard(IntConsumer action) {
    for (int shard = activeShards.nextSetBit(0);
        shard >= 0;
        shard = activeShards.nextSetBit(shard + 1)) {
      action.accept(shard);
    }
  }

  private ShardCalls getCalls(int shard) {
    if (shard >= callsByShard.length) {
      callsByShard = Arrays.copyOf(callsByShard, Math.max(shard + 1, 2 * callsByShard.length));
    }
    ShardCalls calls = callsByShard[shard];
    if (calls == null) {
      calls = new ShardCalls();
      callsByShard[shard] = calls;
    }
    return calls;
  }
}
