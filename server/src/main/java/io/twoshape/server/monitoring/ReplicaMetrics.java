package io.twoshape.server.monitoring;

import io.twoshape.raft.GroupStatus;
import java.util.List;

/** The epoch and the Raft replicas of any node. */
public record ReplicaMetrics(int nodeId, long epoch, List<GroupStatus> groups)
    implements MetricSource {
  @Override
  public void addMetrics(MetricSet metrics) {
    metrics.addGauge("epoch", "The newest committed epoch that this node knows.", epoch);
    metrics.addGauge("replicas", "Raft replicas on this node.", groups.size());
    metrics.addGauge(
        "replicas.leading",
        "Replicas that lead their group.",
        groups.stream().filter(group -> group.leaderId() == nodeId).count());
    metrics.addGauge(
        "replicas.recovering",
        "Replicas that have not caught up since the node started.",
        groups.stream().filter(GroupStatus::recovering).count());
    metrics.addGauge(
        "unapplied.entries",
        "Committed log entries that are not applied yet.",
        groups.stream().mapToLong(group -> group.commitIndex() - group.appliedIndex()).sum());
  }
}
