package io.twoshape.raft;

import io.twoshape.raft.consensus.RaftMessage;
import io.twoshape.raft.log.Entry;
import io.twoshape.simruntime.Envelope;
import io.twoshape.simruntime.SimNetwork;
import io.twoshape.simruntime.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Simulated nodes 1 to n. Methods with no group parameter act on group 0. */
final class RaftTestCluster {
  static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** Several election timeouts: long enough for anything that must not happen to happen. */
  static final Duration SETTLE_TIME = Duration.ofSeconds(3);

  final SimWorld world;
  final SimNetwork network;
  final RaftSettings settings;
  final int groupCount;
  final List<TestNode> nodes = new ArrayList<>();
  final Map<Integer, Target> targets = new TreeMap<>();
  private final Map<Integer, GroupHistory> histories = new HashMap<>();
  boolean deletesRemovedReplicas = true;

  /** What each state machine retains when it is opened. */
  long retainedAfterIndex = Long.MAX_VALUE;

  record Target(Membership membership, int preferredLeaderId) {}

  RaftTestCluster(long seed, RaftSettings settings, int nodeCount, int groupCount) {
    this.settings = settings;
    this.groupCount = groupCount;
    world = new SimWorld(seed);
    network = world.getNetwork();
    for (int id = 1; id <= nodeCount; id++) {
      nodes.add(new TestNode(this, id));
    }
  }

  /** Returns a running cluster with one group, led by node 1. */
  static RaftTestCluster startGroup(int voterCount) {
    return new RaftTestCluster(1, RaftSettings.DEFAULTS, voterCount, 1).bootstrap(voterCount);
  }

  static Membership createVoters(Integer... voterIds) {
    return new Membership(List.of(voterIds), List.of());
  }

  static Predicate<Envelope> matchMessage(Predicate<RaftMessage> condition) {
    return envelope ->
        envelope.decodeMessage() instanceof RaftMessage.Frame frame
            && frame.messages().stream().anyMatch(condition);
  }

  static Predicate<Envelope> matchEntry(Predicate<Entry> condition) {
    return matchMessage(
        message ->
            message instanceof RaftMessage.Append append
                && append.entries().stream().anyMatch(condition));
  }

  /** Starts all nodes, with the first {@code voterCount} as the founders of every group. */
  RaftTestCluster bootstrap(int voterCount) {
    Membership bootstrapMembers = new Membership(listNodeIds().subList(0, voterCount), List.of());
    IntStream.range(0, groupCount)
        .forEach(groupId -> targets.put(groupId, new Target(bootstrapMembers, 0)));
    nodes.forEach(
        node -> node.start(settings, bootstrapMembers.contains(node.id) ? bootstrapMembers : null));
    awaitConvergence();
    return this;
  }

  List<Integer> listNodeIds() {
    return nodes.stream().map(node -> node.id).toList();
  }

  TestNode getNode(int nodeId) {
    return nodes.get(nodeId - 1);
  }

  HashStateMachine getReplica(int nodeId) {
    return getNode(nodeId).replicas.get(0);
  }

  GroupStatus getStatus(int nodeId) {
    return getReplica(nodeId).group.getStatus();
  }

  GroupHistory getHistory(int groupId) {
    return histories.computeIfAbsent(groupId, _ -> new GroupHistory());
  }

  /**
   * Hides the other replicas' messages and elections from a leader, which then has not timed out.
   */
  void pauseAndIsolate(int nodeId) {
    network.isolate(nodeId);
    getNode(nodeId).process.pause();
  }

  void setTarget(Membership membership, int preferredLeaderId) {
    targets.put(0, new Target(membership, preferredLeaderId));
  }

  /** Returns the running leader of the highest term. */
  Optional<HashStateMachine> findLeader(int groupId) {
    return nodes.stream()
        .filter(TestNode::isRunning)
        .map(node -> node.replicas.get(groupId))
        .filter(replica -> replica != null && replica.leading)
        .max(Comparator.comparingLong(replica -> replica.group.getTerm()));
  }

  HashStateMachine awaitLeader() {
    runUntil(() -> findLeader(0).isPresent());
    return findLeader(0).orElseThrow();
  }

  /** Commits commands of 100 bytes, one after the other. */
  void commitCommands(int commandCount) {
    HashStateMachine leader = awaitLeader();
    for (int i = 0; i < commandCount; i++) {
      int countBefore = leader.getCommandCount();
      leader.propose(100);
      runUntil(() -> leader.getCommandCount() > countBefore);
    }
  }

  /** Returns the simulated time until {@code condition} held. */
  Duration runUntil(BooleanSupplier condition) {
    long startNanos = world.nanoTime();
    if (!world.tryRunUntil(condition, TIMEOUT)) {
      throw new AssertionError("timeout in state:\n" + describeReplicas());
    }
    return Duration.ofNanos(world.nanoTime() - startNanos);
  }

  /** Waits until every group has its target's members and leader, and all hold every command. */
  void awaitConvergence() {
    long deadlineNanos = world.nanoTime() + TIMEOUT.toNanos();
    while (!IntStream.range(0, groupCount).allMatch(this::hasConverged)) {
      if (world.nanoTime() > deadlineNanos) {
        throw new AssertionError("no convergence to " + targets + ":\n" + describeReplicas());
      }
      world.runFor(Duration.ofMillis(20));
    }
  }

  private boolean hasConverged(int groupId) {
    Target target = targets.get(groupId);
    GroupStatus status = findLeader(groupId).map(leader -> leader.group.getStatus()).orElse(null);
    return status != null
        && !status.changingMembership()
        && Set.copyOf(status.membership().voters()).equals(Set.copyOf(target.membership().voters()))
        && (target.preferredLeaderId() == 0 || target.preferredLeaderId() == status.leaderId())
        && nodes.stream()
            .filter(node -> target.membership().contains(node.id))
            .allMatch(
                node ->
                    status.healthyMembers().contains(node.id)
                        && node.isRecovered()
                        && node.replicas.containsKey(groupId)
                        && node.replicas.get(groupId).getCommandCount()
                            == getHistory(groupId).getCommandCount());
  }

  private String describeReplicas() {
    return nodes.stream()
        .flatMap(node -> node.replicas.values().stream())
        .map(replica -> "node " + replica.getNodeId() + ": " + replica.group.getStatus())
        .collect(Collectors.joining("\n"));
  }
}
