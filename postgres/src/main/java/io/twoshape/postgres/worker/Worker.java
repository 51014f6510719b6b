package io.twoshape.postgres.worker;

import io.twoshape.core.driver.DatabaseProbe.Database;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.postgres.access.PostgresProbe;
import io.twoshape.postgres.term.Shard;
import io.twoshape.postgres.work.BulkJobs;
import io.twoshape.postgres.work.WorkReport;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Runs the jobs that the control leader assigns to this node. It is used on the event loop. */
final class Worker {
  /** By then the leader has given the jobs to another worker, or has ended. */
  private static final Duration LEADER_TIMEOUT = Dispatcher.WORKER_TIMEOUT.plusSeconds(1);

  /** A conversion reports after each batch, and one message carries every job. */
  private static final Duration REPORT_DELAY = Duration.ofMillis(10);

  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(2);

  private static final class Job {
    final long number;
    final BulkJobs bulkJobs;
    long revision;
    volatile WorkReport report = WorkReport.UNKNOWN;

    Job(Shard shard, WorkerMessage.Assign first, Runnable onReport) {
      number = first.jobNumber();
      revision = first.revision();
      bulkJobs =
          new BulkJobs(
              shard,
              first.term(),
              number,
              first.assignment(),
              newReport -> {
                report = newReport;
                onReport.run();
              });
    }
  }

  private final EventLoop loop;
  private final WorkerLink link;
  private final List<Shard> shards;
  private final Map<Integer, Job> jobsByShard = new HashMap<>();
  private final PostgresProbe probe;
  private final LoginChecker loginChecker;
  private List<Database> unreachable = List.of();
  private long term;
  private int leaderId;
  private WorkerMessage.Ping lastPing = new WorkerMessage.Ping(0, 0, 0, List.of(), false, 0);
  private long lastPingNanos;
  private long sequence;
  private boolean isReportScheduled;

  Worker(EventLoop loop, WorkerLink link, List<Shard> shards) {
    this.loop = loop;
    this.link = link;
    this.shards = shards;
    loop.scheduleRepeating(Dispatcher.PING_INTERVAL, this::checkLeader);
    probe = new PostgresProbe(loop, shards);
    loginChecker =
        new LoginChecker(
            loop,
            probe,
            shards.stream()
                .flatMap(
                    shard ->
                        shard.listSites().stream().map(site -> new Database(site, shard.index())))
                .toList());
    loop.scheduleRepeating(PROBE_INTERVAL, this::probeDatabases);
  }

  void onPing(int senderId, WorkerMessage.Ping ping) {
    if (!tryAcceptTerm(senderId, ping) || ping.pingId() <= lastPing.pingId()) {
      return;
    }
    lastPing = ping;
    lastPingNanos = loop.nanoTime();
    stopJobs(job -> isRevoked(job.number));
    if (ping.checksLogins()) {
      loginChecker.probeIfDue(ping.loginRequestId());
    }
    sendReports();
  }

  void onAssign(int senderId, WorkerMessage.Assign assign) {
    if (!tryAcceptTerm(senderId, assign) || isRevoked(assign.jobNumber())) {
      return;
    }
    Job job = jobsByShard.get(assign.shard());
    if (job == null || job.number < assign.jobNumber()) {
      if (job != null) {
        job.bulkJobs.stop();
      }
      job = new Job(shards.get(assign.shard()), assign, () -> loop.execute(this::scheduleReports));
      jobsByShard.put(assign.shard(), job);
      job.bulkJobs.start();
    } else if (job.number == assign.jobNumber() && job.revision < assign.revision()) {
      job.revision = assign.revision();
      job.bulkJobs.assignWork(assign.assignment());
    }
  }

  void onCancel(WorkerMessage.Cancel cancel) {
    Job job = jobsByShard.get(cancel.shard());
    if (job != null && cancel.term() == term) {
      job.bulkJobs.cancelStepsAt(cancel.site(), Duration.ofMillis(cancel.waitMillisMin()));
    }
  }

  private boolean tryAcceptTerm(int senderId, WorkerMessage message) {
    if (message.term() > term) {
      stopJobs(_ -> true);
      term = message.term();
      leaderId = senderId;
      lastPing = new WorkerMessage.Ping(term, 0, 0, List.of(), false, 0);
      lastPingNanos = loop.nanoTime();
    }
    return message.term() == term;
  }

  private boolean isRevoked(long jobNumber) {
    return jobNumber <= lastPing.lastJobNumber() && !lastPing.jobNumbers().contains(jobNumber);
  }

  private void checkLeader() {
    if (loop.hasElapsed(LEADER_TIMEOUT, lastPingNanos)) {
      stopJobs(_ -> true);
    }
  }

  /** Probes the databases of each job that has a problem, and then those until they answer. */
  private void probeDatabases() {
    Set<Database> suspects = new HashSet<>(unreachable);
    jobsByShard.forEach(
        (shard, job) -> {
          if (!job.report.problems().isEmpty()) {
            shards.get(shard).listSites().forEach(site -> suspects.add(new Database(site, shard)));
          }
        });
    if (!suspects.isEmpty()) {
      probe.findUnreachable(List.copyOf(suspects), PROBE_INTERVAL, result -> unreachable = result);
    }
  }

  private void stopJobs(Predicate<Job> selector) {
    jobsByShard.values().stream().filter(selector).forEach(job -> job.bulkJobs.stop());
    jobsByShard.values().removeIf(selector);
  }

  private void scheduleReports() {
    if (!isReportScheduled) {
      isReportScheduled = true;
      loop.schedule(
          REPORT_DELAY,
          () -> {
            isReportScheduled = false;
            sendReports();
          });
    }
  }

  private void sendReports() {
    List<WorkerMessage.JobReport> reports =
        jobsByShard.entrySet().stream()
            .map(
                entry ->
                    new WorkerMessage.JobReport(
                        entry.getKey(),
                        entry.getValue().number,
                        entry.getValue().revision,
                        entry.getValue().report))
            .toList();
    link.sendMessage(
        leaderId,
        new WorkerMessage.Reports(
            term,
            lastPing.pingId(),
            ++sequence,
            reports,
            unreachable,
            loginChecker.listFailures(),
            loginChecker.getAnsweredRequestId()));
  }
}
