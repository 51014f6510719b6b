package io.twoshape.store.control;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.runtime.Network;
import io.twoshape.store.control.ControlMessage.PositionQuery;
import io.twoshape.store.control.ControlMessage.PositionReply;
import io.twoshape.store.shard.ShardContext;
import io.twoshape.store.state.ShardCommand;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongConsumer;

/**
 * Keeps {@code node trust-disk} from resuming a shard whose running replicas lack changes that the
 * standby has received, or that the control leader has been told of.
 */
public final class TrustCheck {
  private final ShardContext shard;
  private final Network network;
  private long requiredPosition;
  private long availablePosition;

  public TrustCheck(ShardContext shard, Network network) {
    this.shard = shard;
    this.network = network;
  }

  /** Call it repeatedly while a replica on a trusted disk recovers. */
  public void queryPositions() {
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

  public boolean hasMissingChanges() {
    // A standby is behind the other site without having lost anything.
    Epoch epoch = shard.epochs().getAnnouncedEpoch();
    return (epoch.number() == 0 || epoch.primarySite() == shard.getSite())
        && availablePosition < requiredPosition;
  }

  public void onMessage(int senderId, ControlMessage.PositionMessage message) {
    switch (message) {
      case PositionQuery query -> answerQuery(senderId, query);
      case PositionReply reply when reply.required() ->
          requiredPosition = Math.max(requiredPosition, reply.position());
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
                  case ShardCommand.Promote promote -> Optional.of(promote.computePosition());
                  case ShardCommand.InstallCopy install -> Optional.of(install.image().position());
                  case ShardCommand.HandOver _, ShardCommand.PromotionCommand _ ->
                      Optional.<Long>empty();
                },
            position -> onFound.accept(position.orElseGet(shard.state()::getPosition)));
  }
}
