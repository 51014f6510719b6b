package io.twoshape.cli.rowfile;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.Reader;
import java.nio.CharBuffer;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/**
 * Reads and decodes the next block on another thread, which halves the serial part of reading a
 * file (journal/bulk-commands.md).
 */
final class ReadAheadReader extends Reader {
  private static final int BLOCK_LENGTH = 1 << 19;

  private final Reader source;
  private CharBuffer block = CharBuffer.allocate(BLOCK_LENGTH).flip();
  private Future<CharBuffer> nextBlock;

  ReadAheadReader(Reader source) {
    this.source = source;
    nextBlock = startReading(CharBuffer.allocate(BLOCK_LENGTH));
  }

  @Override
  public int read(char[] target, int offset, int length) throws IOException {
    if (!block.hasRemaining()) {
      CharBuffer next = awaitNextBlock();
      if (!next.hasRemaining()) {
        return -1;
      }
      nextBlock = startReading(block);
      block = next;
    }
    int count = Math.min(length, block.remaining());
    block.get(target, offset, count);
    return count;
  }

  @Override
  public void close() throws IOException {
    source.close();
  }

  private Future<CharBuffer> startReading(CharBuffer target) {
    FutureTask<CharBuffer> task =
        new FutureTask<>(
            () -> {
              source.read(target.clear());
              return target.flip();
            });
    ForkJoinPool.commonPool().execute(task);
    return task;
  }

  private CharBuffer awaitNextBlock() throws IOException {
    try {
      return Objects.requireNonNull(Uninterruptibles.getUninterruptibly(nextBlock));
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    }
  }
}
