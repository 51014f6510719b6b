package io.twoshape.postgres.controller;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.ShardStatus.Replication;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.postgres.ddl.PartitionFollower;
import io.twoshape.postgres.promotion.PromotionGuard;
import io.twoshape.postgres.replication.ConsumerFollower;
import io.twoshape.postgres.replication.CutoverMonitor;
import io.twoshape.postgres.replication.HeartbeatWriter;
import io.twoshape.postgres.replication.LastCopyInspector;
import io.twoshape.postgres.replication.StandbyGuard;
import io.twoshape.postgres.replication.StreamAuditor;
import io.twoshape.postgres.replication.StreamMonitor;
import io.twoshape.postgres.replication.StreamSetup;
import io.twoshape.postgres.replication.WriterMonitor;
import io.twoshape.postgres.routing.RouteMonitor;
import io.twoshape.postgres.term.Orders;
import io.twoshape.postgres.term.Reconciler;
import io.twoshape.postgres.term.Shard;
import io.twoshape.postgres.term.ShardTerm;
import io.twoshape.postgres.term.StepScheduler;
import io.twoshape.postgres.upgrade.ContractUpgrader;
import io.twoshape.postgres.work.StandbyWarmer;
import io.twoshape.postgres.work.WorkAssignment;
import io.twoshape.postgres.work.WorkReport;
import io.twoshape.postgres.worker.ShardWork;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Controls one shard during one term. It takes {@link Orders} and returns a {@link ShardReport}.
 *
 * <p>A {@link ChangeProbe} polls each database, and the expensive steps run only when their inputs
 * change. The installers have threads of their own, because a write pause waits for them.
 */
public final class ShardController {
  /** The inspections do not wait for a slower probe of a new epoch. */
  private static final Duration PROBE_WAIT_TIME_MAX = Duration.ofSeconds(1);

  /** A statement that has waited for less may already use a restarted server. */
  private static final Duration DEAD_SOCKET_WAIT_TIME = Duration.ofSeconds(1);

  private record SiteSteps(
      EpochInstaller installer,
      HeartbeatWriter heartbeat,
      ChangeProbe probe,
      StatisticsMonitor statistics) {}

  /** What the inspections depend on. See {@link ChangeProbe.Result}. */
  private record Versions(List<Long> epochs, long databaseVersion, long streamVersion) {}

  private final ShardTerm term;
  private final StepScheduler scheduler;
  private final Map<Site, SiteSteps> sites = new EnumMap<>(Site.class);
  private final PromotionGuard promotionGuard;
  private final StreamSetup streamSetup;
  private final StandbyGuard standbyGuard;
  private final CutoverMonitor cutoverMonitor;
  private final ConsumerFollower consumerFollower;
  private final WriterMonitor writerMonitor;
  private final RouteMonitor routeMonitor;
  private final DependencyInspector dependencyInspector;
  private final TableLockMonitor lockMonitor;
  private final LastCopyInspector lastCopyInspector;
  private final List<Reconciler> steps;
  private final ShardWork bulkJobs;
  private Versions versions = new Versions(List.of(), 0, 0);
  private long probedNanos = System.nanoTime();
  private volatile Orders orders;
  private volatile WorkReport workReport = WorkReport.UNKNOWN;

  /** {@code onChange} says, on any thread, that a command may be waiting for the next report. */
  public ShardController(
      Shard shard,
      long termNumber,
      Orders firstOrders,
      Duration drainTimeout,
      UsageTotals usage,
      ShardWork bulkJobs,
      Runnable onChange) {
    this.bulkJobs = bulkJobs;
    orders = firstOrders;
    term = new ShardTerm(shard, termNumber, () -> orders, onChange);
    scheduler = new StepScheduler(term, this::updateInputs);
    promotionGuard = new PromotionGuard(term);
    streamSetup = new StreamSetup(term, this::isConverted);
    standbyGuard = new StandbyGuard(term);
    cutoverMonitor = new CutoverMonitor(term, this::isStreaming, this::isHeartbeatConfirmed);
    consumerFollower = new ConsumerFollower(term, this::isStreaming);
    writerMonitor = new WriterMonitor(term, this::isCutoverReady);
    routeMonitor = new RouteMonitor(term);
    dependencyInspector =
        new DependencyInspector(term, this::isStandbyReachable, streamSetup::isStartingCopy);
    lockMonitor = new TableLockMonitor(term);
    lastCopyInspector = new LastCopyInspector(term, () -> streamSetup.getStream().state());
    scheduler.addPoll(standbyGuard, this::getEpoch);
    scheduler.addPoll(
        new UsageMonitor(term, (sample, times) -> usage.addSample(shard.index(), sample, times)),
        this::getEpoch);
    scheduler.addInspection(streamSetup, () -> List.of(versions, orders.work(), isConverted()));
    scheduler.addInspection(
        cutoverMonitor,
        () ->
            List.of(
                versions,
                cutoverMonitor.trackRequest(orders),
                isStreaming(),
                isHeartbeatConfirmed(getEpoch().primarySite())));
    scheduler.addPoll(
        writerMonitor,
        () ->
            List.of(
                getEpoch().number(),
                getInstalledEpoch(getEpoch().primarySite()),
                orders.gateRequest(),
                isCutoverReady()));
    scheduler.addPoll(
        new StreamAuditor(term),
        () ->
            List.of(
                getEpoch().replicating(),
                versions.streamVersion(),
                isAuditPending(),
                maySealAwaitAudit()),
        this::maySealAwaitAudit);
    scheduler.addPoll(
        routeMonitor, () -> List.of(getEpoch().number(), routeMonitor.trackRequest(orders)));
    scheduler.addInspection(consumerFollower, () -> List.of(getDatabaseInputs(), isStreaming()));
    scheduler.addInspection(new PartitionFollower(term), this::getDatabaseInputs);
    scheduler.addInspection(
        new StandbyWarmer(term, this::isStreaming),
        () -> List.of(getDatabaseInputs(), orders.work().paused(), isStreaming()));
    scheduler.addInspection(
        dependencyInspector, () -> List.of(getDatabaseInputs(), orders.gateRequest()));
    scheduler.addPoll(
        lockMonitor, () -> List.of(getDatabaseInputs(), lockMonitor.trackRequest(orders)));
    scheduler.addInspection(
        lastCopyInspector,
        () ->
            List.of(
                getDatabaseInputs(),
                streamSetup.getStream().state(),
                lastCopyInspector.trackRequest(orders)));
    shard.listSites().forEach(site -> addSiteSteps(site, drainTimeout));
    steps = scheduler.listReconcilers();
  }

  private void addSiteSteps(Site site, Duration drainTimeout) {
    ShardTerm installerTerm =
        new ShardTerm(term.shard(), term.term(), term.orders(), this::announceChange);
    HeartbeatWriter heartbeat =
        new HeartbeatWriter(
            term, site, this::isStreaming, () -> getSteps(site.getOther()).heartbeat());
    ChangeProbe probe = new ChangeProbe(term, site, this::listEpochs);
    StatisticsMonitor statistics = new StatisticsMonitor(term, site);
    sites.put(
        site,
        new SiteSteps(
            new EpochInstaller(
                installerTerm,
                site,
                drainTimeout,
                () -> Objects.requireNonNull(sites.get(site.getOther())).installer(),
                promotionGuard,
                () -> cancelStepsAt(site, DEAD_SOCKET_WAIT_TIME)),
            heartbeat,
            probe,
            statistics));

    // A shared session would add its waits to the measured lag.
    scheduler.addDedicatedPoll(
        heartbeat,
        () ->
            List.of(
                getEpoch().number(),
                orders.refreshId(),
                isStreaming(),
                heartbeat.hasPendingHeartbeat(),
                isStreaming() && getSteps(site.getOther()).heartbeat().hasPendingHeartbeat()));
    scheduler.addPoll(statistics, () -> getEpoch().replicating());
    scheduler.addPoll(probe, () -> List.of(listEpochs(), orders.gateRequest().id()));
    scheduler.addPoll(new StreamMonitor(term, site), this::getEpoch);
    scheduler.addInspection(new ContractUpgrader(term, site), this::getDatabaseInputs);
    scheduler.addInspection(
        new ShapeMaintainer(
            new ShardTerm(term.shard(), term.term(), this::getWorkOrders, term.onChange()), site),
        () -> List.of(getWorkOrders().epoch(), getDatabaseInputs()));
  }

  public void start() {
    sites.values().forEach(site -> site.installer().start());
    bulkJobs.startWork(createAssignment(), this::receiveWorkReport);
    scheduler.start();
  }

  public void stop() {
    sites.values().forEach(site -> site.installer().stop());
    scheduler.stop();
  }

  public void assignOrders(Orders newOrders) {
    Orders oldOrders = orders;
    orders = newOrders;
    if (newOrders.epoch().number() != oldOrders.epoch().number()
        || newOrders.refreshId() != oldOrders.refreshId()) {
      sites.values().forEach(site -> site.installer().wakeUp());
    }
    // A standby that is detached may have stopped answering in the middle of a statement.
    if (oldOrders.epoch().replicating() && !newOrders.epoch().replicating()) {
      cancelStepsAt(newOrders.epoch().primarySite().getOther(), Duration.ZERO);
      // The move ends with its next step, and the current one may not have reached the standby yet.
      streamSetup.cancelStep();
    }
    scheduler.wakeUp();
  }

  /** Says that the primary has an epoch or a term that the control log lacks. */
  public Optional<String> findLogConflict() {
    Site site = getEpoch().primarySite();
    return getSteps(site)
        .installer()
        .findLogConflict()
        .map(text -> term.shard().locateMessage(site, text));
  }

  /** Returns whether the primary is known to have its standby's commits, if it was inspected. */
  public Optional<Boolean> findLastCopyResult() {
    return lastCopyInspector.findResult(orders);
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
        writerMonitor.findResult(current),
        routeMonitor.findResult(current),
        dependencyInspector.findResult(current),
        lockMonitor.findResult(current),
        listProblems(current.epoch(), work));
  }

  private static ShardReport.SiteReport createSiteReport(SiteSteps site, Orders current) {
    return new ShardReport.SiteReport(
        site.installer().findReport(),
        site.installer().findSealRefusal(current.epoch()),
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
            routeMonitor.findResult(orders).stream().flatMap(route -> route.problems().stream()),
            sites.values().stream().flatMap(site -> site.installer().describeFence().stream()),
            consumerFollower.listNotices().stream(),
            work.problems().stream(),
            work.mismatches().stream())
        .distinct()
        .toList();
  }

  private void cancelStepsAt(Site site, Duration waitTimeMin) {
    steps.forEach(step -> step.cancelStepAt(site, waitTimeMin));
    bulkJobs.cancelStepsAt(site, waitTimeMin);
  }

  /**
   * An epoch changes both databases, one after the other. The inspections run once for all of that,
   * when both have installed it and been probed.
   */
  private void updateInputs() {
    List<Long> epochs = listEpochs();
    List<ChangeProbe.Result> results =
        sites.values().stream().map(site -> site.probe().getResult()).toList();
    Epoch epoch = getEpoch();
    boolean isProbed =
        results.stream().allMatch(result -> result.epochs().equals(epochs))
            && getInstalledEpoch(epoch.primarySite()) == epoch.number()
            && (!isStreaming()
                || getInstalledEpoch(epoch.primarySite().getOther()) == epoch.number());
    if (isProbed) {
      probedNanos = System.nanoTime();
    }
    if (isProbed || System.nanoTime() - probedNanos > PROBE_WAIT_TIME_MAX.toNanos()) {
      versions =
          new Versions(
              epochs,
              results.stream().mapToLong(ChangeProbe.Result::databaseVersion).sum(),
              results.stream().mapToLong(ChangeProbe.Result::streamVersion).sum());
    }
    bulkJobs.assignWork(createAssignment());
  }

  private WorkAssignment createAssignment() {
    Orders work = getWorkOrders();
    return new WorkAssignment(
        new Orders(work.epoch(), work.work(), 0).withInstallersOnly(work.installersOnly()),
        isStreaming(),
        versions.databaseVersion(),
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
    return List.of(versions.epochs(), versions.databaseVersion());
  }

  /** Returns the current epoch, and the one that each site has installed. */
  private List<Long> listEpochs() {
    return Stream.concat(
            Stream.of(getEpoch().number()), sites.keySet().stream().map(this::getInstalledEpoch))
        .toList();
  }

  private long getInstalledEpoch(Site site) {
    return getSteps(site).installer().findReport().map(EpochInstaller.Report::epoch).orElse(0L);
  }

  private Orders getWorkOrders() {
    Orders current = orders;
    return getSteps(current.epoch().primarySite())
        .installer()
        .findPendingEpoch()
        .map(pending -> pending.rewindOrders(current).withInstallersOnly(current.installersOnly()))
        .orElse(current);
  }

  private Epoch getEpoch() {
    return orders.epoch();
  }

  /** A copy would hold back the build of an index, and its schema could have an unfinished one. */
  private boolean isConverted() {
    return workReport.progress().isScanned(orders)
        && workReport.newObjects().equals(new WorkReport.Readiness(getEpoch().number(), ""));
  }

  private boolean isStandbyReachable() {
    return !getSteps(getEpoch().primarySite().getOther()).installer().isUnreachable();
  }

  private boolean isStreaming() {
    return streamSetup.getStream().state() == Replication.State.STREAMING;
  }

  private boolean isCutoverReady() {
    return cutoverMonitor.findResult(orders).filter(CutoverMonitor.Inspection::isClear).isPresent();
  }

  private boolean isAuditPending() {
    return getSteps(getEpoch().primarySite()).heartbeat().measureLag(0).auditPending();
  }

  private boolean maySealAwaitAudit() {
    Epoch epoch = getEpoch();
    return epoch.sealed()
        && (isAuditPending()
            || sites.values().stream().anyMatch(site -> site.installer().isSealLate(epoch)));
  }

  private boolean isHeartbeatConfirmed(Site site) {
    return getSteps(site).heartbeat().isConfirmed();
  }

  private SiteSteps getSteps(Site site) {
    return Objects.requireNonNull(sites.get(site));
  }
}
