package io.twoshape.orchestrator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.core.schema.Table;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.CommandRequest;
import io.twoshape.orchestrator.api.CommandResult;
import io.twoshape.orchestrator.api.Status;
import io.twoshape.plan.SchemaFile;
import io.twoshape.protocol.ShardMap;
import io.twoshape.raft.MultiRaft;
import io.twoshape.raft.RaftGroup;
import io.twoshape.raft.RaftHost;
import io.twoshape.raft.RaftSettings;
import io.twoshape.simruntime.SimDisk;
import io.twoshape.simruntime.SimProcess;
import io.twoshape.simruntime.SimWorld;
import io.twoshape.storedriver.StoreDriver;
import io.twoshape.storedriver.placement.Placement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Six real control nodes on the simulated runtime, which control a {@link ScriptedStore}. */
final class ControlCluster {
  static final Duration TIMEOUT = Duration.ofSeconds(30);
  static final ControlSettings SETTINGS =
      new ControlSettings(
          ControlSettings.DEFAULTS.quietPeriod(),
          ControlSettings.DEFAULTS.cutoverLagMax(),
          ControlSettings.DEFAULTS.drainTimeout(),
          ControlSettings.DEFAULTS.cutoverInterval(),
          Duration.ofSeconds(3));

  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);

  static final class Member {
    final NodeInfo info;
    SimDisk logDisk;
    SimDisk stateDisk;
    SimProcess process;
    ScriptedDriver driver;
    ControlNode node;
    RaftGroup group;

    Member(NodeInfo info) {
      this.info = info;
    }
  }

  final SimWorld world;
  final ScriptedStore store;
  final List<Member> members = new ArrayList<>();
  private final ShardMap initialMap;
  private int requestCount;

  /** Control nodes are 1-3 and 4-6; store nodes are 11-14 and 21-24. */
  ControlCluster(long seed) {
    world = new SimWorld(seed);
    world.getNetwork().setRoundTrips(Duration.ofMillis(1), Duration.ofMillis(30));
    List<NodeInfo> nodes = new ArrayList<>();
    IntStream.rangeClosed(1, 6)
        .forEach(id -> nodes.add(createNode(id, NodeInfo.Role.CONTROL, id <= 3 ? Site.A : Site.B)));
    IntStream.of(11, 12, 13, 14, 21, 22, 23, 24)
        .forEach(id -> nodes.add(createNode(id, NodeInfo.Role.STORE, id < 20 ? Site.A : Site.B)));
    initialMap = ShardMap.createInitial(nodes, ScriptedStore.SHARD_COUNT, 3);
    store = new ScriptedStore(world, initialMap);
    nodes.subList(0, 6).forEach(node -> addMember(node, true));
    waitUntil(() -> store.countWritableShards(Site.A) == ScriptedStore.SHARD_COUNT);
  }

  static NodeInfo createNode(int id, NodeInfo.Role role, Site site) {
    return new NodeInfo(id, role, site, "node" + id, 7000, 8000);
  }

  static List<Table> createTables(String name) {
    return SchemaFile.parse("schema.yaml", createSchema(name).schemaText());
  }

  static Command.CreateTables createSchema(String name) {
    return new Command.CreateTables(
        "schema.yaml",
        "{table: "
            + name
            + ", shape: v1, key: {name: id, type: text}, columns: [{name: c1, type: text}, {name: status, type: text}]}");
  }

  /** Returns a plan from shape v{@code from} to the next, which renames one column. */
  static Command.Start createPlan(int from, @Nullable Site targetSite) {
    return new Command.Start(
        "plan.yaml",
        "{name: rename, table: orders, from: v%1$d, to: v%2$d, %3$s operations: [rename_column: {from: c%1$d, to: c%2$d}]}"
            .formatted(
                from, from + 1, targetSite == null ? "" : "target_site: " + targetSite + ","));
  }

  Member addMember(NodeInfo info, boolean bootstrap) {
    Member member = new Member(info);
    members.add(member);
    wipeDisks(member);
    startMember(member, bootstrap);
    return member;
  }

  void wipeDisks(Member member) {
    member.logDisk = world.createDisk();
    member.stateDisk = world.createDisk();
  }

  void restartMember(Member member) {
    member.process.crash();
    member.logDisk.losePower();
    member.stateDisk.losePower();
    startMember(member, false);
  }

  /** Waits for the running node that leads the newest term. */
  Member getLeader() {
    waitUntil(() -> findLeader().isPresent());
    return findLeader().orElseThrow();
  }

  Status getStatus() {
    return getLeader().node.getStatus();
  }

  Epoch getEpoch() {
    return store.getEpoch();
  }

  void waitUntil(BooleanSupplier condition) {
    world.runUntil(condition, TIMEOUT);
  }

  void runForSeconds(int seconds) {
    world.runFor(Duration.ofSeconds(seconds));
  }

  CommandRequest createRequest(Command command) {
    return new CommandRequest(
        "request-" + ++requestCount, "alice", CommandRequest.ANY_EPOCH, command);
  }

  /** Submits to the leader, and returns its first answer, which may be {@code Waiting}. */
  CommandResult submitRequest(CommandRequest request) {
    while (true) {
      Member leader = getLeader();
      AtomicReference<CommandResult> result = new AtomicReference<>();
      leader
          .process
          .getLoop()
          .execute(() -> leader.node.submitCommand(request, POLL_TIMEOUT, result::set));
      waitUntil(() -> result.get() != null);
      if (!(result.get() instanceof CommandResult.NotLeader)) {
        return result.get();
      }
    }
  }

  /** Submits a command and abandons it, as a closed CLI does. */
  CommandRequest startCommand(Command command) {
    return startRequest(createRequest(command));
  }

  /**
   * Submits a command and polls once more, which confirms an irreversible step whose gates are
   * open.
   */
  CommandRequest startAttachedCommand(Command command) {
    CommandRequest request = createRequest(command);
    submitRequest(request);
    return startRequest(request);
  }

  CommandRequest startRequest(CommandRequest request) {
    Member leader = getLeader();
    leader
        .process
        .getLoop()
        .execute(() -> leader.node.submitCommand(request, Duration.ZERO, _ -> {}));
    return request;
  }

  CommandResult awaitResult(CommandRequest request) {
    long deadlineNanos = world.nanoTime() + TIMEOUT.toNanos();
    CommandResult result;
    do {
      result = submitRequest(request);
    } while (result instanceof CommandResult.Waiting && world.nanoTime() < deadlineNanos);
    return result;
  }

  void assertDone(CommandRequest request) {
    assertThat(awaitResult(request)).isInstanceOf(CommandResult.Done.class);
  }

  void runCommand(Command command) {
    assertDone(createRequest(command));
  }

  void assertRefused(CommandRequest request, String reason) {
    assertThat(awaitResult(request))
        .isInstanceOfSatisfying(
            CommandResult.Refused.class, refused -> assertThat(refused.reason()).contains(reason));
  }

  void assertRefused(Command command, String reason) {
    assertRefused(createRequest(command), reason);
  }

  /** Asserts that {@code command} waits at {@code gateName} and commits no epoch. */
  CommandRequest assertBlocked(Command command, String gateName) {
    Epoch before = getEpoch();
    CommandRequest request = startCommand(command);
    runForSeconds(2);
    assertThat(submitRequest(request))
        .isInstanceOfSatisfying(
            CommandResult.Waiting.class,
            waiting -> assertThat(waiting.blocker()).startsWith(gateName));
    assertThat(getEpoch()).isEqualTo(before);
    return request;
  }

  /**
   * Migrates from baseline toward site B, and waits for the backfill if {@code phase} is past it.
   */
  void migrateTo(Phase phase) {
    if (phase != Phase.BASELINE) {
      runCommand(createPlan(1, Site.B));
      runCommand(new Command.Advance(phase, false));
    }
  }

  void setLinkCut(boolean cut) {
    world.getNetwork().setSiteLinkCut(cut);
    store.linkCut = cut;
  }

  void awaitPurge() {
    waitUntil(() -> !Transitions.isPurging(getEpoch()));
  }

  void awaitVoters(Integer... voterIds) {
    waitUntil(
        () ->
            findLeader()
                .map(leader -> leader.node.getGroupStatus())
                .filter(
                    status ->
                        !status.changingMembership()
                            && Set.copyOf(status.membership().voters()).equals(Set.of(voterIds)))
                .isPresent());
  }

  private Optional<Member> findLeader() {
    return members.stream()
        .filter(
            member -> member.node != null && member.process.isAlive() && !member.process.isPaused())
        .filter(
            member ->
                member.node.getLeaderId() == member.info.id()
                    && member.node.getGroupStatus().term() == store.controlTerm)
        .findFirst();
  }

  /** Returns {@code raft}, with the group that it opens stored in {@code member}. */
  private static RaftHost captureGroup(RaftHost raft, Member member) {
    return Reflection.newProxy(
        RaftHost.class,
        (_, method, arguments) -> {
          Object result = method.invoke(raft, arguments);
          if (result instanceof RaftGroup group) {
            member.group = group;
          }
          return result;
        });
  }

  private void startMember(Member member, boolean bootstrap) {
    SimProcess process = world.startNode(member.info.id(), member.info.site());
    member.process = process;
    member.node = null;
    member.driver = new ScriptedDriver(store, world, process);
    process
        .getLoop()
        .execute(
            () -> {
              RaftHost raft =
                  MultiRaft.open(
                      member.info.id(),
                      RaftSettings.DEFAULTS.withLogSize(2048, 2).withArchiveBytesMax(0),
                      process.getLoop(),
                      process.getNetwork(),
                      member.logDisk);
              member.node =
                  new ControlNode(
                      new ControlNode.BootstrapConfig(
                          Placement.createMembership(initialMap),
                          createTables("orders"),
                          bootstrap),
                      SETTINGS,
                      process.getLoop(),
                      member.stateDisk,
                      captureGroup(raft, member),
                      member.driver,
                      new StoreDriver(
                          member.driver,
                          member.driver,
                          process.getLoop(),
                          new StoreDriver.Settings(
                              SETTINGS.cutoverLagMax(), SETTINGS.deadNodeTimeout())));
            });
  }
}
