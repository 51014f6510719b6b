package io.twoshape.postgres.controller;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.ShardStatus.Replication;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.postgres.replication.CutoverMonitor;
import io.twoshape.postgres.replication.HeartbeatWriter;
import io.twoshape.postgres.replication.StandbyGuard;
import io.twoshape.postgres.replication.StreamMonitor;
import io.twoshape.postgres.replication.StreamSetup;
import io.twoshape.postgres.term.Inspector;
import io.twoshape.postgres.term.Orders;
import io.twoshape.postgres.term.Reconciler;
import io.twoshape.postgres.term.Shard;
import io.twoshape.postgres.term.ShardTerm;
import io.twoshape.postgres.term.StepScheduler;
import io.twoshape.postgres.work.BulkJobs;
import io.twoshape.postgres.work.PendingEpoch;
import io.twoshape.postgres.work.WorkAssignment;
import io.twoshape.postgres.work.WorkReport;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Controls one shard during one term. It takes {@link Orders} and returns a {@link ShardReport}.
 *
 * <p>A {@link ChangeProbe} polls each database, and the expensive steps run only when their inputs
 * change. The installers have threads of their own, because a write pause waits for them.
 */
public final class ShardController {
  /** The other shards may still be opening, so inspections would extend their write pause. */
  private static final Duration INSPECTION_DELAY_AFTER_SEAL = Duration.ofMillis(500);

  /** A statement that has waited for less may already use a restarted server. */
  private static final Duration DEAD_SOCKET_WAIT_TIME = Duration.ofSeconds(1);

  private record SiteSteps(
      EpochInstaller installer,
      HeartbeatWriter heartbeat,
      ChangeProbe probe,
      StatisticsMonitor statistics) {}

  private final ShardTerm term;
  private final StepScheduler scheduler;
  private final Map<Site, SiteSteps> sites = new EnumMap<>(Site.class);
  private final StreamSetup streamSetup;
  private final StandbyGuard standbyGuard;
  private final CutoverMonitor cutoverMonitor;
  private final BlockerMonitor blockerMonitor;
  private final TableLockMonitor lockMonitor;
  private final List<Reconciler> steps;
  private final BulkJobs bulkJobs;
  private volatile Orders orders;
  private volatile WorkReport workReport;

  /** {@code onChange} says, on any thread, that a command may be waiting for the next report. */
  public ShardController(
      Shard shard, long termNumber, Orders firstOrders, UsageTotals usage, Runnable onChange) {
    orders = firstOrders;
    term = new ShardTerm(shard, termNumber, () -> orders, onChange);
    scheduler = new StepScheduler(term, this::assignWork);
    streamSetup = new StreamSetup(term, this::isConverted);
    standbyGuard = new StandbyGuard(term);
    cutoverMonitor = new CutoverMonitor(term, this::isStreaming, this::isHeartbeatConfirmed);
    blockerMonitor = new BlockerMonitor(term);
    lockMonitor = new TableLockMonitor(term);
    shard.listSites().forEach(this::addSiteSteps);

    scheduler.addPooledReconciler(standbyGuard, this::getEpoch);
    scheduler.addPooledReconciler(
        new UsageMonitor(term, (sample, times) -> usage.addSample(shard.index(), sample, times)),
        this::getEpoch);
    scheduler.addPooledReconciler(
        streamSetup, () -> List.of(getDatabaseInputs(), orders.work(), isConverted()));
    scheduler.addPooledReconciler(
        cutoverMonitor,
        () ->
            List.of(
                getGateInputs(cutoverMonitor),
                isStreaming(),
                isHeartbeatConfirmed(getEpoch().primarySite())));
    scheduler.addPooledReconciler(blockerMonitor, () -> getGateInputs(blockerMonitor));
    scheduler.addPooledReconciler(lockMonitor, () -> getGateInputs(lockMonitor));
    steps = scheduler.listReconcilers();

    bulkJobs = new BulkJobs(shard, termNumber, createAssignment(), this::receiveWorkReport);
    workReport = bulkJobs.createReport();
  }

  private void addSiteSteps(Site site) {
    ShardTerm installerTerm =
        new ShardTerm(term.shard(), term.term(), term.orders(), this::announceChange);
    HeartbeatWriter heartbeat =
        new HeartbeatWriter(
            term, site, this::isStreaming, () -> getSteps(site.getOther()).heartbeat());
    ChangeProbe probe = new ChangeProbe(term, site);
    StatisticsMonitor statistics = new StatisticsMonitor(term, site);
    sites.put(
        site,
        new SiteSteps(
            new EpochInstaller(
                installerTerm,
                site,
                () -> Objects.requireNonNull(sites.get(site.getOther())).installer(),
                () -> cancelStepsAt(site, DEAD_SOCKET_WAIT_TIME)),
            heartbeat,
            probe,
            statistics));

    // A shared session would add its waits to the measured lag.
    scheduler.addReconciler(
        heartbeat,
        () ->
            List.of(
                getEpoch().number(),
                orders.refreshId(),
                isStreaming(),
                heartbeat.hasPendingHeartbeat(),
                isStreaming() && getSteps(site.getOther()).heartbeat().hasPendingHeartbeat()));
    scheduler.addPooledReconciler(statistics, () -> getEpoch().replicating());
    scheduler.addPooledReconciler(
        probe,
        () -> List.of(getEpoch().number(), getInstalledEpoch(site), orders.gateRequest().id()));
    scheduler.addPooledReconciler(new StreamMonitor(term, site), this::getEpoch);
    scheduler.addPooledReconciler(new ContractUpgrader(term, site), this::getDatabaseInputs);
    scheduler.addPooledReconciler(
        new ShapeMaintainer(
            new ShardTerm(term.shard(), term.term(), this::getWorkOrders, term.onChange()), site),
        () -> List.of(getWorkOrders().epoch(), getInstalledEpoch(site), probe.getVersion()));
  }

  public void start() {
    sites.values().forEach(site -> site.installer().start());
    scheduler.start();
    bulkJobs.start();
  }

  public void stop() {
    sites.values().forEach(site -> site.installer().stop());
    scheduler.stop();
    bulkJobs.stop();
  }

  public void assignOrders(Orders newOrders) {
    Orders oldOrders = orders;
    if (oldOrders.epoch().sealed() && !newOrders.epoch().sealed()) {
      scheduler.deferChanges(INSPECTION_DELAY_AFTER_SEAL);
    }
    orders = newOrders;
    if (newOrders.epoch().number() != oldOrders.epoch().number()
        || newOrders.refreshId() != oldOrders.refreshId()) {
      sites.values().forEach(site -> site.installer().wakeUp());
    }
    // A standby that is detached may have stopped answering in the middle of a statement.
    if (oldOrders.epoch().replicating() && !newOrders.epoch().replicating()) {
      cancelStepsAt(newOrders.epoch().primarySite().getOther(), Duration.ZERO);
    }
    scheduler.wakeUp();
  }

  public ShardReport createReport() {
    Orders current = orders;
    WorkReport work = workReport;
    return new ShardReport(
        term.shard(),
        term.term(),
        current.epoch(),
        Maps.toMap(sites.keySet(), site -> createSiteReport(getSteps(site), current)),
        streamSetup.getStream(),
        standbyGuard.hasAttempted(),
        streamSetup.isStandbyUnusable(),
        work,
        cutoverMonitor.findResult(current).filter(_ -> isStreaming()),
        blockerMonitor.findResult(current),
        lockMonitor.findResult(current),
        listProblems(current.epoch(), work));
  }

  private static ShardReport.SiteReport createSiteReport(SiteSteps site, Orders current) {
    return new ShardReport.SiteReport(
        site.installer().findReport(),
        site.installer().getSilence(),
        site.heartbeat().measureLag(current.refreshId()),
        site.statistics().getStatistics());
  }

  /** A detached site may be switched off, which is no problem. */
  private List<String> listProblems(Epoch epoch, WorkReport work) {
    Stream<Reconciler> installers =
        sites.keySet().stream()
            .filter(site -> epoch.replicating() || site == epoch.primarySite())
            .map(site -> getSteps(site).installer());
    return Streams.concat(
            Stream.concat(installers, steps.stream()).flatMap(step -> step.findProblem().stream()),
            work.problems().stream(),
            work.mismatches().stream())
        .distinct()
        .toList();
  }

  private void cancelStepsAt(Site site, Duration waitTimeMin) {
    steps.forEach(step -> step.cancelStepAt(site, waitTimeMin));
    bulkJobs.cancelStepsAt(site, waitTimeMin);
  }

  private void assignWork() {
    bulkJobs.assignWork(createAssignment());
  }

  private WorkAssignment createAssignment() {
    Orders work = getWorkOrders();
    return new WorkAssignment(
        new Orders(work.epoch(), work.work(), 0),
        isStreaming(),
        getDatabaseVersion(),
        cutoverMonitor.getComparisonRequestId());
  }

  private void receiveWorkReport(WorkReport report) {
    workReport = report;
    announceChange();
  }

  private void announceChange() {
    term.onChange().run();
    scheduler.wakeUp();
  }

  /** Returns a value that changes with the epoch, its installation, or either database. */
  private List<Object> getDatabaseInputs() {
    return List.of(
        getEpoch().number(),
        sites.keySet().stream().map(this::getInstalledEpoch).toList(),
        getDatabaseVersion());
  }

  private List<Object> getGateInputs(Inspector<?> inspector) {
    return List.of(getDatabaseInputs(), inspector.trackRequest(orders));
  }

  private long getDatabaseVersion() {
    return sites.values().stream().mapToLong(site -> site.probe().getVersion()).sum();
  }

  private long getInstalledEpoch(Site site) {
    return getSteps(site).installer().findReport().map(EpochInstaller.Report::epoch).orElse(0L);
  }

  private Orders getWorkOrders() {
    Orders current = orders;
    Site primarySite = current.epoch().primarySite();
    return getSteps(primarySite).installer().findProblem().isPresent()
        ? PendingEpoch.rewindOrders(
            current, getInstalledEpoch(primarySite) == current.epoch().number())
        : current;
  }

  private Epoch getEpoch() {
    return orders.epoch();
  }

  private boolean isConverted() {
    return workReport.progress().isScanned(orders);
  }

  private boolean isStreaming() {
    return streamSetup.getStream().state() == Replication.State.STREAMING;
  }

  private boolean isHeartbeatConfirmed(Site site) {
    return getSteps(site).heartbeat().isConfirmed();
  }

  private SiteSteps getSteps(Site site) {
    return Objects.requireNonNull(sites.get(site));
  }
}
