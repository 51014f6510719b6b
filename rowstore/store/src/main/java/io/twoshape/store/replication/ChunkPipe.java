package io.twoshape.store.replication;

import io.twoshape.core.runtime.ChunkSource;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes the chunks of an arriving copy to its transfer to one follower. */
final class ChunkPipe implements ChunkSource {
  static final int CHUNK_COUNT_MAX = 8;

  private final Queue<Optional<byte[]>> chunks = new ArrayDeque<>();
  private final Runnable onSpaceFreed;
  private @Nullable Consumer<Optional<byte[]>> reader;
  private boolean accepted;
  private boolean closed;

  ChunkPipe(Runnable onSpaceFreed) {
    this.onSpaceFreed = onSpaceFreed;
  }

  /** Adds a chunk, or empty at the end. */
  void addChunk(Optional<byte[]> chunk) {
    if (!closed) {
      chunks.add(chunk);
      deliverChunk();
    }
  }

  boolean isFull() {
    return chunks.size() >= CHUNK_COUNT_MAX;
  }

  /** Returns whether the follower has accepted the transfer. */
  boolean isAccepted() {
    return accepted;
  }

  @Override
  public void readNext(Consumer<Optional<byte[]>> onChunk) {
    accepted = true;
    reader = onChunk;
    deliverChunk();
    onSpaceFreed.run();
  }

  @Override
  public boolean isForwarding() {
    return true;
  }

  @Override
  public void close() {
    closed = true;
    chunks.clear();
    onSpaceFreed.run();
  }

  private void deliverChunk() {
    Consumer<Optional<byte[]>> waiting = reader;
    if (waiting != null && !chunks.isEmpty()) {
      reader = null;
      waiting.accept(chunks.remove());
    }
  }
}
