package io.twoshape.orchestrator;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.Gate;
import io.twoshape.core.driver.ShardStatus;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Guards the steps that give up the standby's copy, which is the only one while a primary shard is
 * down. A status outlives its sender by seconds, so the gate alone is not enough: the step also
 * needs a probe that every primary shard has answered.
 */
final class PrimaryCheck {
  /** Longer than an election, so that a leader change refuses no command. */
  private static final Duration REFUSAL_DELAY = Duration.ofSeconds(5);

  /** Long enough for the poll that confirms an irreversible step. */
  private static final Duration ANSWER_AGE_MAX = Duration.ofSeconds(1);

  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);

  /** The time that a new leader gives each standby shard to report its epoch. */
  private static final Duration FIRST_STATUS_DELAY = Duration.ofSeconds(3);

  private static final class Probe {
    long changeNanos;
    boolean answered;
  }

  private final LeaderContext context;
  private final EpochTracker epochs;
  private final Runnable onAnswered;
  private String requestId = "";
  private @Nullable Probe probe;
  private long lastOpenNanos;

  PrimaryCheck(LeaderContext context, EpochTracker epochs, Runnable onAnswered) {
    this.context = context;
    this.epochs = epochs;
    this.onAnswered = onAnswered;
  }

  /** An answer to an earlier command's probe does not count for {@code goalRequestId}. */
  void trackRequest(String goalRequestId) {
    if (!goalRequestId.equals(requestId)) {
      requestId = goalRequestId;
      lastOpenNanos = context.loop().nanoTime();
      cancelProbe();
    }
  }

  void cancelProbe() {
    probe = null;
  }

  boolean isAnswered() {
    return probe != null && probe.answered;
  }

  static Gate createGate(LeaderContext context, EpochTracker epochs) {
    Site site = context.getEpoch().primarySite();
    List<Integer> missingShards =
        IntStream.range(0, context.getShardCount())
            .filter(shard -> mayHoldOnlyCopy(context, epochs, shard))
            .boxed()
            .toList();
    return new Gate(
        "primary",
        missingShards.isEmpty(),
        missingShards.isEmpty()
            ? "every shard of the primary site " + site + " answers"
            : "shard %d of the primary site %s does not answer with the current epoch or has diverged, so site %s may have its only copy; restore the primary first"
                .formatted(missingShards.getFirst(), site, site.getOther()));
  }

  /** Returns whether the standby of {@code shard} may have writes that its primary lacks. */
  private static boolean mayHoldOnlyCopy(LeaderContext context, EpochTracker epochs, int shard) {
    Site site = context.getEpoch().primarySite();
    ShardStatus primary = context.shards().getStatus(site, shard);
    ShardStatus standby = context.shards().getStatus(site.getOther(), shard);
    // A diverged standby that is gone for good must not hold the migration for ever.
    if (primary != null && standby != null && hasDiverged(primary, standby)) {
      return true;
    }
    if (primary != null && primary.epoch() >= context.getEpoch().number()) {
      return false;
    }
    // A shard that has lost an active epoch has lost writes too. A new leader cannot know that an
    // epoch was active, but the standby has it only if the primary once did.
    if (epochs.isActive() || !epochs.hasTrackedFor(FIRST_STATUS_DELAY)) {
      return true;
    }
    return standby == null
        ? primary == null
        : standby.epoch() > (primary == null ? 0 : primary.epoch());
  }

  /** A restored primary notices its divergence only once it has connected. */
  private static boolean hasDiverged(ShardStatus primary, ShardStatus standby) {
    ShardStatus.Replication.State state = primary.replication().state();
    return state == ShardStatus.Replication.State.DIVERGED
        || (state == ShardStatus.Replication.State.CONNECTING
            && standby.position() > primary.position());
  }

  /** Returns the refusal of a command whose gate has stayed closed. */
  Optional<String> findFault() {
    Gate gate = createGate(context, epochs);
    if (gate.open()) {
      lastOpenNanos = context.loop().nanoTime();
    }
    return context.loop().hasElapsed(REFUSAL_DELAY, lastOpenNanos)
        ? Optional.of(gate.reason())
        : Optional.empty();
  }

  /** Returns whether every primary shard has just answered a probe, and otherwise sends one. */
  boolean tryPass() {
    // A rollback supersedes a pending epoch, for which a stopped shard is the usual cause.
    if (!epochs.isActive()) {
      return true;
    }
    if (probe != null
        && !context
            .loop()
            .hasElapsed(probe.answered ? ANSWER_AGE_MAX : PROBE_TIMEOUT, probe.changeNanos)) {
      return probe.answered;
    }
    Probe sent = new Probe();
    sent.changeNanos = context.loop().nanoTime();
    probe = sent;
    context
        .shards()
        .refreshStatuses(Set.of(context.getEpoch().primarySite()), () -> recordAnswer(sent));
    return false;
  }

  private void recordAnswer(Probe sent) {
    if (sent.equals(probe)) {
      sent.answered = true;
      sent.changeNanos = context.loop().nanoTime();
      onAnswered.run();
    }
  }
}
