package io.twoshape.server.monitoring;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.ShardStatus;
import io.twoshape.orchestrator.api.Status;

/** One square of the dashboard's shard grid, which is far smaller than the shard's full status. */
record ShardCell(
    Site site, int shard, String state, int leaderId, int healthyReplicaCount, int replicaCount) {
  private static final long LAGGING_MILLIS_MIN = 1000;

  static ShardCell of(Status.ShardInfo shard) {
    ShardStatus status = shard.status();
    return new ShardCell(
        shard.site(),
        shard.shard(),
        classifyShard(shard),
        status == null ? NodeInfo.NO_NODE : status.leaderId(),
        shard.healthyReplicaCount(),
        shard.replicas().size());
  }

  /** Returns the most urgent of the states that apply. */
  private static String classifyShard(Status.ShardInfo shard) {
    ShardStatus status = shard.status();
    if (status == null) {
      return "no-leader";
    }
    if (shard.healthyReplicaCount() < shard.replicas().size()) {
      return "degraded";
    }
    ShardStatus.Replication replication = status.replication();
    return switch (replication.state()) {
      case COPYING -> "copying";
      case CONNECTING, STREAMING, DIVERGED ->
          replication.lagMillis() >= LAGGING_MILLIS_MIN ? "lagging" : classifyWork(status.work());
      case OFF, STANDBY -> classifyWork(status.work());
      case PREPARED, FENCED -> "degraded";
    };
  }

  private static String classifyWork(ShardStatus.Work work) {
    boolean rewriting = work.rewrite().id() != 0 && !work.rewrite().done();
    boolean verifying = work.verification().id() != 0 && !work.verification().done();
    return rewriting || verifying ? "scanning" : "healthy";
  }
}
