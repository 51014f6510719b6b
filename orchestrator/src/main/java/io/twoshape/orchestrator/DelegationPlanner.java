package io.twoshape.orchestrator;

import static io.twoshape.orchestrator.DeciderMessage.QUERY_INTERVAL;
import static io.twoshape.orchestrator.DeciderMessage.REPLY_AGE_MAX;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.DelegationDriver;
import io.twoshape.core.driver.ShardStatus;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.DecisionSite;
import io.twoshape.orchestrator.log.Change;
import io.twoshape.orchestrator.log.Goal;
import io.twoshape.orchestrator.membership.ControlVoters;
import io.twoshape.raft.Incarnations;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses where a cutover is decided, and founds the decider while the seal's gates open
 * (journal/delegated-decision.md). Whenever the target cannot decide, the source does.
 */
final class DelegationPlanner {
  private static final DecisionSite DEFAULT_SITE = DecisionSite.TARGET;

  /** A sole voter has no peer that could reveal that it has restarted on an old disk. */
  private static final int VOTER_COUNT_MIN = 2;

  /** After this, a majority of the target's control nodes founds the group without the others. */
  private static final Duration FOUNDER_TIMEOUT = Duration.ofMillis(200);

  /** How long a seal whose gates are open waits for the decider to have a leader. */
  private static final Duration ELECTION_TIMEOUT = Duration.ofMillis(1500);

  /** A stream lags if its backlog exceeds the gate's limit divided by this. */
  private static final int BACKLOG_LIMIT_DIVISOR = 4;

  /** The preparation of one command's seal. */
  private static final class Attempt {
    final String requestId;
    final long sealNumber;
    final long startNanos;
    final Map<Integer, DeciderMessage.Reply> repliesByNodeId = new TreeMap<>();
    long nextQueryNanos;
    Change.@Nullable Decider decider;
    @Nullable Long leaderReplyNanos;
    @Nullable Long waitStartNanos;

    Attempt(String requestId, long sealNumber, long startNanos) {
      this.requestId = requestId;
      this.sealNumber = sealNumber;
      this.startNanos = startNanos;
      nextQueryNanos = startNanos;
    }
  }

  private final LeaderContext context;
  private final ControlVoters voters;
  private final ControlQuorums quorums;
  private final MirrorGate mirrorGate;
  private final @Nullable DelegationDriver driver;
  private @Nullable Attempt attempt;

  DelegationPlanner(
      LeaderContext context, ControlVoters voters, ControlQuorums quorums, MirrorGate mirrorGate) {
    this.context = context;
    this.voters = voters;
    this.quorums = quorums;
    this.mirrorGate = mirrorGate;
    driver = context.shards().getDelegation().orElse(null);
  }

  /** Returns the change that founds a decider, once it is due. Poll it while {@code step} waits. */
  List<Change> planDecider(Goal goal, Step step) {
    if (driver == null || !step.to().sealed() || !prefersTarget(goal)) {
      attempt = null;
      return List.of();
    }
    long nowNanos = context.loop().nanoTime();
    if (attempt == null
        || attempt.sealNumber != step.to().number()
        || !attempt.requestId.equals(goal.requestId())) {
      attempt = new Attempt(goal.requestId(), step.to().number(), nowNanos);
    }
    if (attempt.decider == null && hasFounders(attempt)) {
      attempt.decider = createDecider(attempt);
      attempt.nextQueryNanos = nowNanos;
      return List.of(attempt.decider);
    }
    if (nowNanos - attempt.nextQueryNanos >= 0) {
      attempt.nextQueryNanos = nowNanos + QUERY_INTERVAL.toNanos();
      // No proposal is outstanding, so the decider has committed.
      var query = new DeciderMessage.Query(attempt.decider, false);
      for (int nodeId :
          attempt.decider == null ? listTargetNodeIds() : attempt.decider.voterIds()) {
        driver.getNetwork().send(nodeId, DeciderMessage.PROTOCOL, query);
      }
    }
    return List.of();
  }

  void onReply(int senderId, DeciderMessage.Reply reply) {
    if (attempt == null) {
      return;
    }
    if (attempt.decider == null) {
      attempt.repliesByNodeId.put(senderId, reply);
    } else if (reply.leads() && reply.incarnation() == attempt.decider.incarnation()) {
      attempt.leaderReplyNanos = context.loop().nanoTime();
    }
  }

  /** Returns whether a seal whose gates are open must still wait for the decider's election. */
  boolean isAwaitingDecider() {
    if (attempt == null || hasLeader(attempt) || !canDelegate()) {
      return false;
    }
    if (attempt.waitStartNanos == null) {
      attempt.waitStartNanos = context.loop().nanoTime();
    }
    return !context.loop().hasElapsed(ELECTION_TIMEOUT, attempt.waitStartNanos);
  }

  /** Returns the delegation that joins the seal's entry; none if the control log decides. */
  List<Change> planDelegation() {
    if (attempt == null || !hasLeader(attempt) || !canDelegate() || isLagging()) {
      return List.of();
    }
    List<Integer> leaderIds =
        Stream.of(Site.values())
            .flatMap(site -> context.listStatuses(site).stream())
            .map(ShardStatus::leaderId)
            .distinct()
            .toList();
    return List.of(
        new Change.Delegation(
            Objects.requireNonNull(attempt.decider).incarnation(), context.getEpoch(), leaderIds));
  }

  /** A retry stays at the source, which can abort without the link. */
  private boolean prefersTarget(Goal goal) {
    return goal.command() instanceof Command.PhaseChange change
        && Objects.requireNonNullElse(change.decideAt(), DEFAULT_SITE) == DecisionSite.TARGET
        && goal.abortCount() == 0
        && !goal.paused()
        && listTargetNodeIds().size() >= VOTER_COUNT_MIN;
  }

  private boolean canDelegate() {
    return voters.areVotersAtSite()
        && quorums.hasQuorum(context.getEpoch().primarySite().getOther())
        && !mirrorGate.isSourceOverloaded();
  }

  /** A backlog prolongs the time in which a link cut leaves no writable site. */
  private boolean isLagging() {
    long lagMillisMax =
        context
            .shards()
            .getLinkRoundTrip()
            .plus(context.settings().cutoverLagMax().dividedBy(BACKLOG_LIMIT_DIVISOR))
            .toMillis();
    return context.listStatuses(context.getEpoch().primarySite()).stream()
        .anyMatch(status -> status.replication().lagMillis() > lagMillisMax);
  }

  private boolean hasLeader(Attempt current) {
    return current.leaderReplyNanos != null
        && !context.loop().hasElapsed(REPLY_AGE_MAX, current.leaderReplyNanos);
  }

  private boolean hasFounders(Attempt current) {
    List<Integer> nodeIds = listTargetNodeIds();
    long replyCount = nodeIds.stream().filter(current.repliesByNodeId::containsKey).count();
    return replyCount == nodeIds.size()
        || (2 * replyCount > nodeIds.size()
            && context.loop().hasElapsed(FOUNDER_TIMEOUT, current.startNanos));
  }

  /** A control log that was restored from a backup has forgotten its later incarnations. */
  private Change.Decider createDecider(Attempt current) {
    Change.Decider previous = context.state().findDecider();
    long incarnationMax =
        current.repliesByNodeId.values().stream()
            .mapToLong(DeciderMessage.Reply::incarnation)
            .reduce(previous == null ? 0 : previous.incarnation(), Math::max);
    return new Change.Decider(
        Math.max(
            incarnationMax + 1, Incarnations.computeClockTerm(context.loop().currentTimeMillis())),
        current.sealNumber,
        rankVoters(current),
        current.repliesByNodeId.values().stream().map(DeciderMessage.Reply::nonce).toList());
  }

  /** The first voter leads, and the write pause waits for its thread twice. */
  private List<Integer> rankVoters(Attempt current) {
    return listTargetNodeIds().stream()
        .sorted(
            Comparator.comparingLong(
                nodeId -> {
                  DeciderMessage.Reply reply = current.repliesByNodeId.get(nodeId);
                  return reply == null ? Long.MAX_VALUE : reply.timerDelayMillis();
                }))
        .toList();
  }

  private List<Integer> listTargetNodeIds() {
    Epoch epoch = context.getEpoch();
    return context
        .state()
        .getMembership()
        .getServingNodeIds(NodeInfo.Role.CONTROL, epoch.primarySite().getOther());
  }
}
