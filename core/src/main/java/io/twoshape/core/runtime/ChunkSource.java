package io.twoshape.core.runtime;

import java.util.Optional;
import java.util.function.Consumer;

/** Bulk data, read as opaque chunks of up to about 1 MiB. Callbacks run on the event loop. */
public interface ChunkSource {
  /** Leaves out what the receiver has stored, up to its {@code cursor}. It precedes every read. */
  default void seek(byte[] cursor) {}

  /** Delivers the next chunk, or empty at the end. One read is outstanding at a time. */
  void readNext(Consumer<Optional<byte[]>> onChunk);

  /** Returns whether a read allocates nothing, and instead waits for another transfer's chunk. */
  default boolean isForwarding() {
    return false;
  }

  /** Returns whether the source repeats later writes itself, and so needs no retained log yet. */
  default boolean isTrackingWrites() {
    return false;
  }

  /**
   * Releases the snapshot. It may be called while a read is outstanding, whose callback is then
   * dropped.
   */
  void close();
}
