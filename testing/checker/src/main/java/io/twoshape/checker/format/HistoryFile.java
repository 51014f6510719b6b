package io.twoshape.checker.format;

import io.twoshape.core.codec.ByteReader;
import io.twoshape.core.codec.Checksums;
import io.twoshape.plan.input.InvalidInputException;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Arrays;

/** The output of one recorder, open for reading from several threads. */
final class HistoryFile implements Closeable {
  private interface RangeReader {
    byte[] readRange(long offset, int length) throws IOException;
  }

  private final String name;
  private final RangeReader reader;
  private final Closeable resource;
  private final Footer footer;

  private HistoryFile(String name, long size, RangeReader reader, Closeable resource)
      throws IOException {
    this.name = name;
    this.reader = reader;
    this.resource = resource;
    this.footer = readFooter(size);
  }

  static boolean isBinary(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return Arrays.equals(input.readNBytes(Footer.MAGIC.length), Footer.MAGIC);
    }
  }

  static HistoryFile open(String name, Path file, OpenOption... options) throws IOException {
    FileChannel channel = FileChannel.open(file, options);
    try {
      return new HistoryFile(
          name, channel.size(), (offset, length) -> readFully(channel, offset, length), channel);
    } catch (IOException | RuntimeException e) {
      channel.close();
      throw e;
    }
  }

  static HistoryFile wrapBytes(byte[] bytes) throws IOException {
    return new HistoryFile(
        "memory",
        bytes.length,
        (offset, length) -> Arrays.copyOfRange(bytes, (int) offset, (int) offset + length),
        () -> {});
  }

  String getName() {
    return name;
  }

  Footer getFooter() {
    return footer;
  }

  byte[] readBlock(Footer.Block block) throws IOException {
    byte[] bytes = reader.readRange(block.offset(), block.length());
    if (Checksums.computeCrc32c(bytes) != block.checksum()) {
      throw new InvalidInputException(
          name, 0, "checksum mismatch in the block at offset " + block.offset());
    }
    return bytes;
  }

  @Override
  public void close() throws IOException {
    resource.close();
  }

  private Footer readFooter(long size) throws IOException {
    long trailerOffset = size - Footer.TRAILER_BYTES;
    if (trailerOffset > Footer.PREAMBLE_BYTES) {
      int version = reader.readRange(Footer.MAGIC.length, 1)[0];
      if (version < 1 || version > Footer.FORMAT_VERSION) {
        throw new InvalidInputException(
            name, 0, "format version is " + version + ", expected 1 to " + Footer.FORMAT_VERSION);
      }
      ByteBuffer trailer = ByteBuffer.wrap(reader.readRange(trailerOffset, Footer.TRAILER_BYTES));
      int length = trailer.getInt();
      if (length > 0 && length <= trailerOffset - Footer.PREAMBLE_BYTES) {
        byte[] bytes = reader.readRange(trailerOffset - length, length);
        if (Checksums.computeCrc32c(bytes) == trailer.getInt()) {
          return Footer.CODEC.read(new ByteReader(bytes).setFormatVersion(version));
        }
      }
    }
    throw new InvalidInputException(
        name,
        0,
        "no valid footer: the file is truncated or corrupt, or its recorder did not finish");
  }

  private static byte[] readFully(FileChannel channel, long offset, int length) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(length);
    while (buffer.hasRemaining()) {
      if (channel.read(buffer, offset + buffer.position()) < 0) {
        throw new EOFException("the history file ends before offset " + (offset + length));
      }
    }
    return buffer.array();
  }
}
