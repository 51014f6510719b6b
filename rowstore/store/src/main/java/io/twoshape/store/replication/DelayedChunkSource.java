package io.twoshape.store.replication;

import io.twoshape.core.runtime.ChunkSource;
import io.twoshape.core.runtime.EventLoop;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** Delivers each chunk of another source after a delay that depends on its size. */
final class DelayedChunkSource implements ChunkSource {
  private final ChunkSource source;
  private final EventLoop loop;
  private final IntFunction<Duration> delayByByteCount;
  private EventLoop.Timer timer = () -> {};

  DelayedChunkSource(ChunkSource source, EventLoop loop, IntFunction<Duration> delayByByteCount) {
    this.source = source;
    this.loop = loop;
    this.delayByByteCount = delayByByteCount;
  }

  @Override
  public void readNext(Consumer<Optional<byte[]>> onChunk) {
    source.readNext(
        chunk -> {
          Duration delay =
              chunk.map(bytes -> delayByByteCount.apply(bytes.length)).orElse(Duration.ZERO);
          if (delay.isZero()) {
            onChunk.accept(chunk);
          } else {
            timer = loop.schedule(delay, () -> onChunk.accept(chunk));
          }
        });
  }

  @Override
  public void close() {
    timer.cancel();
    source.close();
  }
}
