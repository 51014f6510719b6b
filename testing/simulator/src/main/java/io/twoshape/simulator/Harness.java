package io.twoshape.simulator;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.VersionedRow;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.CommandResult;
import io.twoshape.protocol.Result;
import io.twoshape.simruntime.SimWorld;
import io.twoshape.simulator.cluster.ClusterSettings;
import io.twoshape.simulator.cluster.Coverage;
import io.twoshape.simulator.cluster.SimCluster;
import io.twoshape.simulator.invariant.ChangeInvariants;
import io.twoshape.simulator.invariant.EpochInvariants;
import io.twoshape.simulator.invariant.Invariant;
import io.twoshape.simulator.invariant.RaftInvariants;
import io.twoshape.simulator.invariant.StoredRowChecks;
import io.twoshape.simulator.invariant.VoterInvariants;
import io.twoshape.simulator.workload.AppClient;
import io.twoshape.simulator.workload.RecordedHistory;
import io.twoshape.simulator.workload.Shipments;
import io.twoshape.simulator.workload.Submission;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A cluster with its invariants and its history. Methods that wait run the simulation meanwhile.
 */
final class Harness {
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(90);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  final SimWorld world;
  final SimCluster cluster;
  final Coverage coverage = new Coverage();
  final RaftInvariants raft = new RaftInvariants(coverage);
  final EpochInvariants epochs;
  final ChangeInvariants changes;
  final RecordedHistory history;
  final List<String> plans;

  Harness(SimWorld world, ClusterSettings settings) {
    this(world, settings, Shipments.PLANS);
  }

  Harness(SimWorld world, ClusterSettings settings, List<String> plans) {
    this.plans = plans;
    this.world = world;
    cluster = new SimCluster(world, settings, Shipments.TABLES);
    epochs = new EpochInvariants(settings.shardCount());
    changes = new ChangeInvariants(epochs, coverage);
    history = new RecordedHistory(world, epochs, plans);
    List.of(raft, epochs, changes, new VoterInvariants(coverage)).forEach(cluster::addObserver);
    epochs.addCommitListener(epoch -> world.trace(() -> "epoch commits: " + epoch.summarize()));
    world.trace(settings::toString);
  }

  AppClient startClient(Site site) {
    return new AppClient(cluster, site, history);
  }

  void loadRows(List<Mutation> puts) {
    AppClient loader = startClient(Site.A);
    waitUntil(
        () -> epochs.getLatest().number() > 0 && epochs.isActive(epochs.getLatest()),
        () -> "the first epoch is not active");
    List<Result> results = new ArrayList<>();
    puts.forEach(put -> loader.write("v1", put, results::add));
    waitUntil(() -> results.size() == puts.size(), () -> "the initial rows are not loaded");
  }

  Submission submitCommand(Command command) {
    return Submission.submit(cluster, command, _ -> {});
  }

  /** Submits {@code command} and requires it to succeed. */
  void runCommand(Command command) {
    awaitSuccess(submitCommand(command));
  }

  void awaitSuccess(Submission submission) {
    waitUntil(submission::isFinished, submission::toString);
    Invariant.PROGRESS.require(
        submission.getLastResult() instanceof CommandResult.Done, submission::toString);
  }

  /** As {@code cluster confirm-primary}. */
  void confirmPrimary(Site site) {
    new SimPromotion(this, site.getOther()).confirmSurvivor();
  }

  /** Runs the first {@code planCount} plans to the end of their purge, from any state. */
  void finishMigrations(int planCount) {
    for (int index = Shipments.countContractedPlans(epochs.getLatest());
        index < planCount;
        index++) {
      if (!Transitions.isMigrating(epochs.getLatest())) {
        runCommand(Shipments.createStart(plans, index));
      }
      runCommand(new Command.Advance(Phase.CONTRACT, true));
    }
    waitUntil(() -> !Transitions.isPurging(epochs.getLatest()), () -> "the purge does not finish");
  }

  /** Checks the stored rows and the history. The load must have stopped. */
  void checkFinalState() {
    pollUntilEmpty(
        Invariant.CONVERGED_REPLICAS,
        () -> StoredRowChecks.findDivergence(cluster, epochs.getLatest()));
    Epoch epoch = epochs.getLatest();
    List<String> purgedTexts =
        Shipments.RETIRED_TEXTS.subList(0, Shipments.countContractedPlans(epoch));
    purgedTexts.forEach(text -> StoredRowChecks.requirePurged(cluster, epoch, text));
    for (String text : purgedTexts) {
      // The log is erased after the purge has finished.
      pollUntilEmpty(
          Invariant.PURGED_COLUMNS,
          () -> StoredRowChecks.findFile(cluster, epoch, disk -> disk.listFilesContaining(text)));
    }
    pollUntilEmpty(
        Invariant.CONVERGED_REPLICAS, () -> StoredRowChecks.findArchiveFile(cluster, epoch));
    epoch.tables().getFirst().getReadableShapes().forEach(shape -> scanTable(shape.name()));
    history.requireValid();
  }

  List<VersionedRow> scanTable(String shape) {
    AppClient auditor = startClient(epochs.getLatest().primarySite());
    Optional<List<VersionedRow>> rows = awaitCallback(onRows -> auditor.scanTable(shape, onRows));
    Invariant.PROGRESS.require(rows.isPresent(), () -> "a scan of shape " + shape + " is refused");
    return rows.orElseThrow();
  }

  /** Starts {@code call}, and returns the value that it passes to its callback. */
  <T> T awaitCallback(Consumer<Consumer<T>> call) {
    List<T> results = new ArrayList<>();
    call.accept(results::add);
    waitUntil(() -> !results.isEmpty(), () -> "a client call never completes");
    return results.getFirst();
  }

  void waitUntil(BooleanSupplier condition, Supplier<String> timeoutMessage) {
    Invariant.PROGRESS.require(world.tryRunUntil(condition, PROGRESS_TIMEOUT), timeoutMessage);
  }

  /** Waits until {@code problem}, which is too slow to evaluate after every event, is empty. */
  void pollUntilEmpty(Invariant invariant, Supplier<Optional<String>> problem) {
    long deadlineNanos = world.nanoTime() + PROGRESS_TIMEOUT.toNanos();
    for (Optional<String> found = problem.get(); found.isPresent(); found = problem.get()) {
      invariant.require(world.nanoTime() < deadlineNanos, found::get);
      world.runFor(POLL_INTERVAL);
    }
  }
}
