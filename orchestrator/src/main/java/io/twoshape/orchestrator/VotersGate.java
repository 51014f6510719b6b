package io.twoshape.orchestrator;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.Gate;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.DecisionSite;
import io.twoshape.orchestrator.membership.ControlVoters;
import java.time.Duration;

/** Holds a step back while the control voters follow the primary site. */
final class VotersGate {
  private static final String NAME = "control-voters";

  /** Within this time, a new leader hears from the learners over the longest supported link. */
  private static final Duration FIRST_CONTACT_TIMEOUT = Duration.ofSeconds(5);

  private final LeaderContext context;
  private final ControlVoters voters;
  private final ControlQuorums quorums;
  private final long termStartNanos;

  VotersGate(LeaderContext context, ControlVoters voters, ControlQuorums quorums) {
    this.context = context;
    this.voters = voters;
    this.quorums = quorums;
    termStartNanos = context.loop().nanoTime();
  }

  /** Until this is false, switching the old site off would stop the control log. */
  boolean areVotersFollowing() {
    return voters.isSiteChangeDue()
        || (!voters.areVotersAtSite()
            && !context.loop().hasElapsed(FIRST_CONTACT_TIMEOUT, termStartNanos));
  }

  Gate createGate(Command.Goal command) {
    Site site = context.getEpoch().primarySite();
    // The replacement of a control node may be waiting for a dead one, which only an advance can
    // afford.
    if (command instanceof Command.Advance ? voters.areVotersSettled() : voters.areVotersAtSite()) {
      return new Gate(NAME, true, "the control voters are at site " + site);
    }
    if (command instanceof Command.Rollback rollback
        && rollback.decideAt() != DecisionSite.SOURCE
        && voters.areVotersAtStandby()
        && !quorums.hasQuorum(site)
        && quorums.hasQuorum(site.getOther())) {
      return new Gate(
          NAME,
          true,
          "site " + site + " has no control quorum, so site " + site.getOther() + " will decide");
    }
    return new Gate(
        NAME,
        false,
        "the control voters have not finished moving to site "
            + site
            + ": "
            + voters.describeMove());
  }
}
