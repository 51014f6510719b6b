package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.EpochSummary;
import io.twoshape.core.epoch.Phase;
import io.twoshape.orchestrator.DeciderMessage;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.CutoverTrace;
import io.twoshape.orchestrator.api.DecisionSite;
import io.twoshape.orchestrator.api.HistoryEntry;
import io.twoshape.protocol.Result;
import io.twoshape.simruntime.Envelope;
import io.twoshape.simruntime.MessageFilter;
import io.twoshape.simruntime.SimDisk;
import io.twoshape.simulator.cluster.Group;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.workload.Submission;
import io.twoshape.store.control.ControlMessage;
import io.twoshape.store.replication.StreamChannel;
import io.twoshape.store.state.ShardChange;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Faults at each step of a cutover whose seal is delegated to site B. */
class DelegationScheduleTest extends ScriptedCluster {
  private static final Group DECIDER = Group.createDecider(Site.B);

  enum Step {
    DECIDER_FOUNDED,
    DECIDER_ELECTED,
    DELEGATION_COMMITTED,
    SEAL_COMMITTED,
    SOURCE_SEALED,
    TARGET_DRAINED,
    HANDOVER_COMMITTED,
    HANDOVER_RECORDED
  }

  enum Outage {
    LINK_CUT,
    TARGET_POWER_LOSS,
    SOURCE_POWER_LOSS,
    DECIDER_POWER_LOSS,
    CONTROL_VOTER_POWER_LOSS
  }

  enum LeaderFault {
    KILL,
    POWER_LOSS,
    FREEZE,
    ISOLATION,
    OLD_DISK,
    EMPTY_DISK
  }

  private long sealNumber;

  @BeforeEach
  void reachReadFlip() {
    decideAt = DecisionSite.TARGET;
    advanceTo(Phase.READ_FLIP);
    writeRow(createPut(findKey(0), "status", "old"));
    runMillis(500);
    sealNumber = getEpoch().number() + 1;
  }

  @Test
  void targetDecidesInBothDirectionsWhileTheVotersStayAtTheSource() {
    runCutoverTo(Step.HANDOVER_COMMITTED);
    assertThat(waitForLeader(Group.CONTROL).findStatus(Group.CONTROL).membership().voters())
        .isEqualTo(listControlIds(Site.A));
    waitUntil(() -> hasReached(Step.HANDOVER_RECORDED));

    rollBackTo(Phase.READ_FLIP);
    runMillis(500);

    assertThat(listDecisionSites()).containsExactly(DecisionSite.TARGET, DecisionSite.TARGET);
    assertThat(cluster.getNodes(NodeInfo.Role.CONTROL))
        .as("every decider is deleted")
        .allMatch(node -> node.findControl().findDeciderStatus() == null);
  }

  /** The drain timeout ends 560 ms after the delegation. */
  @ParameterizedTest
  @CsvSource({"490, 600, 1", "100, 600, 2", "490, 800, 2"})
  void timeoutWaitsOnlyForADrainThatIsEnding(int firstMillis, int lastMillis, int sealCount) {
    Submission cutover = runCutoverTo(Step.DELEGATION_COMMITTED);
    for (int shard = 0; shard < SETTINGS.shardCount(); shard++) {
      world.schedule(
          Duration.ofMillis(shard == 0 ? firstMillis : lastMillis),
          holdMessagesTo(waitForLeader(Site.B, shard), StreamChannel.PROTOCOL)::release);
    }

    harness.awaitSuccess(cutover);

    assertThat(listDecisionSites()).hasSize(sealCount);
  }

  @Test
  void nodeThatIsShortOfCpuTimeDoesNotLeadTheDecider() {
    SimNode starved = listControlNodes(Site.B).getFirst();
    for (int i = 0; i < 150; i++) {
      starved.getProcess().pause();
      runMillis(15);
      starved.getProcess().resume();
      runMillis(18);
    }

    Submission cutover = runCutoverTo(Step.DECIDER_ELECTED);

    assertThat(waitForLeader(DECIDER)).isNotEqualTo(starved);
    harness.awaitSuccess(cutover);
  }

  @Test
  void followerOfTheDeciderRelaysTheSealAndTheHandover() {
    Submission cutover = runCutoverTo(Step.DECIDER_ELECTED);
    int leaderId = waitForLeader(DECIDER).getId();
    List<Integer> sourceIds = getStoreNodes(Site.A).stream().map(SimNode::getId).toList();
    var lostEpochs =
        network.drop(
            message ->
                message.from() == leaderId
                    && message.protocol().equals(ControlMessage.PROTOCOL)
                    && (sourceIds.contains(message.to())
                        || message.decodeMessage() instanceof ControlMessage.Committed));

    waitUntil(() -> hasReached(Step.SEAL_COMMITTED));
    runMillis(25);
    assertThat(hasAllShardsAt(Site.A, sealNumber)).isTrue();
    waitUntil(() -> hasReached(Step.HANDOVER_COMMITTED));
    runMillis(10);
    assertThat(hasAllShardsAt(Site.B, sealNumber + 1)).isTrue();
    lostEpochs.remove();
    harness.awaitSuccess(cutover);
  }

  static Stream<Arguments> listOutages() {
    return combineWithSteps(Outage.values());
  }

  @ParameterizedTest
  @MethodSource("listOutages")
  void outageLeavesTheExpectedSiteWritable(Step step, Outage outage) {
    Submission cutover = runCutoverTo(step);

    startOutage(outage);
    runMillis(1500);

    Site expectedSite = findExpectedSite(step, outage);
    if (expectedSite != null) {
      assertWritable(expectedSite);
    } else if (step == Step.SOURCE_SEALED && outage != Outage.SOURCE_POWER_LOSS) {
      assertThat(hasAllShardsAt(Site.A, sealNumber)).as("no timer reopens the source").isTrue();
    }
    network.heal();
    cluster.getNodes().forEach(cluster::restartNode);
    harness.awaitSuccess(cutover);
    assertWritable(Site.B);
  }

  static Stream<Arguments> listLeaderFaults() {
    return combineWithSteps(LeaderFault.values());
  }

  @ParameterizedTest
  @MethodSource("listLeaderFaults")
  void noWritePausesOverOneSecondWhenTheLeadersOfBothGroupsFail(Step step, LeaderFault fault) {
    startLoad();
    runMillis(300);
    var backups = cluster.copyDisks(cluster.getNodes(NodeInfo.Role.CONTROL));
    Submission cutover = runCutoverTo(step);
    SimNode decider =
        Objects.requireNonNullElse(
            cluster.findLeader(DECIDER), listControlNodes(Site.B).getFirst());
    List<SimNode> leaders = List.of(waitForLeader(Group.CONTROL), decider);

    leaders.forEach(leader -> injectFault(leader, fault, backups.get(leader)));
    runMillis(1200);
    network.heal();
    leaders.forEach(leader -> leader.getProcess().resume());
    leaders.forEach(cluster::restartNode);

    harness.awaitSuccess(cutover);
    assertWritesCompleteWithin(1000);
  }

  @Test
  void refusalEndsTheDelegationOfAnUnreachableDecider() {
    runCutoverTo(Step.DELEGATION_COMMITTED);
    network.setSiteLinkCut(true);

    harness.runCommand(new Command.Cancel());

    assertThat(getEpoch().summarize()).isEqualTo(createAbortSummary());
    assertThat(listChanges(0, ShardChange.InstallEpoch.class))
        .as("no write has paused")
        .noneMatch(install -> install.delta().sealed());
    rollBackTo(Phase.DUAL_SHAPE);
  }

  /** Shard 1 drains. Shard 0 refuses, and its abort reaches the target through the stream. */
  @Test
  void abortInTheStreamIsNoDrainProof() {
    runCutoverTo(Step.DELEGATION_COMMITTED);
    int refusingId = waitForLeader(Site.A, 0).getId();
    int targetId = waitForLeader(Site.B, 0).getId();
    MessageFilter filter =
        network.drop(
            message ->
                message.protocol().equals(DeciderMessage.PROTOCOL)
                    || (message.to() == targetId
                        && !(message.decodeMessage() instanceof ControlMessage.DrainQuery)
                        && message.protocol().equals(ControlMessage.PROTOCOL))
                    || (message.to() == refusingId && carriesEpoch(message)));
    waitUntil(() -> getShardEpoch(Site.B, 1).number() == sealNumber);
    network.partition(listControlIds(Site.A), listControlIds(Site.B));

    waitForLeader(Group.CONTROL).getProcess().crash();
    waitUntil(() -> getShardEpoch(Site.B, 0).number() > sealNumber);
    assertThat(waitForLeader(DECIDER).findControl().getDeciderEpoch().sealed()).isTrue();
    runMillis(1000);

    assertThat(waitForLeader(DECIDER).findControl().getDeciderEpoch().summarize())
        .isEqualTo(createAbortSummary());
    filter.remove();
    assertWritable(Site.A);
  }

  /** The control leader has no report of the seal, so it asks the sealed shards for a refusal. */
  @Test
  void sealedSourceStaysSealedWhileTheHandoverIsUnknown() {
    runCutoverTo(Step.SEAL_COMMITTED);
    MessageFilter reports =
        network.drop(message -> message.decodeMessage() instanceof ControlMessage.Report);
    waitUntil(() -> hasReached(Step.TARGET_DRAINED));
    network.setSiteLinkCut(true);

    runMillis(3000);

    assertThat(hasAllShardsAt(Site.A, sealNumber)).isTrue();
    assertThat(waitForLeader(Group.CONTROL).findControl().isSealDelegated()).isTrue();
    assertWritable(Site.B);
    reports.remove();
  }

  @Test
  void controlLeaderDoesNotDecideOnItsOwnDrainProofs() {
    runCutoverTo(Step.SEAL_COMMITTED);
    network.partition(listControlIds(Site.A), listControlIds(Site.B));
    MessageFilter proofs =
        network.drop(message -> message.decodeMessage() instanceof ControlMessage.DrainProof);

    runMillis(900);
    proofs.remove();

    assertThat(waitForLeader(Group.CONTROL).findControl().getEpoch().summarize())
        .isEqualTo(createAbortSummary());
    assertWritable(Site.A);
  }

  @Test
  void voterOnAnEmptyDiskDoesNotForgetTheHandover() {
    forgetHandover(false);
  }

  @Test
  void voterOnAnOldDiskDoesNotForgetTheHandover() {
    forgetHandover(true);
  }

  @Test
  void abortedCutoverIsRetriedAtTheSource() {
    MessageFilter proofs =
        network.drop(message -> message.decodeMessage() instanceof ControlMessage.DrainProof);

    advanceTo(Phase.SITE_CUTOVER);

    assertThat(proofs.getMatchCount()).isPositive();
    assertThat(listDecisionSites()).containsExactly(DecisionSite.TARGET, DecisionSite.SOURCE);
  }

  @Test
  void deciderAbortsWithoutTheControlLog() {
    network.drop(message -> message.decodeMessage() instanceof ControlMessage.DrainProof);
    runCutoverTo(Step.SOURCE_SEALED);

    listControlNodes(Site.A).forEach(SimNode::losePower);
    runMillis(600);

    assertThat(hasAllShardsAt(Site.A, sealNumber + 1)).isTrue();
    assertWritable(Site.A);
  }

  @Test
  void sourceDecidesWhileTheStreamLags() {
    startLoad();
    Submission cutover = runCutoverTo(Step.DECIDER_FOUNDED);

    while (!cutover.isFinished()) {
      MessageFilter stream =
          network.hold(
              message -> !getEpoch().sealed() && message.protocol().equals(StreamChannel.PROTOCOL));
      runMillis(10);
      stream.remove();
      world.schedule(Duration.ofMillis(80), stream::release);
    }

    assertThat(listDecisionSites()).containsExactly(DecisionSite.SOURCE);
  }

  @Test
  void sourceDecidesIfNoDeciderAnswers() {
    network.drop(message -> message.protocol().equals(DeciderMessage.PROTOCOL));

    advanceTo(Phase.SITE_CUTOVER);

    assertThat(listDecisionSites()).containsExactly(DecisionSite.SOURCE);
  }

  @ParameterizedTest
  @EnumSource(names = {"TARGET", "SOURCE"})
  void rollbackIsDelegatedOnlyToAControlQuorum(DecisionSite expectedSite) {
    advanceTo(Phase.SITE_CUTOVER);
    listControlNodes(Site.A)
        .subList(0, expectedSite == DecisionSite.TARGET ? 1 : 2)
        .forEach(SimNode::losePower);

    rollBackTo(Phase.READ_FLIP);

    assertThat(listDecisionSites()).containsExactly(DecisionSite.TARGET, expectedSite);
  }

  /** The voters follow a rollback late, when no other gate holds the next cutover back. */
  @Test
  void noSealCommitsWhileTheVotersMove() {
    advanceTo(Phase.SITE_CUTOVER);
    listControlNodes(Site.A).forEach(SimNode::losePower);
    rollBackTo(Phase.READ_FLIP);
    runMillis(3000);
    SimNode leader = waitForLeader(Group.CONTROL);
    listControlNodes(Site.A).forEach(cluster::restartNode);
    waitUntil(() -> leader.findStatus(Group.CONTROL).changingMembership());

    harness.runCommand(
        new Command.Advance(Phase.SITE_CUTOVER, true).withDecisionSite(DecisionSite.SOURCE));

    assertThat(listDecisionSites().getLast()).isEqualTo(DecisionSite.SOURCE);
  }

  /** One voter misses the handover, and then meets another that has lost it. */
  private void forgetHandover(boolean oldDisk) {
    runCutoverTo(Step.SEAL_COMMITTED);
    runMillis(5);
    SimNode leader = waitForLeader(DECIDER);
    List<SimNode> followers =
        listControlNodes(Site.B).stream().filter(node -> !node.equals(leader)).toList();
    SimNode damaged = followers.getFirst();
    int uninformedId = followers.getLast().getId();
    SimDisk replacement = oldDisk ? damaged.getDisk().copy() : world.createDisk();
    MessageFilter replication =
        network.drop(message -> message.from() == leader.getId() && message.to() == uninformedId);
    waitUntil(() -> hasReached(Step.TARGET_DRAINED));
    List<Integer> sourceIds = cluster.getNodes(Site.A).stream().map(SimNode::getId).toList();
    MessageFilter outcome =
        network.drop(
            message -> sourceIds.contains(message.to()) && !sourceIds.contains(message.from()));
    waitUntil(() -> hasAllShardsAt(Site.B, sealNumber + 1));

    leader.losePower();
    damaged.replaceDisk(replacement);
    cluster.restartNode(damaged);
    runMillis(5000);

    assertThat(followers.getLast().findControl().getDeciderEpoch().number())
        .isLessThanOrEqualTo(sealNumber);
    assertWritable(Site.B);
    List.of(replication, outcome).forEach(MessageFilter::remove);
  }

  /** Returns null where the outage itself, or the seal, leaves no site writable. */
  private static Site findExpectedSite(Step step, Outage outage) {
    boolean beforeSeal = step.compareTo(Step.DELEGATION_COMMITTED) <= 0;
    boolean afterDrain = step.compareTo(Step.TARGET_DRAINED) >= 0;
    return switch (outage) {
      case LINK_CUT -> beforeSeal ? Site.A : afterDrain ? Site.B : null;
      case TARGET_POWER_LOSS -> beforeSeal ? Site.A : null;
      case SOURCE_POWER_LOSS -> afterDrain ? Site.B : null;
      case DECIDER_POWER_LOSS ->
          beforeSeal ? Site.A : step == Step.HANDOVER_RECORDED ? Site.B : null;
      case CONTROL_VOTER_POWER_LOSS ->
          step.compareTo(Step.SEAL_COMMITTED) >= 0
              ? Site.B
              : step == Step.DELEGATION_COMMITTED ? null : Site.A;
    };
  }

  private static Stream<Arguments> combineWithSteps(Object[] faults) {
    return Stream.of(Step.values())
        .flatMap(step -> Stream.of(faults).map(fault -> Arguments.of(step, fault)));
  }

  private static boolean carriesEpoch(Envelope message) {
    Object decoded = message.decodeMessage();
    return decoded instanceof ControlMessage.DrainQuery
        || decoded instanceof ControlMessage.Committed;
  }

  private void startOutage(Outage outage) {
    switch (outage) {
      case LINK_CUT -> network.setSiteLinkCut(true);
      case TARGET_POWER_LOSS -> cluster.getNodes(Site.B).forEach(SimNode::losePower);
      case SOURCE_POWER_LOSS -> cluster.getNodes(Site.A).forEach(SimNode::losePower);
      case DECIDER_POWER_LOSS -> listControlNodes(Site.B).forEach(SimNode::losePower);
      case CONTROL_VOTER_POWER_LOSS -> listControlNodes(Site.A).forEach(SimNode::losePower);
    }
  }

  private void injectFault(SimNode node, LeaderFault fault, SimDisk oldDisk) {
    switch (fault) {
      case KILL -> node.getProcess().crash();
      case POWER_LOSS -> node.losePower();
      case FREEZE -> node.getProcess().pause();
      case ISOLATION -> network.isolate(node.getId());
      case OLD_DISK, EMPTY_DISK -> {
        node.replaceDisk(fault == LeaderFault.OLD_DISK ? oldDisk : world.createDisk());
        cluster.restartNode(node);
      }
    }
  }

  private Submission runCutoverTo(Step step) {
    Submission cutover = submitAdvance(Phase.SITE_CUTOVER);
    waitUntil(() -> hasReached(step));
    return cutover;
  }

  private boolean hasReached(Step step) {
    return switch (step) {
      case DECIDER_FOUNDED ->
          listControlNodes(Site.B).stream().anyMatch(node -> node.findStatus(DECIDER) != null);
      case DECIDER_ELECTED -> cluster.findLeader(DECIDER) != null;
      case DELEGATION_COMMITTED -> getEpoch().sealed();
      case SEAL_COMMITTED ->
          listControlNodes(Site.B).stream()
              .anyMatch(node -> node.findControl().getDeciderEpoch().sealed());
      case SOURCE_SEALED -> hasAllShardsAt(Site.A, sealNumber);
      case TARGET_DRAINED ->
          IntStream.range(0, SETTINGS.shardCount())
              .allMatch(shard -> getShardEpoch(Site.B, shard).number() >= sealNumber);
      case HANDOVER_COMMITTED -> getEpoch().primarySite() == Site.B;
      case HANDOVER_RECORDED ->
          listControlNodes(Site.A).stream()
              .anyMatch(node -> node.findControl().getEpoch().primarySite() == Site.B);
    };
  }

  private boolean hasAllShardsAt(Site site, long epochNumber) {
    return IntStream.range(0, SETTINGS.shardCount())
        .allMatch(shard -> getShardEpoch(site, shard).number() == epochNumber);
  }

  private EpochSummary createAbortSummary() {
    return new EpochSummary(sealNumber + 1, Phase.READ_FLIP, Site.A, false);
  }

  private void assertWritable(Site site) {
    var writer = harness.startClient(site);
    for (int shard = 0; shard < SETTINGS.shardCount(); shard++) {
      var write = startWrite(writer, createPut(findKey(shard), "status", "at " + site));
      assertThat(awaitResult(write, Result.Written.class).site()).isEqualTo(site);
    }
  }

  private List<DecisionSite> listDecisionSites() {
    return waitForLeader(Group.CONTROL).findControl().getHistory().stream()
        .map(HistoryEntry::cutover)
        .filter(Objects::nonNull)
        .map(CutoverTrace::decidedAt)
        .toList();
  }
}
