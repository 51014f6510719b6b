package io.twoshape.storedriver;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.ClusterManager;
import io.twoshape.core.driver.DatabaseDriver;
import io.twoshape.core.driver.Gate;
import io.twoshape.core.driver.ShardDriver;
import io.twoshape.core.driver.ShardHealth;
import io.twoshape.core.driver.ShardStatus;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Transition;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Network;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.Plan;
import io.twoshape.plan.TableDeclarations;
import io.twoshape.plan.operation.DropColumn;
import io.twoshape.plan.operation.PlanOperation;
import io.twoshape.plan.operation.SqlOperation;
import io.twoshape.store.control.ReplicaRecovery;
import io.twoshape.store.control.ReplicaSet;
import io.twoshape.storedriver.placement.PlacementPlanner;
import io.twoshape.storedriver.upgrade.DiscardGate;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers the orchestrator's questions about the row store. */
public final class StoreDriver implements DatabaseDriver {
  private static final int PROBLEM_COUNT_MAX = 100;

  /**
   * The store's thresholds.
   *
   * @param requestDelayMax the delay above which a leader counts as saturated
   * @param deadNodeTimeout how long a node may send no heartbeat before its replicas are rebuilt
   */
  public record Settings(Duration requestDelayMax, Duration deadNodeTimeout) {}

  private final ShardDriver shards;
  private final NodeDriver nodes;
  private final Settings settings;
  private final PlacementPlanner placement;
  private @Nullable DiscardGate discardGate;

  public StoreDriver(ShardDriver shards, NodeDriver nodes, EventLoop loop, Settings settings) {
    this.shards = shards;
    this.nodes = nodes;
    this.settings = settings;
    placement = new PlacementPlanner(nodes, loop, settings.deadNodeTimeout());
  }

  /** Returns a driver that reaches the store nodes through {@code network}. */
  public static StoreDriver create(EventLoop loop, Network network, Settings settings) {
    StoreShardDriver protocol = new StoreShardDriver(loop, network);
    return new StoreDriver(protocol, protocol, loop, settings);
  }

  /** Only a cluster that may have data of an earlier release needs this gate. */
  public void setDiscardGate(DiscardGate gate) {
    discardGate = gate;
  }

  @Override
  public Capabilities getCapabilities() {
    return new Capabilities(/* hasCatalog= */ false);
  }

  @Override
  public ShardDriver getShards() {
    return shards;
  }

  @Override
  public Optional<ClusterManager> getClusterManager() {
    return Optional.of(placement);
  }

  @Override
  public List<Table> inspectPlan(String fileName, String planText, Epoch epoch) {
    Plan plan = Plan.parse(fileName, planText);
    for (String key : TableDeclarations.KEYS) {
      if (plan.document().find(key).isPresent()) {
        throw new RefusalException(ErrorCode.BAD_REQUEST, "only PostgreSQL supports '" + key + "'");
      }
    }
    for (PlanOperation operation : plan.operations()) {
      if (operation instanceof SqlOperation sqlOperation) {
        throw sqlOperation.createRefusal();
      }
      if (operation instanceof DropColumn drop && drop.keepsDefault()) {
        throw new RefusalException(
            ErrorCode.BAD_REQUEST, "only PostgreSQL supports 'keep_default'");
      }
      if (operation.getTargets().stream().anyMatch(target -> target.sqlType() != null)) {
        throw new RefusalException(ErrorCode.BAD_REQUEST, "only PostgreSQL supports 'sql_type'");
      }
    }
    return List.of();
  }

  @Override
  public ShardHealth getHealth(Site site, int shard) {
    List<Integer> nodeIds = placement.getMap().getReplicas(site, shard);
    ReplicaSet replicas = nodes.getReplicaSet(site, shard);
    int healthyCount = replicas == null ? 0 : replicas.countHealthyVoters();
    String quorumProblem =
        replicas == null || 2 * healthyCount <= replicas.voters().size()
            ? "has no healthy quorum at site " + site
            : null;
    ShardStatus status = shards.getStatus(site, shard);
    if (status == null) {
      boolean lost =
          nodeIds.stream()
              .map(nodes::getHeartbeatAge)
              .anyMatch(age -> age.compareTo(settings.deadNodeTimeout()) >= 0);
      return new ShardHealth(nodeIds, healthyCount, quorumProblem, null, null, lost);
    }
    int leaderId = status.leaderId();
    String warmUpProblem =
        nodes.isWarmingUp(leaderId)
            ? "is led by node " + leaderId + ", which is still warming up after its first start"
            : null;
    return new ShardHealth(
        nodeIds, healthyCount, quorumProblem, findSaturation(leaderId), warmUpProblem, false);
  }

  @Override
  public List<Gate> listGates(GateQuery query) {
    Optional<String> conflict = nodes.findEpochConflict();
    if (conflict.isPresent()) {
      return List.of(new Gate("control-log", false, conflict.get()));
    }
    return switch (query.transition()) {
      // Every other step waits until the shards have acknowledged the current epoch.
      case Transition.Rollback _, Transition.EnableOldShape _ when !nodes.isLogConfirmed() ->
          List.of(
              new Gate(
                  "control-log",
                  false,
                  "no shard of site %s has reported its epoch to this control leader, whose log may be a backup; start the store nodes"
                      .formatted(query.from().primarySite())));
      // A restarted site serves once it has no standby. Only a detach carries the operator's word.
      case Transition.Rollback _ when query.from().replicating() && !query.to().replicating() ->
          createPromotionProblems().describeUnconfirmedShard(query.from()).stream()
              .map(reason -> new Gate("site-confirmed", false, reason))
              .toList();
      case Transition.Expand expand ->
          List.of(
              createTranslatorGate(expand.tables().getFirst()),
              new DiskSpaceGate(shards, nodes, placement.getMap(), query).createGate());
      case Transition.Amend amend -> List.of(createTranslatorGate(amend.tables().getFirst()));
      case Transition.Discard discard when discardGate != null ->
          findTableToScan(discard, query.from()).map(discardGate::createGate).stream().toList();
      default ->
          query.to().sealed()
              ? listCertificateGates(query.from().primarySite().getOther())
              : List.of();
    };
  }

  @Override
  public Optional<String> pollFault(Transition transition, Epoch from, boolean force) {
    return transition instanceof Transition.Discard discard && discardGate != null
        ? findTableToScan(discard, from).flatMap(discardGate::pollFault)
        : Optional.empty();
  }

  private PromotionProblems createPromotionProblems() {
    return new PromotionProblems(shards, nodes, placement.getMap().getShardCount());
  }

  private static Optional<Table> findTableToScan(Transition.Discard discard, Epoch epoch) {
    return Optional.of(Transitions.selectRetainedTable(epoch, discard.table()))
        .filter(table -> !Objects.requireNonNull(table.migration()).hasAllPlans());
  }

  /** Established connections survive a certificate's expiry, so no other gate notices it. */
  private List<Gate> listCertificateGates(Site target) {
    List<Integer> nodeIds =
        placement.getMap().getNodeIds(NodeInfo.Role.STORE, target).stream()
            .filter(nodes::isCertificateExpired)
            .toList();
    return nodeIds.isEmpty()
        ? List.of()
        : List.of(
            new Gate(
                "certificates",
                false,
                "the certificates of nodes "
                    + nodeIds
                    + " have expired, so clients cannot connect; replace them and restart those nodes"));
  }

  @Override
  public List<String> listProblems(Epoch epoch) {
    Stream<String> stoppedShards =
        Stream.of(Site.values())
            .filter(site -> site == epoch.primarySite() || epoch.replicating())
            .flatMap(
                site ->
                    IntStream.range(0, placement.getMap().getShardCount())
                        .filter(shard -> shards.getStatus(site, shard) == null)
                        .mapToObj(shard -> describeStoppedShard(epoch, site, shard)));
    return Stream.of(
            nodes.findEpochConflict().stream(),
            Stream.of(
                    "the control log was restored from a backup, and is adopting the store nodes' later membership")
                .filter(_ -> nodes.isMapOutdated()),
            createPromotionProblems().describeProblems(epoch),
            describeOutdatedShards(epoch),
            describeDivergence(epoch).stream(),
            stoppedShards,
            describeSlowNodes(),
            LinkProblems.describeLinks(nodes.listBrokenLinks()),
            Stream.of(Site.values()).flatMap(site -> placement.listHostProblems(site).stream()))
        .flatMap(problems -> problems.limit(PROBLEM_COUNT_MAX))
        .toList();
  }

  private Stream<String> describeSlowNodes() {
    return Stream.of(Site.values())
        .flatMap(site -> placement.getMap().getNodeIds(NodeInfo.Role.STORE, site).stream())
        .filter(nodes::isBehind)
        .map(
            nodeId ->
                "node %d has fallen behind on its requests, so replicas with spare capacity lead its shards, except hot ones; check its machine's CPU and steal time, or reduce the load"
                    .formatted(nodeId));
  }

  /** Every shard of the primary site has committed the seal that precedes {@code primarySince}. */
  private Stream<String> describeOutdatedShards(Epoch epoch) {
    return IntStream.range(0, placement.getMap().getShardCount())
        .boxed()
        .flatMap(shard -> Stream.ofNullable(shards.getStatus(epoch.primarySite(), shard)))
        .filter(status -> status.epoch() < epoch.primarySince() - 1)
        .filter(status -> !PromotionProblems.isSuspended(status))
        .map(
            status ->
                "shard %d at site %s has epoch %d, from before the cutover of epoch %d; start its nodes on their newest disks, or restore every node from the same backup"
                    .formatted(
                        status.shard(), status.site(), status.epoch(), epoch.primarySince()));
  }

  private Optional<String> describeDivergence(Epoch epoch) {
    Site standby = epoch.primarySite().getOther();
    return IntStream.range(0, placement.getMap().getShardCount())
        .mapToObj(shard -> shards.getStatus(epoch.primarySite(), shard))
        .filter(Objects::nonNull)
        .filter(status -> status.replication().state() == ShardStatus.Replication.State.DIVERGED)
        .findFirst()
        .map(
            status ->
                "shard %d has diverged: site %s runs on a backup, and site %s has later changes; replication has stopped. Save the disks of site %s, and start its store and control nodes on empty ones"
                    .formatted(status.shard(), epoch.primarySite(), standby, standby));
  }

  /** A pause adds to a backlog, and a saturated node has no capacity to process either. */
  private @Nullable String findSaturation(int leaderId) {
    long delayMillis = nodes.getRequestDelay(leaderId).toMillis();
    long delayMillisMax = settings.requestDelayMax().toMillis();
    return delayMillis <= delayMillisMax
        ? null
        : "is led by node %s, which has been behind on its requests for %s ms, above the limit of %s ms; reduce the load, or use --allow-saturated"
            .formatted(leaderId, delayMillis, delayMillisMax);
  }

  private Gate createTranslatorGate(Table table) {
    List<String> conflicts =
        nodes.findTranslatorConflicts(
            Objects.requireNonNull(table.migration()).translatorVersions());
    return new Gate(
        "translators",
        conflicts.isEmpty(),
        conflicts.isEmpty()
            ? "every live node has the plan's translator versions"
            : conflicts.getFirst());
  }

  /** A new control leader has not yet heard from any node. */
  private boolean isSilent(int nodeId) {
    return nodes.getHeartbeatAge(nodeId).compareTo(ReportTable.REPORT_AGE_MAX) >= 0;
  }

  private String describeStoppedShard(Epoch epoch, Site site, int shard) {
    List<Integer> nodeIds = placement.getMap().getReplicas(site, shard);
    String subject = "shard " + shard + " at site " + site;
    for (int nodeId : nodeIds) {
      for (ReplicaRecovery recovery : nodes.getRecoveries(nodeId)) {
        if (recovery.shard() == shard && recovery.groupLost()) {
          return "%s is stopped: most of nodes %s have empty disks; %s"
              .formatted(
                  subject,
                  nodeIds,
                  site == epoch.primarySite()
                      ? "start them on the disks that hold their data"
                      : "the primary site will recreate it");
        }
        if (recovery.shard() == shard) {
          return "%s is stopped: node %d has restarted, and cannot vote until nodes %s answer; start them, or run 'node trust-disk' for node %d if its disk is not an old copy"
              .formatted(subject, nodeId, recovery.awaitedNodeIds(), nodeId);
        }
      }
    }
    if (nodeIds.stream().anyMatch(nodeId -> !nodes.isLive(nodeId) && !isSilent(nodeId))) {
      return subject + " has not yet reported to the new control leader";
    }
    return subject
        + " has no reporting leader among nodes "
        + nodeIds
        + (site == epoch.primarySite() || nodeIds.stream().noneMatch(this::isSilent)
            ? ""
            : "; if machines are lost, 'node add' one for each, and then 'node remove' them");
  }
}
