package io.twoshape.server.operator;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.config.NodeEntry;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Sends one request to many nodes, of which some may be down. */
public final class NodeSurvey {
  private static final int CONCURRENT_REQUEST_COUNT_MAX = 256;

  private final ClusterDirectory directory;
  private final NodeHttpClient http;

  public NodeSurvey(ClusterDirectory directory) {
    this.directory = directory;
    http = new NodeHttpClient(directory);
  }

  NodeHttpClient getHttpClient() {
    return http;
  }

  public List<NodeEntry> listNodes(Site site, NodeInfo.Role role) {
    return directory.getConfig().nodes().stream()
        .filter(node -> node.site() == site && node.role() == role)
        .toList();
  }

  /** Names the nodes of {@code site} that answer, if any do. */
  Optional<String> findRunningNodes(Site site) {
    List<NodeEntry> nodes =
        directory.getConfig().nodes().stream().filter(node -> node.site() == site).toList();
    List<Integer> runningIds =
        queryNodes(nodes, "/healthz", Object.class).keySet().stream().map(NodeEntry::id).toList();
    return runningIds.isEmpty()
        ? Optional.empty()
        : Optional.of("nodes %s of site %s still run".formatted(runningIds, site));
  }

  /** Returns why {@code logCount} copies of the control log are too few to continue it. */
  Optional<String> findMissingLogs(Site site, int logCount) {
    int nodeCount = listNodes(site, NodeInfo.Role.CONTROL).size();
    return 2 * logCount > nodeCount
        ? Optional.empty()
        : Optional.of(
            "only %d of the %d control nodes of site %s run with a copy of the log; start the others"
                .formatted(logCount, nodeCount, site));
  }

  /** Returns the replies of the nodes that answer with status 200. */
  <T> Map<NodeEntry, T> queryNodes(List<NodeEntry> nodes, String path, Class<T> replyType) {
    return queryNodes(nodes, "GET", path, null, replyType);
  }

  /** Returns the replies of the nodes that answer with status 200. */
  public <T> Map<NodeEntry, T> queryNodes(
      List<NodeEntry> nodes,
      String method,
      String path,
      @Nullable Object body,
      Class<T> replyType) {
    Map<NodeEntry, T> replies = new LinkedHashMap<>();
    nodes.stream()
        .gather(
            Gatherers.mapConcurrent(
                CONCURRENT_REQUEST_COUNT_MAX,
                node -> Map.entry(node, queryNode(node, method, path, body, replyType))))
        .forEach(reply -> reply.getValue().ifPresent(value -> replies.put(reply.getKey(), value)));
    return replies;
  }

  private <T> Optional<T> queryNode(
      NodeEntry node, String method, String path, @Nullable Object body, Class<T> replyType) {
    try {
      return Optional.of(http.sendRequest(node, method, path, body, replyType));
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}
