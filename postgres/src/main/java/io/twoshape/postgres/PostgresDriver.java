package io.twoshape.postgres;

import com.google.common.collect.Maps;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.ClusterManager;
import io.twoshape.core.driver.DatabaseDriver;
import io.twoshape.core.driver.DatabaseProbe;
import io.twoshape.core.driver.Gate;
import io.twoshape.core.driver.ShapeUsage;
import io.twoshape.core.driver.ShardDriver;
import io.twoshape.core.driver.ShardHealth;
import io.twoshape.core.driver.ShardStatus;
import io.twoshape.core.driver.TrafficTotals;
import io.twoshape.core.driver.WorkOrder;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.Plan;
import io.twoshape.postgres.access.PostgresProbe;
import io.twoshape.postgres.steering.EpochInstaller;
import io.twoshape.postgres.steering.UsageTotals;
import io.twoshape.postgres.term.Orders;
import io.twoshape.postgres.term.Shard;
import io.twoshape.postgres.term.ShardTerm;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Steers PostgreSQL databases from the control leader. The event loop only publishes orders and
 * reads results; each database is served by threads of its own.
 */
final class PostgresDriver implements DatabaseDriver, ShardDriver {
  private static final Duration STATUS_INTERVAL = Duration.ofMillis(100);

  private static final int PROBLEM_COUNT_MAX = 100;

  private final EventLoop loop;
  private final List<Shard> shards;
  private final Duration lostTimeout;
  private final AtomicReference<Orders> orders =
      new AtomicReference<>(new Orders(Epoch.INITIAL, WorkOrder.NONE, 0));
  private List<ShardSteering> steerings = List.of();
  private UsageTotals usage;
  private Consumer<ShardStatus> onStatus = _ -> {};
  private Set<Site> refreshedSites = Set.of();
  private @Nullable Runnable onRefreshed;

  /** A database that has not answered for {@code lostTimeout} counts as lost. */
  PostgresDriver(EventLoop loop, List<Shard> shards, Duration lostTimeout) {
    this.loop = loop;
    this.lostTimeout = lostTimeout;
    this.shards = shards;
    usage = new UsageTotals(shards.size());
    loop.scheduleRepeating(STATUS_INTERVAL, () -> shards.forEach(this::deliverStatuses));
  }

  @Override
  public void startTerm(long term, Consumer<ShardStatus> onStatus) {
    this.onStatus = onStatus;
    usage = new UsageTotals(shards.size());
    steerings =
        shards.stream()
            .map(
                shard ->
                    new ShardSteering(
                        new ShardTerm(
                            shard,
                            term,
                            this::getOrders,
                            () -> loop.execute(() -> deliverStatuses(shard))),
                        usage))
            .toList();
    steerings.forEach(ShardSteering::start);
  }

  @Override
  public void endTerm() {
    steerings.forEach(ShardSteering::stop);
    steerings = List.of();
    onRefreshed = null;
    assignWork(WorkOrder.NONE);
  }

  @Override
  public void installEpoch(Epoch epoch) {
    boolean detaches = getOrders().epoch().replicating() && !epoch.replicating();
    publishOrders(new Orders(epoch, getOrders().work(), getOrders().refreshId()));
    if (detaches) {
      steerings.forEach(ShardSteering::cancelStandbySteps);
    }
  }

  @Override
  public void assignWork(WorkOrder order) {
    orders.set(new Orders(getOrders().epoch(), order, getOrders().refreshId()));
  }

  @Override
  public @Nullable ShardStatus getStatus(Site site, int shard) {
    return steerings.isEmpty() ? null : steerings.get(shard).findStatus(site).orElse(null);
  }

  @Override
  public void refreshStatuses(Set<Site> sites, Runnable onRefreshed) {
    refreshedSites = sites;
    this.onRefreshed = onRefreshed;
    publishOrders(new Orders(getOrders().epoch(), getOrders().work(), getOrders().refreshId() + 1));
  }

  @Override
  public Duration getLinkRoundTrip() {
    return listReports(Set.of(Site.values()))
        .map(EpochInstaller.Report::roundTrip)
        .max(Comparator.naturalOrder())
        .orElse(Duration.ZERO);
  }

  @Override
  public void prepareTable(Table table, Runnable onPrepared) {
    loop.execute(onPrepared);
  }

  @Override
  public Duration getIdleTime(String table, String shape) {
    return usage.getIdleTime(table, shape);
  }

  @Override
  public List<ShapeUsage> getShapeUsage() {
    return usage.listUsages();
  }

  @Override
  public void restoreShapeUsage(List<ShapeUsage> usages) {
    usage.addUsages(usages);
  }

  @Override
  public TrafficTotals getTraffic() {
    return TrafficTotals.EMPTY;
  }

  @Override
  public Optional<Mirroring> startMirroring(Duration delayMax) {
    return Optional.empty();
  }

  /** A standby that has an epoch has run its script, which is all that a purge changes there. */
  @Override
  public boolean isReplicated(ShardStatus status) {
    ShardStatus standby = getStatus(status.site().getOther(), status.shard());
    return standby != null && standby.epoch() >= status.epoch();
  }

  @Override
  public Capabilities getCapabilities() {
    return new Capabilities(/* hasCatalog= */ true);
  }

  @Override
  public ShardDriver getShards() {
    return this;
  }

  @Override
  public Optional<ClusterManager> getClusterManager() {
    return Optional.empty();
  }

  @Override
  public Optional<DatabaseProbe> createProbe() {
    return Optional.of(new PostgresProbe(loop, shards));
  }

  @Override
  public Optional<Table> inspectPlan(String fileName, String planText, Epoch epoch) {
    PlanInspector.Inspection inspection =
        new PlanInspector(Plan.parse(fileName, planText), epoch).inspectShards(shards, 0);
    if (!inspection.blockers().isEmpty()) {
      throw new RefusalException(
          ErrorCode.BAD_REQUEST,
          inspection.blockers().getFirst()
              + (inspection.blockers().size() == 1
                  ? ""
                  : " ('plan check' lists " + (inspection.blockers().size() - 1) + " more)"));
    }
    return Optional.of(inspection.table());
  }

  /** A database that answers and streams can commit, which the heartbeats prove. */
  @Override
  public ShardHealth getHealth(Site site, int shard) {
    boolean lost = !steerings.isEmpty() && steerings.get(shard).isLost(site, lostTimeout);
    return new ShardHealth(List.of(), 0, null, null, null, lost);
  }

  @Override
  public List<String> listProblems(Epoch epoch) {
    return steerings.stream()
        .flatMap(ShardSteering::listProblems)
        .limit(PROBLEM_COUNT_MAX)
        .toList();
  }

  @Override
  public List<Gate> listGates(GateQuery query) {
    Transition transition = query.transition();
    Epoch to = query.to();
    if (to.sealed()) {
      Map<ShardSteering, ShardSteering.SealBlockers> blockers =
          Maps.toMap(steerings, ShardSteering::getSealBlockers);
      return List.of(
          createGate(
              "copy-verified",
              "every shard's current copy has been verified",
              steering -> Objects.requireNonNull(blockers.get(steering)).copy()),
          createGate(
              "catalog",
              "the sites have equal schemas and roles, and a seal can end every session",
              steering -> Objects.requireNonNull(blockers.get(steering)).catalog()));
    }
    if (transition instanceof Transition.Advance && to.phase() == Phase.DUAL_SHAPE) {
      return List.of(
          createGate("conversion", "every row is converted", ShardSteering::listConversionBlockers),
          createLockGate(to));
    }
    if (transition instanceof Transition.Amend) {
      return List.of(createLockGate(to));
    }
    if (transition instanceof Transition.Discard) {
      int tableId = Transitions.findChangingTable(to).orElseThrow().id();
      return List.of(
          createGate(
              "dependents",
              "nothing depends on what discard removes",
              steering ->
                  steering.listCatalogBlockers(
                      blockers -> blockers.discardByTableId().getOrDefault(tableId, List.of()))),
          createLockGate(to));
    }
    if (transition instanceof Transition.Advance && to.phase() == Phase.CONTRACT) {
      return List.of(
          createGate(
              "dependents",
              "nothing depends on what contract removes",
              steering ->
                  steering.listCatalogBlockers(
                      blockers ->
                          query.force()
                              ? blockers.contract()
                              : Stream.concat(
                                      blockers.contract().stream(),
                                      blockers.boundFunctions().stream())
                                  .toList())),
          createLockGate(to));
    }
    return List.of();
  }

  private Gate createLockGate(Epoch to) {
    return createGate(
        "table-lock",
        "the table's lock is available",
        steering ->
            Transitions.findChangingTable(to)
                .map(table -> steering.listLockBlockers(table.id()))
                .orElse(List.of()));
  }

  private Gate createGate(
      String name, String openReason, Function<ShardSteering, List<String>> listBlockers) {
    List<String> blockers = steerings.stream().map(listBlockers).flatMap(List::stream).toList();
    return blockers.isEmpty()
        ? new Gate(name, true, openReason)
        : new Gate(
            name,
            false,
            blockers.getFirst()
                + (blockers.size() == 1 ? "" : " (and " + (blockers.size() - 1) + " more)"));
  }

  private Orders getOrders() {
    return Objects.requireNonNull(orders.get());
  }

  private void publishOrders(Orders newOrders) {
    orders.set(newOrders);
    steerings.forEach(ShardSteering::wakeInstallers);
  }

  private void deliverStatuses(Shard shard) {
    for (Site site : Site.values()) {
      // A status can end the term.
      Optional.ofNullable(getStatus(site, shard.index())).ifPresent(onStatus);
    }
    Runnable callback = onRefreshed;
    if (callback != null
        && listReports(refreshedSites)
                .filter(report -> report.refreshId() == getOrders().refreshId())
                .count()
            == (long) refreshedSites.size() * shards.size()) {
      onRefreshed = null;
      callback.run();
    }
  }

  private Stream<EpochInstaller.Report> listReports(Set<Site> sites) {
    return steerings.stream()
        .flatMap(steering -> sites.stream().flatMap(site -> steering.findReport(site).stream()));
  }
}
