package io.twoshape.simulator;

import static io.twoshape.simulator.ScriptedCluster.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.protocol.ClientMessage;
import io.twoshape.protocol.Result;
import io.twoshape.simruntime.MessageFilter;
import io.twoshape.simruntime.SimDisk;
import io.twoshape.simruntime.SimWorld;
import io.twoshape.simulator.cluster.Group;
import io.twoshape.simulator.cluster.SimCluster;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.workload.AppClient;
import io.twoshape.simulator.workload.Shipments;
import io.twoshape.store.StoreNode;
import io.twoshape.store.control.ControlMessage;
import io.twoshape.store.state.Timelines;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Voters return on old disks, and only a node outside their quorum knows better. */
class OldDiskScheduleTest {
  private static final String KEY = ScriptedCluster.findKey(0);
  private static final String ADDRESS = "2 Elm St, Portland, OR 97201";

  private final SimWorld world = new SimWorld(1);
  private final Harness harness = new Harness(world, ScriptedCluster.SETTINGS);
  private final SimCluster cluster = harness.cluster;
  private final AppClient client = harness.startClient(Site.A);
  private final List<SimNode> storesAtA = cluster.getNodes(NodeInfo.Role.STORE, Site.A);
  private final List<SimNode> storesAtB = cluster.getNodes(NodeInfo.Role.STORE, Site.B);

  /**
   * The site's own control leader announces the old epoch, so only the confirmation protects it.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 50, 100, 150, 200})
  void isolatedSiteRestoredWithItsFormerControlVotersServesNothing(int healDelayMillis) {
    advanceTo(Phase.READ_FLIP);
    restoreIsolatedSite(() -> {});
    assertSiteADoesNotServe();

    // The other site's answer can precede its epoch.
    world.runFor(Duration.ofMillis(healDelayMillis));
    world.getNetwork().heal();
    assertSiteADoesNotServe();
  }

  @Test
  void isolatedSiteRestoredFromBeforeItsMoveServesNothing() {
    runSeconds(2);
    restoreIsolatedSite(() -> advanceTo(Phase.READ_FLIP));
    assertSiteADoesNotServe();

    restartProcesses(cluster.getNodes(Site.A));
    assertSiteADoesNotServe();
  }

  @Test
  void siteWithoutAStandbyNeedsTheOperatorOnlyAfterAllItsStoreNodesRebooted() {
    writeStatuses(1);
    runSeconds(2);
    cluster.getNodes(Site.B).forEach(SimNode::losePower);

    for (SimNode node : storesAtA) {
      cluster.restoreDisks(cluster.copyDisks(List.of(node)));
      runSeconds(4);
      assertThat(node.findStore().isSiteConfirmed()).isTrue();
    }
    restartProcesses(cluster.getNodes(Site.A));
    runSeconds(4);
    writeStatuses(1);

    cluster.restoreDisks(cluster.copyDisks(cluster.getNodes(Site.A)));
    assertSiteADoesNotServe();
    assertThat(cluster.findLeader(Group.CONTROL).findControl().getStatus().problems())
        .anyMatch(problem -> problem.contains("cluster confirm-primary --site a"));
    harness.confirmPrimary(Site.A);
    writeStatuses(1);
  }

  private void restartProcesses(List<SimNode> nodes) {
    nodes.forEach(node -> node.getProcess().crash());
    nodes.forEach(node -> cluster.restartNode(node, false));
  }

  @ParameterizedTest
  @EnumSource(NodeInfo.Role.class)
  void nodesOfEitherRoleVetoARestoredFormerPrimary(NodeInfo.Role stoppedRole) {
    restoreFormerPrimary(cluster.getNodes(stoppedRole, Site.B));
  }

  @Test
  void oneControlNodeVetoesARestoredFormerPrimary() {
    SimNode witness = cluster.getNodes(NodeInfo.Role.CONTROL, Site.B).getLast();
    restoreFormerPrimary(
        cluster.getNodes(Site.B).stream().filter(node -> !node.equals(witness)).toList());
    assertThat(cluster.findLeader(Group.CONTROL)).isNull();

    cluster.restoreDisks(cluster.copyDisks(cluster.getNodes(Site.B)));
    finishMigration();
  }

  @Test
  void replacedReplicasOnOldDisksElectNoLeader() {
    advanceTo(Phase.DUAL_SHAPE);
    Map<SimNode, SimDisk> backup = cluster.copyDisks(storesAtA);
    for (SimNode replaced : storesAtA) {
      SimNode added = cluster.startNewNode(NodeInfo.Role.STORE, Site.A);
      harness.runCommand(new Command.AddNode(added.getInfo()));
      harness.runCommand(new Command.DrainNode(replaced.getId()));
    }
    writeStatuses(5);
    List<Integer> replacedIds = storesAtA.stream().map(SimNode::getId).toList();
    List<Integer> otherIds =
        cluster.getNodes().stream()
            .map(SimNode::getId)
            .filter(id -> !replacedIds.contains(id))
            .toList();

    world.getNetwork().partition(replacedIds, otherIds);
    cluster.restoreDisks(backup);
    runSeconds(5);
    assertThat(storesAtA).allMatch(node -> node.findStore().getLeaderStatuses().isEmpty());
    world.getNetwork().heal();

    finishMigration();
  }

  /** The third replica has been cut off since before the replacements, and has an epoch. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacedReplicasOnOldDisksTrustNoPeerThatMissedTheChange(boolean reachesControlNodes) {
    List<SimNode> successors = restoreReplacedReplicas(List.of());
    if (reachesControlNodes) {
      world.getNetwork().heal();
      world.getNetwork().partition(listIds(storesAtA), listIds(successors));
    }

    assertFormerReplicasElectNoLeader();
    world.getNetwork().heal();
    finishMigration();
  }

  @Test
  void commandThatOnlyReadsTheShardsAdmitsNoReplacedReplica() {
    var _ = restoreReplacedReplicas(List.of());
    runSeconds(1);

    storesAtA.forEach(node -> node.findStore().prepareControlRecovery());

    assertFormerReplicasElectNoLeader();
  }

  @Test
  void leadersThatACommandHasLetElectServeOnNoPeersEpoch() {
    advanceTo(Phase.DUAL_SHAPE);
    cluster.getNodes().forEach(SimNode::losePower);
    storesAtA.forEach(cluster::restartNode);
    runSeconds(1);
    storesAtA.forEach(node -> node.findStore().prepareControlRecovery());
    runSeconds(5);
    assertThat(cluster.findLeader(new Group(Site.A, 0))).isNotNull();

    storesAtB.forEach(cluster::restartNode);

    assertSiteADoesNotServe();
  }

  /**
   * Its checkpoints still name it the standby, which may elect leaders without a control leader.
   */
  @Test
  void primaryThatRebootsJustAfterACutoverServesOnlyWithAControlLeader() {
    advanceTo(Phase.READ_FLIP);
    storesAtB.forEach(node -> node.findReplica(0).group().requestCheckpoint());
    runSeconds(1);
    harness.runCommand(new Command.Advance(Phase.SITE_CUTOVER, true));
    runSeconds(1);
    cluster.getNodes(NodeInfo.Role.CONTROL).forEach(SimNode::losePower);
    storesAtB.forEach(SimNode::losePower);
    runSeconds(1);
    // Site B elects its leaders before it gets the epoch from site A.
    MessageFilter epochs =
        world
            .getNetwork()
            .drop(
                message ->
                    message.protocol().equals(ControlMessage.PROTOCOL)
                        && message.decodeMessage() instanceof ControlMessage.Committed);
    storesAtB.forEach(cluster::restartNode);
    runSeconds(10);
    assertThat(cluster.findLeader(new Group(Site.B, 0))).isNotNull();
    epochs.remove();
    runSeconds(5);

    assertThat(storesAtB).allMatch(node -> node.findStore().getAnnouncedEpoch().number() > 0);
    assertThat(storesAtB)
        .filteredOn(node -> !node.findReplica(0).group().getStatus().recovering())
        .isNotEmpty()
        .noneMatch(node -> node.findStore().isSiteConfirmed());
    cluster.getNodes().forEach(cluster::restartNode);
    writeStatuses(1);
  }

  @Test
  void operatorResumesARebootedPrimaryThatReachesNoOtherNode() {
    advanceTo(Phase.READ_FLIP);
    cluster.getNodes().forEach(SimNode::losePower);
    storesAtA.forEach(cluster::restartNode);

    harness.confirmPrimary(Site.A);

    writeStatuses(1);
  }

  @Test
  void replacedReplicasOnOldDisksTrustNoStandbyThatMissedTheChange() {
    var _ = restoreReplacedReplicas(storesAtB);

    assertFormerReplicasElectNoLeader();
  }

  /**
   * Replaces site A's store nodes, and restores two on their old disks. They reach only the third
   * and {@code witnesses}, which were cut off meanwhile.
   */
  private List<SimNode> restoreReplacedReplicas(List<SimNode> witnesses) {
    advanceTo(Phase.DUAL_SHAPE);
    List<SimNode> restored = storesAtA.subList(0, 2);
    Map<SimNode, SimDisk> backup = cluster.copyDisks(restored);
    SimNode cutOff = storesAtA.getLast();
    List<SimNode> successors =
        storesAtA.stream().map(_ -> cluster.startNewNode(NodeInfo.Role.STORE, Site.A)).toList();
    world.getNetwork().isolate(cutOff.getId());
    partitionNodes(witnesses);
    successors.forEach(node -> harness.runCommand(new Command.AddNode(node.getInfo())));
    harness.runCommand(new Command.RemoveNode(cutOff.getId()));
    restored.forEach(node -> harness.runCommand(new Command.DrainNode(node.getId())));
    writeStatuses(5);

    restored.forEach(SimNode::losePower);
    runSeconds(1);
    world.getNetwork().heal();
    partitionNodes(Stream.concat(storesAtA.stream(), witnesses.stream()).toList());
    cluster.restoreDisks(backup);
    return successors;
  }

  private void partitionNodes(List<SimNode> nodes) {
    List<SimNode> others = cluster.getNodes().stream().filter(n -> !nodes.contains(n)).toList();
    world.getNetwork().partition(listIds(nodes), listIds(others));
  }

  private void assertFormerReplicasElectNoLeader() {
    assertThat(
            world.tryRunUntil(
                () ->
                    storesAtA.stream()
                        .flatMap(node -> Stream.ofNullable(node.findStore()))
                        .anyMatch(store -> !store.getLeaderStatuses().isEmpty()),
                Duration.ofSeconds(10)))
        .as("former replicas elect a leader")
        .isFalse();
  }

  private static List<Integer> listIds(List<SimNode> nodes) {
    return nodes.stream().map(SimNode::getId).toList();
  }

  /** The abandoned log ends before or after the group's, in the same or a higher term. */
  @ParameterizedTest
  @CsvSource({"1, 5, 10", "1, 10, 1", "3, 5, 10"})
  void standbyDiskFromAnAbandonedLogIsReplaced(
      int restartCount, int abandonedCount, int laterCount) {
    advanceTo(Phase.READ_FLIP);
    Map<SimNode, SimDisk> backup = cluster.copyDisks(storesAtB);
    Runnable restoreHistories =
        harness.raft.saveHistories(cluster.listGroups(storesAtB.getFirst()));
    for (int index = 0; index < restartCount; index++) {
      cluster.restoreDisks(cluster.copyDisks(storesAtB));
      runSeconds(3);
    }
    writeStatuses(abandonedCount);
    runSeconds(1);
    Map<SimNode, SimDisk> abandoned = cluster.copyDisks(List.of(storesAtB.getLast()));
    storesAtB.forEach(SimNode::losePower);
    runSeconds(1);
    restoreHistories.run();
    cluster.restoreDisks(backup);
    runSeconds(5);
    writeStatuses(laterCount);

    cluster.restoreDisks(abandoned);
    if (restartCount > 1) {
      cluster.restoreDisks(cluster.copyDisks(storesAtB));
    }

    finishMigration();
  }

  @Test
  void primaryDiskFromAnAbandonedLogIsKeptAndStaysOutOfItsGroup() {
    harness.loadRows(List.of(createPut(KEY, "address", ADDRESS)));
    runSeconds(1);
    Map<SimNode, SimDisk> backup = cluster.copyDisks(storesAtA);
    List<Runnable> restoreHistories =
        List.of(
            harness.raft.saveHistories(cluster.listGroups(storesAtA.getFirst())),
            harness.changes.saveHistories());
    cluster.restoreDisks(cluster.copyDisks(storesAtA));
    runSeconds(3);
    SimNode node = storesAtA.getFirst();
    // A replica that stays out of its group applies nothing after its checkpoint.
    node.findReplica(0).group().requestCheckpoint();
    runSeconds(1);
    Timelines timelines = node.findReplica(0).state().getTimelines();
    Map<SimNode, SimDisk> abandoned = cluster.copyDisks(List.of(node));
    restoreHistories.forEach(Runnable::run);
    cluster.restoreDisks(backup);
    runSeconds(3);

    cluster.restoreDisks(abandoned);
    runSeconds(3);
    writeStatuses(1);

    assertThat(node.findStore().findUnreadyReason().orElseThrow()).contains("save this disk");
    assertThat(node.findReplica(0).state().getTimelines()).isEqualTo(timelines);
  }

  @Test
  void replicaFromAnAbandonedLogGivesNoClientItsEpoch() {
    advanceTo(Phase.DUAL_SHAPE);
    long restoredEpoch = harness.epochs.getLatest().number();
    Map<SimNode, SimDisk> backup = cluster.copyDisks(cluster.getNodes());
    List<Runnable> restoreHistories =
        List.of(
            harness.raft.saveHistories(
                cluster.getNodes().stream()
                    .flatMap(node -> cluster.listGroups(node).stream())
                    .distinct()
                    .toList()),
            harness.changes.saveHistories());
    harness.runCommand(new Command.Advance(Phase.READ_FLIP, true));
    SimNode node = storesAtA.getFirst();
    Map<SimNode, SimDisk> abandoned = cluster.copyDisks(List.of(node));
    cluster.getNodes().forEach(SimNode::losePower);
    runSeconds(1);
    restoreHistories.forEach(Runnable::run);
    cluster.restoreDisks(backup);
    runSeconds(5);
    cluster.restoreDisks(abandoned);
    runSeconds(3);
    List<Long> replyEpochs = new ArrayList<>();
    world
        .getNetwork()
        .observe(
            message -> {
              if (message.from() == node.getId()
                  && message.protocol().equals(ClientMessage.PROTOCOL)
                  && ClientMessage.PROTOCOL.codec().decode(message.bytes())
                      instanceof ClientMessage.Reply reply) {
                replyEpochs.add(reply.epoch().number());
              }
            });

    harness.scanTable("v1");

    assertThat(replyEpochs).containsOnly(restoredEpoch);
  }

  /** Only the control leader, or only the standby, knows of the missing writes. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void trustedOldDiskLosesNoAcknowledgedWrite(boolean standbyKnows) {
    advanceTo(Phase.READ_FLIP);
    SimNode trusted = storesAtA.get(1);
    Map<SimNode, SimDisk> backup = cluster.copyDisks(List.of(trusted));
    writeWithoutLastReplica();
    List<SimNode> stopped = standbyKnows ? cluster.getNodes(NodeInfo.Role.CONTROL) : storesAtB;
    cluster.restoreDisks(cluster.copyDisks(storesAtB));
    stopped.forEach(SimNode::losePower);

    trusted.trustDisk();
    cluster.restoreDisks(backup);
    runSeconds(5);
    Optional<String> reason = trusted.findStore().findUnreadyReason();
    cluster.restartNode(storesAtA.getFirst());
    stopped.forEach(cluster::restartNode);

    finishMigration();
    assertThat(reason.orElseThrow()).contains("the trusted disk is old");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void trustedIntactDiskResumesTheShardEvenIfItLags(int trustedIndex) {
    advanceTo(Phase.READ_FLIP);
    writeWithoutLastReplica();
    SimNode trusted = storesAtA.get(trustedIndex);
    trusted.losePower();

    trusted.trustDisk();
    cluster.restartNode(trusted);
    runSeconds(3);

    writeStatuses(1);
  }

  @Test
  void learnersVetoATrustedOldControlDisk() {
    advanceTo(Phase.EXPAND);
    List<SimNode> voters = cluster.getNodes(NodeInfo.Role.CONTROL, Site.A);
    Map<SimNode, SimDisk> backup = cluster.copyDisks(voters.subList(1, 2));
    world.getNetwork().isolate(voters.getLast().getId());
    harness.runCommand(new Command.Advance(Phase.DUAL_SHAPE, true));
    runSeconds(1);
    voters.getFirst().losePower();
    world.getNetwork().heal();

    voters.get(1).trustDisk();
    cluster.restoreDisks(backup);
    runSeconds(5);

    assertThat(cluster.findLeader(Group.CONTROL)).isNull();
    cluster.restartNode(voters.getFirst());
    finishMigration();
  }

  /** Restores site A from before a cutover, while {@code stoppedNodes} of site B are down. */
  private void restoreFormerPrimary(List<SimNode> stoppedNodes) {
    advanceTo(Phase.READ_FLIP);
    Map<SimNode, SimDisk> controlBackup =
        cluster.copyDisks(cluster.getNodes(NodeInfo.Role.CONTROL, Site.A));
    Map<SimNode, SimDisk> storeBackup = cluster.copyDisks(storesAtA);
    Runnable restoreHistories =
        harness.raft.saveHistories(List.of(new Group(Site.A, 0), new Group(Site.A, 1)));
    Runnable restoreControlHistory = harness.raft.saveHistories(List.of(Group.CONTROL));
    harness.runCommand(new Command.Advance(Phase.SITE_CUTOVER, true));
    runSeconds(10);
    cluster.getNodes(Site.A).forEach(SimNode::losePower);
    stoppedNodes.forEach(SimNode::losePower);
    runSeconds(1);

    restoreHistories.run();
    if (stoppedNodes.containsAll(cluster.getNodes(NodeInfo.Role.CONTROL, Site.B))) {
      restoreControlHistory.run();
    }
    cluster.restoreDisks(controlBackup);
    runSeconds(4);
    cluster.restoreDisks(storeBackup);

    assertThat(world.tryRunUntil(this::isSiteAAnnouncedPrimary, Duration.ofSeconds(6)))
        .as("restored site serves as the primary")
        .isFalse();
  }

  /** Takes a backup of site A, runs {@code preparation} and a cutover, and restores that backup. */
  private void restoreIsolatedSite(Runnable preparation) {
    Map<SimNode, SimDisk> backup = cluster.copyDisks(cluster.getNodes(Site.A));
    Runnable restoreHistories =
        harness.raft.saveHistories(
            List.of(Group.CONTROL, new Group(Site.A, 0), new Group(Site.A, 1)));
    preparation.run();
    harness.runCommand(new Command.Advance(Phase.SITE_CUTOVER, true));
    runSeconds(10);
    cluster.getNodes(Site.A).forEach(SimNode::losePower);
    cluster.getNodes(NodeInfo.Role.CONTROL, Site.B).forEach(SimNode::losePower);
    runSeconds(1);

    world
        .getNetwork()
        .partition(
            cluster.getNodes(Site.A).stream().map(SimNode::getId).toList(),
            cluster.getNodes(Site.B).stream().map(SimNode::getId).toList());
    restoreHistories.run();
    cluster.restoreDisks(backup);
  }

  private void assertSiteADoesNotServe() {
    assertThat(
            world.tryRunUntil(
                () -> streamAnnouncedPrimaries().anyMatch(StoreNode::isSiteConfirmed),
                Duration.ofSeconds(10)))
        .as("restored site serves as the primary")
        .isFalse();
  }

  /** Leaves the writes on the second replica, and on the first, which is down. */
  private void writeWithoutLastReplica() {
    world.getNetwork().isolate(storesAtA.getLast().getId());
    writeStatuses(5);
    runSeconds(1);
    storesAtA.getFirst().losePower();
    runSeconds(1);
    world.getNetwork().heal();
  }

  private void finishMigration() {
    harness.finishMigrations(1);
    harness.checkFinalState();
  }

  private void advanceTo(Phase phase) {
    harness.loadRows(List.of(createPut(KEY, "address", ADDRESS)));
    harness.runCommand(Shipments.createStart(0));
    harness.runCommand(new Command.Advance(phase, true));
    runSeconds(2);
  }

  private void writeStatuses(int writeCount) {
    for (int index = 0; index < writeCount; index++) {
      String status = "status-" + index;
      Result result =
          harness.awaitCallback(
              onResult -> client.write("v1", createPut(KEY, "status", status), onResult));
      assertThat(result).isInstanceOf(Result.Written.class);
    }
  }

  private boolean isSiteAAnnouncedPrimary() {
    return streamAnnouncedPrimaries().findAny().isPresent();
  }

  private Stream<StoreNode> streamAnnouncedPrimaries() {
    return storesAtA.stream()
        .flatMap(node -> Stream.ofNullable(node.findStore()))
        .filter(
            store ->
                store.getAnnouncedEpoch().number() > 0
                    && store.getAnnouncedEpoch().primarySite() == Site.A);
  }

  private void runSeconds(int seconds) {
    world.runFor(Duration.ofSeconds(seconds));
  }
}
