package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.ShapeUsage;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import io.twoshape.protocol.ClientMessage;
import io.twoshape.protocol.Operation;
import io.twoshape.protocol.Result;
import io.twoshape.simruntime.Envelope;
import io.twoshape.simruntime.MessageFilter;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.workload.Submission;
import io.twoshape.store.RelayMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One client loses its links to nodes that the rest of the cluster still reaches. */
class RelayScheduleTest extends ScriptedCluster {
  private static final String KEY = findKey(0);
  private static final Duration PAUSE_MAX = Duration.ofSeconds(1);

  enum LostMessages {
    REQUESTS,
    REPLIES,
    BOTH
  }

  private long version;

  @BeforeEach
  void reachReadFlip() {
    advanceTo(Phase.READ_FLIP);
    runMillis(500);
    version = writeRow(createPut(KEY, "status", "old")).version();
  }

  @ParameterizedTest
  @EnumSource
  void writeAppliesOnceThroughAFollower(LostMessages lost) {
    cutClientLinks(List.of(waitForLeader(Site.A, 0)), lost);

    assertThat(timeWrite()).isLessThan(Duration.ofMillis(400));
    assertThat(timeWrite())
        .as("a write that stays within site A")
        .isLessThan(Duration.ofMillis(15));
    assertThat(readRow("v1", KEY).version()).isEqualTo(version);
  }

  @ParameterizedTest
  @EnumSource
  void writeAppliesOnceThroughTheOtherSite(LostMessages lost) {
    cutClientLinks(getStoreNodes(Site.A), lost);

    assertThat(timeWrite()).isLessThan(PAUSE_MAX);
  }

  @ParameterizedTest
  @EnumSource
  void cutoverBetweenUnreachableLeadersKeepsThePauseBound(LostMessages lost) {
    assertBoundedPause(List.of(waitForLeader(Site.A, 0), waitForLeader(Site.B, 0)), lost);
  }

  @ParameterizedTest
  @EnumSource
  void cutoverToAnUnreachableSiteKeepsThePauseBound(LostMessages lost) {
    assertBoundedPause(getStoreNodes(Site.B), lost);
  }

  @Test
  void clientFollowsAnElectionAtAnUnreachableSite() {
    cutClientLinks(getStoreNodes(Site.A), LostMessages.BOTH);
    timeWrite();
    waitForLeader(Site.A, 0).getProcess().pause();

    assertThat(timeWrite()).isLessThan(Duration.ofSeconds(2));
  }

  @Test
  void clientReplacesAFailedRelay() {
    cutClientLinks(List.of(waitForLeader(Site.A, 0)), LostMessages.BOTH);
    timeWrite();
    Set<Integer> relayIds = collectRelayIds(this::timeWrite);
    assertThat(relayIds).hasSize(1);
    relayIds.forEach(network::isolate);

    assertThat(timeWrite()).isLessThan(PAUSE_MAX);
  }

  @Test
  void clientReturnsToTheDirectRoute() {
    cutClientLinks(List.of(waitForLeader(Site.A, 0)), LostMessages.BOTH);
    assertThat(collectRelayIds(this::timeWrite)).isNotEmpty();
    network.heal();
    runMillis(300);
    timeWrite();

    assertThat(collectRelayIds(this::timeWrite)).isEmpty();
  }

  @Test
  void writeThatTheRelayedRouteLostIsRepeatedOnceTheDirectRouteReturns() {
    cutClientLinks(List.of(waitForLeader(Site.A, 0)), LostMessages.BOTH);
    timeWrite();
    MessageFilter relayedWrites = holdRelayedWrites();
    CompletableFuture<Result> result = startWrite(client, createPut(KEY, "status", "new"));
    waitUntil(() -> relayedWrites.getMatchCount() == 3);

    network.heal();
    runMillis(700);

    assertThat(result).isDone();
    relayedWrites.remove();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backlogOfAPartitionIsRelayedOnlyIfTheDirectRouteStaysBroken(boolean directRouteReturns) {
    SimNode leader = waitForLeader(Site.A, 0);
    network.isolate(client.getProcess().getId());
    CompletableFuture<Result> result = startWrite(client, createPut(KEY, "status", "new"));
    runMillis(3000);

    List<Envelope> messages = new ArrayList<>();
    MessageFilter observer = network.observe(messages::add);
    network.heal();
    cutClientLinks(List.of(leader), LostMessages.BOTH);
    runMillis(700);
    if (directRouteReturns) {
      network.heal();
    }

    awaitResult(result, Result.Written.class);
    observer.remove();
    assertThat(messages)
        .filteredOn(RelayScheduleTest::isRelayedWrite)
        .hasSize(directRouteReturns ? 0 : 1);
  }

  @Test
  void healthyCutoverUsesNoRelay() {
    startLoad();
    advanceTo(Phase.SITE_CUTOVER);
    runMillis(1000);

    assertThat(network.getTraffic(RelayMessage.PROTOCOL.id()).getMessageCount()).isZero();
  }

  @Test
  void clientWaitsForALeaderWithABacklog() {
    SimNode leader = waitForLeader(Site.A, 0);
    leader.getProcess().setClientBacklog(Duration.ofMillis(200));
    MessageFilter backlog = holdMessagesTo(leader, ClientMessage.PROTOCOL);
    MessageFilter relayedWrites = holdRelayedWrites();
    CompletableFuture<Result> result = startWrite(client, createPut(KEY, "status", "new"));

    assertThat(collectRelayIds(() -> runMillis(1000))).as("relays of probes").isNotEmpty();
    leader.getProcess().setClientBacklog(Duration.ZERO);
    backlog.release();
    awaitResult(result, Result.Written.class);
    assertThat(relayedWrites.getMatchCount()).isZero();
  }

  @Test
  void clientKeepsTheDirectRouteToALeaderThatAnswersOnBothRoutesAtOnce() {
    SimNode leader = waitForLeader(Site.A, 0);
    MessageFilter directRequests = holdMessagesTo(leader, ClientMessage.PROTOCOL);
    MessageFilter relayedProbes = holdMessagesTo(leader, RelayMessage.PROTOCOL);
    MessageFilter relayedWrites = holdRelayedWrites();
    CompletableFuture<Result> result = startWrite(client, createPut(KEY, "status", "new"));
    waitUntil(() -> relayedProbes.getHeld().size() >= 3);

    relayedProbes.release();
    runMillis(10);
    directRequests.release();
    awaitResult(result, Result.Written.class);
    assertThat(relayedWrites.getMatchCount()).isZero();
  }

  @Test
  void leaderWithALastingBacklogServesAClientThatCannotReachIt() {
    SimNode leader = waitForLeader(Site.A, 0);
    leader.getProcess().setClientBacklog(Duration.ofMillis(200));
    cutClientLinks(List.of(leader), LostMessages.BOTH);

    assertThat(timeWrite()).isLessThan(Duration.ofSeconds(4));
    assertThat(timeWrite()).isLessThan(Duration.ofMillis(15));
    leader.getProcess().setClientBacklog(Duration.ZERO);
  }

  @Test
  void contractGateSeesTheRelayedClient() {
    cutClientLinks(List.of(waitForLeader(Site.A, 0)), LostMessages.BOTH);
    runMillis(5000);
    timeWrite();
    runMillis(2000);

    assertThat(getStatus().appServers())
        .filteredOn(usage -> usage.idleMillis() < 3000)
        .extracting(ShapeUsage::clientName)
        .containsExactly("app-" + Site.A);
  }

  /** Cuts the links as the seal commits, so the client must find its routes within the pause. */
  private void assertBoundedPause(List<SimNode> nodes, LostMessages lost) {
    Submission cutover = submitAdvance(Phase.SITE_CUTOVER);
    waitUntil(() -> getShardEpoch(Site.A, 0).sealed());
    cutClientLinks(nodes, lost);

    assertThat(timeWrite()).isLessThan(PAUSE_MAX);
    harness.awaitSuccess(cutover);
    assertThat(writeRow(createPut(KEY, "status", "new")).site()).isEqualTo(Site.B);
  }

  private void cutClientLinks(List<SimNode> nodes, LostMessages lost) {
    int clientId = client.getProcess().getId();
    for (SimNode node : nodes) {
      if (lost != LostMessages.REPLIES) {
        network.cutOneWay(clientId, node.getId());
      }
      if (lost != LostMessages.REQUESTS) {
        network.cutOneWay(node.getId(), clientId);
      }
    }
  }

  /** Times a compare-and-set, which would be refused if it were evaluated twice. */
  private Duration timeWrite() {
    long startNanos = world.nanoTime();
    version =
        writeRow(
                new Mutation(Mutation.Kind.PUT, KEY, Row.of("status", "after " + version), version))
            .version();
    return Duration.ofNanos(world.nanoTime() - startNanos);
  }

  private MessageFilter holdRelayedWrites() {
    return network.hold(RelayScheduleTest::isRelayedWrite);
  }

  private static boolean isRelayedWrite(Envelope message) {
    return message.decodeMessage() instanceof ClientMessage.Relay relay
        && relay.request().operation() instanceof Operation.Write;
  }

  private Set<Integer> collectRelayIds(Runnable action) {
    Set<Integer> relayIds = new TreeSet<>();
    MessageFilter observer =
        network.observe(
            message -> {
              if (message.decodeMessage() instanceof ClientMessage.Relay) {
                relayIds.add(message.to());
              }
            });
    action.run();
    observer.remove();
    return relayIds;
  }
}
