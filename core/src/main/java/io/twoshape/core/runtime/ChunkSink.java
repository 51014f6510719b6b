package io.twoshape.core.runtime;

/**
 * Receives the chunks of a {@link ChunkSource} in order, one call at a time. Callbacks run on the
 * event loop.
 */
public interface ChunkSink {
  void write(byte[] chunk, Runnable onWritten);

  /** Follows the last chunk. The sink cannot be aborted afterwards. */
  void finish(Runnable onDurable);

  /**
   * Ends the transfer; a resumable sink keeps what was written. It may be called while a write is
   * outstanding, whose callback is then dropped.
   */
  void abort();
}
