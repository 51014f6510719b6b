package io.twoshape.orchestrator;

import io.twoshape.core.cluster.ClusterMembership;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.DatabaseDriver;
import io.twoshape.core.driver.DelegationDriver;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.runtime.Disk;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.NodeDirectory;
import io.twoshape.core.schema.Table;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.CommandRequest;
import io.twoshape.orchestrator.api.CommandResult;
import io.twoshape.orchestrator.api.HistoryEntry;
import io.twoshape.orchestrator.api.Status;
import io.twoshape.orchestrator.api.StatusSummary;
import io.twoshape.orchestrator.log.ControlLog;
import io.twoshape.orchestrator.log.ControlState;
import io.twoshape.orchestrator.promotion.ControlCopy;
import io.twoshape.orchestrator.promotion.PromotionRequest;
import io.twoshape.raft.GroupStatus;
import io.twoshape.raft.Incarnations;
import io.twoshape.raft.Membership;
import io.twoshape.raft.RaftGroup;
import io.twoshape.raft.RaftHost;
import io.twoshape.raft.log.LogPosition;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica of the control log, which runs the orchestrator while it leads. Use it on the event
 * loop only.
 */
public final class ControlNode {
  /** The Raft group of the control log, above every shard number. */
  public static final int GROUP_ID = ClusterMembership.SHARD_COUNT_MAX;

  /** The Raft group that decides a delegated seal. */
  public static final int DECIDER_GROUP_ID = GROUP_ID + 1;

  private static final Logger LOG = LoggerFactory.getLogger(ControlNode.class);
  private static final Duration OBSOLETE_CHECK_INTERVAL = Duration.ofMillis(500);

  /**
   * What a new cluster starts with. The control log overrides it once it has an entry.
   *
   * @param bootstrap true only on the first start of a new cluster's node
   */
  public record BootstrapConfig(
      ClusterMembership membership, List<Table> tables, boolean bootstrap) {}

  /** The last entry of a replica, which may be uncommitted, and the epoch after it. */
  public record LogEnd(LogPosition position, Epoch epoch) {}

  /**
   * {@code newestEpoch} is the latest one in that log or in a shard of the surviving site. {@code
   * databaseTerm} is the highest that an external database has accepted, or 0.
   */
  public record RecoveryRequest(LogPosition expectedEnd, Epoch newestEpoch, long databaseTerm) {
    public RecoveryRequest(LogPosition expectedEnd, Epoch newestEpoch) {
      this(expectedEnd, newestEpoch, 0);
    }
  }

  private record RunningInspection(Command command, List<Consumer<PlanInspection>> actions) {}

  private final BootstrapConfig bootstrapConfig;
  private final ControlSettings settings;
  private final EventLoop loop;
  private final NodeDirectory directory;
  private final DatabaseDriver driver;
  private final GoalDeadline goalDeadline;
  private final Disk disk;
  private final RaftHost raft;

  private final Queue<Runnable> commandsBehindInspection = new ArrayDeque<>();
  private ControlLog log;
  private @Nullable DeciderReplica decider;
  private RaftGroup group;
  private @Nullable Orchestrator orchestrator;
  private @Nullable RunningInspection runningInspection;
  private @Nullable Epoch delegatedSeal;
  private long publishedEpoch;
  private long checkpointedIndex;
  private @Nullable ClusterMembership publishedMembership;

  /** Opens the replica. {@code disk} holds the checkpoint, and {@code raft} the log after it. */
  public ControlNode(
      BootstrapConfig bootstrapConfig,
      ControlSettings settings,
      EventLoop loop,
      Disk disk,
      RaftHost raft,
      NodeDirectory directory,
      DatabaseDriver driver) {
    this.bootstrapConfig = bootstrapConfig;
    this.settings = settings;
    this.loop = loop;
    this.disk = disk;
    this.raft = raft;
    this.directory = directory;
    this.driver = driver;
    goalDeadline = new GoalDeadline(loop);
    ClusterMembership initial = bootstrapConfig.membership();
    log = new ControlLog(initial, loop, disk, new LogListener());
    publishState();
    Membership bootstrapMembers =
        new Membership(
            initial.getServingNodeIds(NodeInfo.Role.CONTROL, Site.A),
            initial.getServingNodeIds(NodeInfo.Role.CONTROL, Site.B));
    group = raft.openGroup(GROUP_ID, log, bootstrapConfig.bootstrap() ? bootstrapMembers : null);
    loop.schedule(OBSOLETE_CHECK_INTERVAL, this::reopenIfObsolete);
    driver.getShards().getDelegation().ifPresent(this::openDecider);
  }

  private void openDecider(DelegationDriver delegation) {
    DeciderReplica replica =
        new DeciderReplica(
            loop, disk, raft, delegation, settings.drainTimeout(), () -> log.getState());
    decider = replica;
    delegation
        .getNetwork()
        .register(
            DeciderMessage.PROTOCOL,
            (sender, message) -> {
              if (message instanceof DeciderMessage.Query query) {
                replica.onQuery(sender.id(), query);
              } else if (message instanceof DeciderMessage.Reply reply && orchestrator != null) {
                orchestrator.onDeciderReply(sender.id(), reply);
              }
            });
  }

  /**
   * Calls back once, later: with the final result, or with {@code Waiting} after {@code timeout}.
   */
  public void submitCommand(
      CommandRequest request, Duration timeout, Consumer<CommandResult> onResult) {
    runAfterInspection(
        request.id(),
        request.command(),
        inspection -> dispatchCommand(request, inspection, timeout, onResult));
  }

  /**
   * Calls back once, with {@code DryRun}, {@code Refused} or {@code NotLeader}. It changes nothing.
   */
  public void previewCommand(Command.Goal command, Consumer<CommandResult> onResult) {
    runAfterInspection(
        "",
        command,
        inspection ->
            onResult.accept(
                orchestrator == null
                    ? new CommandResult.NotLeader(getLeaderId())
                    : orchestrator.previewCommand(command, inspection)));
  }

  /** Returns null unless this node leads. */
  public @Nullable Status getStatus() {
    return orchestrator == null ? null : orchestrator.getStatus();
  }

  /** Returns null unless this node leads. */
  public @Nullable StatusSummary getStatusSummary() {
    return orchestrator == null ? null : orchestrator.getStatusSummary();
  }

  /** Returns the most recent actions, oldest first. A follower's copy may be behind. */
  public List<HistoryEntry> getHistory() {
    return log.getState().getHistory();
  }

  /** Returns the newest epoch that this node has applied, which is 0 before the first. */
  public Epoch getEpoch() {
    return log.getState().getEpoch();
  }

  public ClusterMembership getMembership() {
    return log.getState().getMembership();
  }

  /** Returns the control leader's node id, or 0 if it is unknown. */
  public int getLeaderId() {
    return group.getLeaderId();
  }

  /** See {@link RaftGroup#transferLeadership}. */
  public void transferLeadership(int successorId) {
    group.transferLeadership(successorId);
  }

  public GroupStatus getGroupStatus() {
    return group.getStatus();
  }

  /** Returns null unless this node has a replica of a decider. */
  public @Nullable GroupStatus findDeciderStatus() {
    RaftGroup replica = decider == null ? null : decider.findGroup();
    return replica == null ? null : replica.getStatus();
  }

  /** Returns the seal or decision in this node's replica of a decider, or else epoch 0. */
  public Epoch getDeciderEpoch() {
    return decider == null ? Epoch.INITIAL : decider.getEpoch();
  }

  /** Returns whether {@link #getEpoch} is a seal that a decider orders and decides. */
  public boolean isSealDelegated() {
    return log.getState().findDelegation() != null;
  }

  /** Returns why this replica has not resumed after its start, and the remedy. */
  public Optional<String> findRecoveryReason() {
    GroupStatus status = group.getStatus();
    if (!status.recovering()) {
      return Optional.empty();
    }
    List<Integer> vetoingIds = group.listVetoingNodes();
    if (!vetoingIds.isEmpty()) {
      return Optional.of(
          "the control replica does not resume from this disk, because nodes %s have a later state; "
                  .formatted(vetoingIds)
              + (status.membership().voters().size() == 1
                  ? "start it on its newest disk or on a copy of their log/ and state/, or accept the loss by starting the standby's nodes on empty disks"
                  : "start the other control nodes, on their newest disks"));
    }
    if (status.lost()) {
      return Optional.of(
          "most control voters have empty disks; start them on the disks that hold their data");
    }
    return Optional.of("the control replica is recovering" + status.describeAwaitedMembers());
  }

  public void readLogEnd(Consumer<LogEnd> onRead) {
    LogPosition position = group.getLastPosition();
    readLastState(state -> onRead.accept(new LogEnd(position, state.getEpoch())));
  }

  /**
   * Continues the control log from this replica alone, after the permanent loss of the other site
   * or a restore that has discarded the shards' epoch (journal/control-log-recovery.md). Calls back
   * with the reason for a refusal, if any.
   */
  public void forceRecovery(RecoveryRequest request, Consumer<Optional<String>> onResult) {
    readLastState(
        state -> {
          // A leader has every committed entry, unless a restore has discarded the later epoch.
          Optional<String> refusal =
              orchestrator != null
                      && (request.newestEpoch().number() > state.getEpoch().number()
                          || request.databaseTerm() > group.getTerm())
                  ? Optional.empty()
                  : findRecoveryRefusal(request.expectedEnd(), false);
          if (refusal.isEmpty()) {
            group.forceSoleVoter(
                ControlLog.encodeEntry(
                    state.getEpoch().number(),
                    RecoveryPlanner.planChanges(
                        state, request.newestEpoch(), loop.currentTimeMillis())),
                Incarnations.computeIncarnation(request.databaseTerm()) + 1);
          }
          onResult.accept(refusal);
        });
  }

  public void readCopy(Consumer<ControlCopy> onRead) {
    LogPosition position = group.getLastPosition();
    int voterCount = group.getStatus().membership().voters().size();
    // A decider has its outcome before the control log does.
    Epoch committed =
        getDeciderEpoch().number() > getEpoch().number() ? getDeciderEpoch() : getEpoch();
    readLastState(
        state ->
            onRead.accept(
                ControlCopy.of(position, orchestrator != null, voterCount, state, committed)));
  }

  /** As {@link #forceRecovery}, for a promotion (journal/promotion.md). */
  public void forcePromotion(PromotionRequest request, Consumer<Optional<String>> onResult) {
    readLastState(
        state -> {
          Optional<String> refusal =
              orchestrator != null
                  ? Optional.empty()
                  : findRecoveryRefusal(request.expectedEnd(), true);
          refusal = refusal.or(() -> CommandRequestValidator.checkOperator(request.operator()));
          if (state.getEpoch().number() >= request.promoted().number()) {
            refusal = Optional.of("the control log has this promotion, or a later one");
          }
          if (refusal.isEmpty()) {
            group.forceSoleVoter(
                ControlLog.encodeEntry(
                    state.getEpoch().number(),
                    request.planChanges(state, loop.currentTimeMillis())),
                request.computeIncarnation());
          }
          onResult.accept(refusal);
        });
  }

  private Optional<String> findRecoveryRefusal(LogPosition expectedEnd, boolean allowsEmptyLog) {
    if (getLeaderId() != NodeInfo.NO_NODE) {
      return Optional.of("node " + getLeaderId() + " leads the control log");
    }
    if (group.isObsolete()
        || (expectedEnd.index() == 0 && !allowsEmptyLog)
        || !expectedEnd.equals(group.getLastPosition())) {
      return Optional.of("this node has no control log that ends at " + expectedEnd);
    }
    return Optional.empty();
  }

  private void readLastState(Consumer<ControlState> onRead) {
    List<byte[]> commands = new ArrayList<>();
    group.searchUnappliedCommands(
        command -> {
          commands.add(command);
          return Optional.empty();
        },
        _ -> onRead.accept(log.computeStateAfter(commands.reversed())));
  }

  /** After a restart, only a learner's checkpoint shows that a sole voter's disk is old. */
  private void checkpointForSoleVoter() {
    GroupStatus status = group.getStatus();
    if (!group.isVoter()
        && status.membership().voters().size() == 1
        && status.appliedIndex() != checkpointedIndex) {
      checkpointedIndex = status.appliedIndex();
      group.requestCheckpoint();
    }
  }

  /** Replaces a replica whose log has been superseded by an empty one, which the leader fills. */
  private void reopenIfObsolete() {
    checkpointForSoleVoter();
    // An abandoned voter keeps its log, because the restored nodes may be former voters.
    if (!group.isObsolete() && (!group.isAbandoned() || group.isVoter())) {
      loop.schedule(OBSOLETE_CHECK_INTERVAL, this::reopenIfObsolete);
      return;
    }

    raft.deleteGroup(
        GROUP_ID,
        () ->
            log.deleteCheckpoint(
                () -> {
                  log = new ControlLog(getMembership(), loop, disk, new LogListener());
                  publishState();
                  group = raft.openGroup(GROUP_ID, log, null);
                  reopenIfObsolete();
                }));
  }

  /**
   * Runs {@code action} once the plan of {@code command}, if any, has been inspected off the loop.
   */
  private void runAfterInspection(
      String requestId, Command command, Consumer<PlanInspection> action) {
    if (runningInspection != null
        && runningInspection.command().equals(command)
        && commandsBehindInspection.isEmpty()) {
      // An inspection can outlast its caller's timeout, and the retry must not start another.
      runningInspection.actions().add(action);
    } else if (runningInspection != null) {
      // A cancel must not overtake the start that arrived before it.
      commandsBehindInspection.add(() -> runAfterInspection(requestId, command, action));
    } else if (orchestrator != null
        && command instanceof Command.PlanChange change
        && !orchestrator.hasRequest(requestId)) {
      runningInspection = new RunningInspection(command, new ArrayList<>(List.of(action)));
      inspectPlan(change, runningInspection.actions());
    } else {
      action.accept(PlanInspection.NONE);
    }
  }

  private void inspectPlan(Command.PlanChange change, List<Consumer<PlanInspection>> actions) {
    Epoch epoch = getEpoch();
    loop.offload(
        EventLoop.Pool.BACKGROUND,
        () -> PlanInspection.inspectPlan(change, epoch, driver),
        inspection -> {
          if (getEpoch().number() != epoch.number()) {
            inspectPlan(change, actions);
            return;
          }
          runningInspection = null;
          actions.forEach(action -> action.accept(inspection));
          while (runningInspection == null && !commandsBehindInspection.isEmpty()) {
            commandsBehindInspection.remove().run();
          }
        });
  }

  private void dispatchCommand(
      CommandRequest request,
      PlanInspection inspection,
      Duration timeout,
      Consumer<CommandResult> onResult) {
    if (orchestrator == null) {
      loop.execute(() -> onResult.accept(new CommandResult.NotLeader(getLeaderId())));
    } else {
      orchestrator.submitCommand(request, inspection, timeout, onResult);
    }
  }

  private void publishState() {
    goalDeadline.observeGoal(log.getState().getGoal());
    ClusterMembership membership = getMembership();
    if (!membership.equals(publishedMembership)) {
      publishedMembership = membership;
      directory.updateNodes(membership.nodes());
      driver.getClusterManager().ifPresent(manager -> manager.installMembership(membership));
    }
    Epoch epoch = log.getState().getPublishedEpoch();
    if (epoch.number() != publishedEpoch) {
      if (delegatedSeal != null && epoch.number() == delegatedSeal.number() + 1) {
        // The driver omits unchanged tables only between consecutive epochs.
        driver.getShards().installEpoch(delegatedSeal);
      }
      publishedEpoch = epoch.number();
      driver.getShards().installEpoch(epoch);
    }
    delegatedSeal = isSealDelegated() ? getEpoch() : null;
    if (decider != null) {
      decider.scheduleReconciliation();
    }
  }

  private final class LogListener implements ControlLog.Listener {
    @Override
    public void onApplied() {
      publishState();
      if (orchestrator != null) {
        orchestrator.onApplied();
      }
    }

    @Override
    public void onLeadershipGained(long term) {
      LOG.info("this node leads the control log in term {}", term);
      orchestrator =
          new Orchestrator(
              new LeaderContext(
                  log.getState(),
                  settings,
                  loop,
                  group,
                  directory,
                  driver,
                  driver.getShards(),
                  goalDeadline),
              bootstrapConfig.tables());
      orchestrator.startTerm(term);
    }

    @Override
    public void onLeadershipLost() {
      LOG.info("this node no longer leads the control log, whose term is {}", group.getTerm());
      Objects.requireNonNull(orchestrator).endTerm();
      orchestrator = null;
    }
  }
}
