package io.twoshape.orchestrator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.runtime.ChunkSink;
import io.twoshape.core.runtime.ChunkSource;
import io.twoshape.core.runtime.Network;
import io.twoshape.orchestrator.api.HistoryEntry;
import io.twoshape.orchestrator.log.Change;
import io.twoshape.orchestrator.log.ControlLog;
import io.twoshape.raft.StateMachine;
import java.util.List;
import org.junit.jupiter.api.Test;

class ControlSnapshotTest {
  private final ControlCluster cluster = new ControlCluster(11);

  @Test
  void stateThatExceedsAMessageIsSentInChunks() {
    ControlLog sender = createLog();
    ControlLog receiver = createLog();
    for (int index = 1; index <= 20; index++) {
      var entry =
          new HistoryEntry(
              index, "alice", "p".repeat(900_000), cluster.getEpoch().summarize(), null);
      sender.apply(index, ControlLog.encodeEntry(0, List.of(new Change.Event(entry))));
    }

    StateMachine.Snapshot snapshot = sender.createSnapshot();
    assertThat(snapshot.header().length).isLessThan(Network.MESSAGE_BYTES_MAX);
    copyChunks(snapshot.chunks(), receiver.installSnapshot(new byte[0], snapshot.header()));

    cluster.waitUntil(
        () -> receiver.getState().getHistory().equals(sender.getState().getHistory()));
  }

  private static void copyChunks(ChunkSource source, ChunkSink sink) {
    source.readNext(
        next ->
            next.ifPresentOrElse(
                chunk -> {
                  assertThat(chunk.length).isLessThan(Network.MESSAGE_BYTES_MAX);
                  sink.write(chunk, () -> copyChunks(source, sink));
                },
                () -> sink.finish(() -> {})));
  }

  private ControlLog createLog() {
    ControlCluster.Member member = cluster.getLeader();
    return new ControlLog(
        member.node.getMembership(),
        member.process.getLoop(),
        cluster.world.createDisk(),
        new ControlLog.Listener() {
          @Override
          public void onApplied() {}

          @Override
          public void onLeadershipGained(long term) {}

          @Override
          public void onLeadershipLost() {}
        });
  }
}
