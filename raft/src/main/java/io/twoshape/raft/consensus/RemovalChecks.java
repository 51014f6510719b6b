package io.twoshape.raft.consensus;

import io.twoshape.raft.consensus.RaftMessage.RemovalConfirmed;
import io.twoshape.raft.consensus.RaftMessage.RemovalQuery;
import io.twoshape.raft.log.Configuration;
import io.twoshape.raft.log.LogSummary;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Asks a group's leader whether this node's replica may be deleted. */
public final class RemovalChecks {
  private final NodeContext node;
  private final Map<Integer, PendingCheck> checksByGroup = new HashMap<>();

  private record PendingCheck(long queryId, Runnable onRemoved) {}

  public RemovalChecks(NodeContext node) {
    this.node = node;
  }

  /** Starts a check, which replaces the group's earlier one. */
  public void startCheck(int groupId, List<Integer> nodeIds, Runnable onRemoved) {
    long queryId = node.loop.getRandom().nextLong();
    checksByGroup.put(groupId, new PendingCheck(queryId, onRemoved));
    nodeIds.stream()
        .filter(id -> id != node.nodeId)
        .forEach(id -> node.send(id, new RemovalQuery(groupId, queryId)));
  }

  public void onConfirmed(RemovalConfirmed confirmation) {
    PendingCheck check = checksByGroup.get(confirmation.groupId());
    if (check != null && check.queryId() == confirmation.queryId()) {
      checksByGroup.remove(confirmation.groupId());
      node.getLog()
          .getGroupLog(confirmation.groupId())
          .getHardState()
          .storeRemoval(confirmation.committed());
      check.onRemoved().run();
    }
  }

  /** Answers through a ReadIndex round, because a deposed leader's membership may be stale. */
  static void answerQuery(Replica replica, int senderId, RemovalQuery query) {
    replica.confirmRead(
        confirmed -> {
          long commitIndex = replica.applier.getCommitIndex();
          if (!confirmed || replica.log.hasConfigurationAfter(commitIndex)) {
            return;
          }
          LogSummary committed = replica.log.getSummary(commitIndex);
          Configuration configuration = committed.configuration();
          if (!configuration.getRequiredMembers().contains(senderId)) {
            replica.node.send(
                senderId, new RemovalConfirmed(query.groupId(), query.queryId(), committed));
          }
        });
  }
}
