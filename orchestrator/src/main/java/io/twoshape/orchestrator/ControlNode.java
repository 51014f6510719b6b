package io.twoshape.orchestrator;

import io.twoshape.core.cluster.ClusterMap;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.NodeDriver;
import io.twoshape.core.driver.ShardDriver;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.runtime.Disk;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.schema.Table;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.CommandRequest;
import io.twoshape.orchestrator.api.CommandResult;
import io.twoshape.orchestrator.api.HistoryEntry;
import io.twoshape.orchestrator.api.Status;
import io.twoshape.orchestrator.log.ControlLog;
import io.twoshape.raft.GroupStatus;
import io.twoshape.raft.Membership;
import io.twoshape.raft.RaftGroup;
import io.twoshape.raft.RaftHost;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A replica of the control log, which runs the orchestrator while it leads. Use it on the event
 * loop only.
 */
public final class ControlNode {
  /** The Raft group of the control log, above every shard number. */
  public static final int GROUP_ID = ClusterMap.SHARD_COUNT_MAX;

  /**
   * What a new cluster starts with. The control log overrides it once it has an entry.
   *
   * @param bootstrap true only on the first start of a new cluster's node
   */
  public record BootstrapConfig(ClusterMap map, List<Table> tables, boolean bootstrap) {}

  private final BootstrapConfig bootstrapConfig;
  private final ControlSettings settings;
  private final EventLoop loop;
  private final ShardDriver shards;
  private final NodeDriver nodes;
  private final ControlLog log;
  private final RaftGroup group;

  private final Queue<Runnable> commandsBehindPreload = new ArrayDeque<>();
  private @Nullable Orchestrator orchestrator;
  private boolean preloadingPlan;
  private long publishedEpoch;
  private long publishedMapVersion = -1;

  /** Opens the replica. {@code disk} holds the checkpoint, and {@code raft} the log after it. */
  public ControlNode(
      BootstrapConfig bootstrapConfig,
      ControlSettings settings,
      EventLoop loop,
      Disk disk,
      RaftHost raft,
      ShardDriver shards,
      NodeDriver nodes) {
    this.bootstrapConfig = bootstrapConfig;
    this.settings = settings;
    this.loop = loop;
    this.shards = shards;
    this.nodes = nodes;
    ClusterMap map = bootstrapConfig.map();
    log = new ControlLog(map, loop, disk, new LogListener());
    publishState();
    Membership bootstrapMembers =
        new Membership(
            map.getNodeIds(NodeInfo.Role.CONTROL, Site.A),
            map.getNodeIds(NodeInfo.Role.CONTROL, Site.B));
    group = raft.openGroup(GROUP_ID, log, bootstrapConfig.bootstrap() ? bootstrapMembers : null);
  }

  /**
   * Calls back once, later: with the final result, or with {@code Waiting} after {@code timeout}.
   */
  public void submitCommand(
      CommandRequest request, Duration timeout, Consumer<CommandResult> onResult) {
    runAfterPreload(request.command(), () -> dispatchCommand(request, timeout, onResult));
  }

  /**
   * Calls back once, with {@code DryRun}, {@code Refused} or {@code NotLeader}. It changes nothing.
   */
  public void previewCommand(Command.Goal command, Consumer<CommandResult> onResult) {
    runAfterPreload(
        command,
        () ->
            onResult.accept(
                orchestrator == null
                    ? new CommandResult.NotLeader(getLeaderId())
                    : orchestrator.previewCommand(command)));
  }

  /** Returns null unless this node leads. */
  public @Nullable Status getStatus() {
    return orchestrator == null ? null : orchestrator.getStatus();
  }

  /** Returns the most recent actions, oldest first. A follower's copy may be behind. */
  public List<HistoryEntry> getHistory() {
    return log.getState().getHistory();
  }

  /** Returns the newest epoch that this node has applied, which is 0 before the first. */
  public Epoch getEpoch() {
    return log.getState().getEpoch();
  }

  public ClusterMap getClusterMap() {
    return log.getState().getMap();
  }

  /** Returns the control leader's node id, or 0 if it is unknown. */
  public int getLeaderId() {
    return group.getLeaderId();
  }

  public GroupStatus getGroupStatus() {
    return group.getStatus();
  }

  /**
   * Runs {@code action} once the plan of {@code command}, if any, has been compiled off the loop.
   */
  private void runAfterPreload(Command command, Runnable action) {
    if (preloadingPlan) {
      // A cancel must not overtake the start that arrived before it.
      commandsBehindPreload.add(() -> runAfterPreload(command, action));
    } else if (orchestrator != null && command instanceof Command.PlanChange change) {
      preloadingPlan = true;
      Epoch epoch = getEpoch();
      loop.offload(
          EventLoop.Pool.BACKGROUND,
          () -> StepPlanner.preloadPlan(change, epoch),
          _ -> {
            preloadingPlan = false;
            action.run();
            while (!preloadingPlan && !commandsBehindPreload.isEmpty()) {
              commandsBehindPreload.remove().run();
            }
          });
    } else {
      action.run();
    }
  }

  private void dispatchCommand(
      CommandRequest request, Duration timeout, Consumer<CommandResult> onResult) {
    if (orchestrator == null) {
      loop.execute(() -> onResult.accept(new CommandResult.NotLeader(getLeaderId())));
    } else {
      orchestrator.submitCommand(request, timeout, onResult);
    }
  }

  private void publishState() {
    if (getClusterMap().version() != publishedMapVersion) {
      publishedMapVersion = getClusterMap().version();
      nodes.publishClusterMap(getClusterMap());
    }
    if (getEpoch().number() != publishedEpoch) {
      publishedEpoch = getEpoch().number();
      shards.installEpoch(getEpoch());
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
      orchestrator =
          new Orchestrator(
              new LeaderContext(log.getState(), settings, loop, group, shards, nodes),
              bootstrapConfig.tables());
      orchestrator.startTerm(term);
    }

    @Override
    public void onLeadershipLost() {
      Objects.requireNonNull(orchestrator).endTerm();
      orchestrator = null;
    }
  }
}
