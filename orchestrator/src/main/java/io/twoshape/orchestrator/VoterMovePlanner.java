package io.twoshape.orchestrator;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.Gate;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.DecisionSite;
import io.twoshape.orchestrator.log.Change;
import io.twoshape.orchestrator.log.Goal;
import io.twoshape.orchestrator.membership.ControlVoters;
import java.time.Duration;
import java.util.List;

/**
 * Chooses where a cutover is decided. A move of the control voters to the target is stored in the
 * goal, so whatever ends the goal moves them back, under any leader
 * (journal/decision-at-target.md).
 */
final class VoterMovePlanner {
  private static final Duration MOVE_TIMEOUT = Duration.ofSeconds(5);

  /** Within this time, a new leader hears from the learners over the longest supported link. */
  private static final Duration FIRST_CONTACT_TIMEOUT = Duration.ofSeconds(5);

  private final LeaderContext context;
  private final ControlVoters voters;
  private final ControlQuorums quorums;
  private final long termStartNanos;

  VoterMovePlanner(LeaderContext context, ControlVoters voters, ControlQuorums quorums) {
    this.context = context;
    this.voters = voters;
    this.quorums = quorums;
    termStartNanos = context.loop().nanoTime();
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

  /** Until this is false, switching the old site off would stop the control log. */
  boolean areVotersFollowing() {
    return voters.isSiteChangeDue()
        || (!voters.areVotersAtSite()
            && !context.loop().hasElapsed(FIRST_CONTACT_TIMEOUT, termStartNanos));
  }

  Gate createVotersGate(Command.Goal command) {
    String name = "control-voters";
    Site site = context.state().getVoterSite();
    // The replacement of a control node may be waiting for a dead one, which only an advance can
    // afford.
    if (command instanceof Command.Advance ? voters.areVotersSettled() : voters.areVotersAtSite()) {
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
    return new Gate(
        name,
        false,
        "the control voters have not finished moving to site "
            + site
            + ": "
            + voters.describeMove());
  }

  private DecisionSite chooseSite(Goal goal) {
    // The gate lets this pass only for a rollback whose source cannot hold the voters.
    if (!voters.areVotersAtSite()) {
      return DecisionSite.TARGET;
    }
    boolean requested =
        goal.command() instanceof Command.PhaseChange change
            && change.decideAt() == DecisionSite.TARGET;
    return requested
            && goal.abortCount() == 0
            && goal.voterMoveStartMillis() == 0
            && quorums.hasQuorum(context.getEpoch().primarySite().getOther())
        ? DecisionSite.TARGET
        : DecisionSite.SOURCE;
  }
}
