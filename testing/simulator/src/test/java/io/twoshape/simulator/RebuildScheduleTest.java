package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.protocol.Result;
import io.twoshape.simruntime.Envelope;
import io.twoshape.simruntime.MessageFilter;
import io.twoshape.simulator.cluster.Group;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.workload.AppClient;
import io.twoshape.store.maintenance.MaintenanceMessage;
import io.twoshape.store.state.ShardChange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Rebuilds a wiped replica of shard 0 over a slow transfer, and counts the bytes that it is sent.
 */
class RebuildScheduleTest extends LargeShardCluster {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  private SimNode wiped;
  private long bytesPerSecond;
  private long sentBytes;

  @BeforeEach
  void startLightLoad() {
    wiped = getStoreNodes(Site.A).getLast();
    network.observe(this::countSentBytes);
    load.addClient(harness.startClient(Site.A), Duration.ofMillis(400));
  }

  @Test
  void transferOfTenMinutesSurvivesFaultsAtBothEnds() {
    long startNanos = world.nanoTime();
    wipeNode(Duration.ofMinutes(10));

    runUntilSent(0.2);
    wiped.getProcess().pause();
    changeRowsAndRun(8000);
    wiped.getProcess().resume();
    runUntilSent(0.4);
    restartNode(wiped);
    runUntilSent(0.6);
    restartSender();
    runUntilSent(0.8);
    wiped.losePower();
    restartSender();
    cluster.restartNode(wiped);

    assertThat(finishRebuild()).isLessThan(1.3);
    assertThat(Duration.ofNanos(world.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofMinutes(10));
  }

  @Test
  void receiverThatWasPausedAcceptsTheNextOfferAtOnce() {
    wipeNode(Duration.ofSeconds(60));
    runUntilSent(0.2);
    wiped.getProcess().pause();
    changeRowsAndRun(8000);
    limitRate(0);

    wiped.getProcess().resume();
    runMillis(3000);

    assertThat(isRebuilt()).isTrue();
  }

  @Test
  void transferThatBeganInABackfillContinuesAfterIt() {
    startSlowBackfill();
    wipeNode(Duration.ofSeconds(20));
    runUntilSent(0.8);
    assertThat(getTable(waitForLeader(Site.A, 0)).hasRewriteCursor()).isTrue();
    wiped.losePower();
    harness.runCommand(new Command.Throttle(0));
    pollUntil(() -> !getTable(cluster.findLeader(new Group(Site.A, 0))).hasPendingRewrite());
    cluster.restartNode(wiped);

    assertThat(finishRebuild()).isLessThan(1.5);
  }

  @Test
  void backfillThatBeginsDuringATransferRestartsItOnlyOnce() {
    advanceTo(Phase.DUAL_SHAPE);
    pollUntil(() -> getStatus().lagMillis() == 0);
    wipeNode(Duration.ofSeconds(20));
    runUntilSent(0.5);

    wiped.losePower();
    advanceTo(Phase.BACKFILL);
    SimNode leader = waitForLeader(Site.A, 0);
    waitUntil(() -> leader.findReplica(0).state().getRewritePosition() > 0);
    cluster.restartNode(wiped);
    for (double shardFraction : List.of(0.9, 1.2, 1.4)) {
      runUntilSent(shardFraction);
      restartSender();
    }

    assertThat(finishRebuild()).isBetween(1.5, 2.0);
  }

  @Test
  void replicaIsNotVerifiedAtAMarkBeforeItsNewestRows() {
    advanceTo(Phase.READ_FLIP);
    wipeNode(Duration.ofSeconds(20));
    runUntilSent(0.5);
    wiped.losePower();
    int resultCount = listChanges(0, ShardChange.FinishVerification.class).size();
    harness.runCommand(new Command.Verify());
    pollUntil(() -> listChanges(0, ShardChange.FinishVerification.class).size() > resultCount);
    cluster.restartNode(wiped);
    harness.submitCommand(new Command.Verify());
    runMillis(1000);
    long markPosition = waitForLeader(Site.A, 0).findReplica(0).state().getPosition();
    restartNode(wiped);
    List<Long> digestPositions = new ArrayList<>();
    network.observe(
        message -> {
          if (message.from() == wiped.getId()
              && message.decodeMessage() instanceof MaintenanceMessage.Progress progress
              && progress.shard() == 0
              && progress.digest() != null) {
            digestPositions.add(progress.digest().position());
          }
        });

    finishRebuild();
    waitUntil(() -> !digestPositions.isEmpty());
    assertThat(digestPositions).allMatch(position -> position > markPosition);
  }

  @Test
  void purgeDeletesATransferThatNoLeaderContinues() {
    advanceTo(Phase.SITE_CUTOVER);
    wipeNode(Duration.ofSeconds(20));
    runUntilSent(0.5);
    wiped.losePower();
    MessageFilter transfers = network.drop(this::isTransferToWipedNode);
    harness.finishMigrations(1);
    assertThat(wiped.getStores().countFiles(0)).isPositive();

    cluster.restartNode(wiped);
    runMillis(3000);
    long fileCount = wiped.getStores().countFiles(0);
    transfers.remove();
    limitRate(0);
    assertThat(fileCount).isZero();
  }

  @Test
  void transferEndsAlthoughItsUpdatesExceedTheRetainedLog() {
    wipeNode(Duration.ofSeconds(8));
    runMillis(1000);

    AppClient writer = harness.startClient(Site.A);
    // 4 MB per attempt, all to one row, against a budget of 1 MiB.
    for (int writeCount = 0; writeCount < 240 && !isRebuilt(); writeCount++) {
      awaitResult(
          startWrite(writer, createPut(findKey(0), "notes", "x".repeat(50_000))),
          Result.Written.class);
      runMillis(100);
    }
    boolean rebuilt = isRebuilt();
    finishRebuild();

    assertThat(rebuilt).as("rebuilt under updates").isTrue();
  }

  @Test
  void snapshotDuringABackfillKeepsAtMostTwoGenerationsOnDisk() {
    sendHalfASnapshotDuringABackfill();
    List<String> generations = wiped.getStores().listNames();
    finishRebuild();

    assertThat(generations)
        .filteredOn(name -> name.startsWith("shard-0-"))
        .as("generations on disk")
        .hasSizeLessThanOrEqualTo(2);
  }

  @Test
  void replicaThatDiscardedItsRowsNeedsASnapshotAfterARestart() {
    sendHalfASnapshotDuringABackfill();

    restartNode(wiped);
    waitUntil(() -> wiped.findReplica(0) != null);
    assertThat(wiped.findReplica(0).state().isReadable()).isFalse();
    restartSender();

    finishRebuild();
    assertThat(wiped.findReplica(0).state().isReadable()).isTrue();
  }

  private void sendHalfASnapshotDuringABackfill() {
    startSlowBackfill();
    waitUntil(() -> getTable(wiped).hasRewriteCursor());
    network.isolate(wiped.getId());
    AppClient writer = harness.startClient(Site.A);
    for (int writeCount = 0; writeCount < 60; writeCount++) {
      awaitResult(
          startWrite(writer, createPut(findKey(0), "notes", "x".repeat(50_000))),
          Result.Written.class);
      runMillis(100);
    }
    limitRate(SHARD_BYTES / 5);
    network.heal();
    runUntilSent(0.5);
  }

  private void wipeNode(Duration transferDuration) {
    limitRate(SHARD_BYTES / transferDuration.toSeconds());
    wiped.replaceDisk(world.createDisk());
    cluster.restartNode(wiped);
    sentBytes = 0;
  }

  private void limitRate(long newBytesPerSecond) {
    bytesPerSecond = newBytesPerSecond;
    for (SimNode node : getStoreNodes(Site.A)) {
      if (node.findReplica(0) != null) {
        node.getRaftHost().getFileTransfer().limitRate(bytesPerSecond);
      }
    }
  }

  private void restartSender() {
    changeRowsAndRun(0);
    SimNode sender = waitForLeader(Site.A, 0);
    sender.losePower();
    runMillis(600);
    cluster.restartNode(sender);
    waitUntil(() -> sender.findReplica(0) != null);
    limitRate(bytesPerSecond);
  }

  private void runUntilSent(double shardFraction) {
    world.runUntil(() -> sentBytes > SHARD_BYTES * shardFraction, TIMEOUT);
    assertThat(isRebuilt()).isFalse();
  }

  /** Returns how many times the shard was sent. */
  private double finishRebuild() {
    for (long seconds = 0; !isRebuilt(); seconds++) {
      assertThat(seconds).isLessThan(TIMEOUT.toSeconds());
      runMillis(1000);
    }
    limitRate(0);
    return (double) sentBytes / SHARD_BYTES;
  }

  private boolean isRebuilt() {
    return waitForLeader(Site.A, 0)
        .findReplica(0)
        .group()
        .getStatus()
        .healthyMembers()
        .contains(wiped.getId());
  }

  private void countSentBytes(Envelope message) {
    if (isTransferToWipedNode(message) && message.bytes().length > POLL_BYTES_MAX) {
      sentBytes += message.bytes().length;
    }
  }

  private boolean isTransferToWipedNode(Envelope message) {
    return message.protocol().id() == FILE_TRANSFER_PROTOCOL_ID && message.to() == wiped.getId();
  }
}
