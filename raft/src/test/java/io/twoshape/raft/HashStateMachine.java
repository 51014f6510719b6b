package io.twoshape.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.twoshape.core.codec.ByteReader;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.core.codec.Codec;
import io.twoshape.core.codec.Codecs;
import io.twoshape.core.runtime.ChunkSink;
import io.twoshape.core.runtime.Disk;
import io.twoshape.core.runtime.EventLoop;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** Hashes its commands, and checks the contract of {@link StateMachine} on every call. */
final class HashStateMachine implements StateMachine {
  private static final Codec<Checkpoint> CHECKPOINT_CODEC = Codecs.derive(Checkpoint.class);
  private static final Codec<State> STATE_CODEC = Codecs.derive(State.class);

  private final TestNode node;
  private final GroupHistory history;
  private final String fileName;
  private final Queue<byte[]> proposals = new ArrayDeque<>();
  private State state = new State(0, 0);
  private boolean persisting;
  private ReceivedSnapshot received;
  boolean installing;
  RaftGroup group;
  boolean leading;
  boolean refuseNextCommand;
  boolean awaitingSnapshot;
  int begunSnapshotCount;
  int installedSnapshotCount;
  int checkpointCount;

  record State(int commandCount, long hash) {}

  record ReceivedSnapshot(byte[] raftMetadata, State state, ByteWriter content) {}

  record Checkpoint(byte[] raftMetadata, State state) {}

  HashStateMachine(TestNode node, int groupId, GroupHistory history) {
    this.node = node;
    this.history = history;
    fileName = "state-" + groupId;
  }

  int getNodeId() {
    return node.id;
  }

  int getCommandCount() {
    return state.commandCount();
  }

  void propose(int length) {
    byte[] command = new byte[length];
    node.process.getLoop().getRandom().nextBytes(command);
    proposals.add(command);
    group.propose(command);
  }

  /** Starts a read, which fails the test if it is confirmed and stale. */
  CompletableFuture<Boolean> startRead() {
    int committedCount = history.getCommandCount();
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    group.confirmRead(
        confirmed -> {
          if (confirmed && getCommandCount() < committedCount) {
            fail(
                "LinearizableRead: node %d has %d of %d commands",
                node.id, getCommandCount(), committedCount);
          }
          result.complete(confirmed);
        });
    return result;
  }

  void deleteState() {
    node.disk.replaceFile(fileName, new byte[0]);
  }

  @Override
  public byte[] loadRaftMetadata() {
    try (Disk.File file = node.disk.open(fileName)) {
      if (file.size() == 0) {
        return null;
      }
      Checkpoint checkpoint = CHECKPOINT_CODEC.decode(file.read(0, (int) file.size()));
      state = checkpoint.state();
      return checkpoint.raftMetadata();
    }
  }

  @Override
  public void apply(long index, byte[] command) {
    if (installing || awaitingSnapshot) {
      fail("node %d applied index %d before its snapshot was installed", node.id, index);
    }
    if (refuseNextCommand) {
      refuseNextCommand = false;
      awaitingSnapshot = true;
      group.requireSnapshot();
      return;
    }
    if (leading && !Arrays.equals(command, proposals.poll())) {
      fail("leader %d applied index %d, which is not its next proposal", node.id, index);
    }
    setState(
        new State(
            getCommandCount() + 1,
            (state.hash() * 31 + index) * 1_000_003 + Arrays.hashCode(command)));
  }

  @Override
  public void onLeadershipGained(long term) {
    assertThat(leading).isFalse();
    leading = true;
    history.recordLeader(term, node.id);
  }

  @Override
  public void onLeadershipLost() {
    assertThat(leading).isTrue();
    leading = false;
    proposals.clear();
  }

  @Override
  public void checkpoint(byte[] raftMetadata, Runnable onDurable) {
    assertThat(installing).isFalse();
    checkpointCount++;
    persist(new Checkpoint(raftMetadata, state), onDurable);
  }

  @Override
  public Snapshot createSnapshot() {
    assertThat(installing || awaitingSnapshot).isFalse();
    byte[] encoded = STATE_CODEC.encode(state);
    byte[] header = Arrays.copyOf(encoded, encoded.length + history.snapshotHeaderPaddingBytes);
    history.offeredHeaderBytes += header.length;
    return new Snapshot(
        header, new MemoryChunks.Source(node.process.getLoop(), history.snapshotContent, 4));
  }

  @Override
  public PartialSnapshot findPartialSnapshot(byte[] header) {
    return received == null
        ? null
        : new PartialSnapshot(
            received.raftMetadata,
            ByteBuffer.allocate(Integer.BYTES).putInt(received.content.size()).array());
  }

  @Override
  public ChunkSink installSnapshot(byte[] raftMetadata, byte[] header) {
    if (received == null || !Arrays.equals(received.raftMetadata, raftMetadata)) {
      State offered = STATE_CODEC.read(new ByteReader(header));
      received = new ReceivedSnapshot(raftMetadata, offered, new ByteWriter());
      begunSnapshotCount++;
    }
    State installed = received.state;
    return new MemoryChunks.Sink(
        node.process.getLoop(),
        received.content,
        (content, onDurable) -> {
          assertThat(content).isEqualTo(history.snapshotContent);
          received = null;
          installing = true;
          persist(
              new Checkpoint(raftMetadata, installed),
              () -> {
                assertThat(installed.commandCount())
                    .isGreaterThanOrEqualTo(getCommandCount() + (awaitingSnapshot ? 1 : 0));
                installing = false;
                awaitingSnapshot = false;
                installedSnapshotCount++;
                setState(installed);
                onDurable.run();
              });
        });
  }

  private void setState(State newState) {
    state = newState;
    history.recordState(node.id, state.commandCount(), state.hash());
  }

  private void persist(Checkpoint checkpoint, Runnable onDurable) {
    assertThat(persisting).as("another checkpoint is running").isFalse();
    persisting = true;
    node.process
        .getLoop()
        .offload(
            EventLoop.Pool.STORAGE,
            () -> {
              node.disk.replaceFile(fileName, CHECKPOINT_CODEC.encode(checkpoint));
              return checkpoint;
            },
            _ -> {
              persisting = false;
              onDurable.run();
            });
  }
}
