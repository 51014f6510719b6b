package io.twoshape.postgres.work;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.postgres.copy.ExtensionTableCopier;
import io.twoshape.postgres.copy.SiteCopier;
import io.twoshape.postgres.replication.ViewRefresher;
import io.twoshape.postgres.term.Reconciler;
import io.twoshape.postgres.term.Shard;
import io.twoshape.postgres.term.ShardTerm;
import io.twoshape.postgres.term.StepScheduler;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The jobs that read or write a shard's rows: conversion, refinement, copy and verification. They
 * share no state with the controller, which sends assignments and receives reports.
 */
public final class BulkJobs {
  private final Consumer<WorkReport> onReport;
  private final StepScheduler scheduler;
  private final BulkWorker bulkWorker;
  private final QueueWorker queueWorker;
  private final ReverificationWorker reverification;
  private final ViewRefresher viewRefresher;
  private final ObjectBuilder objectBuilder;
  private final List<Reconciler> jobs;
  private volatile WorkAssignment assignment;
  private @Nullable WorkReport lastReport;

  /** {@code onReport} receives each report that differs from the last, on the jobs' thread. */
  public BulkJobs(
      Shard shard,
      long termNumber,
      long jobNumber,
      WorkAssignment firstAssignment,
      Consumer<WorkReport> onReport) {
    this.onReport = onReport;
    assignment = firstAssignment;
    ShardTerm term =
        new ShardTerm(shard, termNumber, jobNumber, () -> assignment.orders(), () -> {});
    bulkWorker =
        new BulkWorker(term, () -> assignment.streaming(), () -> assignment.databaseVersion());
    queueWorker =
        new QueueWorker(term, bulkWorker::getProgress, () -> assignment.databaseVersion());
    reverification = new ReverificationWorker(term, this::isCopyVerified);
    scheduler = new StepScheduler(term, this::onWakeUp);
    scheduler.addJob(bulkWorker, () -> assignment);
    scheduler.addJob(
        queueWorker,
        () ->
            List.of(
                assignment,
                bulkWorker.getProgress().attempt(),
                bulkWorker.getProgress().scanned()));
    scheduler.addJob(new QueueVacuum(term, queueWorker::getRemovedCount), List::of);
    scheduler.addJob(
        new ConversionVacuum(term, bulkWorker::findConversionScan), bulkWorker::findConversionScan);
    scheduler.addJob(reverification, this::getReverificationInputs);
    scheduler.addJob(new RollbackRepairWorker(term), () -> assignment);
    objectBuilder = new ObjectBuilder(term, () -> assignment);
    scheduler.addPooledJob(
        objectBuilder,
        () ->
            List.of(
                assignment.orders().epoch(),
                assignment.orders().work().paused(),
                assignment.streaming(),
                assignment.databaseVersion()));
    scheduler.addJob(new SiteCopier(term, () -> assignment.streaming()), () -> assignment);
    scheduler.addPooledJob(
        new ExtensionTableCopier(term, () -> assignment.streaming()), () -> assignment);
    viewRefresher = new ViewRefresher(term, () -> assignment.streaming());
    scheduler.addPooledJob(viewRefresher, () -> assignment);
    jobs = scheduler.listReconcilers();
  }

  public void start() {
    scheduler.start();
  }

  public void stop() {
    scheduler.stop();
  }

  public void assignWork(WorkAssignment newAssignment) {
    if (!newAssignment.equals(assignment)) {
      Site oldPrimary = assignment.orders().epoch().primarySite();
      assignment = newAssignment;
      Epoch epoch = newAssignment.orders().epoch();
      if (epoch.sealed() || epoch.primarySite() != oldPrimary) {
        // A refresh at the target would block the view's first readers. The step may be about to
        // start one, and a worker may never have received the seal.
        viewRefresher.cancelStep();
      }
      scheduler.wakeUp();
    }
  }

  /** See {@link Reconciler#cancelStepAt}. */
  public void cancelStepsAt(Site site, Duration waitTimeMin) {
    jobs.forEach(job -> job.cancelStepAt(site, waitTimeMin));
  }

  private WorkReport createReport() {
    // The progress is written before a verification is reported, so it is read after.
    return new WorkReport(
        bulkWorker.getStatus(),
        bulkWorker.getProgress(),
        queueWorker.getReadiness(),
        objectBuilder.getReadiness(),
        reverification.listMismatches(),
        jobs.stream().flatMap(job -> job.findProblem().stream()).toList());
  }

  /**
   * Each step reads every fingerprint, so it follows the inspections that have found work for it.
   */
  private List<Object> getReverificationInputs() {
    WorkAssignment current = assignment;
    return List.of(
        current.orders(),
        isCopyVerified(),
        current.comparisonRequestId(),
        reverification.listMismatches().isEmpty() ? 0 : current.databaseVersion());
  }

  private boolean isCopyVerified() {
    return assignment.streaming() && bulkWorker.getProgress().copyVerified();
  }

  /** A step that began before its standby was detached can reach that site at any later time. */
  private void onWakeUp() {
    Epoch epoch = assignment.orders().epoch();
    if (!epoch.replicating()) {
      cancelStepsAt(epoch.primarySite().getOther(), Duration.ZERO);
    }
    publishReport();
  }

  private void publishReport() {
    WorkReport report = createReport();
    if (!report.equals(lastReport)) {
      lastReport = report;
      onReport.accept(report);
    }
  }
}
