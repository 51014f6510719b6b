package io.twoshape.checker.format;

import io.twoshape.core.codec.Checksums;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Appends blocks to a history file and ends it with a {@link Footer}. It is thread-safe. */
final class BlockAppender {
  private final OutputStream output;
  private final List<Footer.Block> blocks = new ArrayList<>();
  private long offset = Footer.PREAMBLE_BYTES;
  private @Nullable IOException failure;

  BlockAppender(OutputStream output) {
    this.output = output;
    writeBytes(Footer.MAGIC);
    writeBytes(new byte[] {Footer.FORMAT_VERSION});
  }

  synchronized void appendBlock(int partition, byte[] block) {
    blocks.add(new Footer.Block(partition, offset, block.length, Checksums.computeCrc32c(block)));
    offset += block.length;
    writeBytes(block);
  }

  /** Writes the footer, closes the output, and throws the first failure of any write. */
  synchronized void finishFile(Function<List<Footer.Block>, Footer> footerFactory)
      throws IOException {
    try (output) {
      byte[] footer = Footer.CODEC.encode(footerFactory.apply(blocks));
      writeBytes(footer);
      writeBytes(
          ByteBuffer.allocate(Footer.TRAILER_BYTES)
              .putInt(footer.length)
              .putInt(Checksums.computeCrc32c(footer))
              .array());
      if (failure != null) {
        throw failure;
      }
    }
  }

  // Nothing follows a failed write, so a file with a gap has no footer and is never checked.
  private void writeBytes(byte[] bytes) {
    if (failure == null) {
      try {
        output.write(bytes);
      } catch (IOException e) {
        failure = e;
      }
    }
  }
}
