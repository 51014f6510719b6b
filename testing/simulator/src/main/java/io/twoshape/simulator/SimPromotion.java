package io.twoshape.simulator;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.ShardCopy;
import io.twoshape.core.driver.SiteCopy;
import io.twoshape.orchestrator.ControlNode;
import io.twoshape.orchestrator.api.CommandRefusedException;
import io.twoshape.orchestrator.promotion.ControlCopy;
import io.twoshape.orchestrator.promotion.PromotionPlan;
import io.twoshape.orchestrator.promotion.PromotionPlanner;
import io.twoshape.orchestrator.promotion.PromotionRequest;
import io.twoshape.orchestrator.promotion.ShardPreparer;
import io.twoshape.raft.GroupStatus;
import io.twoshape.simulator.cluster.Group;
import io.twoshape.simulator.cluster.SimCluster;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.invariant.Invariant;
import io.twoshape.store.PromotionEndpoint;
import io.twoshape.store.StoreNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The steps of {@code cluster promote}, with direct calls in place of its HTTP requests. */
final class SimPromotion {
  private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(15);

  private final Harness harness;
  private final SimCluster cluster;
  private final Site survivor;

  SimPromotion(Harness harness, Site lostSite) {
    this.harness = harness;
    cluster = harness.cluster;
    survivor = lostSite.getOther();
  }

  /** Throws {@link CommandRefusedException} if the survivor cannot be promoted. */
  PromotionPlan previewPromotion() {
    if (!harness.world.tryRunUntil(this::hasShardLeaders, ELECTION_TIMEOUT) && hasLostGroup()) {
      throw new CommandRefusedException("a shard of site " + survivor + " has lost its disks");
    }
    return new PromotionPlanner(survivor, readCopy(), readLogs().values()).planNewPromotion();
  }

  /** Takes every step, and returns once the survivor serves. */
  PromotionPlan runPromotion() {
    int id = previewPromotion().getPromotionId();
    prepareShards(id);
    PromotionPlan plan = commitPromotion(id);
    awaitOpenShards();
    return plan;
  }

  SiteCopy readCopy() {
    return pollShards(_ -> {}, _ -> true);
  }

  void prepareShards(int id) {
    var _ = createPreparer().prepareShards(id);
  }

  void cancelPreparation() {
    createPreparer().cancelPreparation(readCopy());
  }

  ShardPreparer createPreparer() {
    return new ShardPreparer(
        (id, preparation, shardCount, isDone) ->
            pollShards(
                endpoint -> endpoint.setPreparation(id, preparation, shardCount),
                shard -> shard.shard() >= shardCount || isDone.test(shard)),
        cluster.getSettings().shardCount());
  }

  /** Commits prepared promotion {@code id}. The invariants then disregard the lost site's nodes. */
  PromotionPlan commitPromotion(int id) {
    SiteCopy copy = createPreparer().forbidCancellation(id);
    List<PromotionPlan> plans = new ArrayList<>();
    harness.pollUntilEmpty(
        Invariant.PROGRESS,
        () -> {
          Map<SimNode, ControlCopy> logs = readLogs();
          var longest =
              Collections.max(logs.entrySet(), Map.Entry.comparingByValue(ControlCopy.ORDER));
          PromotionPlan plan =
              new PromotionPlanner(survivor, copy, logs.values()).planPreparedPromotion(id);
          plans.add(plan);
          return forceEntry(longest.getKey(), longest.getValue(), plan);
        });
    return plans.getLast();
  }

  void confirmSurvivor() {
    var _ = pollShards(PromotionEndpoint::confirmSite, ShardCopy::serving);
  }

  void awaitOpenShards() {
    var _ = pollShards(_ -> {}, ShardCopy::serving);
  }

  /** Waits until every store node of the lost site has heard of the promotion. */
  void awaitFence() {
    harness.waitUntil(
        () ->
            cluster.getNodes(NodeInfo.Role.STORE, survivor.getOther()).stream()
                .map(SimNode::findStore)
                .allMatch(
                    store ->
                        store != null
                            && store
                                .getKnownPromotions()
                                .containsAll(harness.epochs.getLatest().promotions())),
        () -> "site " + survivor.getOther() + " does not hear of the promotion");
  }

  /** Starts the lost site's store nodes on empty disks, and its control nodes on their own. */
  void emptyLostSite() {
    List<SimNode> nodes = cluster.getNodes(survivor.getOther());
    for (SimNode node : nodes) {
      if (node.getInfo().role() == NodeInfo.Role.STORE) {
        node.replaceDisk(harness.world.createDisk());
        node.setObserved(true);
      }
    }
    nodes.forEach(cluster::restartNode);
    List<SimNode> controlNodes = cluster.getNodes(NodeInfo.Role.CONTROL, survivor.getOther());
    harness.waitUntil(
        () ->
            controlNodes.stream()
                .map(SimNode::findControl)
                .allMatch(
                    control ->
                        control != null
                            && control
                                .getEpoch()
                                .promotions()
                                .equals(harness.epochs.getLatest().promotions())),
        () -> "the lost site's control nodes do not follow the new control log");
    controlNodes.forEach(node -> node.setObserved(true));
  }

  private boolean hasShardLeaders() {
    return IntStream.range(0, cluster.getSettings().shardCount())
        .allMatch(shard -> cluster.findLeader(new Group(survivor, shard)) != null);
  }

  private boolean hasLostGroup() {
    return cluster.getNodes(NodeInfo.Role.STORE, survivor).stream()
        .flatMap(node -> Stream.ofNullable(node.findStore()))
        .flatMap(store -> store.getGroupStatuses().stream())
        .anyMatch(GroupStatus::lost);
  }

  private Optional<String> forceEntry(SimNode node, ControlCopy log, PromotionPlan plan) {
    var request = new PromotionRequest(log.position(), plan.promoted(), "operator");
    return callNode(
        node,
        onResult ->
            Objects.requireNonNull(node.findControl())
                .forcePromotion(
                    request,
                    refusal -> {
                      if (refusal.isEmpty() && node.isObserved()) {
                        abandonLostHistory(plan);
                      }
                      onResult.accept(refusal);
                    }));
  }

  private void abandonLostHistory(PromotionPlan plan) {
    harness.world.trace(() -> "operator promotes site " + survivor + ": " + plan.shards());
    cluster.getNodes(survivor.getOther()).forEach(node -> node.setObserved(false));
    harness.raft.truncateControlLog(
        cluster.getNodes(NodeInfo.Role.CONTROL, survivor).stream()
            .map(node -> node.findStatus(Group.CONTROL))
            .filter(Objects::nonNull)
            .mapToLong(GroupStatus::appliedIndex)
            .max()
            .orElseThrow());
    harness.history.abandonEpochs(plan.base().number());
    harness.epochs.beginPromotion(plan.base(), plan.promoted());
  }

  private Map<SimNode, ControlCopy> readLogs() {
    Map<SimNode, ControlCopy> logs = new LinkedHashMap<>();
    for (SimNode node : cluster.getNodes(NodeInfo.Role.CONTROL, survivor)) {
      ControlNode control = node.findControl();
      if (control != null) {
        logs.put(node, callNode(node, control::readCopy));
      }
    }
    return logs;
  }

  private SiteCopy pollShards(Consumer<PromotionEndpoint> action, Predicate<ShardCopy> isDone) {
    List<SiteCopy> reports = new ArrayList<>(List.of(SiteCopy.EMPTY));
    harness.pollUntilEmpty(
        Invariant.PROGRESS,
        () -> {
          for (SimNode node : cluster.getNodes(NodeInfo.Role.STORE, survivor)) {
            StoreNode store = node.findStore();
            if (store != null) {
              SiteCopy report =
                  callNode(
                      node,
                      onCopy -> {
                        store.prepareControlRecovery();
                        action.accept(store.getPromotionEndpoint());
                        onCopy.accept(store.getPromotionEndpoint().describeCopy());
                      });
              reports.add(reports.getLast().merge(report));
            }
          }
          List<ShardCopy> shards = reports.getLast().shards();
          return shards.stream().filter(isDone).count() == cluster.getSettings().shardCount()
              ? Optional.empty()
              : Optional.of("the shards of site " + survivor + " stay at " + shards);
        });
    return reports.getLast();
  }

  private <T> T callNode(SimNode node, Consumer<Consumer<T>> call) {
    return harness.awaitCallback(
        onResult -> node.getProcess().getLoop().execute(() -> call.accept(onResult)));
  }
}
