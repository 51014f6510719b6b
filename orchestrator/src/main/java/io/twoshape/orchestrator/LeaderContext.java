package io.twoshape.orchestrator;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.DatabaseDriver;
import io.twoshape.core.driver.ShardDriver;
import io.twoshape.core.driver.ShardStatus;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.NodeDirectory;
import io.twoshape.orchestrator.api.DecisionSite;
import io.twoshape.orchestrator.api.HistoryEntry;
import io.twoshape.orchestrator.log.Change;
import io.twoshape.orchestrator.log.ControlState;
import io.twoshape.raft.RaftGroup;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What the parts of the orchestrator share during one term. */
record LeaderContext(
    ControlState state,
    ControlSettings settings,
    EventLoop loop,
    RaftGroup group,
    NodeDirectory directory,
    DatabaseDriver driver,
    ShardDriver shards,
    GoalDeadline goalDeadline) {
  /** The history's name for what no operator asked for. */
  static final String AUTOMATIC_OPERATOR = "orchestrator";

  Epoch getEpoch() {
    return state.getEpoch();
  }

  /** Returns what a report must state so that the operator knows which steps have committed. */
  String describePhaseAndSite() {
    return "in phase " + getEpoch().phase() + " with primary site " + getEpoch().primarySite();
  }

  /** Call it during a seal. */
  DecisionSite getDecisionSite() {
    boolean leadsAtSource =
        state
            .getMembership()
            .findNode(group.getLeaderId())
            .filter(node -> node.site() == getEpoch().primarySite())
            .isPresent();
    return leadsAtSource && state.findDelegation() == null
        ? DecisionSite.SOURCE
        : DecisionSite.TARGET;
  }

  int getShardCount() {
    return state.getMembership().shardCount();
  }

  /** Returns the recent statuses at {@code site}. */
  List<ShardStatus> listStatuses(Site site) {
    return IntStream.range(0, getShardCount())
        .boxed()
        .flatMap(shard -> Stream.ofNullable(shards.getStatus(site, shard)))
        .toList();
  }

  Change.Event createEvent(String operator, String action, Epoch epoch) {
    return new Change.Event(
        new HistoryEntry(loop.currentTimeMillis(), operator, action, epoch.summarize(), null));
  }

  Change createAutomaticEvent(String action) {
    return createEvent(AUTOMATIC_OPERATOR, action, getEpoch());
  }
}
