package io.twoshape.storedriver;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.driver.DelegationDriver;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Network;
import io.twoshape.protocol.ShardMap;
import io.twoshape.store.control.ControlMessage;
import io.twoshape.store.control.EpochIdentity;
import io.twoshape.store.control.EpochUpdate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The part of the control protocol that serves a delegated seal. */
final class StoreDelegationDriver implements DelegationDriver {
  private record Watch(Epoch seal, List<Epoch> decisions, Consumer<Epoch> onCommitted) {}

  private final EventLoop loop;
  private final Network network;
  private final Supplier<ShardMap> map;
  private final EpochConflicts conflicts;
  private @Nullable DeciderPublisher publisher;
  private @Nullable Watch watch;

  StoreDelegationDriver(
      EventLoop loop, Network network, Supplier<ShardMap> map, EpochConflicts conflicts) {
    this.loop = loop;
    this.network = network;
    this.map = map;
    this.conflicts = conflicts;
  }

  @Override
  public Network getNetwork() {
    return network;
  }

  @Override
  public Publisher startPublisher(Epoch previous, List<Integer> leaderIds, IntConsumer onDrained) {
    publisher = new DeciderPublisher(loop, network, map.get(), previous, leaderIds, onDrained);
    return publisher;
  }

  @Override
  public void relayEpoch(
      Epoch previous, Epoch epoch, List<Integer> leaderIds, double startFraction) {
    List<Integer> nodeIds =
        new ArrayList<>(map.get().getNodeIds(NodeInfo.Role.STORE, epoch.primarySite()));
    nodeIds.retainAll(Set.copyOf(leaderIds));
    Collections.rotate(nodeIds, -(int) (startFraction * nodeIds.size()));
    var message =
        new ControlMessage.Committed(EpochUpdate.omitTables(epoch, previous.number()), null);
    nodeIds.forEach(nodeId -> network.send(nodeId, ControlMessage.PROTOCOL, message));
  }

  @Override
  public void watchDecisions(Epoch seal, List<Epoch> decisions, Consumer<Epoch> onCommitted) {
    watch = new Watch(seal, decisions, onCommitted);
    conflicts.expectEpoch(seal);
    decisions.forEach(conflicts::expectEpoch);
  }

  @Override
  public void requestRefusal(Epoch abort) {
    var request = new ControlMessage.Withdrawal(abort.withTables(List.of()));
    map.get()
        .getNodeIds(NodeInfo.Role.STORE, abort.primarySite())
        .forEach(nodeId -> network.send(nodeId, ControlMessage.PROTOCOL, request));
  }

  void onEpochInstalled(Epoch epoch) {
    if (watch != null && epoch.number() > watch.seal().number()) {
      watch = null;
    }
  }

  void endTerm() {
    watch = null;
  }

  void onMessage(int senderId, ControlMessage message) {
    if (publisher != null) {
      publisher.onMessage(senderId, message);
    }
    Watch current = watch;
    if (current != null
        && message instanceof ControlMessage.Report report
        && report.shardEpoch().number() > current.seal().number()) {
      current.decisions().stream()
          .filter(decision -> EpochIdentity.of(decision).equals(report.shardEpoch()))
          .findFirst()
          .ifPresent(current.onCommitted());
    }
  }
}
