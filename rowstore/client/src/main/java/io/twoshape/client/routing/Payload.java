package io.twoshape.client.routing;

import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.RefusalException;
import io.twoshape.protocol.Operation;
import io.twoshape.protocol.ShardMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The operation of a call. */
sealed interface Payload {
  /** Validates and encodes the operation and returns its shard, or throws a RefusalException. */
  int prepareForShard(int shardCount);

  Operation createOperation();

  /** Returns a small read of the same shard, whose reply identifies the leader. */
  Operation createProbe();

  private static int validateShard(int shard, int shardCount) {
    if (shard < 0 || shard >= shardCount) {
      throw new RefusalException(
          ErrorCode.BAD_REQUEST, "shard " + shard + " is not in 0.." + (shardCount - 1));
    }
    return shard;
  }

  /** A read of one row. */
  record Get(String key) implements Payload {
    @Override
    public int prepareForShard(int shardCount) {
      RequestValidator.validateKey(key);
      return ShardMap.computeShard(key, shardCount);
    }

    @Override
    public Operation createOperation() {
      return new Operation.Get(key);
    }

    @Override
    public Operation createProbe() {
      return createOperation();
    }
  }

  /** A read of one page. */
  record Scan(int shard, Operation.Scan operation) implements Payload {
    @Override
    public int prepareForShard(int shardCount) {
      RequestValidator.validateKey(operation.afterKey());
      return validateShard(shard, shardCount);
    }

    @Override
    public Operation createOperation() {
      return operation;
    }

    @Override
    public Operation createProbe() {
      return new Operation.Scan(operation.afterKey(), 1, false);
    }
  }

  /** A further call for a write that an earlier call has sent, with the same request id. */
  record ResumedWrite(AbandonedWrite write) implements Payload {
    @Override
    public int prepareForShard(int shardCount) {
      return validateShard(write.shard(), shardCount);
    }

    @Override
    public Operation createOperation() {
      return write.operation();
    }

    @Override
    public Operation createProbe() {
      return new Operation.Get(write.operation().mutations().get(0).key());
    }
  }

  /** A write, bound to one session and sequence for all its attempts. */
  final class Write implements Payload {
    private List<Mutation> mutations;
    private @Nullable ClientSession session;
    private long sequence;

    Write(List<Mutation> mutations) {
      this.mutations = List.copyOf(mutations);
    }

    @Override
    public int prepareForShard(int shardCount) {
      mutations = RequestValidator.encodeMutations(mutations);
      int shard = ShardMap.computeShard(mutations.get(0).key(), shardCount);
      for (int i = 1; i < mutations.size(); i++) {
        if (ShardMap.computeShard(mutations.get(i).key(), shardCount) != shard) {
          throw new RefusalException(
              ErrorCode.BAD_REQUEST,
              "the keys of mutations 0 and " + i + " belong to different shards");
        }
      }
      return shard;
    }

    List<Mutation> getMutations() {
      return mutations;
    }

    void joinSession(ClientSession joined) {
      session = joined;
      sequence = joined.allocateSequence();
    }

    ClientSession getSession() {
      return Objects.requireNonNull(session, "the write has no session");
    }

    long getSequence() {
      return sequence;
    }

    @Override
    public Operation createOperation() {
      return getSession().createWrite(sequence, mutations);
    }

    @Override
    public Operation createProbe() {
      return new Operation.Get(mutations.get(0).key());
    }
  }
}
