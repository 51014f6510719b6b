package io.twoshape.raft;

import static io.twoshape.raft.RaftTestCluster.SETTLE_TIME;
import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.runtime.EventLoop;
import io.twoshape.raft.consensus.RaftMessage;
import io.twoshape.simruntime.MessageFilter;
import io.twoshape.simruntime.Traffic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReadIndexTest {
  private final RaftTestCluster cluster = RaftTestCluster.startGroup(3);
  private final HashStateMachine firstLeader = cluster.getReplica(1);

  @Test
  void resumedLeaderConfirmsNoRead() {
    cluster.pauseAndIsolate(1);
    cluster.commitCommands(1);
    cluster.getNode(1).process.resume();

    CompletableFuture<Boolean> read = firstLeader.startRead();
    cluster.world.runFor(SETTLE_TIME);

    assertThat(read).isCompletedWithValue(false);
  }

  @Test
  void delayedReplyConfirmsOnlyItsOwnRound() {
    MessageFilter replies = cluster.network.hold(envelope -> envelope.to() == 1);
    CompletableFuture<Boolean> earlierRead = firstLeader.startRead();
    cluster.world.runFor(Duration.ofMillis(2));
    replies.remove();
    cluster.getNode(1).process.pause();
    cluster.network.drop(envelope -> envelope.to() == 1);
    cluster.commitCommands(1);

    cluster.getNode(1).process.resume();
    CompletableFuture<Boolean> laterRead = firstLeader.startRead();
    cluster.world.runFor(Duration.ofMillis(2));
    replies.release();
    cluster.world.runFor(SETTLE_TIME);

    assertThat(earlierRead).isCompletedWithValue(true);
    assertThat(laterRead).isCompletedWithValue(false);
  }

  @Test
  void newLeaderServesNothingUntilItHasAppliedItsPredecessorsCommands() {
    cluster.commitCommands(1);
    cluster.getNode(1).process.crash();
    HashStateMachine successor = cluster.getReplica(2);
    cluster.runUntil(() -> successor.group.getLeaderId() == 2);
    cluster.getNode(3).process.getLoop().holdPool(EventLoop.Pool.LOG);

    CompletableFuture<Boolean> read = successor.startRead();
    cluster.world.runFor(SETTLE_TIME);
    assertThat(successor.getCommandCount()).isZero();
    assertThat(successor.leading).isFalse();
    assertThat(read).isNotDone();

    cluster.getNode(3).process.getLoop().releasePool(EventLoop.Pool.LOG);
    assertThat(cluster.awaitLeader().getCommandCount()).isEqualTo(1);
    assertThat(read).isCompletedWithValue(true);
  }

  @Test
  void readsShareFramesAndDoNotWaitForFsync() {
    cluster.nodes.forEach(node -> node.process.getLoop().holdPool(EventLoop.Pool.LOG));
    firstLeader.propose(10);
    Traffic traffic = cluster.network.getTraffic(RaftMessage.Frame.PROTOCOL.id());
    long frameCountBefore = traffic.getMessageCount();

    List<CompletableFuture<Boolean>> reads = new ArrayList<>();
    for (int i = 0; i < 1000; i++) {
      reads.add(firstLeader.startRead());
      cluster.world.runFor(Duration.ofNanos(1000));
    }
    cluster.runUntil(reads.getLast()::isDone);

    assertThat(reads).allMatch(read -> read.getNow(false));
    assertThat(traffic.getMessageCount() - frameCountBefore).isLessThan(50);
  }
}
