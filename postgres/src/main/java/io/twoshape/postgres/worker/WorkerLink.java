package io.twoshape.postgres.worker;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.ControlPeers;
import io.twoshape.core.runtime.EventLoop;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Carries messages between the control nodes. Without peers, this node is the only one. */
final class WorkerLink {
  private final EventLoop loop;
  private final BiConsumer<Integer, WorkerMessage> handler;
  private @Nullable ControlPeers peers;

  WorkerLink(EventLoop loop, BiConsumer<Integer, WorkerMessage> handler) {
    this.loop = loop;
    this.handler = handler;
  }

  void connectPeers(ControlPeers controlPeers) {
    peers = controlPeers;
    controlPeers
        .network()
        .register(
            WorkerMessage.PROTOCOL, (sender, message) -> handler.accept(sender.id(), message));
  }

  int getNodeId() {
    return peers == null ? NodeInfo.NO_NODE : peers.nodeId();
  }

  Map<Integer, Site> getSitesByNodeId() {
    return peers == null
        ? Map.of(getNodeId(), Site.A)
        : peers.nodes().get().stream().collect(Collectors.toMap(NodeInfo::id, NodeInfo::site));
  }

  void sendMessage(int nodeId, WorkerMessage message) {
    if (peers == null || nodeId == peers.nodeId()) {
      loop.execute(() -> handler.accept(nodeId, message));
    } else {
      peers.network().send(nodeId, WorkerMessage.PROTOCOL, message);
    }
  }
}
