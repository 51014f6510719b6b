package io.twoshape.server.operator;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.EpochSummary;
import io.twoshape.orchestrator.ControlNode.LogEnd;
import io.twoshape.raft.log.LogPosition;
import io.twoshape.server.ClusterException;
import io.twoshape.server.Deadline;
import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.config.NodeEntry;
import io.twoshape.server.http.EpochView;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Restarts the control log from the longest copy at the primary site, after the permanent loss of
 * the other site (journal/control-log-recovery.md). Methods throw {@link ClusterException}.
 */
public final class ControlRecovery {
  /** What a store node answers at {@link #PATH}, for each shard that it leads. */
  public record ShardEpoch(int shard, EpochSummary epoch) {}

  public static final String PATH = "/v1/control-recovery";
  private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);
  private static final int CONCURRENT_REQUEST_COUNT_MAX = 256;

  private final ClusterDirectory directory;
  private final Site lostSite;
  private final NodeHttpClient http;

  public ControlRecovery(ClusterDirectory directory, Site lostSite) {
    this.directory = directory;
    this.lostSite = lostSite;
    http = new NodeHttpClient(directory);
  }

  /** Changes nothing. */
  public void checkPreconditions() {
    var _ = selectLongestLog();
  }

  /** Checks the preconditions, and returns once the recovered log has a leader. */
  public void recoverLog() {
    Map.Entry<NodeEntry, LogEnd> longest = selectLongestLog();
    try {
      http.sendRequest(
          longest.getKey(), "POST", PATH, longest.getValue().position(), LogPosition.class);
    } catch (IOException e) {
      throw new ClusterException(
          "unknown outcome of the recovery: " + e.getMessage() + "; run the command again", e);
    }

    var _ = new OperatorClient(directory).getStatus();
  }

  private Map.Entry<NodeEntry, LogEnd> selectLongestLog() {
    requireSiteSilent();
    List<NodeEntry> survivors = listNodes(lostSite.getOther());
    List<NodeEntry> controlNodes =
        survivors.stream().filter(node -> node.role() == NodeInfo.Role.CONTROL).toList();
    if (!queryNodes(controlNodes, "/v1/leader", OperatorApi.Leader.class).isEmpty()) {
      throw createRefusal("the control log has a leader, so it needs no recovery");
    }

    Map<NodeEntry, LogEnd> logEnds = queryNodes(controlNodes, PATH, LogEnd.class);
    logEnds.values().removeIf(end -> end.epoch().number() == 0);
    if (2 * logEnds.size() <= controlNodes.size()) {
      throw createRefusal(
          "only %d of the %d control nodes of site %s run with a copy of the log; start the others"
              .formatted(logEnds.size(), controlNodes.size(), lostSite.getOther()));
    }

    Map.Entry<NodeEntry, LogEnd> longest =
        Collections.max(
            logEnds.entrySet(), Comparator.comparing(entry -> entry.getValue().position()));
    EpochSummary logged = longest.getValue().epoch();
    requireSurvivingPrimary(logged.number(), logged.primarySite());
    requireNoLaterHandover(
        survivors.stream().filter(node -> node.role() == NodeInfo.Role.STORE).toList(), logged);
    return longest;
  }

  /** A shard may have committed, or its node heard of, a handover that the control nodes lack. */
  private void requireNoLaterHandover(List<NodeEntry> storeNodes, EpochSummary logged) {
    awaitShardEpochs(storeNodes).stream()
        .filter(epoch -> epoch.number() > logged.number())
        .forEach(epoch -> requireSurvivingPrimary(epoch.number(), epoch.primarySite()));
    queryNodes(storeNodes, "/v1/epoch", EpochView.class).values().stream()
        .filter(view -> view.epoch() > logged.number())
        .forEach(view -> requireSurvivingPrimary(view.epoch(), view.primarySite()));
  }

  /** Only a leader is certain to have applied everything that its shard has committed. */
  private Collection<EpochSummary> awaitShardEpochs(List<NodeEntry> storeNodes) {
    int shardCount = storeNodes.isEmpty() ? 0 : directory.getConfig().shardCount();
    Map<Integer, EpochSummary> epochsByShard = new HashMap<>();
    Deadline deadline = Deadline.after(ELECTION_TIMEOUT);
    while (true) {
      Map<NodeEntry, ShardEpoch[]> replies = queryNodes(storeNodes, PATH, ShardEpoch[].class);
      replies.values().stream()
          .flatMap(Stream::of)
          .forEach(reply -> epochsByShard.put(reply.shard(), reply.epoch()));
      if (epochsByShard.size() == shardCount) {
        return epochsByShard.values();
      }

      String problem =
          "only %d of the %d shards of site %s have a leader; start its store nodes"
              .formatted(epochsByShard.size(), shardCount, lostSite.getOther());
      if (replies.isEmpty() || deadline.hasExpired()) {
        throw createRefusal(problem);
      }
      deadline.sleepOrFail(RETRY_INTERVAL, problem);
    }
  }

  private void requireSiteSilent() {
    List<Integer> runningIds =
        queryNodes(listNodes(lostSite), "/healthz", Object.class).keySet().stream()
            .map(NodeEntry::id)
            .toList();
    if (!runningIds.isEmpty()) {
      throw createRefusal("nodes %s of site %s still run".formatted(runningIds, lostSite));
    }
  }

  private void requireSurvivingPrimary(long epochNumber, Site primarySite) {
    if (primarySite == lostSite) {
      throw createRefusal(
          "site %s is primary in epoch %d, and there is no failover"
              .formatted(lostSite, epochNumber));
    }
  }

  private List<NodeEntry> listNodes(Site site) {
    return directory.getConfig().nodes().stream().filter(node -> node.site() == site).toList();
  }

  /** Returns the replies of the nodes that answer with status 200. */
  private <T> Map<NodeEntry, T> queryNodes(List<NodeEntry> nodes, String path, Class<T> replyType) {
    Map<NodeEntry, T> replies = new LinkedHashMap<>();
    nodes.stream()
        .gather(
            Gatherers.mapConcurrent(
                CONCURRENT_REQUEST_COUNT_MAX,
                node -> Map.entry(node, queryNode(node, path, replyType))))
        .forEach(reply -> reply.getValue().ifPresent(value -> replies.put(reply.getKey(), value)));
    return replies;
  }

  private <T> Optional<T> queryNode(NodeEntry node, String path, Class<T> replyType) {
    try {
      return Optional.of(http.sendRequest(node, "GET", path, null, replyType));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private static ClusterException createRefusal(String reason) {
    return new ClusterException(reason + "; nothing was changed");
  }
}
