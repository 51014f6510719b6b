package io.twoshape.store.control;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.runtime.Network;
import io.twoshape.store.control.ControlMessage.PositionQuery;
import io.twoshape.store.control.ControlMessage.PositionReply;
import io.twoshape.store.shard.ShardContext;
import io.twoshape.store.state.ShardCommand;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongConsumer;

/**
 * Keeps {@code node trust-disk}, or a sole voter, from resuming a shard whose running replicas lack
 * changes that the standby has received, or that the control leader has been told of.
 */
public final class TrustCheck {
  /** About 2 s. A timer could expire while the node still opens its replicas. */
  private static final int QUERY_COUNT_MAX = 10;

  private final ShardContext shard;

  private final Network network;

  /** Only a node's last reply counts, so that emptying the standby accepts the loss. */
  private final Map<Integer, Long> standbyPositionsByNode = new HashMap<>();

  // Both are -1 until the first reply.
  private long reportedPosition = -1;
  private long availablePosition = -1;
  private long queryCount;

  public TrustCheck(ShardContext shard, Network network) {
    this.shard = shard;
    this.network = network;
  }

  /** Call it repeatedly while such a replica recovers. */
  public void queryPositions() {
    queryCount++;
    findEndPosition(this::recordAvailablePosition);
    Set<Integer> nodeIds = new TreeSet<>(shard.group().getStatus().membership().voters());
    for (Site site : Site.values()) {
      nodeIds.addAll(shard.getReplicas(site));
      nodeIds.addAll(shard.shardMaps().get().getNodeIds(NodeInfo.Role.CONTROL, site));
    }
    nodeIds.remove(shard.getNodeId());
    var query = new PositionQuery(shard.index(), shard.getSite());
    nodeIds.forEach(nodeId -> network.send(nodeId, ControlMessage.PROTOCOL, query));
  }

  /** Returns whether the standby and the control leader have answered, or have had the time to. */
  public boolean isComplete() {
    return isStandby()
        || queryCount >= QUERY_COUNT_MAX
        || (reportedPosition >= 0
            && standbyPositionsByNode.keySet().containsAll(shard.getRemoteReplicas()));
  }

  public boolean hasMissingChanges() {
    // A standby is behind the other site without having lost anything.
    return !isStandby()
        && (availablePosition < reportedPosition
            || standbyPositionsByNode.values().stream()
                .anyMatch(position -> availablePosition < position));
  }

  private boolean isStandby() {
    Epoch epoch = shard.epochs().getAnnouncedEpoch();
    return epoch.number() > 0 && epoch.primarySite() != shard.getSite();
  }

  public void onMessage(int senderId, ControlMessage.PositionMessage message) {
    switch (message) {
      case PositionQuery query -> answerQuery(senderId, query);
      case PositionReply reply
          when reply.required() && shard.getRemoteReplicas().contains(senderId) ->
          standbyPositionsByNode.put(senderId, reply.position());
      case PositionReply reply when reply.required() ->
          reportedPosition = Math.max(reportedPosition, reply.position());
      case PositionReply reply -> recordAvailablePosition(reply.position());
    }
  }

  private void recordAvailablePosition(long position) {
    availablePosition = Math.max(availablePosition, position);
  }

  private void answerQuery(int senderId, PositionQuery query) {
    Epoch announced = shard.epochs().getAnnouncedEpoch();
    Epoch epoch = announced.number() > 0 ? announced : shard.state().getCommittedEpoch();
    boolean remote = query.site() != shard.getSite();
    if (!remote || epoch.primarySite() == query.site()) {
      // The primary has committed even the changes that the standby has not.
      findEndPosition(
          position ->
              network.send(
                  senderId,
                  ControlMessage.PROTOCOL,
                  new PositionReply(shard.index(), position, remote)));
    }
  }

  private void findEndPosition(LongConsumer onFound) {
    shard
        .group()
        .searchUnappliedCommands(
            command ->
                switch (ShardCommand.CODEC.decode(command)) {
                  case ShardCommand.Changes changes ->
                      Optional.of(changes.firstPosition() + changes.changes().size() - 1);
                  case ShardCommand.InstallCopy install -> Optional.of(install.image().position());
                  case ShardCommand.HandOver _ -> Optional.<Long>empty();
                },
            position -> onFound.accept(position.orElseGet(shard.state()::getPosition)));
  }
}
