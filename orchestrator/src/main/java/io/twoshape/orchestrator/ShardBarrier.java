package io.twoshape.orchestrator;

import io.twoshape.core.driver.ShardStatus;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Collects, for each shard, the first status that proves a fact which then stays true. */
final class ShardBarrier {
  private final int shardCount;
  private final Map<Integer, ShardStatus> proofs = new TreeMap<>();
  private long id;

  ShardBarrier(int shardCount) {
    this.shardCount = shardCount;
  }

  /** Forgets all proofs if the epoch number or work id that they are about has changed. */
  void setId(long newId) {
    if (newId != id) {
      id = newId;
      proofs.clear();
    }
  }

  /**
   * Counts {@code status} if {@code provenId} is current. Returns whether it was the last one
   * missing.
   */
  boolean recordAcknowledgement(long provenId, ShardStatus status) {
    return id != 0
        && provenId == id
        && proofs.putIfAbsent(status.shard(), status) == null
        && isReached();
  }

  boolean isReached() {
    return proofs.size() == shardCount;
  }

  @Nullable ShardStatus findAcknowledgement(int shard) {
    return proofs.get(shard);
  }

  Collection<ShardStatus> getAcknowledgements() {
    return proofs.values();
  }

  /** Returns text of the form "3 of 4 shards {@code predicate}". */
  String describeProgress(String predicate) {
    String waiting =
        IntStream.range(0, shardCount)
            .filter(shard -> !proofs.containsKey(shard))
            .mapToObj(shard -> "; waiting for shard " + shard)
            .findFirst()
            .orElse("");
    return proofs.size() + " of " + shardCount + " shards " + predicate + waiting;
  }
}
