package io.twoshape.storedriver;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.runtime.Network;
import io.twoshape.store.control.ControlMessage;
import java.util.List;
import java.util.TreeSet;

/** Has every live store node compile a plan, and calls back once all have. */
final class TablePreparation {
  private final ControlMessage.Prepare request;
  private final Network network;
  private final ReportTable reports;
  private final Runnable onPrepared;
  private final TreeSet<Integer> pendingNodeIds = new TreeSet<>();

  TablePreparation(
      ControlMessage.Prepare request,
      List<NodeInfo> storeNodes,
      Network network,
      ReportTable reports,
      Runnable onPrepared) {
    this.request = request;
    this.network = network;
    this.reports = reports;
    this.onPrepared = onPrepared;
    for (NodeInfo node : storeNodes) {
      pendingNodeIds.add(node.id());
      network.send(node.id(), ControlMessage.PROTOCOL, request);
    }
  }

  /** Heartbeats pace both the resends and the search for dead nodes. */
  void onHeartbeat(int nodeId) {
    if (pendingNodeIds.contains(nodeId)) {
      network.send(nodeId, ControlMessage.PROTOCOL, request);
    }
    while (!pendingNodeIds.isEmpty() && reports.isOverdue(pendingNodeIds.first())) {
      removeNode(pendingNodeIds.first());
    }
  }

  void onReply(int nodeId, ControlMessage.Prepared reply) {
    if (reply.requestId() == request.requestId()) {
      removeNode(nodeId);
    }
  }

  private void removeNode(int nodeId) {
    if (pendingNodeIds.remove(nodeId) && pendingNodeIds.isEmpty()) {
      onPrepared.run();
    }
  }
}
