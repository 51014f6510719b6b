package io.twoshape.raft;

import io.twoshape.core.codec.ByteWriter;
import io.twoshape.core.runtime.ChunkSink;
import io.twoshape.core.runtime.ChunkSource;
import io.twoshape.core.runtime.EventLoop;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** A chunk source and a chunk sink over byte arrays, both asynchronous. */
final class MemoryChunks {
  private MemoryChunks() {}

  static final class Source implements ChunkSource {
    private final EventLoop loop;
    private final byte[] content;
    private final int chunkBytes;
    int offset;
    int closeCount;

    Source(EventLoop loop, byte[] content, int chunkBytes) {
      this.loop = loop;
      this.content = content;
      this.chunkBytes = chunkBytes;
    }

    @Override
    public void seek(byte[] cursor) {
      offset = ByteBuffer.wrap(cursor).getInt();
    }

    @Override
    public void readNext(Consumer<Optional<byte[]>> onChunk) {
      byte[] chunk =
          Arrays.copyOfRange(content, offset, Math.min(content.length, offset + chunkBytes));
      offset += chunk.length;
      loop.execute(
          () -> {
            if (closeCount == 0) {
              onChunk.accept(chunk.length == 0 ? Optional.empty() : Optional.of(chunk));
            }
          });
    }

    @Override
    public void close() {
      closeCount++;
    }
  }

  static final class Sink implements ChunkSink {
    private final EventLoop loop;
    private final BiConsumer<byte[], Runnable> onFinish;
    private final ByteWriter content;
    boolean aborted;

    Sink(EventLoop loop, BiConsumer<byte[], Runnable> onFinish) {
      this(loop, new ByteWriter(), onFinish);
    }

    /** Appends to the {@code content} of an earlier sink. */
    Sink(EventLoop loop, ByteWriter content, BiConsumer<byte[], Runnable> onFinish) {
      this.content = content;
      this.loop = loop;
      this.onFinish = onFinish;
    }

    @Override
    public void write(byte[] chunk, Runnable onWritten) {
      content.writeRaw(chunk, 0, chunk.length);
      loop.schedule(
          Duration.ofMillis(1),
          () -> {
            if (!aborted) {
              onWritten.run();
            }
          });
    }

    @Override
    public void finish(Runnable onDurable) {
      onFinish.accept(content.toByteArray(), onDurable);
    }

    @Override
    public void abort() {
      aborted = true;
    }
  }
}
