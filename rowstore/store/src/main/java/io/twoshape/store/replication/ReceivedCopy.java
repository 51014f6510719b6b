package io.twoshape.store.replication;

import io.twoshape.core.codec.Codec;
import io.twoshape.core.codec.Codecs;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.runtime.ChunkSink;
import io.twoshape.raft.FileTransfer;
import io.twoshape.store.shard.EpochSource;
import io.twoshape.store.state.ShardImage;
import io.twoshape.store.state.ShardState;
import io.twoshape.store.state.Timelines;
import io.twoshape.store.storage.CopyBase;
import io.twoshape.store.storage.CopyCursor;
import io.twoshape.store.storage.CopyImport;
import io.twoshape.store.storage.CopyKind;
import io.twoshape.store.storage.ShardCopies;
import org.jspecify.annotations.Nullable;

/**
 * The site copy that a standby replica is receiving or has received, as leader or as follower. It
 * outlives a term and a restart.
 */
public final class ReceivedCopy {
  private static final Codec<ShardImage> IMAGE_CODEC =
      Codec.addEscapedVersion(Codecs.derive(ShardImage.class), ShardImage.FORMAT_VERSION);

  private final ShardState state;
  private final EpochSource epochs;
  private final ShardCopies copies;
  private @Nullable ShardImage decodedImage;
  private Runnable listener = () -> {};

  public ReceivedCopy(ShardState state, EpochSource epochs) {
    this.state = state;
    this.epochs = epochs;
    this.copies = state.getStorage().getCopies();
  }

  public static CopyBase createBase(ShardImage image) {
    return image.toCopyBase(IMAGE_CODEC.encode(image));
  }

  /** Accepts the copy at {@code image} from the standby's leader, or returns null. */
  public FileTransfer.@Nullable Acceptance acceptRelay(
      ShardImage image, boolean trackingWrites, CopyHeader.Relay relay) {
    if (trackingWrites) {
      deleteThrough(image.position());
    }
    deleteIfAbandoned(relay.primaryTimelines());
    CopyImport current = findImportAt(image);
    CopyCursor cursor = current == null ? CopyCursor.START : current.getCursor();
    return isReceiving() || cursor.isBefore(relay.start())
        ? null
        : createAcceptance(openSink(image, relay.leaderPosition()), image, cursor);
  }

  /** Deletes the copy if the replica's state includes it, or if no primary will complete it. */
  public void deleteIfObsolete() {
    CopyImport current = findImport();
    if (current == null) {
      decodedImage = null;
      return;
    }
    Epoch latest = epochs.getAnnouncedEpoch();
    boolean detached =
        latest.number() > current.getBase().epoch().number() && !latest.replicating();
    if (state.getPosition() >= current.getBase().position()
        || (detached && !current.isComplete())) {
      deleteThrough(Long.MAX_VALUE);
    }
  }

  /** Deletes a copy that began at or before {@code position}, unless it is being received. */
  public void deleteThrough(long position) {
    CopyImport current = findImport();
    if (current != null && !current.isReceiving() && current.getBase().position() <= position) {
      copies.deleteImport(CopyKind.SITE_COPY);
    }
  }

  /** Deletes a copy with rows that a restore of the primary has discarded. */
  void deleteIfAbandoned(@Nullable Timelines primaryTimelines) {
    CopyImport current = findImport();
    if (current != null
        && primaryTimelines != null
        && primaryTimelines.contradicts(current.getNewestChange())) {
      deleteThrough(Long.MAX_VALUE);
    }
  }

  static FileTransfer.Acceptance createAcceptance(
      ChunkSink sink, ShardImage image, CopyCursor cursor) {
    var reply = new CopyHeader.Reply(image.position(), CopyCursor.CODEC.encode(cursor));
    return new FileTransfer.Acceptance(sink, CopyHeader.Reply.CODEC.encode(reply));
  }

  /** Continues the copy at the position of {@code image}, or replaces another with it. */
  ChunkSink openSink(ShardImage image, long leaderPosition) {
    if (findImportAt(image) == null) {
      copies.beginImport(CopyKind.SITE_COPY, createBase(image));
      decodedImage = image;
    }
    return copies.stageSiteCopy(leaderPosition, () -> listener.run());
  }

  @Nullable CopyImport findImport() {
    return copies.findImport(CopyKind.SITE_COPY);
  }

  boolean isReceiving() {
    CopyImport current = findImport();
    return current != null && current.isReceiving();
  }

  /** Returns the state at which the copy began. */
  @Nullable ShardImage findImage() {
    CopyImport current = findImport();
    if (current == null) {
      return null;
    }
    if (decodedImage == null || decodedImage.position() != current.getBase().position()) {
      decodedImage = IMAGE_CODEC.decode(current.getBase().metadata());
    }
    return decodedImage;
  }

  /** As {@link #findImage}, if the copy is complete. */
  @Nullable ShardImage findStagedImage() {
    CopyImport current = findImport();
    return current != null && current.isComplete() ? findImage() : null;
  }

  void setListener(Runnable onStaged) {
    listener = onStaged;
  }

  private @Nullable CopyImport findImportAt(ShardImage image) {
    ShardImage current = findImage();
    return current != null && current.position() == image.position() && image.continuesFrom(current)
        ? findImport()
        : null;
  }
}
