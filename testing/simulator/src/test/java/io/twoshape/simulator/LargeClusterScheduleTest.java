package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.checker.history.Event;
import io.twoshape.checker.history.Outcome;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.orchestrator.ControlSettings;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.protocol.ShardMap;
import io.twoshape.raft.RaftSettings;
import io.twoshape.simruntime.SimProcess;
import io.twoshape.simruntime.SimWorld;
import io.twoshape.simulator.cluster.ClusterSettings;
import io.twoshape.simulator.cluster.Group;
import io.twoshape.simulator.cluster.SimCluster;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.invariant.Invariant;
import io.twoshape.simulator.workload.AppClient;
import io.twoshape.simulator.workload.Shipments;
import io.twoshape.simulator.workload.Submission;
import io.twoshape.store.shard.StoreSettings;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The conditions that a large cluster always has somewhere (journal/large-cluster.md). Each set of
 * three nodes holds two shards, so a third of the nodes lead none. {@code -Dtwoshape.shards=198}
 * runs 600 nodes, and {@code -Dtwoshape.clients=400} makes that 1,000 machines.
 */
class LargeClusterScheduleTest {
  private static final int SHARD_COUNT = Integer.getInteger("twoshape.shards", 12);
  private static final int CLIENT_COUNT = Integer.getInteger("twoshape.clients", 20);
  private static final int SHARD_WRITES_PER_SECOND = 20;
  private static final Duration WRITE_INTERVAL =
      Duration.ofSeconds(CLIENT_COUNT).dividedBy((long) SHARD_WRITES_PER_SECOND * SHARD_COUNT);

  /** With it, sealing 198 shards takes about as long as on 1,000 machines. */
  private static final Duration CONTROL_MESSAGE_COST = Duration.ofNanos(150_000);

  private static final Duration RETURN_PERIOD = Duration.ofSeconds(6);

  private final SimWorld world = new SimWorld(Long.getLong("twoshape.seed", 1));
  private final Harness harness =
      new Harness(
          world,
          new ClusterSettings(
              SHARD_COUNT,
              3,
              SHARD_COUNT * 3 / 2,
              3,
              Duration.ofMillis(30),
              Duration.ofMillis(2),
              RaftSettings.DEFAULTS.withLogSize(32 << 10, 4).withArchiveBytesMax(1 << 20),
              StoreSettings.DEFAULTS,
              ControlSettings.DEFAULTS,
              false));
  private final SimCluster cluster = harness.cluster;
  private final List<AppClient> clients =
      Stream.generate(() -> harness.startClient(Site.A)).limit(CLIENT_COUNT).toList();
  private boolean writing = true;

  @Test
  void clusterBootstrapsAlthoughANodeCannotReachTheFirstFounder() {
    cutLinks(
        cluster.getNodes().getFirst().getProcess(),
        Stream.of(cluster.getNodes().getLast().getProcess()));
    reachReadFlip();
    runCutoverAndRollback(() -> {});
  }

  @Test
  void machinesLoseAFifthOfTheirLinksAtTheSeal() {
    reachReadFlip();
    runCutover(this::cutLinksOfFourMachines);
    assertWritesCompleteWithin(1000);
  }

  @Test
  void leaderReportsThroughAFurtherNodeIfEveryNearestRelayIsCutOff() {
    harness.loadRows(List.of());
    SimNode leader = findLeader(Site.A, 0);
    List<SimNode> storeNodes = cluster.getNodes(NodeInfo.Role.STORE, Site.A);
    int leaderIndex = storeNodes.indexOf(leader);
    for (SimNode node : storeNodes.subList(leaderIndex, leaderIndex + 3)) {
      cutLinks(
          node.getProcess(),
          Stream.of(Site.values())
              .flatMap(site -> cluster.getNodes(NodeInfo.Role.CONTROL, site).stream())
              .map(SimNode::getProcess));
    }

    harness.runCommand(Shipments.createStart(0));

    assertThat(harness.epochs.getShardEpoch(new Group(Site.A, 0)).phase()).isEqualTo(Phase.EXPAND);
  }

  @Test
  void machinesLackAFifthOfTheirLinksThroughout() {
    startLoad();
    cutLinksOfFourMachines();
    migrateToReadFlip();
    runCutoverAndRollback(() -> {});
  }

  @ParameterizedTest
  @EnumSource(Site.class)
  void leaderLosesAFifthOfTheAppServersAtTheSeal(Site site) {
    reachReadFlip();
    runCutover(
        () ->
            cutLinks(
                findLeader(site, 0).getProcess(),
                clients.stream().limit(CLIENT_COUNT / 5).map(AppClient::getProcess)));
    assertWritesCompleteWithin(1000);
  }

  @Test
  void appServersFindARelayToATargetLeaderBeforeTheSeal() {
    reachReadFlip();
    // The shard is busy enough to be in every report of the mirroring.
    for (AppClient client : clients) {
      client
          .getProcess()
          .getLoop()
          .scheduleRepeating(Duration.ofMillis(100), () -> sendWrite(client, findKey(0)));
    }
    cutLinks(
        findLeader(Site.B, 0).getProcess(),
        clients.stream().limit(CLIENT_COUNT / 5).map(AppClient::getProcess));
    runCutover(() -> {});
    assertWritesCompleteWithin(100);
  }

  @ParameterizedTest
  @EnumSource(Site.class)
  void restartedLeaderRejoinsBetweenCutovers(Site site) {
    reachReadFlip();
    SimNode leader = findLeader(site, 1);
    leader.losePower();
    world.runFor(Duration.ofSeconds(1));
    runCutoverAndRollback(() -> cluster.restartNode(leader));
    harness.waitUntil(() -> leader.equals(findLeader(site, 1)), () -> leader + " does not lead");
  }

  @ParameterizedTest
  @ValueSource(ints = {33, 200})
  void leadersLoseAThirdOfTheirCpuTime(int stallMillis) {
    reachReadFlip();
    Duration stall = Duration.ofMillis(stallMillis);
    stallRepeatedly(findLeader(Site.A, 0).getProcess(), stall);
    stallRepeatedly(findLeader(Site.B, 3).getProcess(), stall);
    runCutoverAndRollback(() -> {});
  }

  @Test
  void slowAppServersConnectToTheStandby() {
    startLoad();
    // Without pacing, the handshakes with the standby's leaders would take over a second in a row.
    Duration handshake = Duration.ofMillis(Math.max(20, 1500 / SHARD_COUNT));
    clients.forEach(client -> client.getProcess().setHandshakeDuration(handshake));
    migrateToReadFlip();
    runCutoverAndRollback(() -> {});
  }

  /** The successor's handshakes take as long in total as 400 of 3 ms. */
  @Test
  void nodeThatHasServedNoAppServerSucceedsALeader() {
    reachReadFlip();
    // A client connects to a shard's followers only after its first request to that shard.
    clients.forEach(client -> sendWrite(client, findKey(1)));
    world.runFor(Duration.ofSeconds(6).plusMillis(250L * SHARD_COUNT));
    SimNode successor = cluster.getNodes(NodeInfo.Role.STORE, Site.A).get(2);
    successor.getProcess().setHandshakeDuration(Duration.ofMillis(400 * 3 / CLIENT_COUNT));
    findLeader(Site.A, 1).losePower();
    clients.forEach(client -> sendWrite(client, findKey(1)));
    assertWritesCompleteWithin(1000);
    assertThat(findLeader(Site.A, 1)).isEqualTo(successor);
  }

  /** The faults of the second run on 1,000 machines (journal/scale.md), in one schedule. */
  @Test
  void leadersFreezeAndLosePowerWhileLinksAreMissing() {
    reachReadFlip();
    Stream.of(
            findLeader(Site.B, 3).getProcess(),
            clients.getFirst().getProcess(),
            clients.getLast().getProcess())
        .forEach(this::cutRandomLinks);
    runCutover(
        () -> {
          SimProcess controlLeader = cluster.findLeader(Group.CONTROL).getProcess();
          controlLeader.pause();
          world.schedule(Duration.ofSeconds(3), controlLeader::resume);
        });
    List<SimNode> leaders =
        List.of(
            findLeader(Site.A, 0),
            findLeader(Site.A, 1),
            findLeader(Site.B, 1),
            findLeader(Site.B, 2));
    leaders.forEach(SimNode::losePower);
    world.runFor(Duration.ofSeconds(2));
    leaders.forEach(cluster::restartNode);
    harness.runCommand(new Command.Rollback(Phase.READ_FLIP, false));
    assertWritesCompleteWithin(2000);
  }

  @Test
  void deciderKeepsUpWithItsMessages() {
    reachReadFlip();

    runCutoverWithCostlyMessages(() -> {});

    assertWritesCompleteWithin(300);
  }

  @ParameterizedTest
  @EnumSource(Site.class)
  void rackLosesPowerAtTheSeal(Site site) {
    reachReadFlip();

    runCutoverWithCostlyMessages(() -> listRack(site).forEach(SimNode::losePower));

    assertWritesCompleteWithin(450);
  }

  /** Each node's JIT warm-up ends at another time, and each transfer would close the gates. */
  @Test
  void leadershipsReturnAfterAWaitingCutover() {
    reachReadFlip();
    List<SimNode> rack = listRack(Site.A);
    rack.forEach(SimNode::losePower);
    world.runFor(Duration.ofSeconds(2));
    rack.forEach(cluster::restartNode);
    for (int index = 0; index < rack.size(); index++) {
      SimNode node = rack.get(index);
      EventLoop loop = node.getProcess().getLoop();
      loop.execute(() -> node.findStore().setLeadershipDeferred(true));
      loop.schedule(
          RETURN_PERIOD.multipliedBy(index).dividedBy(rack.size()),
          () -> node.findStore().setLeadershipDeferred(false));
    }
    world.runFor(Duration.ofSeconds(5));
    List<SimNode> leaders = listLeaders(Site.A);

    runCutover(() -> assertThat(listLeaders(Site.A)).isEqualTo(leaders));

    harness.pollUntilEmpty(
        Invariant.PROGRESS,
        () ->
            rack.stream()
                .filter(node -> !listLeaders(Site.A).contains(node))
                .findFirst()
                .map(node -> node + " leads no shard"));
  }

  private List<SimNode> listLeaders(Site site) {
    return IntStream.range(0, SHARD_COUNT).mapToObj(shard -> findLeader(site, shard)).toList();
  }

  /** Returns one replica's node of each shard. */
  private List<SimNode> listRack(Site site) {
    List<SimNode> nodes = cluster.getNodes(NodeInfo.Role.STORE, site);
    return IntStream.range(0, nodes.size() / 3).mapToObj(index -> nodes.get(3 * index)).toList();
  }

  private void reachReadFlip() {
    startLoad();
    migrateToReadFlip();
  }

  private void startLoad() {
    harness.loadRows(List.of());
    for (AppClient client : clients) {
      client
          .getProcess()
          .getLoop()
          .scheduleRepeating(
              WRITE_INTERVAL,
              () -> sendWrite(client, "k" + world.getRandom().nextInt(100 * SHARD_COUNT)));
      world.runFor(WRITE_INTERVAL.dividedBy(CLIENT_COUNT));
    }
    world.runFor(Duration.ofSeconds(3));
  }

  private void sendWrite(AppClient client, String key) {
    if (writing) {
      client.write("v1", ScriptedCluster.createPut(key, "status", "new"), _ -> {});
    }
  }

  private static String findKey(int shard) {
    return Stream.iterate(0, index -> index + 1)
        .map(index -> "k" + index)
        .filter(key -> ShardMap.computeShard(key, SHARD_COUNT) == shard)
        .findFirst()
        .orElseThrow();
  }

  private void migrateToReadFlip() {
    harness.runCommand(Shipments.createStart(0));
    harness.runCommand(new Command.Advance(Phase.READ_FLIP, false));
  }

  private void runCutover(Runnable onSeal) {
    Submission cutover = harness.submitCommand(new Command.Advance(Phase.SITE_CUTOVER, false));
    harness.waitUntil(() -> harness.epochs.getLatest().sealed(), cutover::toString);
    onSeal.run();
    harness.awaitSuccess(cutover);
  }

  /** The cost ends with the decision, because it would overload a control leader. */
  private void runCutoverWithCostlyMessages(Runnable onSeal) {
    List<SimProcess> deciders =
        cluster.getNodes(NodeInfo.Role.CONTROL, Site.B).stream().map(SimNode::getProcess).toList();
    deciders.forEach(process -> process.setMessageCost(CONTROL_MESSAGE_COST));
    runCutover(
        () -> {
          onSeal.run();
          harness.waitUntil(
              () -> !harness.epochs.getLatest().sealed(), () -> "the seal is not decided");
          assertThat(harness.epochs.getLatest().primarySite()).isEqualTo(Site.B);
          world.runFor(Duration.ofMillis(300));
          deciders.forEach(process -> process.setMessageCost(Duration.ZERO));
        });
  }

  private void runCutoverAndRollback(Runnable onFirstSeal) {
    runCutover(onFirstSeal);
    harness.runCommand(new Command.Rollback(Phase.READ_FLIP, false));
    assertWritesCompleteWithin(1000);
  }

  private SimNode findLeader(Site site, int shard) {
    return cluster.findLeader(new Group(site, shard));
  }

  private void cutLinksOfFourMachines() {
    Stream.of(
            findLeader(Site.A, 0).getProcess(),
            findLeader(Site.B, 3).getProcess(),
            cluster.findLeader(Group.CONTROL).getProcess(),
            clients.getFirst().getProcess())
        .forEach(this::cutRandomLinks);
  }

  private void cutRandomLinks(SimProcess process) {
    cutLinks(
        process,
        Stream.concat(
                cluster.getNodes().stream().map(SimNode::getProcess),
                clients.stream().map(AppClient::getProcess))
            .filter(_ -> world.getRandom().nextInt(5) == 0));
  }

  private void cutLinks(SimProcess process, Stream<SimProcess> peers) {
    world.getNetwork().partition(List.of(process.getId()), peers.map(SimProcess::getId).toList());
  }

  private void stallRepeatedly(SimProcess process, Duration stall) {
    process.pause();
    world.schedule(stall, process::resume);
    world.schedule(stall.multipliedBy(3), () -> stallRepeatedly(process, stall));
  }

  private void assertWritesCompleteWithin(long millis) {
    world.runFor(Duration.ofSeconds(2));
    writing = false;
    world.runFor(Duration.ofSeconds(2));
    List<Event.Write> writes =
        harness.history.getEvents().stream()
            .filter(Event.Write.class::isInstance)
            .map(Event.Write.class::cast)
            .toList();
    assertThat(writes).allMatch(write -> write.outcome() instanceof Outcome.Acknowledged);
    long worstMicros =
        writes.stream()
            .mapToLong(write -> write.completedMicros() - write.sentMicros())
            .max()
            .orElseThrow();
    System.out.printf("the slowest of %d writes took %d ms%n", writes.size(), worstMicros / 1000);
    assertThat(worstMicros).as("simulated microseconds").isLessThan(1000 * millis);
    harness.scanTable("v1");
    harness.history.requireValid();
  }
}
