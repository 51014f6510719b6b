package io.twoshape.store.control;

import java.util.List;

/**
 * A shard's replicas at one site, as its leader sees them.
 *
 * @param healthyMembers the members that are recovered, caught up and answering
 */
public record ReplicaSet(
    List<Integer> voters, List<Integer> learners, List<Integer> healthyMembers) {
  public int countHealthyVoters() {
    return (int) voters.stream().filter(healthyMembers::contains).count();
  }

  public boolean contains(int nodeId) {
    return voters.contains(nodeId) || learners.contains(nodeId);
  }
}
