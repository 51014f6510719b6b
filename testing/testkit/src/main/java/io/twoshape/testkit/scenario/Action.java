package io.twoshape.testkit.scenario;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.orchestrator.api.Command;
import java.time.Duration;
import java.util.random.RandomGenerator;

/** What a {@link ScenarioStep} does. */
public sealed interface Action {
  /** A change to the app servers, which every generator process applies to its own. */
  sealed interface ClientAction extends Action {}

  /** Lets the load run. With {@code baseline}, its latency is the reference for later windows. */
  record Wait(Duration duration, boolean baseline) implements Action {}

  /** Moves forward to {@code phase}, one phase at a time. */
  record Advance(Phase phase, boolean force, boolean acceptLoss) implements Action {}

  /** Moves backward to {@code phase}, one phase at a time. */
  record Rollback(Phase phase, boolean force) implements Action {}

  /** Waits until {@code share} of a background task is done. */
  record Await(Task task, double share) implements Action {}

  /** Moves the primary to the other site. */
  record Cutover() implements Action {}

  /**
   * Slows replication until the standby is {@code lag} behind, asks for a cutover, and restores the
   * link after {@code hold}.
   */
  record LaggedCutover(Duration lag, Duration hold) implements Action {}

  /**
   * Measures {@code count} windows of the median cutover's length, at least {@code interval} apart.
   */
  record ControlWindows(int count, Duration interval) implements Action {}

  /** Restarts each node of {@code site} with none of its files in the page cache. */
  record RestartSite(Site site) implements Action {}

  /** Scans every row in {@code shape} into the history, under load. */
  record Audit(String shape) implements Action {}

  /** Runs an operator command that changes no phase. */
  record RunCommand(Command command) implements Action {}

  /** From now on, stops each process for {@code share} of the time, in random bursts. */
  record Stall(double share, Duration burstMin, Duration burstMax) implements Action {
    public Duration drawBurst(RandomGenerator random) {
      return Duration.ofNanos(random.nextLong(burstMin.toNanos(), burstMax.toNanos() + 1));
    }

    /** The gaps are exponential, so one burst can follow another at once. */
    public Duration drawGap(RandomGenerator random) {
      double meanNanos = burstMin.plus(burstMax).toNanos() / 2.0 * (1 - share) / share;
      return Duration.ofNanos((long) (meanNanos * random.nextExponential()));
    }
  }

  /** Moves the share of new-version clients to {@code share}, in the background. */
  record RollOut(double share, Duration duration) implements ClientAction {}

  /** Freezes {@code share} of the clients, each holding a stamped old-shape write. */
  record FreezeStragglers(double share) implements ClientAction {}

  /** Wakes the frozen clients once they have been frozen for {@code frozenTimeMin}. */
  record WakeStragglers(Duration frozenTimeMin) implements ClientAction {}

  /** Replaces {@code share} of the clients by new ones, with new connections and sessions. */
  record ReplaceClients(double share) implements ClientAction {}

  /** Sets the request rate to {@code factor} times the scenario's. */
  record SetRate(double factor) implements ClientAction {}

  /** The background tasks of a migration. */
  enum Task {
    COPY,
    BACKFILL,
    VERIFICATION,
    PURGE
  }
}
