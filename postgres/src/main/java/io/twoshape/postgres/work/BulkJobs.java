package io.twoshape.postgres.work;

import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.term.Reconciler;
import io.twoshape.postgres.term.Shard;
import io.twoshape.postgres.term.ShardTerm;
import io.twoshape.postgres.term.StepScheduler;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The jobs that read or write a shard's rows: conversion, refinement and verification. They share
 * no state with the controller, which sends assignments and receives reports.
 */
public final class BulkJobs {
  private final Consumer<WorkReport> onReport;
  private final StepScheduler scheduler;
  private final BulkWorker bulkWorker;
  private final QueueWorker queueWorker;
  private final ReverificationWorker reverification;
  private final List<Reconciler> jobs;
  private volatile WorkAssignment assignment;
  private @Nullable WorkReport lastReport;

  /** {@code onReport} receives each report that differs from the last, on the jobs' thread. */
  public BulkJobs(
      Shard shard, long termNumber, WorkAssignment firstAssignment, Consumer<WorkReport> onReport) {
    this.onReport = onReport;
    assignment = firstAssignment;
    ShardTerm term = new ShardTerm(shard, termNumber, () -> assignment.orders(), () -> {});
    bulkWorker =
        new BulkWorker(term, () -> assignment.streaming(), () -> assignment.databaseVersion());
    queueWorker =
        new QueueWorker(term, bulkWorker::getProgress, () -> assignment.databaseVersion());
    reverification = new ReverificationWorker(term, this::isCopyVerified);
    scheduler = new StepScheduler(term, this::publishReport);
    scheduler.addReconciler(bulkWorker, () -> assignment);
    scheduler.addReconciler(
        queueWorker,
        () ->
            List.of(
                assignment,
                bulkWorker.getProgress().attempt(),
                bulkWorker.getProgress().scanned()));
    scheduler.addReconciler(reverification, this::getReverificationInputs);
    scheduler.addReconciler(new RollbackRepairWorker(term), () -> assignment);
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
      assignment = newAssignment;
      scheduler.wakeUp();
    }
  }

  /** See {@link Reconciler#cancelStepAt}. */
  public void cancelStepsAt(Site site, Duration waitTimeMin) {
    jobs.forEach(job -> job.cancelStepAt(site, waitTimeMin));
  }

  public WorkReport createReport() {
    // The progress is written before a verification is reported, so it is read after.
    return new WorkReport(
        bulkWorker.getStatus(),
        bulkWorker.getProgress(),
        queueWorker.getReadiness(),
        reverification.listMismatches(),
        jobs.stream().flatMap(job -> job.findProblem().stream()).toList());
  }

  /** Each step opens sessions, so it follows the inspections that have found work for it. */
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

  private void publishReport() {
    WorkReport report = createReport();
    if (!report.equals(lastReport)) {
      lastReport = report;
      onReport.accept(report);
    }
  }
}
