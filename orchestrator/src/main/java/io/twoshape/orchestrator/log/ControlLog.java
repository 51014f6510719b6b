package io.twoshape.orchestrator.log;

import io.twoshape.core.cluster.ClusterMembership;
import io.twoshape.core.codec.Codec;
import io.twoshape.core.codec.Codecs;
import io.twoshape.core.codec.MalformedDataException;
import io.twoshape.core.runtime.ChunkSink;
import io.twoshape.core.runtime.ChunkSource;
import io.twoshape.core.runtime.Disk;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.VersionedFile;
import io.twoshape.raft.StateMachine;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state machine of the control group, and of a decider. The state is small, so a checkpoint is
 * one file.
 */
public final class ControlLog implements StateMachine {
  private static final int FORMAT_VERSION = 5;
  private static final int CHUNK_BYTES_MAX = 256 << 10;
  private static final String CHECKPOINT_FILE = "control-state";
  private static final Logger LOG = LoggerFactory.getLogger(ControlLog.class);

  record Entry(long expectedEpoch, List<Change> changes) {}

  record Checkpoint(byte[] raftMetadata, byte[] state) {}

  private static final Codec<Entry> ENTRY_CODEC =
      Codec.addVersion(
          Codecs.derive(Entry.class),
          1,
          FORMAT_VERSION,
          version ->
              new MalformedDataException(
                  "the control log has format version "
                      + version
                      + ", expected at most "
                      + FORMAT_VERSION));
  private static final Codec<Checkpoint> CHECKPOINT_CODEC = Codecs.derive(Checkpoint.class);

  /** Observes the log. */
  public interface Listener {
    /** Follows each entry, also one that lost its compare-and-set, and each installed snapshot. */
    void onApplied();

    void onLeadershipGained(long term);

    void onLeadershipLost();
  }

  private final String fileName;
  private final EventLoop loop;
  private final VersionedFile<Checkpoint> checkpointFile;
  private final Listener listener;
  private ControlState state;
  private byte @Nullable [] initialMetadata;

  public ControlLog(
      ClusterMembership initialMembership, EventLoop loop, Disk disk, Listener listener) {
    this(CHECKPOINT_FILE, initialMembership, loop, disk, listener);
  }

  public ControlLog(
      String fileName,
      ClusterMembership initialMembership,
      EventLoop loop,
      Disk disk,
      Listener listener) {
    this.fileName = fileName;
    this.loop = loop;
    checkpointFile = new VersionedFile<>(disk, fileName, 1, FORMAT_VERSION, CHECKPOINT_CODEC);
    this.listener = listener;
    state = new ControlState(initialMembership);
    if (disk.exists(fileName)) {
      // A process crash may have left the file's rename unsynced, and the log is truncated up to
      // it.
      disk.syncDirectory();
      loadCheckpoint();
    }
  }

  /** Encodes changes that apply together, and only if the epoch is still {@code expectedEpoch}. */
  public static byte[] encodeEntry(long expectedEpoch, List<Change> changes) {
    return ENTRY_CODEC.encode(new Entry(expectedEpoch, changes));
  }

  /**
   * Returns the committed state. A snapshot replaces the instance, which never happens on a leader.
   */
  public ControlState getState() {
    return state;
  }

  /** Returns the state that applying {@code commands} would give. It changes nothing. */
  public ControlState computeStateAfter(List<byte[]> commands) {
    ControlState copy = new ControlState(state.getMembership());
    state.exportChanges().forEach(copy::applyChange);
    commands.forEach(command -> applyEntry(copy, command));
    return copy;
  }

  /** Call it once the group is closed. */
  public void deleteCheckpoint(Runnable onDeleted) {
    Disk disk = checkpointFile.disk();
    loop.offload(
        EventLoop.Pool.STORAGE,
        () -> {
          if (disk.exists(fileName)) {
            disk.delete(fileName);
            disk.syncDirectory();
          }
          return onDeleted;
        },
        Runnable::run);
  }

  @Override
  public byte @Nullable [] loadRaftMetadata() {
    return initialMetadata;
  }

  @Override
  public void apply(long index, byte[] command) {
    applyEntry(state, command);
    listener.onApplied();
  }

  @Override
  public void onLeadershipGained(long term) {
    listener.onLeadershipGained(term);
  }

  @Override
  public void onLeadershipLost() {
    listener.onLeadershipLost();
  }

  @Override
  public void checkpoint(byte[] raftMetadata, Runnable onDurable) {
    writeCheckpoint(raftMetadata, encodeState(), onDurable);
  }

  @Override
  public Snapshot createSnapshot() {
    ByteBuffer encoded = ByteBuffer.wrap(encodeState());
    return new Snapshot(
        new byte[0],
        new ChunkSource() {
          private boolean closed;

          @Override
          public void readNext(Consumer<Optional<byte[]>> onChunk) {
            loop.execute(
                () -> {
                  if (!closed) {
                    byte[] chunk = new byte[Math.min(CHUNK_BYTES_MAX, encoded.remaining())];
                    encoded.get(chunk);
                    onChunk.accept(chunk.length == 0 ? Optional.empty() : Optional.of(chunk));
                  }
                });
          }

          @Override
          public void close() {
            closed = true;
          }
        });
  }

  @Override
  public ChunkSink installSnapshot(byte[] raftMetadata, byte[] header) {
    ByteArrayOutputStream received = new ByteArrayOutputStream();
    return new ChunkSink() {
      @Override
      public void write(byte[] chunk, Runnable onWritten) {
        received.writeBytes(chunk);
        loop.execute(onWritten);
      }

      @Override
      public void finish(Runnable onDurable) {
        byte[] encoded = received.toByteArray();
        writeCheckpoint(
            raftMetadata,
            encoded,
            () -> {
              restoreState(encoded);
              listener.onApplied();
              onDurable.run();
            });
      }

      @Override
      public void abort() {}
    };
  }

  private static void applyEntry(ControlState state, byte[] command) {
    Entry entry = ENTRY_CODEC.decode(command);
    if (isCurrentEpoch(state, entry.expectedEpoch())) {
      entry.changes().forEach(state::applyChange);
    }
  }

  /** The compare-and-set that lets exactly one of a seal's handover and abort win. */
  private static boolean isCurrentEpoch(ControlState state, long expectedEpoch) {
    return expectedEpoch == state.getEpoch().number();
  }

  private byte[] encodeState() {
    return encodeEntry(0, state.exportChanges());
  }

  private void restoreState(byte[] encoded) {
    state = new ControlState(state.getMembership());
    ENTRY_CODEC.decode(encoded).changes().forEach(state::applyChange);
  }

  private void writeCheckpoint(byte[] raftMetadata, byte[] encodedState, Runnable onDurable) {

    loop.offload(
        EventLoop.Pool.STORAGE,
        () -> {
          checkpointFile.write(new Checkpoint(raftMetadata, encodedState));
          return onDurable;
        },
        Runnable::run);
  }

  private void loadCheckpoint() {
    Checkpoint checkpoint = checkpointFile.read();
    if (checkpoint == null) {
      LOG.warn("{} is corrupt, and will be restored from the other control nodes", fileName);
      return;
    }
    restoreState(checkpoint.state());
    initialMetadata = checkpoint.raftMetadata();
  }
}
