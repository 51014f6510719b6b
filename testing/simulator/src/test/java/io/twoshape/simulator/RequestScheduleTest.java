package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.checker.history.Event;
import io.twoshape.checker.history.Outcome;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Row;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.protocol.ClientMessage;
import io.twoshape.protocol.Result;
import io.twoshape.raft.consensus.RaftMessage;
import io.twoshape.simruntime.MessageFilter;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.workload.AppClient;
import io.twoshape.store.control.ControlMessage;
import io.twoshape.store.state.ShardChange;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RequestScheduleTest extends ScriptedCluster {
  private static final String KEY = findKey(0);

  @Test
  void applicationSeesNoTransitionInEitherDirection() {
    startLoad();
    for (Phase phase : EnumSet.range(Phase.EXPAND, Phase.SITE_CUTOVER)) {
      advanceTo(phase);
      runMillis(100);
      rollBackTo(Phase.BASELINE);
    }
    load.stop();
    runMillis(1000);
    assertThat(listRoutedWrites())
        .hasSizeGreaterThan(100)
        .extracting(Event.Write::outcome)
        .allMatch(
            outcome ->
                outcome instanceof Outcome.Acknowledged
                    || (outcome instanceof Outcome.Refused refused
                        && EnumSet.of(ErrorCode.NOT_FOUND, ErrorCode.VERSION_MISMATCH)
                            .contains(refused.code())));
  }

  @Test
  void successorPatchesNoVersionOlderThanTheAcknowledgedOne() {
    writeRow(createPut(KEY, "status", "old"));
    runMillis(100);
    Result.Written acknowledged = writeRow(createPatch(KEY, "status", "acknowledged"));
    SimNode deposed = waitForLeader(Site.A, 0);
    deposed.losePower();
    network.isolate(deposed.getId());
    SimNode successor = waitForLeader(Site.A, 0);
    MessageFilter acknowledgements = holdMessagesTo(successor, RaftMessage.Frame.PROTOCOL);
    client.probeWrite(
        successor, acknowledged.epoch(), "v1", createPatch(KEY, "notes", "early"), _ -> {});
    runMillis(50);
    assertThat(successor.findReplica(0).state().getPosition()).isLessThan(acknowledged.version());
    acknowledgements.release();
    writeRow(createPatch(KEY, "notes", "late"));
    assertThat(readRow("v1", KEY).columns().get("status")).isEqualTo("acknowledged");
  }

  @Test
  void retryAfterCutoverAndContractGetsItsFirstAnswer() {
    advanceTo(Phase.READ_FLIP);
    Result.Written previous = writeRow(createPut(KEY, "status", "old"));
    MessageFilter replies = dropRepliesToClient();
    CompletableFuture<Result> write = startWrite(client, createPut(KEY, "status", "new"));
    advanceTo(Phase.CONTRACT);
    assertThat(write).isNotDone();
    replies.remove();
    assertThat(awaitResult(write, Result.Written.class))
        .isEqualTo(new Result.Written(previous.version() + 1, previous.epoch(), Site.A));
  }

  @Test
  void delayedAttemptDoesNotApplyAfterAFinalRefusal() {
    writeRow(createPut(KEY, "status", "old"));
    writeRow(createDelete(KEY));
    MessageFilter firstAttempt = holdMessagesTo(waitForLeader(Site.A, 0), ClientMessage.PROTOCOL);
    CompletableFuture<Result> patch = startWrite(client, createPatch(KEY, "status", "refused"));
    assertThat(firstAttempt.getHeld()).hasSize(1);
    firstAttempt.remove();
    assertThat(awaitResult(patch, Result.Refused.class).code()).isEqualTo(ErrorCode.NOT_FOUND);
    awaitResult(
        startWrite(harness.startClient(Site.A), createPut(KEY, "status", "inserted")),
        Result.Written.class);
    firstAttempt.release();
    runMillis(100);
    assertThat(readRow("v1", KEY).columns().get("status")).isEqualTo("inserted");
  }

  @Test
  void retryOfAnEvictedSessionDoesNotApplyAgain() {
    writeRow(createPut(KEY, "status", "old"));
    MessageFilter replies = dropRepliesToClient();
    CompletableFuture<Result> write = startWrite(client, createPut(KEY, "status", "once"));
    AppClient other = harness.startClient(Site.A);
    while (listChanges(0, ShardChange.ExpireSessions.class).size() < 2) {
      runMillis(2);
      other.probeWrite(
          waitForLeader(Site.A, 0),
          getEpoch().number(),
          "v1",
          createPut(KEY, "status", "later"),
          _ -> {});
    }
    replies.remove();
    assertThat(awaitResult(write, Result.Refused.class).code())
        .isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(readRow("v1", KEY).columns().get("status")).isEqualTo("later");
  }

  @Test
  void shardAtTheEarlierEpochServesWhileEveryControlNodeIsDown() {
    advanceTo(Phase.EXPAND);
    long earlier = getEpoch().number();
    MessageFilter orders = holdMessagesTo(waitForLeader(Site.A, 1), ControlMessage.PROTOCOL);
    submitAdvance(Phase.DUAL_SHAPE);
    waitUntil(() -> getShardEpoch(Site.A, 0).number() > earlier);
    cluster.getNodes(NodeInfo.Role.CONTROL).forEach(SimNode::losePower);
    assertThat(writeRow(createPut(findKey(0), "status", "ahead")).epoch()).isEqualTo(earlier + 1);
    assertThat(writeRow(createPut(findKey(1), "status", "behind")).epoch()).isEqualTo(earlier);
    assertThat(readRow("v1", findKey(1)).columns().get("status")).isEqualTo("behind");

    orders.remove();
    waitUntil(() -> getShardEpoch(Site.A, 1).number() > earlier);
  }

  @Test
  void patchLeavesOtherColumnsIdenticalInBothShapesAtBothSites() {
    advanceTo(Phase.READ_FLIP);
    String key = harness.scanTable("v1").getFirst().key();
    List<Row> expectedRows =
        List.of("v1", "v2").stream()
            .map(
                shape -> readRow(shape, key).columns().toBuilder().set("status", "patched").build())
            .toList();
    writeRow(createPatch(key, "status", "patched"));
    for (Phase phase : List.of(Phase.READ_FLIP, Phase.SITE_CUTOVER)) {
      advanceTo(phase);
      assertThat(List.of(readRow("v1", key).columns(), readRow("v2", key).columns()))
          .isEqualTo(expectedRows);
    }
  }

  @Test
  void pageReadBeforeContractIsNotSentWithTheContractEpoch() {
    advanceTo(Phase.SITE_CUTOVER);
    Runnable releaseScans = holdPool(Site.B, EventLoop.Pool.STORAGE);
    List<Result> results = new ArrayList<>();
    network.observe(
        message -> {
          if (message.decodeMessage() instanceof ClientMessage.Reply reply
              && reply.epoch().phase() == Phase.CONTRACT) {
            results.add(reply.result());
          }
        });
    client.scanTable("v1", _ -> {});
    runMillis(100);
    advanceTo(Phase.CONTRACT);
    releaseScans.run();
    runMillis(1000);
    assertThat(results).isNotEmpty().noneMatch(Result.Page.class::isInstance);
  }

  private MessageFilter dropRepliesToClient() {
    return network.drop(message -> message.to() == client.getProcess().getId());
  }
}
