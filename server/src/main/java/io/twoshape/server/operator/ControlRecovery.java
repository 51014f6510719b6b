package io.twoshape.server.operator;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.EpochSummary;
import io.twoshape.core.epoch.Phase;
import io.twoshape.orchestrator.ControlNode.LogEnd;
import io.twoshape.orchestrator.ControlNode.RecoveryRequest;
import io.twoshape.server.ClusterException;
import io.twoshape.server.Deadline;
import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.config.NodeEntry;
import io.twoshape.server.driver.DriverProvider;
import io.twoshape.server.driver.DriverProvider.DatabaseEpoch;
import io.twoshape.server.http.EpochView;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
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
  private final DriverProvider provider;
  private final Site lostSite;
  private final NodeHttpClient http;

  public ControlRecovery(ClusterDirectory directory, DriverProvider provider, Site lostSite) {
    this.provider = provider;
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
    Map.Entry<NodeEntry, RecoveryRequest> longest = selectLongestLog();
    try {
      http.sendRequest(longest.getKey(), "POST", PATH, longest.getValue(), RecoveryRequest.class);
    } catch (IOException e) {
      throw new ClusterException(
          "unknown outcome of the recovery: " + e.getMessage() + "; run the command again", e);
    }

    var _ = new OperatorClient(directory).getStatus();
  }

  private Map.Entry<NodeEntry, RecoveryRequest> selectLongestLog() {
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
    LogEnd end = longest.getValue();
    boolean handedOver =
        checkHandover(
            end.epoch(),
            survivors.stream().filter(node -> node.role() == NodeInfo.Role.STORE).toList());
    return Map.entry(longest.getKey(), new RecoveryRequest(end.position(), handedOver));
  }

  /**
   * Requires that the surviving site is primary in the newest epoch that it knows. Returns whether
   * the log lacks the handover to that site.
   */
  private boolean checkHandover(EpochSummary logged, List<NodeEntry> storeNodes) {
    List<EpochSummary> epochs = new ArrayList<>(List.of(logged));
    epochs.addAll(storeNodes.isEmpty() ? readDatabaseEpochs(logged) : awaitShardEpochs(storeNodes));
    for (EpochView view : queryNodes(storeNodes, "/v1/epoch", EpochView.class).values()) {
      epochs.add(new EpochSummary(view.epoch(), view.phase(), view.primarySite(), view.sealed()));
    }
    EpochSummary newest = Collections.max(epochs, Comparator.comparingLong(EpochSummary::number));
    if (newest.primarySite() == lostSite) {
      throw createRefusal(
          "site %s is primary in epoch %d, and there is no failover"
              .formatted(lostSite, newest.number()));
    }

    if (newest.number() > logged.number() && !matchesNextCutover(logged, newest)) {
      throw createRefusal(
          "the shards have epoch %d, but the longest surviving control log ends at epoch %d"
              .formatted(newest.number(), logged.number()));
    }
    return logged.primarySite() == lostSite;
  }

  /** Returns whether {@code newer} can be the seal after {@code logged}, or a seal's decision. */
  private static boolean matchesNextCutover(EpochSummary logged, EpochSummary newer) {
    if (logged.phase() != Phase.READ_FLIP && logged.phase() != Phase.SITE_CUTOVER) {
      return false;
    }
    return newer.number() == computeSealNumber(logged) + (newer.sealed() ? 0 : 1)
        && (newer.phase() == logged.phase() || newer.primarySite() != logged.primarySite());
  }

  /**
   * A database that is closed in an epoch after the seal has become the standby. A database reports
   * only its epoch's number, so the seal's number counts as the seal.
   */
  private List<EpochSummary> readDatabaseEpochs(EpochSummary logged) {
    List<DatabaseEpoch> databases = queryDatabases(lostSite.getOther());
    if (databases.size() < directory.getConfig().shardCount()) {
      throw createRefusal(
          "only %d of the %d databases of site %s answer; start them, and check the password"
              .formatted(
                  databases.size(), directory.getConfig().shardCount(), lostSite.getOther()));
    }

    return databases.stream()
        .filter(database -> database.serving() || database.number() > computeSealNumber(logged))
        .map(
            database ->
                new EpochSummary(
                    database.number(),
                    logged.phase(),
                    database.serving() ? lostSite.getOther() : lostSite,
                    database.number() == computeSealNumber(logged)))
        .toList();
  }

  private static long computeSealNumber(EpochSummary logged) {
    return logged.sealed() ? logged.number() : logged.number() + 1;
  }

  private List<DatabaseEpoch> queryDatabases(Site site) {
    return provider.readDatabaseEpochs(directory.getConfig(), site);
  }

  /** Only a leader is certain to have applied everything that its shard has committed. */
  private Collection<EpochSummary> awaitShardEpochs(List<NodeEntry> storeNodes) {
    int shardCount = directory.getConfig().shardCount();
    Map<Integer, EpochSummary> epochsByShard = new HashMap<>();
    Deadline deadline = Deadline.after(ELECTION_TIMEOUT);
    while (true) {
      Map<NodeEntry, ShardEpoch[]> replies =
          queryNodes(storeNodes, "POST", PATH, ShardEpoch[].class);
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
    if (!queryDatabases(lostSite).isEmpty()) {
      throw createRefusal("a database of site " + lostSite + " still runs");
    }
  }

  private List<NodeEntry> listNodes(Site site) {
    return directory.getConfig().nodes().stream().filter(node -> node.site() == site).toList();
  }

  /** Returns the replies of the nodes that answer with status 200. */
  private <T> Map<NodeEntry, T> queryNodes(List<NodeEntry> nodes, String path, Class<T> replyType) {
    return queryNodes(nodes, "GET", path, replyType);
  }

  private <T> Map<NodeEntry, T> queryNodes(
      List<NodeEntry> nodes, String method, String path, Class<T> replyType) {
    Map<NodeEntry, T> replies = new LinkedHashMap<>();
    nodes.stream()
        .gather(
            Gatherers.mapConcurrent(
                CONCURRENT_REQUEST_COUNT_MAX,
                node -> Map.entry(node, queryNode(node, method, path, replyType))))
        .forEach(reply -> reply.getValue().ifPresent(value -> replies.put(reply.getKey(), value)));
    return replies;
  }

  private <T> Optional<T> queryNode(
      NodeEntry node, String method, String path, Class<T> replyType) {
    try {
      return Optional.of(http.sendRequest(node, method, path, null, replyType));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private static ClusterException createRefusal(String reason) {
    return new ClusterException(reason + "; nothing was changed");
  }
}
