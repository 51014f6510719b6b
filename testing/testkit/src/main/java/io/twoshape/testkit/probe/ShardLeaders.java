package io.twoshape.testkit.probe;

import io.twoshape.core.cluster.Site;
import io.twoshape.orchestrator.api.Status;
import java.util.Comparator;

/** Each shard's leader at one site. */
public final class ShardLeaders {
  private ShardLeaders() {}

  /** Returns node ids by shard. A shard that has reported no leader maps to its first replica. */
  public static int[] findLeaderIds(Status status, Site site) {
    return status.shards().stream()
        .filter(shard -> shard.site() == site)
        .sorted(Comparator.comparingInt(Status.ShardInfo::shard))
        .mapToInt(
            shard ->
                shard.status() == null ? shard.replicas().getFirst() : shard.status().leaderId())
        .toArray();
  }
}
