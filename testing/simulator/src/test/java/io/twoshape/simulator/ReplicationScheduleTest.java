package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.row.Bytes;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.DecisionSite;
import io.twoshape.orchestrator.api.Status;
import io.twoshape.protocol.ClientMessage;
import io.twoshape.protocol.Result;
import io.twoshape.raft.consensus.RaftMessage;
import io.twoshape.simruntime.Envelope;
import io.twoshape.simruntime.MessageFilter;
import io.twoshape.simulator.cluster.Group;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.invariant.StoredRowChecks;
import io.twoshape.simulator.workload.Shipments;
import io.twoshape.store.replication.StreamChannel;
import io.twoshape.store.shard.ShardContext;
import io.twoshape.store.state.ShardChange;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.NullSource;

class ReplicationScheduleTest extends ScriptedCluster {
  private static final int FILE_TRANSFER_PROTOCOL_ID = 3;
  private static final String KEY = findKey(0);
  private static final List<Row> UNUSUAL_ROWS =
      List.of(
          Row.EMPTY,
          Row.of("notes", null),
          Row.of("notes", ""),
          Row.of("notes", "null"),
          Row.of("notes", "a\0\0"),
          Row.of("notes", " 📦\r\n"),
          Row.of("label", Bytes.copyOf(new byte[0])),
          Row.of("label", Bytes.copyOf(new byte[] {-1, 0, 0})));

  @Test
  void unusualValuesArriveUnchangedByCopyAndByStream() {
    writeUnusualRows("copied");
    advanceTo(Phase.READ_FLIP);
    writeUnusualRows("streamed");
    advanceTo(Phase.SITE_CUTOVER);
    for (int i = 0; i < UNUSUAL_ROWS.size(); i++) {
      assertThat(readRow("v1", "copied" + i).columns()).isEqualTo(UNUSUAL_ROWS.get(i));
      assertThat(readRow("v1", "streamed" + i).columns()).isEqualTo(UNUSUAL_ROWS.get(i));
    }
    assertThat(harness.coverage.getCounts())
        .containsEntry("store: first site copy", 2L)
        .doesNotContainKey("store: repeated site copy");
  }

  @Test
  void writeThatIsLoggedButUnappliedWhenTheCopyStartsReachesTheStandby() {
    advanceTo(Phase.EXPAND);
    writeRow(createPut(KEY, "status", "old"));
    Runnable releaseLogs = holdPool(Site.A, EventLoop.Pool.LOG);
    CompletableFuture<Result> write = startWrite(client, createPut(KEY, "status", "unapplied"));
    runMillis(10);
    assertThat(network.getTraffic(FILE_TRANSFER_PROTOCOL_ID).getMessageCount()).isZero();
    waitUntil(() -> getShardEpoch(Site.B, 0).number() > 0);
    assertThat(write).isNotDone();
    releaseLogs.run();
    awaitResult(write, Result.Written.class);
    advanceTo(Phase.SITE_CUTOVER);
    assertThat(readRow("v1", KEY).columns().get("status")).isEqualTo("unapplied");
  }

  @Test
  void powerLossWithFullQueuesLeavesNoCursorOrPositionAheadOfItsData() {
    advanceTo(Phase.DUAL_SHAPE);
    pollUntil(() -> getStatus().lagMillis() == 0);
    startLoad();
    startSlowBackfill();
    for (SimNode node : cluster.getNodes(NodeInfo.Role.STORE)) {
      List.of(EventLoop.Pool.values())
          .forEach(
              pool -> node.getProcess().getLoop().setOffloadLatency(pool, Duration.ofMillis(900)));
      node.findReplica(0).group().requestCheckpoint();
    }
    runMillis(300);
    cluster.getNodes().forEach(SimNode::losePower);
    cluster.getNodes().forEach(cluster::restartNode);
    advanceTo(Phase.SITE_CUTOVER);
    assertThat(listChanges(0, ShardChange.FinishVerification.class))
        .isNotEmpty()
        .allMatch(finish -> finish.result().mismatch().isEmpty());
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "BASELINE")
  void messagesOfAnEarlierTermAreHarmlessWhenTheSameNodeLeadsAgain(Phase phase) {
    startLoad();
    harness.runCommand(new Command.Throttle(10));
    advanceTo(phase);
    Group group = new Group(getEpoch().primarySite(), 0);
    SimNode first = waitForLeader(group);
    long firstTerm = first.findStatus(group).term();
    MessageFilter earlierTerm =
        network.hold(message -> message.from() == first.getId() || message.to() == first.getId());
    waitUntil(() -> cluster.findLeader(group) != null && !first.equals(cluster.findLeader(group)));
    earlierTerm.remove();
    waitUntil(() -> first.equals(cluster.findLeader(group)));
    runMillis(20);
    assertThat(first.findStatus(group).term()).isGreaterThan(firstTerm + 1);
    assertThat(earlierTerm.getHeld())
        .extracting(Envelope::protocol)
        .contains(RaftMessage.Frame.PROTOCOL, StreamChannel.PROTOCOL, ClientMessage.PROTOCOL);
    earlierTerm.release();
  }

  @ParameterizedTest
  @NullSource
  @EnumSource(names = "SOURCE")
  void cutLinkRaisesTheLagStopsBackfillAndPreventsTheSeal(DecisionSite site) {
    decideAt = site;
    advanceTo(Phase.DUAL_SHAPE);
    runMillis(5000);
    assertThat(getStatus().lagMillis()).as("the lag of idle shards").isZero();
    startLoad();
    startSlowBackfill();
    network.setSiteLinkCut(true);
    runMillis(1500);
    Status earlier = getStatus();
    runMillis(3000);
    assertThat(getStatus().lagMillis()).isGreaterThan(earlier.lagMillis() + 2000);
    assertThat(getStatus().work().backfill().completedCount())
        .isEqualTo(earlier.work().backfill().completedCount());
    assertThat(getStatus().work().backfill().state()).isEqualTo(Status.Progress.State.RUNNING);
    network.heal();
    advanceTo(Phase.READ_FLIP);
    Epoch readFlip = getEpoch();
    network.setSiteLinkCut(true);
    submitAdvance(Phase.SITE_CUTOVER);
    runMillis(5000);
    assertThat(getEpoch()).isEqualTo(readFlip);
  }

  @Test
  void standbyThatLearnsAnEpochFirstStillTakesTheEarlierWrites() {
    advanceTo(Phase.EXPAND);
    pollUntil(() -> getStatus().lagMillis() == 0);
    SimNode standby = waitForLeader(Site.B, 0);
    MessageFilter stream = holdMessagesTo(standby, StreamChannel.PROTOCOL);
    Result.Written earlier = writeRow(createPut(KEY, "status", "earlier"));
    advanceTo(Phase.DUAL_SHAPE);
    ShardContext replica = standby.findReplica(0);
    waitUntil(() -> replica.epochs().getAnnouncedEpoch().number() > earlier.epoch());
    runMillis(100);
    assertThat(replica.state().getPosition()).isLessThan(earlier.version());
    stream.release();
    runMillis(100);
    assertThat(replica.state().getPosition()).isGreaterThan(earlier.version());
  }

  @Test
  void purgeEndsWithSiteASwitchedOff() {
    advanceTo(Phase.SITE_CUTOVER);
    runMillis(3000);
    cluster.getNodes(Site.A).forEach(SimNode::losePower);
    advanceTo(Phase.CONTRACT);
    harness.runCommand(new Command.Detach());
    pollUntil(() -> getStatus().migration().finished());
    StoredRowChecks.requirePurged(cluster, getEpoch(), Shipments.RETIRED_TEXTS.getFirst());
  }

  @Test
  void copyEndsOnceTheStandbyHasTheChangesMadeDuringIt() {
    startLoad();
    MessageFilter chunks =
        network.hold(message -> message.protocol().id() == FILE_TRANSFER_PROTOCOL_ID);
    advanceTo(Phase.EXPAND);
    runMillis(3000);

    chunks.release();
    for (int i = 0;
        i < 5000 && getStatus().work().copy().state() != Status.Progress.State.DONE;
        i++) {
      runMillis(1);
    }

    assertThat(getStatus().lagMillis()).isLessThan(500);
  }

  @Test
  void rollsBackAHalfFinishedSiteCopy() {
    advanceTo(Phase.EXPAND);
    waitUntil(() -> network.getTraffic(FILE_TRANSFER_PROTOCOL_ID).getMessageCount() > 4);
    MessageFilter chunks =
        network.hold(message -> message.protocol().id() == FILE_TRANSFER_PROTOCOL_ID);
    rollBackTo(Phase.BASELINE);
    assertThat(getShardEpoch(Site.B, 0).number()).isZero();
    writeRow(createPut(KEY, "status", "after the rollback"));
    chunks.release();
  }

  @Test
  void rollsBackAHalfFinishedVerification() {
    startLoad();
    advanceTo(Phase.BACKFILL);
    waitUntil(
        () -> harness.changes.getChanges(0).getLast() instanceof ShardChange.BeginVerification);
    Runnable releaseDigests = holdPool(Site.B, EventLoop.Pool.BACKGROUND);
    rollBackTo(Phase.BASELINE);
    assertThat(listChanges(0, ShardChange.FinishVerification.class)).isEmpty();
    releaseDigests.run();
  }

  @Test
  void blockedReversePathPreventsTheSeal() {
    advanceTo(Phase.READ_FLIP);
    Epoch readFlip = getEpoch();
    MessageFilter reversePath = holdMessagesTo(waitForLeader(Site.A, 0), StreamChannel.PROTOCOL);
    runMillis(2000);
    submitAdvance(Phase.SITE_CUTOVER);
    runMillis(3000);
    assertThat(getEpoch()).isEqualTo(readFlip);
    reversePath.release();
  }

  @Test
  void standbyLeaderThatIsReelectedInstallsTheCopyThatItHasReceived() {
    SimNode receiver = waitForLeader(Site.B, 0);
    List<Integer> standbyIds = getStoreNodes(Site.B).stream().map(SimNode::getId).toList();
    MessageFilter relays =
        network.hold(
            message ->
                message.protocol().id() == FILE_TRANSFER_PROTOCOL_ID
                    && standbyIds.contains(message.from())
                    && standbyIds.contains(message.to()));
    advanceTo(Phase.EXPAND);
    runMillis(3000);
    MessageFilter repeatedCopies =
        network.hold(
            message ->
                message.protocol().id() == FILE_TRANSFER_PROTOCOL_ID
                    && !standbyIds.contains(message.from()));
    assertThat(getShardEpoch(Site.B, 0).number()).isZero();

    receiver.getProcess().pause();
    runMillis(600);
    receiver.getProcess().resume();
    runMillis(50);
    assertThat(waitForLeader(Site.B, 0)).isNotSameAs(receiver);
    relays.release();

    waitUntil(() -> getShardEpoch(Site.B, 0).number() > 0);
    repeatedCopies.release();
  }

  private void writeUnusualRows(String keyPrefix) {
    for (int i = 0; i < UNUSUAL_ROWS.size(); i++) {
      writeRow(
          new Mutation(
              Mutation.Kind.PUT, keyPrefix + i, UNUSUAL_ROWS.get(i), Mutation.ANY_VERSION));
    }
  }
}
