package io.twoshape.server.operator;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.orchestrator.ControlNode.LogEnd;
import io.twoshape.orchestrator.ControlNode.RecoveryRequest;
import io.twoshape.server.ClusterException;
import io.twoshape.server.Deadline;
import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.config.NodeEntry;
import io.twoshape.server.driver.DriverProvider;
import io.twoshape.server.driver.DriverProvider.DatabaseEpoch;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Restarts the control log from the longest copy at the primary site, after the permanent loss of
 * the other site, or after a restore that has discarded the shards' epoch
 * (journal/control-log-recovery.md). Methods throw {@link ClusterException}.
 */
public final class ControlRecovery {
  /**
   * What a store node answers at {@link #PATH}: the shards that it leads, its newest epoch, and the
   * newest that those shards have committed.
   */
  public record StoreReply(List<Integer> shards, Epoch epoch, Epoch committedEpoch) {}

  /** What a control node takes at {@link #PATH}. It checks the preconditions itself. */
  public record Request(Site lostSite) {}

  public static final String PATH = "/v1/control-recovery";
  private static final String HAS_LEADER_REASON =
      "the control log has a leader, so it needs no recovery";
  private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);
  private static final int RECOVERY_TIMEOUT_MILLIS = 120_000;

  private final ClusterDirectory directory;
  private final DriverProvider provider;
  private final Site lostSite;
  private final NodeSurvey survey;

  public ControlRecovery(ClusterDirectory directory, DriverProvider provider, Site lostSite) {
    this.provider = provider;
    this.directory = directory;
    this.lostSite = lostSite;
    survey = new NodeSurvey(directory);
  }

  /** Changes nothing. */
  public void checkPreconditions() {
    var _ = selectLongestLog();
  }

  /** Returns the newest epoch in the logs of the control nodes that answer, at either site. */
  public Epoch readNewestLoggedEpoch() {
    List<NodeEntry> controlNodes =
        directory.getConfig().nodes().stream()
            .filter(node -> node.role() == NodeInfo.Role.CONTROL)
            .toList();
    return survey.queryNodes(controlNodes, PATH, LogEnd.class).values().stream()
        .map(LogEnd::epoch)
        .max(Comparator.comparingLong(Epoch::number))
        .orElse(Epoch.INITIAL);
  }

  /** Checks the preconditions, and returns once the recovered log has a leader. */
  public void recoverLog() {
    Map.Entry<NodeEntry, RecoveryRequest> longest = selectLongestLog();
    try {
      survey
          .getHttpClient()
          .sendRequest(
              longest.getKey(),
              "POST",
              PATH,
              new Request(lostSite),
              Request.class,
              RECOVERY_TIMEOUT_MILLIS);
    } catch (IOException e) {
      throw new ClusterException(
          "unknown outcome of the recovery: " + e.getMessage() + "; run the command again", e);
    }

    var _ = new OperatorClient(directory).getStatus();
  }

  Map.Entry<NodeEntry, RecoveryRequest> selectLongestLog() {
    refuseIfPresent(survey.findRunningNodes(lostSite));
    if (!queryDatabases(lostSite).isEmpty()) {
      throw createRefusal("a database of site " + lostSite + " still runs");
    }
    List<NodeEntry> controlNodes = survey.listNodes(lostSite.getOther(), NodeInfo.Role.CONTROL);
    List<NodeEntry> storeNodes = survey.listNodes(lostSite.getOther(), NodeInfo.Role.STORE);
    Set<NodeEntry> leaders =
        survey.queryNodes(controlNodes, "/v1/leader", OperatorApi.Leader.class).keySet();
    // The terms are read before the logs, so that an election meanwhile looks like no restore.
    List<DatabaseEpoch> databases =
        storeNodes.isEmpty() ? queryDatabases(lostSite.getOther()) : List.of();
    long databaseTerm = databases.stream().mapToLong(DatabaseEpoch::term).max().orElse(0);
    if (!leaders.isEmpty() && storeNodes.isEmpty() && databases.isEmpty()) {
      throw createRefusal(HAS_LEADER_REASON);
    }

    Map<NodeEntry, LogEnd> logEnds = survey.queryNodes(controlNodes, PATH, LogEnd.class);
    logEnds.values().removeIf(end -> end.epoch().number() == 0);
    refuseIfPresent(survey.findMissingLogs(lostSite.getOther(), logEnds.size()));
    Map.Entry<NodeEntry, LogEnd> longest =
        Collections.max(
            logEnds.entrySet(),
            Comparator.comparing(
                    (Map.Entry<NodeEntry, LogEnd> entry) -> leaders.contains(entry.getKey()))
                .thenComparing(entry -> entry.getValue().position()));
    LogEnd end = longest.getValue();
    Epoch newest =
        storeNodes.isEmpty()
            ? findNewestDatabaseEpoch(end.epoch(), databases)
            // A restored shard may refuse an epoch that its node has only heard of.
            : awaitNewestShardEpoch(
                end.epoch(),
                storeNodes,
                leaders.isEmpty() ? StoreReply::epoch : StoreReply::committedEpoch);
    if (!leaders.isEmpty()
        && newest.number() <= end.epoch().number()
        && logEnds.values().stream().anyMatch(each -> each.position().term() >= databaseTerm)) {
      throw createRefusal(HAS_LEADER_REASON);
    }
    if (newest.primarySite() == lostSite) {
      throw createFailoverRefusal(newest.number());
    }
    return Map.entry(longest.getKey(), new RecoveryRequest(end.position(), newest, databaseTerm));
  }

  /**
   * A database stores no seal. One that is closed in a still later epoch has become the standby.
   */
  private Epoch findNewestDatabaseEpoch(Epoch logged, List<DatabaseEpoch> databases) {
    if (databases.size() < directory.getConfig().shardCount()) {
      throw createRefusal(
          "only %d of the %d databases of site %s answer; start them, and check the password"
              .formatted(
                  databases.size(), directory.getConfig().shardCount(), lostSite.getOther()));
    }
    Epoch newest =
        databases.stream()
            .map(DatabaseEpoch::lastInstalled)
            .reduce(logged, ControlRecovery::selectLater);
    DatabaseEpoch last =
        Collections.max(databases, Comparator.comparingLong(DatabaseEpoch::number));
    if (last.number() <= newest.number()) {
      return newest;
    }
    if (last.serving()) {
      throw createRefusal(
          "a database has epoch %d but no record of it, and the longest surviving control log ends at epoch %d; start every control node of site %s"
              .formatted(last.number(), logged.number(), lostSite.getOther()));
    }
    return Transitions.findNextSeal(newest)
        .filter(seal -> seal.number() == last.number())
        .orElseThrow(() -> createFailoverRefusal(last.number()));
  }

  private static Epoch selectLater(Epoch first, Epoch second) {
    return second.number() > first.number() ? second : first;
  }

  private ClusterException createFailoverRefusal(long epochNumber) {
    return createRefusal(
        "site %s is primary in epoch %d, so only 'cluster promote' can open the other site"
            .formatted(lostSite, epochNumber));
  }

  private List<DatabaseEpoch> queryDatabases(Site site) {
    return provider.readDatabaseEpochs(directory.getConfig(), site);
  }

  /** Only a leader is certain to have applied everything that its shard has committed. */
  private Epoch awaitNewestShardEpoch(
      Epoch logged, List<NodeEntry> storeNodes, Function<StoreReply, Epoch> epochSelector) {
    int shardCount = directory.getConfig().shardCount();
    Set<Integer> ledShards = new HashSet<>();
    Epoch newest = logged;
    Deadline deadline = Deadline.after(ELECTION_TIMEOUT);
    while (true) {
      Map<NodeEntry, StoreReply> replies =
          survey.queryNodes(storeNodes, "POST", PATH, null, StoreReply.class);
      for (StoreReply reply : replies.values()) {
        ledShards.addAll(reply.shards());
        newest = selectLater(newest, epochSelector.apply(reply));
      }
      if (ledShards.size() == shardCount) {
        return newest;
      }
      String problem =
          "only %d of the %d shards of site %s have a leader; start its store nodes"
              .formatted(ledShards.size(), shardCount, lostSite.getOther());
      if (replies.isEmpty() || deadline.hasExpired()) {
        throw createRefusal(problem);
      }
      deadline.sleepOrFail(RETRY_INTERVAL, problem);
    }
  }

  private static void refuseIfPresent(Optional<String> reason) {
    if (reason.isPresent()) {
      throw createRefusal(reason.get());
    }
  }

  private static ClusterException createRefusal(String reason) {
    return new ClusterException(reason + "; nothing was changed");
  }
}
