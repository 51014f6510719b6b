package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.MirrorStatistics;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.DecisionSite;
import io.twoshape.protocol.ClientMessage;
import io.twoshape.protocol.Operation;
import io.twoshape.protocol.Result;
import io.twoshape.protocol.SessionId;
import io.twoshape.simruntime.Envelope;
import io.twoshape.simruntime.MessageFilter;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.workload.AppClient;
import io.twoshape.simulator.workload.Submission;
import io.twoshape.store.RelayMessage;
import io.twoshape.store.mirror.MirrorMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Clients mirror their requests to a cutover's target, and its gate judges what they see. */
class MirrorScheduleTest extends ScriptedCluster {
  private static final String KEY = findKey(0);

  private boolean reading = true;

  @BeforeEach
  void reachReadFlip() {
    advanceTo(Phase.READ_FLIP);
    runMillis(2000);
  }

  @Test
  void mirroredWriteThatArrivesAfterTheTargetHasOpenedChangesNothing() {
    advanceTo(Phase.SITE_CUTOVER);
    SimNode leader = waitForLeader(Site.B, 0);
    long position = leader.findReplica(0).state().getPosition();
    SessionId session = new SessionId(leader.getProcess().getLoop().currentTimeMillis(), 1);
    var write = new Operation.Write(session, 1, 1, List.of(createPut(KEY, "status", "mirrored")));
    MessageFilter replies = network.hold(matchType(ClientMessage.MirroredReply.class));

    client
        .getProcess()
        .getNetwork()
        .send(
            leader.getId(),
            ClientMessage.PROTOCOL,
            new ClientMessage.MirroredRequest(
                new ClientMessage.Request(
                    1,
                    0,
                    getEpoch().number(),
                    getEpoch().tables().getFirst().name(),
                    "v1",
                    0,
                    write,
                    null,
                    0)));
    runMillis(500);

    assertThat(replies.getHeld())
        .singleElement()
        .extracting(reply -> ((ClientMessage.MirroredReply) reply.decodeMessage()).result())
        .isInstanceOf(Result.Written.class);
    assertThat(leader.findReplica(0).state().getPosition()).isEqualTo(position);
    assertThat(leader.findReplica(0).state().getSessions().findResult(session, 1, 0)).isNull();
    assertThat(leader.findStore().getShapeUsage()).isEmpty();
    replies.remove();
  }

  @Test
  void mirroredReplyDoesNotEndACall() {
    MessageFilter requests = network.hold(matchType(ClientMessage.Request.class));
    CompletableFuture<Result> result = startWrite(client, createPut(KEY, "status", "new"));
    waitUntil(() -> requests.getMatchCount() > 0);
    long callId = ((ClientMessage.Request) requests.getHeld().getFirst().decodeMessage()).callId();

    waitForLeader(Site.B, 0)
        .getProcess()
        .getNetwork()
        .send(
            client.getProcess().getId(),
            ClientMessage.PROTOCOL,
            new ClientMessage.MirroredReply(
                callId, new Result.Written(1, getEpoch().number(), Site.B), false, false));
    runMillis(100);

    assertThat(result).isNotDone();
    requests.release();
    assertThat(awaitResult(result, Result.Written.class).site()).isEqualTo(Site.A);
  }

  @Test
  void gateNamesAnAppServerThatCannotReachTheTarget() {
    startLoad();
    AppClient firewalled = load.getClients().getFirst();
    MessageFilter firewall = network.drop(matchSender(firewalled).and(matchRecipients(Site.B)));

    Submission cutover = submitAdvance(Phase.SITE_CUTOVER);

    assertBlockedBy(firewalled.getProcess().getPeer().name() + " times out at target node");
    firewall.remove();
    harness.awaitSuccess(cutover);
  }

  @Test
  void oneFailingAndOneFrozenAppServerAmongManyBlockNothing() {
    for (int index = 0; index < 12; index++) {
      load.addClient(harness.startClient(Site.A), Duration.ofMillis(50));
    }
    MessageFilter firewall =
        network.drop(
            matchSender(load.getClients().getFirst())
                .and(matchType(ClientMessage.MirroredRequest.class)));

    Submission cutover = submitAdvance(Phase.SITE_CUTOVER);
    runMillis(600);
    load.getClients().getLast().getProcess().pause();
    runMillis(5000);

    assertThat(cutover.isFinished()).isTrue();
    assertThat(firewall.getMatchCount()).isPositive();
    assertThat(getEpoch().primarySite()).isEqualTo(Site.B);
    load.getClients().getLast().getProcess().resume();
  }

  @Test
  void deadSourceNodeAndFrozenTargetNodeBlockNothing() {
    waitForLeader(Site.A, 0).losePower();
    waitForLeader(Site.B, 0).getProcess().pause();
    runMillis(1000);
    startLoad();
    runMillis(500);

    submitAdvance(Phase.SITE_CUTOVER);
    runMillis(5000);

    assertThat(getEpoch().primarySite()).isEqualTo(Site.B);
  }

  @Test
  void clientThatMirroringDelaysLowersItsRateAndPassesTheGate() {
    load.addClient(client, Duration.ofMillis(1));
    List<MirrorStatistics> reports = new ArrayList<>();
    MessageFilter observer = collectReports(reports);
    Submission cutover = submitAdvance(Phase.SITE_CUTOVER);
    waitUntil(() -> !reports.isEmpty() && reports.getLast().target().requestCount() > 40);

    MessageFilter backlog = network.hold(matchType(ClientMessage.Request.class));
    client
        .getProcess()
        .getLoop()
        .scheduleRepeating(Duration.ofMillis(60), () -> backlog.releaseMatching(_ -> true));
    harness.awaitSuccess(cutover);

    assertThat(reports.subList(reports.size() - 2, reports.size()))
        .allMatch(report -> report.target().requestCount() < 20);
    observer.remove();
    backlog.release();
    load.stop();
  }

  @Test
  void targetThatHasJustServedTheLoadGetsOnlyASample() {
    cutOverUnderLoad();

    assertThat(measureMirroredShareOfRollback()).isBetween(0.01, 0.2);
  }

  @Test
  void targetThatHasBeenIdleGetsTheWholeLoad() {
    cutOverUnderLoad();
    runMillis(30_000);

    assertThat(measureMirroredShareOfRollback()).isEqualTo(1);
  }

  @Test
  void targetWithARestartedLeaderGetsTheWholeLoad() {
    cutOverUnderLoad();
    SimNode leader = waitForLeader(Site.A, 0);
    leader.losePower();
    cluster.restartNode(leader);
    runMillis(3000);

    assertThat(measureMirroredShareOfRollback()).isEqualTo(1);
  }

  @Test
  void clientAtTheTargetLearnsOfTheSealThere() {
    decideAt = DecisionSite.TARGET;
    cutOverUnderLoad();
    List<Envelope> refusals = new ArrayList<>();
    MessageFilter observer =
        network.observe(
            message -> {
              if (message.to() == client.getProcess().getId()
                  && message.decodeMessage() instanceof ClientMessage.Reply reply
                  && reply.result() instanceof Result.Retry retry
                  && retry.code() == ErrorCode.SEALED) {
                refusals.add(message);
              }
            });

    rollBackTo(Phase.READ_FLIP);

    assertThat(refusals).as("of about 15 in a link round trip").hasSizeLessThan(4);
    observer.remove();
    reading = false;
  }

  @Test
  void allowSaturatedPassesTheGate() {
    startLoad();
    network.drop(matchType(ClientMessage.MirroredRequest.class));

    harness.runCommand(new Command.Advance(Phase.SITE_CUTOVER, false, true, false));

    assertThat(getEpoch().primarySite()).isEqualTo(Site.B);
  }

  @Test
  void targetWhoseDiskReadsHangClosesTheGate() {
    startLoad();
    Runnable releaseDisk = holdPool(Site.B, EventLoop.Pool.PREFETCH);

    Submission cutover = submitAdvance(Phase.SITE_CUTOVER);

    assertBlockedBy("times out at target node");
    releaseDisk.run();
    harness.awaitSuccess(cutover);
  }

  @Test
  void overloadThatOnlyClientsSeeClosesTheGate() {
    startLoad();
    MessageFilter backlog = delayRequestsTo(Site.A);

    Submission cutover = submitAdvance(Phase.SITE_CUTOVER);

    assertBlockedBy("times out at source node");
    backlog.release();
    harness.awaitSuccess(cutover);
  }

  @Test
  void overloadOfTheNewPrimaryDoesNotBlockTheRollback() {
    advanceTo(Phase.SITE_CUTOVER);
    runMillis(3000);
    startLoad();
    MessageFilter backlog = delayRequestsTo(Site.B);

    harness.submitCommand(new Command.Rollback(Phase.READ_FLIP, false));
    runMillis(3000);

    assertThat(getEpoch().primarySite()).isEqualTo(Site.A);
    backlog.release();
  }

  @Test
  void briefOverloadDoesNotHurryARollback() {
    advanceTo(Phase.SITE_CUTOVER);
    runMillis(3000);
    startLoad();
    MessageFilter backlog = delayRequestsTo(Site.B);
    long epoch = getEpoch().number();

    Submission rollback = harness.submitCommand(new Command.Rollback(Phase.READ_FLIP, false));
    runMillis(2000);

    assertThat(getEpoch().number()).isEqualTo(epoch);
    backlog.release();
    harness.awaitSuccess(rollback);
  }

  @Test
  void rollbackDuringATwoSecondOverloadKeepsThePauseBound() {
    advanceTo(Phase.SITE_CUTOVER);
    runMillis(3000);
    startLoad();
    MessageFilter backlog = delayRequestsTo(Site.B);

    Submission rollback = harness.submitCommand(new Command.Rollback(Phase.READ_FLIP, false));
    runMillis(2000);
    backlog.release();

    harness.awaitSuccess(rollback);
    assertWritesCompleteWithin(2000);
  }

  @Test
  void mirroringEndsWhenTheControlNodesFail() {
    startLoad();
    MessageFilter copies = network.drop(matchType(ClientMessage.MirroredRequest.class));
    submitAdvance(Phase.SITE_CUTOVER);
    waitUntil(() -> copies.getMatchCount() > 0);

    cluster.getNodes(NodeInfo.Role.CONTROL).forEach(node -> node.getProcess().pause());
    runMillis(2000);
    int copyCount = copies.getMatchCount();
    runMillis(1000);

    assertThat(copies.getMatchCount()).isEqualTo(copyCount);
    copies.remove();
  }

  @Test
  void restartedNodeLeadsAgainOnlyOnceItAnswersMirroredRequests() {
    startLoad();
    SimNode preferred = waitForLeader(Site.A, 0);
    preferred.losePower();
    runMillis(1500);
    MessageFilter copies = holdMessagesTo(preferred, MirrorMessage.PROTOCOL);

    cluster.restartNode(preferred);
    runMillis(5000);

    assertThat(copies.getMatchCount()).isPositive();
    assertThat(waitForLeader(Site.A, 0)).isNotEqualTo(preferred);
    copies.remove();
    runMillis(2500);
    assertThat(waitForLeader(Site.A, 0)).isEqualTo(preferred);
  }

  @ParameterizedTest
  @EnumSource(Site.class)
  void restartedNodeLeadsAgainOnlyAfterItsJitWarmUp(Site site) {
    startLoad();
    SimNode preferred = waitForLeader(site, 0);
    preferred.losePower();
    runMillis(1500);

    cluster.restartNode(preferred);
    waitUntil(() -> preferred.findStore() != null);
    preferred
        .getProcess()
        .getLoop()
        .execute(() -> preferred.findStore().setLeadershipDeferred(true));
    runMillis(20_000);

    assertThat(waitForLeader(site, 0)).isNotEqualTo(preferred);
    preferred.findStore().setLeadershipDeferred(false);
    runMillis(4000);
    assertThat(waitForLeader(site, 0)).isEqualTo(preferred);
  }

  @Test
  void electionAtTheTargetWarmsOnlyItsShardAndDoesNotDelayTheRollback() {
    String otherKey = findKey(1);
    client
        .getProcess()
        .getLoop()
        .scheduleRepeating(
            Duration.ofMillis(40),
            () -> {
              if (reading) {
                client.read("v1", otherKey, _ -> {});
              }
            });
    cutOverUnderLoad();
    runMillis(2500);
    waitForLeader(Site.A, 1).losePower();
    runMillis(1500);
    long startNanos = client.getProcess().getLoop().nanoTime();

    assertThat(measureMirroredShareOfRollback()).isBetween(0.07, 0.2);
    assertThat(Duration.ofNanos(client.getProcess().getLoop().nanoTime() - startNanos))
        .isLessThan(Duration.ofSeconds(3));
  }

  private void cutOverUnderLoad() {
    client
        .getProcess()
        .getLoop()
        .scheduleRepeating(
            Duration.ofMillis(2),
            () -> {
              if (reading) {
                client.read("v1", KEY, _ -> {});
              }
            });
    runMillis(200);
    advanceTo(Phase.SITE_CUTOVER);
  }

  /** Rolls back, stops the load, and returns the highest share that a report had mirrored. */
  private double measureMirroredShareOfRollback() {
    List<MirrorStatistics> reports = new ArrayList<>();
    MessageFilter observer = collectReports(reports);
    rollBackTo(Phase.READ_FLIP);
    observer.remove();
    reading = false;
    // The last reports have only the few copies that were still in flight.
    return reports.stream()
        .filter(report -> report.source().requestCount() > 80)
        .mapToDouble(
            report -> (double) report.target().requestCount() / report.source().requestCount())
        .max()
        .orElseThrow();
  }

  private MessageFilter collectReports(List<MirrorStatistics> reports) {
    return network.observe(
        message -> {
          if (matchType(ClientMessage.MirrorFeedback.class).test(message)) {
            reports.add(((ClientMessage.MirrorFeedback) message.decodeMessage()).statistics());
          }
        });
  }

  private void assertBlockedBy(String reason) {
    long epoch = getEpoch().number();
    runMillis(12_000);
    assertThat(getEpoch().number()).isEqualTo(epoch);
    assertThat(getStatus().blocker()).startsWith("mirror");
    pollUntil(() -> getStatus().blocker().contains(reason));
  }

  /** Delivers requests every 400 ms. No node can measure that delay. */
  private MessageFilter delayRequestsTo(Site site) {
    runMillis(200);
    MessageFilter backlog =
        network.hold(
            matchRecipients(site)
                .and(
                    message ->
                        message.protocol().equals(ClientMessage.PROTOCOL)
                            || message.protocol().equals(RelayMessage.PROTOCOL)));
    client
        .getProcess()
        .getLoop()
        .scheduleRepeating(Duration.ofMillis(400), () -> backlog.releaseMatching(_ -> true));
    return backlog;
  }

  private Predicate<Envelope> matchRecipients(Site site) {
    List<Integer> nodeIds = getStoreNodes(site).stream().map(SimNode::getId).toList();
    return message -> nodeIds.contains(message.to());
  }

  private static Predicate<Envelope> matchSender(AppClient sender) {
    return message -> message.from() == sender.getProcess().getId();
  }

  private static Predicate<Envelope> matchType(Class<? extends ClientMessage> type) {
    return message ->
        message.protocol().equals(ClientMessage.PROTOCOL)
            && type.isInstance(message.decodeMessage());
  }
}
