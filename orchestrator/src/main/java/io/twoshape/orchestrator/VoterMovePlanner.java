package io.twoshape.orchestrator;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.Gate;
import io.twoshape.core.driver.ShardStatus;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.DecisionSite;
import io.twoshape.orchestrator.log.Change;
import io.twoshape.orchestrator.log.Goal;
import io.twoshape.orchestrator.membership.ControlVoters;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Chooses where a cutover is decided. A move of the control voters to the target is stored in the
 * goal, so whatever ends the goal moves them back, under any leader
 * (journal/decision-at-target.md).
 */
final class VoterMovePlanner {
  private static final Duration MOVE_TIMEOUT = Duration.ofSeconds(5);

  /**
   * The lag, beyond the link's round trip, of a stream without a backlog: 20 ms of batching and a
   * commit.
   */
  private static final long USUAL_LAG_MILLIS = 25;

  /**
   * With the voters at the target, a link cut during the drain leaves no writable site. A backlog
   * prolongs the drain.
   */
  private static final long BACKLOG_MILLIS_MAX = 10;

  private static final int LAG_SAMPLE_COUNT_MAX = 5;

  private final LeaderContext context;
  private final ControlVoters voters;
  private final ControlQuorums quorums;
  private int lagSampleCount;

  /** The shards whose lag was high in each sample of the current series. */
  private Set<Integer> backloggedShards = Set.of();

  VoterMovePlanner(LeaderContext context, ControlVoters voters, ControlQuorums quorums) {
    this.context = context;
    this.voters = voters;
    this.quorums = quorums;
  }

  /**
   * Returns whether to measure the lag again: one high sample may be a collector pause, and no
   * backlog.
   */
  boolean tryRepeatPreflight(Goal goal) {
    sampleLags();
    boolean repeating =
        context.getDecisionSite() == DecisionSite.SOURCE
            && findFixedSite(goal) == null
            && hasBacklog()
            && ++lagSampleCount < LAG_SAMPLE_COUNT_MAX;
    lagSampleCount = repeating ? lagSampleCount : 0;
    return repeating;
  }

  /**
   * Returns the changes that start the move; none if the seal is due. Call it as a preflight
   * completes.
   */
  List<Change> planMove(Goal goal) {
    if (context.getDecisionSite() == DecisionSite.TARGET
        || chooseSite(goal) == DecisionSite.SOURCE) {
      return List.of();
    }
    Site target = context.getEpoch().primarySite().getOther();
    return List.of(
        new Change.GoalChange(goal.withVoterMove(target, context.loop().currentTimeMillis())),
        context.createAutomaticEvent(
            "move the control voters to site " + target + " for the cutover"));
  }

  /** Returns the changes that end a move which has not led to a seal in time. */
  List<Change> planReturn(Goal goal) {
    // A clock that was set back must not extend the timeout.
    long elapsedMillis = Math.abs(context.loop().currentTimeMillis() - goal.voterMoveStartMillis());
    if (context.getDecisionSite() == DecisionSite.SOURCE
        || (!goal.paused() && elapsedMillis < MOVE_TIMEOUT.toMillis())) {
      return List.of();
    }
    return List.of(
        new Change.GoalChange(goal.paused() ? goal.withVoterMove(null, 0) : goal.endVoterMove()),
        context.createAutomaticEvent(
            "move the control voters back to site "
                + context.getEpoch().primarySite()
                + ": "
                + (goal.paused()
                    ? "the command is paused"
                    : "no seal within " + MOVE_TIMEOUT.toSeconds() + " s")));
  }

  Gate createVotersGate(Command.Goal command) {
    String name = "control-voters";
    Site site = context.state().getVoterSite();
    if (voters.areVotersSettled()) {
      return new Gate(name, true, "the control voters are at site " + site);
    }
    if (command instanceof Command.Rollback rollback
        && rollback.decideAt() != DecisionSite.SOURCE
        && context.getDecisionSite() == DecisionSite.SOURCE
        && !quorums.hasQuorum(site)
        && quorums.hasQuorum(site.getOther())) {
      return new Gate(
          name,
          true,
          "site " + site + " has no control quorum, so site " + site.getOther() + " will decide");
    }
    return new Gate(name, false, "the control voters have not finished moving to site " + site);
  }

  private DecisionSite chooseSite(Goal goal) {
    return Objects.requireNonNullElse(
        findFixedSite(goal), hasBacklog() ? DecisionSite.SOURCE : DecisionSite.TARGET);
  }

  /** Returns null if the lag decides. */
  private @Nullable DecisionSite findFixedSite(Goal goal) {
    // The gate lets this pass only for a rollback whose source cannot hold the voters.
    if (!voters.areVotersSettled()) {
      return DecisionSite.TARGET;
    }
    Site source = context.getEpoch().primarySite();
    if (goal.abortCount() > 0
        || goal.voterMoveStartMillis() != 0
        || !quorums.hasQuorum(source.getOther())) {
      return DecisionSite.SOURCE;
    }
    if (goal.command() instanceof Command.PhaseChange change && change.decideAt() != null) {
      return change.decideAt();
    }
    return context.driver().getCapabilities().decidesAtTarget() ? null : DecisionSite.SOURCE;
  }

  private boolean hasBacklog() {
    return !backloggedShards.isEmpty();
  }

  private void sampleLags() {
    long lagMillisMax =
        context.shards().getLinkRoundTrip().toMillis() + USUAL_LAG_MILLIS + BACKLOG_MILLIS_MAX;
    Set<Integer> previous = backloggedShards;
    backloggedShards =
        context.listStatuses(context.getEpoch().primarySite()).stream()
            .filter(status -> status.replication().lagMillis() > lagMillisMax)
            .map(ShardStatus::shard)
            .filter(shard -> lagSampleCount == 0 || previous.contains(shard))
            .collect(Collectors.toSet());
  }
}
