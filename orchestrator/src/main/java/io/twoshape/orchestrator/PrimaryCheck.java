package io.twoshape.orchestrator;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.Gate;
import io.twoshape.core.driver.ShardStatus;
import io.twoshape.orchestrator.api.Command;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Guards the steps that give up the standby's copy, which is the only one while a primary shard is
 * down. A status outlives its sender by seconds, so the gate alone is not enough: the step also
 * needs a probe that every primary shard has answered.
 */
final class PrimaryCheck {
  private static final String NAME = "primary";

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

  static Gate createGate(LeaderContext context, EpochTracker epochs, Command.Goal command) {
    Site site = context.getEpoch().primarySite();
    boolean acceptsLoss = command instanceof Command.Detach detach && detach.acceptLoss();
    for (int shard = 0; shard < context.getShardCount(); shard++) {
      String subject = "shard " + shard + " of the primary site " + site;
      if (mayHoldOnlyCopy(context, epochs, shard)) {
        return new Gate(
            NAME,
            false,
            "%s does not answer with the current epoch, so site %s may have its only copy; restore the primary first"
                .formatted(subject, site.getOther()));
      }
      Optional<String> divergence =
          acceptsLoss ? Optional.empty() : findDivergence(context, epochs, shard);
      if (divergence.isPresent()) {
        return new Gate(
            NAME,
            false,
            "%s %s. If site %s was restored from a backup, site %s may have the only copy of later writes; to give it up nevertheless, run 'migrate detach --accept-loss'"
                .formatted(subject, divergence.get(), site, site.getOther()));
      }
    }
    return new Gate(NAME, true, "every shard of the primary site " + site + " answers");
  }

  /** Returns whether the primary of {@code shard} is silent, or has lost an epoch. */
  private static boolean mayHoldOnlyCopy(LeaderContext context, EpochTracker epochs, int shard) {
    Site site = context.getEpoch().primarySite();
    ShardStatus primary = context.shards().getStatus(site, shard);
    ShardStatus standby = context.shards().getStatus(site.getOther(), shard);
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

  /** Returns why the standby of {@code shard} may have writes that its running primary lacks. */
  private static Optional<String> findDivergence(
      LeaderContext context, EpochTracker epochs, int shard) {
    Site site = context.getEpoch().primarySite();
    ShardStatus primary = context.shards().getStatus(site, shard);
    if (primary == null) {
      return Optional.empty();
    }
    ShardStatus standby = context.shards().getStatus(site.getOther(), shard);
    ShardStatus.Replication.State state = primary.replication().state();
    if (state == ShardStatus.Replication.State.DIVERGED
        || (state == ShardStatus.Replication.State.CONNECTING
            && standby != null
            && standby.position() > primary.position())) {
      return Optional.of("has diverged from its standby");
    }
    // No detach can precede the rollback of a pending epoch, whose stream may never have begun.
    return epochs.isActive() ? context.shards().findDivergenceRisk(primary) : Optional.empty();
  }

  /** Returns the refusal of a command whose gate has stayed closed. */
  Optional<String> findFault(Command.Goal command) {
    Gate gate = createGate(context, epochs, command);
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
