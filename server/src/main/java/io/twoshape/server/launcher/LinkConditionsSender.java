package io.twoshape.server.launcher;

import io.twoshape.rpc.emulation.LinkConditions;
import io.twoshape.server.ClusterException;
import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.config.NodeEntry;
import io.twoshape.server.operator.NodeHttpClient;
import java.io.IOException;
import java.net.ConnectException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;

/** Delivers the link conditions that the cluster directory records to running nodes. */
final class LinkConditionsSender {
  /** A node that misses the end of a drill would stay throttled, and block every cutover. */
  private static final int REMOTE_ATTEMPT_COUNT = 3;

  private final LinkConditions conditions;
  private final NodeHttpClient http;
  private final boolean local;

  LinkConditionsSender(ClusterDirectory directory) {
    conditions = directory.readLinkConditions();
    http = new NodeHttpClient(directory);
    local = directory.getConfig().local();
  }

  /** Sends to all {@code nodes} at once, and returns a message for each that did not confirm. */
  List<String> sendToNodes(List<NodeEntry> nodes) {
    return nodes.stream()
        .gather(Gatherers.mapConcurrent(Math.max(1, nodes.size()), this::sendToNode))
        .flatMap(Optional::stream)
        .toList();
  }

  private Optional<String> sendToNode(NodeEntry node) {
    Optional<String> failure = sendRequest(node);
    for (int attempt = 1;
        !local && failure.isPresent() && attempt < REMOTE_ATTEMPT_COUNT;
        attempt++) {
      failure = sendRequest(node);
    }
    return failure;
  }

  private Optional<String> sendRequest(NodeEntry node) {
    try {
      http.sendRequest(node, "PUT", "/v1/link-conditions", conditions, LinkConditions.class);
      return Optional.empty();
    } catch (IOException | ClusterException e) {
      // A local node reads the conditions from the cluster directory once it listens.
      return local && e instanceof ConnectException
          ? Optional.empty()
          : Optional.of(
              "node %d did not confirm the link conditions: %s"
                  .formatted(node.id(), e.getMessage()));
    }
  }
}
