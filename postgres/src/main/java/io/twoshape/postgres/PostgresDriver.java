package io.twoshape.postgres;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.ClusterManager;
import io.twoshape.core.driver.ControlPeers;
import io.twoshape.core.driver.DatabaseDriver;
import io.twoshape.core.driver.DatabaseDriver.GateQuery;
import io.twoshape.core.driver.DatabaseProbe;
import io.twoshape.core.driver.DatabaseStatistics;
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
import io.twoshape.postgres.controller.EpochInstaller;
import io.twoshape.postgres.controller.ShardController;
import io.twoshape.postgres.controller.ShardGates;
import io.twoshape.postgres.controller.ShardReport;
import io.twoshape.postgres.controller.UsageTotals;
import io.twoshape.postgres.term.GateRequest;
import io.twoshape.postgres.term.InstallerPriority;
import io.twoshape.postgres.term.Orders;
import io.twoshape.postgres.term.Shard;
import io.twoshape.postgres.worker.ShardWork;
import io.twoshape.postgres.worker.Workers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Drives PostgreSQL databases from the control leader. It sends orders to each shard's controller,
 * and answers the orchestrator from their last reports, on the event loop.
 */
final class PostgresDriver implements DatabaseDriver, ShardDriver {
  private static final Duration STATUS_INTERVAL = Duration.ofMillis(100);

  /** A waiting command polls every 100 ms. */
  private static final Duration GATE_REQUEST_TIMEOUT = Duration.ofSeconds(1);

  private static final int PROBLEM_COUNT_MAX = 100;

  private record WaitingStep(Transition transition, long epoch, boolean force) {}

  private final EventLoop loop;
  private final List<Shard> shards;
  private final Duration lostTimeout;
  private final Duration drainTimeout;
  private final Workers workers;
  private Orders orders = new Orders(Epoch.INITIAL, WorkOrder.NONE, 0);
  private List<ShardController> controllers = List.of();
  private final List<ShardReport> reports = new ArrayList<>();
  private @Nullable WaitingStep waitingStep;
  private long gatePollNanos;
  private UsageTotals usage;
  private InstallerPriority priority;
  private Consumer<ShardStatus> onStatus = _ -> {};
  private Set<Site> refreshedSites = Set.of();
  private @Nullable Runnable onRefreshed;

  /** A database that has not answered for {@code lostTimeout} counts as lost. */
  PostgresDriver(EventLoop loop, List<Shard> shards, Duration lostTimeout, Duration drainTimeout) {
    this.loop = loop;
    this.lostTimeout = lostTimeout;
    this.drainTimeout = drainTimeout;
    this.shards = shards;
    workers = new Workers(loop, shards);
    usage = new UsageTotals(shards.size());
    priority = new InstallerPriority(shards.size(), orders.epoch(), loop.nanoTime());
    loadControllerClasses();
    loop.scheduleRepeating(STATUS_INTERVAL, this::onTick);
  }

  /** A first controller takes 0.2 s of CPU time, in which a new leader would send no heartbeat. */
  private void loadControllerClasses() {
    var _ =
        new ShardController(
                shards.getFirst(), 0, orders, drainTimeout, usage, ShardWork.NONE, () -> {})
            .createReport();
  }

  @Override
  public void connectPeers(ControlPeers peers) {
    workers.connectPeers(peers);
  }

  @Override
  public void startTerm(long term, Consumer<ShardStatus> onStatus) {
    this.onStatus = onStatus;
    usage = new UsageTotals(shards.size());
    priority = new InstallerPriority(shards.size(), orders.epoch(), loop.nanoTime());
    orders = orders.withInstallersOnly(true);
    IntFunction<ShardWork> work =
        workers.startTerm(
            term,
            () -> orders.epoch(),
            database -> getStatus(database.site(), database.shard()) != null);
    controllers =
        shards.stream()
            .map(
                shard ->
                    new ShardController(
                        shard,
                        term,
                        orders,
                        drainTimeout,
                        usage,
                        work.apply(shard.index()),
                        () -> loop.execute(() -> deliverStatuses(shard))))
            .toList();
    collectReports();
    controllers.forEach(ShardController::start);
  }

  @Override
  public void endTerm() {
    controllers.forEach(ShardController::stop);
    workers.endTerm();
    controllers = List.of();
    reports.clear();
    onRefreshed = null;
    assignWork(WorkOrder.NONE);
  }

  @Override
  public void installEpoch(Epoch epoch) {
    publishOrders(applyPriority(orders.withEpoch(epoch)));
    collectReports();
  }

  @Override
  public Optional<String> findSealRefusal() {
    return reports.stream()
        .flatMap(report -> report.sites().values().stream())
        .flatMap(site -> site.sealRefusal().stream())
        .findFirst();
  }

  @Override
  public boolean areClientsRecovering() {
    return priority.isActiveForSeal();
  }

  @Override
  public void assignWork(WorkOrder order) {
    publishOrders(orders.withWork(order));
  }

  @Override
  public @Nullable ShardStatus getStatus(Site site, int shard) {
    return reports.isEmpty() ? null : reports.get(shard).findStatus(site).orElse(null);
  }

  @Override
  public void refreshStatuses(Set<Site> sites, Runnable onRefreshed) {
    refreshedSites = sites;
    this.onRefreshed = onRefreshed;
    publishOrders(orders.withRefreshId(orders.refreshId() + 1));
  }

  @Override
  public Duration getLinkRoundTrip() {
    return reports.stream()
        .flatMap(report -> report.sites().values().stream())
        .flatMap(site -> site.installation().stream())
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
  public Optional<String> describeUsageEvidence() {
    return Optional.of(usage.describeEvidence());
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
  public Optional<String> findDivergenceRisk(ShardStatus primary) {
    Optional<Boolean> hasAllCommits = controllers.get(primary.shard()).findLastCopyResult();
    if (hasAllCommits.isEmpty()) {
      return Optional.of("has not been inspected yet");
    }
    return hasAllCommits.get()
        ? Optional.empty()
        : Optional.of(
            "may have been restarted or restored since the sites were last found equal; run 'migrate verify' while the standby streams");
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
  public List<Table> inspectPlan(String fileName, String planText, Epoch epoch) {
    PlanInspector.Inspection inspection =
        new PlanInspector(Plan.parseTables(fileName, planText), epoch).inspectShards(shards, 0);
    if (!inspection.blockers().isEmpty()) {
      throw new RefusalException(
          ErrorCode.BAD_REQUEST,
          inspection.blockers().getFirst()
              + (inspection.blockers().size() == 1
                  ? ""
                  : " ('plan check' lists " + (inspection.blockers().size() - 1) + " more)"));
    }
    return inspection.tables();
  }

  /** A database that answers and streams can commit, which the heartbeats prove. */
  @Override
  public ShardHealth getHealth(Site site, int shard) {
    boolean lost = !reports.isEmpty() && reports.get(shard).isLost(site, lostTimeout);
    return new ShardHealth(List.of(), 0, null, null, null, lost);
  }

  @Override
  public List<DatabaseStatistics> listStatistics() {
    return reports.stream().flatMap(report -> report.listStatistics().stream()).toList();
  }

  @Override
  public List<String> listProblems(Epoch epoch) {
    return reports.stream()
        .flatMap(report -> report.problems().stream())
        .limit(PROBLEM_COUNT_MAX)
        .toList();
  }

  @Override
  public List<Gate> listGates(GateQuery query) {
    return controllers.stream()
        .flatMap(controller -> controller.findLogConflict().stream())
        .findFirst()
        .map(conflict -> List.of(new Gate("control-log", false, conflict)))
        .orElseGet(
            () ->
                Stream.concat(
                        new ShardGates(reports).listGates(query).stream(),
                        findLoginGate(query).stream())
                    .toList());
  }

  /** The control voters follow the primary. A rollback returns them to nodes that have led. */
  private Optional<Gate> findLoginGate(GateQuery query) {
    return query.to().sealed() && query.transition() instanceof Transition.Advance
        ? workers
            .findLoginFailure(
                query.from().primarySite().getOther(),
                orders.gateRequest().kind() == GateRequest.Kind.CUTOVER)
            .map(reason -> new Gate("control-login", false, reason))
        : Optional.empty();
  }

  /** Makes the step's gates wait for inspections that begin now. */
  @Override
  public Optional<String> pollFault(Transition transition, Epoch from, boolean force) {
    if (transition instanceof Transition.DisableOldShape) {
      Optional<String> blocker = ShardGates.findDisableBlocker(from);
      if (blocker.isPresent()) {
        return blocker.map(reason -> "the old shape cannot be disabled: " + reason);
      }
    }
    gatePollNanos = loop.nanoTime();
    WaitingStep step = new WaitingStep(transition, from.number(), force);
    if (!step.equals(waitingStep)) {
      waitingStep = step;
      Epoch to = Transitions.applyTransition(from, transition);
      boolean hasGates =
          (from.replicating() && !to.replicating())
              || !listGates(new GateQuery(transition, from, to, false, false)).isEmpty();
      requestGates(
          to.sealed()
              ? GateRequest.Kind.CUTOVER
              : hasGates ? GateRequest.Kind.TABLE_CHANGE : GateRequest.Kind.NONE,
          hasIrreversibleDdl(transition, to) ? to : null);
      if (to.sealed() && transition instanceof Transition.Advance) {
        workers.requestLogins();
      }
    }
    return Optional.empty();
  }

  private static boolean hasIrreversibleDdl(Transition transition, Epoch to) {
    return transition instanceof Transition.Discard
        || transition instanceof Transition.Cleanup
        || (transition instanceof Transition.Advance
            && to.phase() == Phase.CONTRACT
            && Transitions.listChangingTables(to).stream()
                .anyMatch(
                    table -> !table.getDefaultReadShape().name().equals(table.shape().name())));
  }

  private void requestGates(GateRequest.Kind kind, @Nullable Epoch irreversibleEpoch) {
    long id = orders.gateRequest().id() + (kind == GateRequest.Kind.NONE ? 0 : 1);
    GateRequest request =
        new GateRequest(id, kind, waitingStep != null && waitingStep.force(), irreversibleEpoch);
    publishOrders(orders.withGateRequest(request));
    collectReports();
  }

  private Orders applyPriority(Orders next) {
    Epoch epoch = next.epoch();
    long installedCount =
        reports.stream()
            .flatMap(report -> report.findInstallation(epoch.primarySite()).stream())
            .filter(installation -> installation.epoch() == epoch.number())
            .count();
    priority.updateState(epoch, Math.toIntExact(installedCount), loop.nanoTime());
    return next.withInstallersOnly(priority.isActive());
  }

  private void publishOrders(Orders newOrders) {
    if (!newOrders.equals(orders)) {
      orders = newOrders;
      controllers.forEach(controller -> controller.assignOrders(newOrders));
    }
  }

  private void collectReports() {
    reports.clear();
    controllers.forEach(controller -> reports.add(controller.createReport()));
  }

  private void onTick() {
    if (waitingStep != null && loop.hasElapsed(GATE_REQUEST_TIMEOUT, gatePollNanos)) {
      waitingStep = null;
      requestGates(GateRequest.Kind.NONE, null);
    }
    shards.forEach(this::deliverStatuses);
    publishOrders(applyPriority(orders));
  }

  private void deliverStatuses(Shard shard) {
    if (controllers.isEmpty()) {
      return;
    }
    reports.set(shard.index(), controllers.get(shard.index()).createReport());
    for (Site site : Site.values()) {
      // A status can end the term.
      Optional.ofNullable(getStatus(site, shard.index())).ifPresent(onStatus);
    }
    Runnable callback = onRefreshed;
    if (callback != null && refreshedSites.stream().allMatch(this::isRefreshed)) {
      onRefreshed = null;
      callback.run();
    }
  }

  private boolean isRefreshed(Site site) {
    return reports.stream().allMatch(report -> report.isRefreshed(site, orders.refreshId()));
  }
}
