package io.twoshape.postgres.worker;

import com.google.common.collect.Maps;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.DatabaseProbe.Database;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.postgres.work.WorkAssignment;
import io.twoshape.postgres.work.WorkReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps each shard's job on a worker that answers, for one term. It is used on the event loop. */
final class Dispatcher {
  static final Duration PING_INTERVAL = Duration.ofMillis(250);
  static final Duration WORKER_TIMEOUT = Duration.ofSeconds(3);

  private static final Logger LOG = LoggerFactory.getLogger(Dispatcher.class);

  /** A job that moves opens new sessions, which must not compete with a cutover. */
  private static final Duration REBALANCE_DELAY = Duration.ofSeconds(5);

  private static final int NO_WORKER = -1;

  private record Answer(
      long pingId,
      long sequence,
      List<Database> unreachable,
      List<Database> failedLogins,
      long loginRequestId) {}

  private final class Job implements ShardWork {
    final int shard;
    final AtomicReference<@Nullable WorkAssignment> assignment = new AtomicReference<>();
    volatile Consumer<WorkReport> onReport = _ -> {};
    int workerId = NO_WORKER;
    long number;
    long revision;
    long confirmedRevision;
    WorkReport report = WorkReport.UNKNOWN;

    Job(int shard) {
      this.shard = shard;
    }

    @Override
    public void startWork(WorkAssignment first, Consumer<WorkReport> receiver) {
      onReport = receiver;
      assignWork(first);
    }

    @Override
    public void assignWork(WorkAssignment next) {
      if (!next.equals(assignment.getAndSet(next))) {
        loop.execute(
            () -> {
              revision++;
              sendAssignment();
            });
      }
    }

    @Override
    public void cancelStepsAt(Site site, Duration waitTimeMin) {
      loop.execute(
          () -> sendToWorker(new WorkerMessage.Cancel(term, shard, site, waitTimeMin.toMillis())));
    }

    void sendAssignment() {
      WorkAssignment current = assignment.get();
      if (current != null) {
        sendToWorker(new WorkerMessage.Assign(term, shard, number, revision, current));
      }
    }

    void sendToWorker(WorkerMessage message) {
      if (workerId != NO_WORKER) {
        link.sendMessage(workerId, message);
      }
    }
  }

  private final EventLoop loop;
  private final WorkerLink link;
  private final long term;
  private final Supplier<Epoch> epoch;
  private final Predicate<Database> isReachable;
  private final List<Job> jobs;
  private final Map<Integer, Answer> answersByWorkerId = new HashMap<>();
  private EventLoop.Timer timer;
  private long pingId;
  private long loginRequestId;
  private long lastJobNumber;
  private long lastEpochNumber;
  private long lastEpochNanos;

  Dispatcher(
      EventLoop loop,
      WorkerLink link,
      long term,
      int shardCount,
      Supplier<Epoch> epoch,
      Predicate<Database> isReachable) {
    this.isReachable = isReachable;
    this.loop = loop;
    this.link = link;
    this.term = term;
    this.epoch = epoch;
    jobs = IntStream.range(0, shardCount).mapToObj(Job::new).toList();
    timer = loop.schedule(PING_INTERVAL, this::onTick);
    sendPings();
  }

  ShardWork getWork(int shard) {
    return jobs.get(shard);
  }

  /** A worker that misses this message ends its jobs after a timeout, or for the next term. */
  void stop() {
    timer.cancel();
    jobs.forEach(job -> job.workerId = NO_WORKER);
    sendPings();
  }

  void onReports(int workerId, WorkerMessage.Reports message) {
    Answer last = answersByWorkerId.get(workerId);
    if (message.term() != term
        || (last != null
            && (message.pingId() == last.pingId()
                ? message.sequence() <= last.sequence()
                : message.pingId() < last.pingId()))) {
      return;
    }
    answersByWorkerId.put(
        workerId,
        new Answer(
            message.pingId(),
            message.sequence(),
            message.unreachable(),
            message.failedLogins(),
            message.loginRequestId()));
    // A restarted worker has lost the assignments that it had confirmed.
    jobs.stream().filter(job -> job.workerId == workerId).forEach(job -> job.confirmedRevision = 0);
    for (WorkerMessage.JobReport reported : message.jobs()) {
      Job job = jobs.get(reported.shard());
      if (job.workerId == workerId && job.number == reported.jobNumber()) {
        job.confirmedRevision = reported.revision();
        if (!job.report.equals(reported.report())) {
          job.report = reported.report();
          job.onReport.accept(job.report);
        }
      }
    }
    // The first placement waits one tick at most, for the nodes that are down.
    if (last == null && answersByWorkerId.keySet().containsAll(link.getSitesByNodeId().keySet())) {
      placeJobs();
    }
  }

  /** Makes the standby's nodes log in again. The id is random, because they outlive this term. */
  void requestLogins() {
    loginRequestId = loop.getRandom().nextLong(1, Long.MAX_VALUE);
    sendPings();
  }

  /**
   * Says that no majority of the nodes at {@code site} logs in wherever this node does. With {@code
   * awaitsRequest}, only a login after {@link #requestLogins} counts. Another gate names the nodes
   * that do not answer.
   */
  Optional<String> findLoginFailure(Site site, boolean awaitsRequest) {
    Map<Integer, Site> nodes = Maps.filterValues(link.getSitesByNodeId(), site::equals);
    List<String> failures = new ArrayList<>();
    int pendingCount = 0;
    for (int nodeId : nodes.keySet()) {
      Answer answer = answersByWorkerId.get(nodeId);
      if (answer == null || nodeId == link.getNodeId()) {
        continue;
      }
      Optional<Database> failed = answer.failedLogins().stream().filter(isReachable).findFirst();
      if (failed.isPresent()) {
        failures.add(
            "node %s cannot log in to shard %s at site %s"
                .formatted(nodeId, failed.get().shard(), failed.get().site()));
      } else if (awaitsRequest && isRecent(answer) && answer.loginRequestId() != loginRequestId) {
        pendingCount++;
      }
    }
    if (nodes.isEmpty() || 2 * (failures.size() + pendingCount) < nodes.size()) {
      return Optional.empty();
    }
    return Optional.of(
        failures.isEmpty()
            ? "the control nodes of site %s are trying their logins".formatted(site)
            : "the control nodes of site %s will steer the databases, but %s; correct their password file, pg_hba.conf or route"
                .formatted(site, String.join(", and ", failures)));
  }

  private void onTick() {
    timer = loop.schedule(PING_INTERVAL, this::onTick);
    jobs.stream().filter(job -> job.confirmedRevision < job.revision).forEach(Job::sendAssignment);
    placeJobs();
    sendPings();
  }

  private void placeJobs() {
    Epoch current = epoch.get();
    if (current.sealed() || current.number() != lastEpochNumber) {
      lastEpochNumber = current.number();
      lastEpochNanos = loop.nanoTime();
    }
    Map<Integer, Site> workers = Maps.filterKeys(link.getSitesByNodeId(), this::isUsable);
    if (workers.isEmpty()) {
      return;
    }
    List<Integer> workerIds =
        new JobPlacement(workers, link.getNodeId(), current.primarySite())
            .placeJobs(
                jobs.stream().map(job -> job.workerId).toList(),
                loop.hasElapsed(REBALANCE_DELAY, lastEpochNanos));
    for (Job job : jobs) {
      if (job.workerId != workerIds.get(job.shard)) {
        job.workerId = workerIds.get(job.shard);
        job.number = ++lastJobNumber;
        job.confirmedRevision = 0;
        LOG.info("node {} runs job {}, for shard {}", job.workerId, job.number, job.shard);
        job.sendAssignment();
      }
    }
  }

  /**
   * Returns whether the worker answers, and reaches each database that this node does. It counts
   * pings and not time, so that a pause of this node moves no job.
   */
  private boolean isUsable(int workerId) {
    Answer answer = answersByWorkerId.get(workerId);
    return answer != null
        && isRecent(answer)
        && (workerId == link.getNodeId() || answer.unreachable().stream().noneMatch(isReachable));
  }

  private boolean isRecent(Answer answer) {
    return pingId - answer.pingId() < WORKER_TIMEOUT.dividedBy(PING_INTERVAL);
  }

  private void sendPings() {
    pingId++;
    Epoch current = epoch.get();
    Map<Integer, Site> sitesByNodeId = link.getSitesByNodeId();
    for (int workerId : sitesByNodeId.keySet()) {
      List<Long> jobNumbers =
          jobs.stream().filter(job -> job.workerId == workerId).map(job -> job.number).toList();
      // A login must not compete with the clients of a write pause.
      boolean checksLogins =
          current.replicating()
              && !current.sealed()
              && current.phase().compareTo(Phase.SITE_CUTOVER) < 0
              && workerId != link.getNodeId()
              && sitesByNodeId.get(workerId) != current.primarySite();
      link.sendMessage(
          workerId,
          new WorkerMessage.Ping(
              term, pingId, lastJobNumber, jobNumbers, checksLogins, loginRequestId));
    }
  }
}
