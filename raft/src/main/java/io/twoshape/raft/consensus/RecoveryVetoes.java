package io.twoshape.raft.consensus;

import io.twoshape.raft.consensus.RaftMessage.RecoveryReply;
import io.twoshape.raft.log.Configuration;
import io.twoshape.raft.log.LogPosition;
import io.twoshape.raft.log.LogSummary;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets any node that a recovering replica reaches veto its admission. Voters that all run on old
 * disks agree with each other, but a learner or a later voter knows better.
 */
final class RecoveryVetoes {
  private static final Logger LOG = LoggerFactory.getLogger(RecoveryVetoes.class);

  private final int groupId;
  private final int timeoutTicks;
  private final Map<Integer, Long> firstQueryTicksByNode = new HashMap<>();
  private final Map<Integer, RecoveryReply> lastRepliesByNode = new TreeMap<>();
  private boolean vetoLogged;

  RecoveryVetoes(int groupId, Timing timing) {
    this.groupId = groupId;
    timeoutTicks = timing.getVetoTimeoutTicks();
  }

  void onQuery(int nodeId, long tickNumber) {
    firstQueryTicksByNode.putIfAbsent(nodeId, tickNumber);
  }

  void onReply(int nodeId, RecoveryReply reply) {
    lastRepliesByNode.put(nodeId, reply);
  }

  /** Returns whether each of {@code nodeIds} has answered, or has had the time to. */
  boolean haveAnswered(List<Integer> nodeIds, long tickNumber) {
    return nodeIds.stream()
        .allMatch(
            id ->
                lastRepliesByNode.containsKey(id)
                    || tickNumber - firstQueryTicksByNode.getOrDefault(id, tickNumber)
                        >= timeoutTicks);
  }

  /**
   * Returns whether the voters of {@code best} have forgotten a change of voters. They commit an
   * entry that names the changing ones first, so intact disks never have.
   */
  boolean hasLaterVoters(LogSummary best) {
    return hasVeto(listNodesWithLaterVoters(best));
  }

  boolean hasCommitAfter(LogPosition position) {
    return hasVeto(listNodesWithCommitAfter(position));
  }

  List<Integer> listNodesWithLaterVoters(LogSummary best) {
    return listNodes(
        reply ->
            best.position().isBehind(reply.log().position())
                && !(namesVoters(best.configuration(), reply.log().configuration())
                    && namesVoters(reply.log().configuration(), best.configuration())));
  }

  List<Integer> listNodesWithCommitAfter(LogPosition position) {
    return listNodes(reply -> position.isBehind(reply.committed()));
  }

  private static boolean namesVoters(Configuration configuration, Configuration other) {
    return configuration.getPossibleVoters().containsAll(other.getVoters());
  }

  private List<Integer> listNodes(Predicate<RecoveryReply> isVeto) {
    return lastRepliesByNode.entrySet().stream()
        .filter(entry -> isVeto.test(entry.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private boolean hasVeto(List<Integer> nodeIds) {
    if (!nodeIds.isEmpty() && !vetoLogged) {
      vetoLogged = true;
      LOG.warn(
          "group {} does not resume from this disk, because nodes {} have a later state",
          groupId,
          nodeIds);
    }
    return !nodeIds.isEmpty();
  }
}
