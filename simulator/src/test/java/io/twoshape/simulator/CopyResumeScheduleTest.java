package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.ClusterMap;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.row.Bytes;
import io.twoshape.core.row.Mutation;
import io.twoshape.orchestrator.api.Status;
import io.twoshape.rpc.message.Result;
import io.twoshape.simruntime.Envelope;
import io.twoshape.simruntime.MessageFilter;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.workload.AppClient;
import io.twoshape.store.state.Change;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Interrupts the site copy of shard 0, and counts the bytes that cross the link. */
class CopyResumeScheduleTest extends ScriptedCluster {
  private static final int FILE_TRANSFER_PROTOCOL_ID = 3;
  private static final int POLL_BYTES_MAX = 20;
  private static final int VALUE_BYTES = 600;
  private static final List<String> KEYS =
      IntStream.iterate(10_000, index -> index + 1)
          .mapToObj(index -> "large" + index)
          .filter(key -> ClusterMap.computeShard(key, SETTINGS.shardCount()) == 0)
          .limit(600)
          .toList();
  private static final long SHARD_BYTES = (long) KEYS.size() * VALUE_BYTES;

  enum Fault {
    SHORT_LINK_CUT,
    LONG_LINK_CUT,
    PRIMARY_LEADER_PAUSE,
    PRIMARY_LEADER_RESTART,
    STANDBY_LEADER_PAUSE,
    STANDBY_LEADER_RESTART,
    STANDBY_FOLLOWER_RESTART
  }

  private long linkBytes;
  private int changedKeyCount;

  @BeforeEach
  void startCopy() {
    KEYS.forEach(key -> writeRow(createRandomPut(key)));
    network.observe(this::countLinkBytes);
    startLoad();
    advanceTo(Phase.EXPAND);
  }

  @ParameterizedTest
  @EnumSource
  void copyContinuesAfter(Fault fault) {
    waitUntil(() -> linkBytes > SHARD_BYTES * 0.8);

    injectFault(fault);

    assertThat(finishCopy()).isLessThan(1.5);
  }

  @Test
  void copyContinuesAfterASeriesOfFaultsAtBothSites() {
    List<Fault> faults =
        List.of(
            Fault.STANDBY_LEADER_PAUSE,
            Fault.LONG_LINK_CUT,
            Fault.PRIMARY_LEADER_PAUSE,
            Fault.STANDBY_LEADER_RESTART);
    for (Fault fault : faults) {
      long startBytes = linkBytes;
      waitUntil(() -> linkBytes > startBytes + SHARD_BYTES / 5);
      injectFault(fault);
    }

    assertThat(finishCopy()).isLessThan(1.8);
  }

  /** These faults overlap each other's recovery, so the copy may start again. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void randomFaultsLeaveEqualRowsAtBothSites(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    for (int count = 0; count < 8; count++) {
      long faultBytes = linkBytes + random.nextLong(SHARD_BYTES / 4);
      waitUntil(() -> linkBytes >= faultBytes || getShardEpoch(Site.B, 0).number() > 0);
      injectFault(Fault.values()[random.nextInt(Fault.values().length)]);
    }

    finishCopy();
  }

  @Test
  void copyStartsAgainIfABackfillHasBegunSinceItsPosition() {
    waitUntil(() -> linkBytes > SHARD_BYTES * 0.8);
    SimNode leader = waitForLeader(Site.A, 0);
    MessageFilter chunks = network.drop(this::isLinkTransfer);
    advanceTo(Phase.BACKFILL);
    runMillis(6000);
    waitUntil(() -> !getTable(leader).hasPendingRewrite());
    chunks.remove();

    waitUntil(() -> getShardEpoch(Site.B, 0).number() > 0);
    assertThat(waitForLeader(Site.B, 0).findReplica(0).state().getRewritePosition()).isPositive();
    assertThat(finishCopy()).isGreaterThan(1.8);
  }

  @Test
  void interruptedCopyIsDeletedAfterARollback() {
    waitUntil(() -> linkBytes > SHARD_BYTES / 2);
    assertThat(listStandbyGenerations()).isNotEmpty();

    rollBackTo(Phase.BASELINE);
    runMillis(3000);

    assertThat(listStandbyGenerations()).isEmpty();
  }

  private void injectFault(Fault fault) {
    switch (fault) {
      case SHORT_LINK_CUT -> cutLink(2000);
      case LONG_LINK_CUT -> cutLink(8000);
      case PRIMARY_LEADER_PAUSE -> pauseNode(waitForLeader(Site.A, 0));
      case PRIMARY_LEADER_RESTART -> restartNode(waitForLeader(Site.A, 0));
      case STANDBY_LEADER_PAUSE -> pauseNode(waitForLeader(Site.B, 0));
      case STANDBY_LEADER_RESTART -> restartNode(waitForLeader(Site.B, 0));
      case STANDBY_FOLLOWER_RESTART -> {
        SimNode leader = waitForLeader(Site.B, 0);
        restartNode(
            getStoreNodes(Site.B).stream()
                .filter(node -> !node.equals(leader))
                .findFirst()
                .orElseThrow());
      }
    }
  }

  private void cutLink(long millis) {
    network.setSiteLinkCut(true);
    changeRowsAndRun(millis);
    network.heal();
  }

  private void pauseNode(SimNode node) {
    node.getProcess().pause();
    changeRowsAndRun(600);
    node.getProcess().resume();
  }

  private void restartNode(SimNode node) {
    node.findReplica(0).group().requestCheckpoint();
    runMillis(50);
    node.losePower();
    changeRowsAndRun(600);
    cluster.restartNode(node);
  }

  /** Changes and deletes rows on both sides of the copy's cursor. */
  private void changeRowsAndRun(long millis) {
    // The load evicts the session of an idle client.
    AppClient writer = harness.startClient(Site.A);
    for (int index = changedKeyCount; index < KEYS.size(); index += 100) {
      awaitResult(startWrite(writer, createRandomPut(KEYS.get(index))), Result.Written.class);
      awaitResult(startWrite(writer, createDelete(KEYS.get(index + 1))), Result.Written.class);
    }
    changedKeyCount += 2;
    runMillis(millis);
  }

  /** Requires equal rows at both sites, and returns how many times the shard crossed the link. */
  private double finishCopy() {
    pollUntil(() -> getStatus().work().copy().state() == Status.Progress.State.DONE);
    advanceTo(Phase.SITE_CUTOVER);
    assertThat(listChanges(0, Change.FinishVerification.class))
        .isNotEmpty()
        .allMatch(finish -> finish.result().mismatch().isEmpty());
    return (double) linkBytes / SHARD_BYTES;
  }

  private List<String> listStandbyGenerations() {
    return getStoreNodes(Site.B).stream()
        .flatMap(node -> node.getStores().listNames().stream())
        .filter(name -> name.startsWith("shard-0-"))
        .toList();
  }

  // Random bytes do not compress.
  private Mutation createRandomPut(String key) {
    byte[] value = new byte[VALUE_BYTES];
    world.getRandom().nextBytes(value);
    return createPut(key, "label", Bytes.copyOf(value));
  }

  private void countLinkBytes(Envelope message) {
    if (isLinkTransfer(message) && message.bytes().length > POLL_BYTES_MAX) {
      linkBytes += message.bytes().length;
    }
  }

  private boolean isLinkTransfer(Envelope message) {
    return message.protocol().id() == FILE_TRANSFER_PROTOCOL_ID
        && getStoreNodes(Site.A).stream().anyMatch(node -> node.getId() == message.from())
        && getStoreNodes(Site.B).stream().anyMatch(node -> node.getId() == message.to());
  }
}
