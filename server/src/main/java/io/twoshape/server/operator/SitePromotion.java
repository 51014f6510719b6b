package io.twoshape.server.operator;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.SiteCopy;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.orchestrator.api.CommandRefusedException;
import io.twoshape.orchestrator.promotion.ControlCopy;
import io.twoshape.orchestrator.promotion.PromotionPlan;
import io.twoshape.orchestrator.promotion.PromotionPlanner;
import io.twoshape.orchestrator.promotion.PromotionRequest;
import io.twoshape.orchestrator.promotion.ShardPreparer;
import io.twoshape.server.ClusterException;
import io.twoshape.server.Deadline;
import io.twoshape.server.FutureResults;
import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.config.NodeEntry;
import io.twoshape.server.driver.DriverProvider;
import io.twoshape.server.driver.SitePromoter;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Opens the surviving site after the loss of the other (journal/promotion.md). The caller previews,
 * prepares, gets the operator's confirmation, and then commits or cancels. Methods block, and throw
 * {@link ClusterException}.
 */
public final class SitePromotion {
  /** What a control node takes at {@link #PATH}. It checks the preconditions itself. */
  public record Request(Site lostSite, int promotionId, String operator) {}

  static final String PATH = "/v1/promotion";

  private static final Duration OPENING_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);
  private static final int COMMIT_TIMEOUT_MILLIS = 120_000;
  private static final int ATTEMPT_COUNT_MAX = 3;
  private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(3);

  /** The fewest voters that survive the loss of one. */
  private static final int VOTER_COUNT_MIN = 3;

  /** A node that is being drained never becomes a voter, so that wait must end. */
  private static final Duration VOTER_TIMEOUT = Duration.ofSeconds(20);

  private final SitePromoter promoter;
  private final ShardPreparer preparer;
  private final NodeSurvey survey;
  private final Site survivor;

  public SitePromotion(ClusterDirectory directory, Site lostSite) {
    promoter = DriverProvider.loadProvider(directory.getConfig()).createPromoter(directory);
    survey = new NodeSurvey(directory);
    survivor = lostSite.getOther();
    preparer =
        new ShardPreparer(
            promoter.createPreparationTransport(survivor), directory.getConfig().shardCount());
  }

  public SitePromoter getPromoter() {
    return promoter;
  }

  /** Checks the preconditions. It changes nothing. */
  public PromotionPlan previewPromotion() {
    try {
      requireLostSiteSilent();
      Collection<ControlCopy> logs = readLogs().values();
      return new PromotionPlanner(survivor, promoter.readCopy(survivor), logs).planNewPromotion();
    } catch (ClusterException | CommandRefusedException e) {
      throw new ClusterException(e.getMessage() + "; nothing was changed", e);
    }
  }

  /**
   * Stops the surviving shards for the promotion of {@code preview}, and returns its final plan.
   */
  public PromotionPlan prepareShards(PromotionPlan preview) {
    SiteCopy copy = preparer.prepareShards(preview.getPromotionId());
    return planPrepared(copy, readLogs().values(), preview.getPromotionId());
  }

  /** Resumes the prepared shards, and returns their number. */
  public long cancelPreparation() {
    SiteCopy copy = promoter.readCopy(survivor);
    try {
      if (copy.countPreparedShards() > 0) {
        preparer.cancelPreparation(copy);
      }
    } catch (CommandRefusedException e) {
      throw new ClusterException(String.valueOf(e.getMessage()), e);
    }
    return copy.countPreparedShards();
  }

  /**
   * Commits the prepared {@code plan}. Returns the promotion's epoch once every shard accepts
   * writes, and the control log survives the loss of a node.
   */
  public Epoch commitPromotion(PromotionPlan plan) {
    // The new log begins with one voter. If that is lost, only another promotion replaces it.
    for (int attempt = 1; ; attempt++) {
      NodeEntry voter = selectLog(readLogs()).getKey();
      Optional<Epoch> promoted =
          sendRequest(voter, plan).filter(epoch -> awaitPromotion(voter, epoch));
      if (promoted.isPresent()) {
        return promoted.get();
      }
      if (attempt == ATTEMPT_COUNT_MAX) {
        throw new ClusterException("node " + voter.id() + " has stopped during the promotion");
      }
      plan = prepareShards(previewPromotion());
    }
  }

  /** Returns empty if {@code voter} has stopped. */
  private Optional<Epoch> sendRequest(NodeEntry voter, PromotionPlan plan) {
    Request request =
        new Request(survivor.getOther(), plan.getPromotionId(), OperatorClient.getOperatorName());
    try {
      return Optional.of(
          survey
              .getHttpClient()
              .sendRequest(voter, "POST", PATH, request, Epoch.class, COMMIT_TIMEOUT_MILLIS));
    } catch (IOException e) {
      if (queryLogs().containsKey(voter)) {
        throw new ClusterException("unknown outcome of the promotion: " + e.getMessage(), e);
      }
      return Optional.empty();
    }
  }

  /** Repeats the checks on the control node {@code self}, and returns what it must commit. */
  PromotionRequest checkRequest(NodeEntry self, Request request) {
    // Each query can take a timeout, and writes wait for all of them.
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      CompletableFuture<Void> silence =
          CompletableFuture.runAsync(this::requireLostSiteSilent, executor);
      // A refusal must precede the step that cannot be cancelled.
      CompletableFuture<SiteCopy> reading =
          CompletableFuture.supplyAsync(() -> promoter.readCopy(survivor), executor);
      Map<NodeEntry, ControlCopy> logs = readLogs();
      Map.Entry<NodeEntry, ControlCopy> log = selectLog(logs);
      FutureResults.awaitResult(silence);
      if (log.getKey().id() != self.id()) {
        throw new ClusterException("node " + log.getKey().id() + " has a later control log");
      }
      var _ =
          planPrepared(FutureResults.awaitResult(reading), logs.values(), request.promotionId());
      SiteCopy copy = preparer.forbidCancellation(request.promotionId());
      PromotionPlan plan = planPrepared(copy, logs.values(), request.promotionId());
      return new PromotionRequest(log.getValue().position(), plan.promoted(), request.operator());
    }
  }

  private PromotionPlan planPrepared(SiteCopy copy, Collection<ControlCopy> logs, int promotionId) {
    try {
      return new PromotionPlanner(survivor, copy, logs).planPreparedPromotion(promotionId);
    } catch (CommandRefusedException e) {
      throw new ClusterException(String.valueOf(e.getMessage()), e);
    }
  }

  /** Returns false if {@code voter} has stopped, and no other node is elected. */
  private boolean awaitPromotion(NodeEntry voter, Epoch promoted) {
    Deadline deadline = Deadline.after(OPENING_TIMEOUT);
    Deadline voterDeadline = Deadline.after(VOTER_TIMEOUT);
    Deadline electionDeadline = Deadline.after(ELECTION_TIMEOUT);
    while (true) {
      Map<NodeEntry, ControlCopy> logs = queryLogs();
      if (logs.containsKey(voter) || logs.values().stream().anyMatch(ControlCopy::leading)) {
        electionDeadline = Deadline.after(ELECTION_TIMEOUT);
        Optional<String> pending =
            findClosedShard(promoted).or(() -> findMissingLogs(logs, promoted));
        if (pending.isEmpty() && (hasEnoughVoters(logs, promoted) || voterDeadline.hasExpired())) {
          return true;
        }
        deadline.sleepOrFail(RETRY_INTERVAL, pending.orElse("the control log has too few voters"));
      } else if (electionDeadline.hasExpired()) {
        return false;
      } else {
        deadline.sleepOrFail(RETRY_INTERVAL, "the control log has no leader");
      }
    }
  }

  private Optional<String> findClosedShard(Epoch promoted) {
    return promoter.readCopy(survivor).shards().stream()
        .filter(shard -> shard.epoch() < promoted.number() || !shard.serving())
        .findFirst()
        .map(shard -> "the promotion was logged, but shard " + shard.shard() + " has not opened");
  }

  private Optional<String> findMissingLogs(Map<NodeEntry, ControlCopy> logs, Epoch promoted) {
    return survey
        .findMissingLogs(survivor, (int) streamLogs(logs, promoted).count())
        .map(reason -> "the shards have opened, but " + reason);
  }

  private static boolean hasEnoughVoters(Map<NodeEntry, ControlCopy> logs, Epoch promoted) {
    return logs.size() < VOTER_COUNT_MIN
        || streamLogs(logs, promoted).anyMatch(log -> log.voterCount() >= VOTER_COUNT_MIN);
  }

  private static Stream<ControlCopy> streamLogs(Map<NodeEntry, ControlCopy> logs, Epoch promoted) {
    return logs.values().stream().filter(log -> log.committedEpoch().number() >= promoted.number());
  }

  private void requireLostSiteSilent() {
    // A frozen site lets each of these queries time out.
    Optional<String> running =
        Stream.<Function<Site, Optional<String>>>of(
                survey::findRunningNodes, promoter::findRunningDatabase)
            .gather(Gatherers.mapConcurrent(2, query -> query.apply(survivor.getOther())))
            .flatMap(Optional::stream)
            .findFirst();
    if (running.isPresent()) {
      throw new ClusterException(running.get() + ", so that site is not lost; stop it first");
    }
  }

  private Map<NodeEntry, ControlCopy> queryLogs() {
    return survey.queryNodes(
        survey.listNodes(survivor, NodeInfo.Role.CONTROL), PATH, ControlCopy.class);
  }

  /** An empty log counts, because a node deletes its own when it hears of a promotion. */
  private Map<NodeEntry, ControlCopy> readLogs() {
    Map<NodeEntry, ControlCopy> logs = queryLogs();
    Optional<String> missing = survey.findMissingLogs(survivor, logs.size());
    if (missing.isPresent()) {
      throw new ClusterException(missing.get());
    }
    return logs;
  }

  private static Map.Entry<NodeEntry, ControlCopy> selectLog(Map<NodeEntry, ControlCopy> logs) {
    return Collections.max(logs.entrySet(), Map.Entry.comparingByValue(ControlCopy.ORDER));
  }
}
