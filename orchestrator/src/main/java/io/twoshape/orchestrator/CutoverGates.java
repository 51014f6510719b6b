package io.twoshape.orchestrator;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.Gate;
import io.twoshape.core.driver.ShardHealth;
import io.twoshape.core.driver.ShardStatus;
import io.twoshape.core.driver.ShardStatus.Replication;
import io.twoshape.orchestrator.api.Command;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The conditions under which a seal can be expected to drain and open in time. */
final class CutoverGates {
  private static final int NO_SHARD = -1;

  /** Returns what is wrong with one shard, or null. */
  private interface ShardCheck {
    @Nullable String findProblem(ShardStatus source, ShardStatus target);
  }

  private final LeaderContext context;
  private final MirrorGate mirrorGate;
  private int blockingShard = NO_SHARD;

  // A new leader cannot know when the previous pause ended.
  private boolean writesPaused = true;
  private long openedNanos;

  CutoverGates(LeaderContext context, MirrorGate mirrorGate) {
    this.context = context;
    this.mirrorGate = mirrorGate;
  }

  /** A pause lasts from a seal until the next epoch is active. */
  void observeEpoch(boolean active) {
    if (writesPaused) {
      openedNanos = context.loop().nanoTime();
    }
    writesPaused = context.getEpoch().sealed() || (writesPaused && !active);
  }

  List<Gate> evaluateGates(Command.PhaseChange command) {
    blockingShard = NO_SHARD;
    long lagMillisMax = context.settings().cutoverLagMax().toMillis();
    boolean rollback = command instanceof Command.Rollback;
    mirrorGate.observeSourceSaturation(
        findHealthProblem(
                ShardHealth::saturationProblem,
                context.listStatuses(context.getEpoch().primarySite()))
            != null);
    // Overload also makes the source's followers and its stream fall behind. The seal ends that
    // load, and the drain timeout bounds an attempt that fails.
    boolean leavesOverload = rollback && mirrorGate.isSourceOverloaded();
    return List.of(
        checkShards(
            "quorum",
            leavesOverload
                ? "every shard has a leader at both sites, and a quorum at the target"
                : "every shard has a leader and a quorum at both sites",
            (source, target) ->
                findHealthProblem(
                    ShardHealth::quorumProblem,
                    leavesOverload ? List.of(target) : List.of(source, target))),
        checkShards(
            "replication-lag",
            leavesOverload
                ? "every shard streams; a rollback from a saturated site accepts any lag"
                : "every shard streams with a lag of at most " + lagMillisMax + " ms",
            (source, target) ->
                findLagProblem(source, target, leavesOverload ? Long.MAX_VALUE : lagMillisMax)),
        checkShards(
            "reverse-path",
            "the target site reaches the source site on every shard",
            (_, target) ->
                target.replication().peerReachable()
                    ? null
                    : "at site " + target.site() + " cannot reach the other site"),
        command.allowSaturated()
            ? new Gate("saturation", true, "--allow-saturated skips this gate")
            : checkShards(
                "saturation",
                "no shard leader "
                    + (leavesOverload ? "at the target " : "")
                    + "delays requests by more than "
                    + lagMillisMax
                    + " ms",
                (source, target) ->
                    rollback
                        ? findHealthProblem(
                            ShardHealth::saturationProblem,
                            leavesOverload ? List.of(target) : List.of(source, target))
                        : findWarmUpOrSaturation(List.of(source, target))),
        createIntervalGate(),
        mirrorGate.createGate(command, leavesOverload));
  }

  /** Returns whether the gates can only open after a new status of {@code shard}. */
  boolean isBlockedBy(int shard) {
    return shard == blockingShard;
  }

  /** Returns whether some shard's stream has yet to begin, which may need a site copy. */
  boolean awaitsCopy() {
    return context.listStatuses(context.getEpoch().primarySite()).stream()
        .map(status -> status.replication().state())
        .anyMatch(
            state -> state == Replication.State.COPYING || state == Replication.State.CONNECTING);
  }

  /** Returns whether some shard has measured a lag above the limit. */
  boolean isLagging() {
    return context.listStatuses(context.getEpoch().primarySite()).stream()
        .mapToLong(status -> status.replication().lagMillis())
        .anyMatch(
            lag ->
                lag != Replication.LAG_UNKNOWN
                    && lag > context.settings().cutoverLagMax().toMillis());
  }

  /** Otherwise each retry of a delayed write could meet the next seal, without bound. */
  private Gate createIntervalGate() {
    Duration interval = context.settings().cutoverInterval();
    boolean elapsed = context.loop().nanoTime() - openedNanos >= interval.toNanos();
    return new Gate(
        "switch-interval",
        elapsed,
        "%s %d ms have passed since the last write pause or change of control leader"
            .formatted(elapsed ? "at least" : "less than", interval.toMillis()));
  }

  private Gate checkShards(String name, String openReason, ShardCheck check) {
    List<Integer> failing =
        IntStream.range(0, context.getShardCount())
            .filter(shard -> findProblem(shard, check) != null)
            .boxed()
            .toList();
    if (failing.isEmpty()) {
      return new Gate(name, true, openReason);
    }
    // Waiting for the median halves the failing shards per evaluation, whichever end reports first.
    blockingShard = failing.get(failing.size() / 2);
    String others = failing.size() == 1 ? "" : " (" + failing.size() + " shards are not ready)";
    return new Gate(
        name,
        false,
        "shard " + failing.getFirst() + " " + findProblem(failing.getFirst(), check) + others);
  }

  private @Nullable String findProblem(int shard, ShardCheck check) {
    Site sourceSite = context.getEpoch().primarySite();
    ShardStatus source = context.shards().getStatus(sourceSite, shard);
    ShardStatus target = context.shards().getStatus(sourceSite.getOther(), shard);
    if (source == null || target == null) {
      return "has no reporting leader at site "
          + (source == null ? sourceSite : sourceSite.getOther());
    }
    return check.findProblem(source, target);
  }

  private @Nullable String findHealthProblem(
      Function<ShardHealth, @Nullable String> selector, List<ShardStatus> statuses) {
    for (ShardStatus status : statuses) {
      String problem = selector.apply(context.driver().getHealth(status.site(), status.shard()));
      if (problem != null) {
        return problem;
      }
    }
    return null;
  }

  private @Nullable String findWarmUpOrSaturation(List<ShardStatus> statuses) {
    String warmUp = findHealthProblem(ShardHealth::warmUpProblem, statuses);
    return warmUp != null ? warmUp : findHealthProblem(ShardHealth::saturationProblem, statuses);
  }

  private @Nullable String findLagProblem(
      ShardStatus source, ShardStatus target, long lagMillisMax) {
    Replication stream = source.replication();
    if (stream.state() == Replication.State.COPYING) {
      return "is being copied to site " + target.site();
    }
    if (stream.lagMillis() != Replication.LAG_UNKNOWN && stream.lagMillis() > lagMillisMax) {
      return "lags by " + stream.lagMillis() + " ms, above the limit of " + lagMillisMax + " ms";
    }
    if (stream.state() != Replication.State.STREAMING
        || !stream.peerReachable()
        || stream.lagMillis() == Replication.LAG_UNKNOWN) {
      return "is not streaming to site " + target.site();
    }
    return target.epoch() == context.getEpoch().number()
        ? null
        : "has not streamed the current epoch to site " + target.site();
  }
}
