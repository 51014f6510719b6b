package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.EpochSummary;
import io.twoshape.core.epoch.Phase;
import io.twoshape.orchestrator.api.DecisionSite;
import io.twoshape.simruntime.MessageFilter;
import io.twoshape.simulator.cluster.Group;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.workload.Submission;
import io.twoshape.store.replication.StreamChannel;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Some links of one store node break, and stay broken. Nodes 1 to 3 and 7 to 9 are control nodes.
 * Nodes 4 and 10 lead shard 0.
 */
class BrokenLinkScheduleTest extends ScriptedCluster {
  private static final List<Integer> CONTROL_IDS = List.of(1, 2, 3, 7, 8, 9);

  /**
   * A new group needs all of its founders, and the rows are loaded before those of site B finish.
   */
  @BeforeEach
  void awaitBootstrap() {
    pollUntil(
        () ->
            getStoreNodes(Site.B).stream()
                .allMatch(node -> node.findStore().findUnreadyReason().isEmpty()));
  }

  static Stream<Arguments> listCuts() {
    return Stream.of(
        Arguments.of(List.of(4), List.of(10), "nodes 4 and 10 is broken; node"),
        Arguments.of(List.of(10), List.of(4), "nodes 4 and 10 is broken; node"),
        Arguments.of(List.of(4), List.of(6), "nodes 4 and 6 is broken; node 5 relays"),
        Arguments.of(List.of(10), List.of(12), "nodes 10 and 12 is broken; node 11 relays"),
        Arguments.of(List.of(4), CONTROL_IDS, "nodes 1 and 4 is broken; node"),
        Arguments.of(List.of(10, 11), List.of(12), "nodes 10 and 12 is down or congested"),
        Arguments.of(List.of(12), List.of(10, 11), "nodes 10 and 12 is down or congested"));
  }

  /** A new group needs every voter once. */
  @BeforeEach
  void awaitStandbyLeaders() {
    cluster.listGroups(getStoreNodes(Site.B).getFirst()).forEach(this::waitForLeader);
  }

  @ParameterizedTest
  @MethodSource("listCuts")
  void migrationFinishesAndStatusNamesTheLink(
      List<Integer> senderIds, List<Integer> receiverIds, String expectedProblem) {
    // Groups bootstrap only once all bootstrap nodes have answered, and the rows load before that.
    List.of(0, 1).forEach(shard -> waitForLeader(Site.B, shard));
    startLoad();
    cutLinks(senderIds, receiverIds);
    advanceTo(Phase.READ_FLIP);
    pollUntil(
        () ->
            getStatus().problems().stream().anyMatch(problem -> problem.contains(expectedProblem)));
    advanceTo(Phase.SITE_CUTOVER);
    rollBackTo(Phase.READ_FLIP);
    harness.finishMigrations(1);
    assertWritesCompleteWithin(2000);

    network.heal();
    runMillis(2000);
    assertThat(getStatus().problems()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0,", "200,", "400,", "0,SOURCE", "200,SOURCE", "400,SOURCE"})
  void sourceLeaderThatHearsNoControlNodeReopensAfterAnAbort(
      int cutDelayMillis, DecisionSite site) {
    decideAt = site;
    advanceTo(Phase.READ_FLIP);
    startLoad();
    submitAdvance(Phase.SITE_CUTOVER);
    waitUntil(() -> getEpoch().sealed());
    long sealNumber = getEpoch().number();
    MessageFilter stream =
        network.drop(message -> message.protocol().equals(StreamChannel.PROTOCOL));
    waitUntil(() -> getShardEpoch(Site.A, 0).sealed());
    runMillis(cutDelayMillis);
    cutLinks(CONTROL_IDS, List.of(4));
    runMillis(3000);

    assertThat(getShardEpoch(Site.A, 0).summarize())
        .isEqualTo(new EpochSummary(sealNumber + 1, Phase.READ_FLIP, Site.A, false));
    assertThat(waitForLeader(Site.A, 0).getId()).isEqualTo(4);
    assertWritesCompleteWithin(2000);
    stream.remove();
  }

  @Test
  void targetLeaderThatHearsNoControlNodeOpens() {
    advanceTo(Phase.READ_FLIP);
    startLoad();
    Submission cutover = submitAdvance(Phase.SITE_CUTOVER);
    waitUntil(() -> getShardEpoch(Site.B, 0).sealed());
    cutLinks(CONTROL_IDS, List.of(10));

    harness.awaitSuccess(cutover);
    assertWritesCompleteWithin(2000);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 6})
  void failedRelayIsReplaced(int relayId) {
    cutLinks(CONTROL_IDS, List.of(4));
    advanceTo(Phase.READ_FLIP);
    cluster.getNodes().get(relayId - 1).losePower();

    advanceTo(Phase.SITE_CUTOVER);
    assertThat(writeRow(createPut(findKey(0), "status", "new")).site()).isEqualTo(Site.B);
  }

  @Test
  void frozenNodeAndSlowLinkAreNotBrokenLinks() {
    advanceTo(Phase.READ_FLIP);
    network.setRoundTrips(Duration.ofMillis(1), Duration.ofMillis(600));
    getStoreNodes(Site.A).getLast().getProcess().pause();
    for (int i = 0; i < 20; i++) {
      runMillis(200);
      assertThat(getStatus().problems()).isEmpty();
    }
    network.setRoundTrips(Duration.ofMillis(1), SETTINGS.siteRoundTrip());
  }

  private void cutLinks(List<Integer> senderIds, List<Integer> receiverIds) {
    senderIds.forEach(from -> receiverIds.forEach(to -> network.cutOneWay(from, to)));
  }

  @Test
  void controlQuorumIsProbedThroughARelay() {
    network.partition(
        List.of(waitForLeader(Group.CONTROL).getId()),
        cluster.getNodes(NodeInfo.Role.CONTROL, Site.B).stream()
            .limit(2)
            .map(SimNode::getId)
            .toList());
    runMillis(5000);

    advanceTo(Phase.SITE_CUTOVER);

    assertThat(getEpoch().primarySite()).isEqualTo(Site.B);
  }
}
