package io.twoshape.server.disk;

import io.twoshape.core.codec.Checksums;
import io.twoshape.core.codec.Codec;
import io.twoshape.core.codec.Codecs;
import io.twoshape.core.codec.MalformedDataException;
import io.twoshape.core.runtime.BootMemory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's {@link BootMemory}, in a file of {@link BootMemoryDirectory}. The file holds a CRC-32C,
 * a length and the content. Each process creates a new file and overwrites it in place.
 */
final class BootMemoryFile implements BootMemory {
  /** {@code inode} and {@code writeMillis} reveal a file that was restored from a copy. */
  record Content(String bootId, long inode, long writeMillis, String dataDirectory, byte[] value) {}

  private static final Logger LOG = LoggerFactory.getLogger(BootMemoryFile.class);
  private static final Codec<Content> CODEC = Codecs.derive(Content.class);
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  /** The kernel sets a file's change time from a clock that is up to one tick behind. */
  static final long CHANGE_TIME_ERROR_MILLIS_MAX = 250;

  private final Path path;
  private final String bootId;
  private final String dataDirectory;
  private final byte[] previousValue;
  private final FileChannel channel;
  private final long inode;

  /** Takes over the value of the earlier process, and fails if that process is still running. */
  BootMemoryFile(Path path, String bootId, Path dataDirectory) throws IOException {
    this.path = path;
    this.bootId = bootId;
    this.dataDirectory = dataDirectory.toAbsolutePath().toString();
    try {
      previousValue = Files.exists(path) ? readPreviousValue() : new byte[0];
    } finally {
      // Also after a failure: the file would lack the promises of this process.
      Files.deleteIfExists(path);
    }
    channel = FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    lockChannel(channel);
    inode = readInode();
    // This process promises nothing before its own first write, which follows the log's replay.
    writeValue(previousValue);
  }

  /** Returns nothing if a write was torn or the file is damaged. */
  static Optional<Content> decodeContent(byte[] bytes) {
    if (bytes.length < HEADER_BYTES) {
      return Optional.empty();
    }
    ByteBuffer header = ByteBuffer.wrap(bytes);
    int checksum = header.getInt();
    int length = header.getInt();
    if (length < 0
        || length > header.remaining()
        || checksum != Checksums.computeCrc32c(bytes, HEADER_BYTES, length)) {
      return Optional.empty();
    }
    try {
      return Optional.of(
          CODEC.decode(Arrays.copyOfRange(bytes, HEADER_BYTES, HEADER_BYTES + length)));
    } catch (MalformedDataException _) {
      return Optional.empty();
    }
  }

  /** Returns whether a running node uses the file at {@code path}. */
  static boolean isLocked(Path path) throws IOException {
    try (FileChannel file = FileChannel.open(path, StandardOpenOption.WRITE)) {
      return file.tryLock() == null;
    } catch (OverlappingFileLockException _) {
      return true;
    }
  }

  @Override
  public byte[] readValue() {
    return previousValue.clone();
  }

  @Override
  public void writeValue(byte[] value) {
    if (!channel.isOpen()) {
      return;
    }
    byte[] content =
        CODEC.encode(new Content(bootId, inode, System.currentTimeMillis(), dataDirectory, value));
    ByteBuffer buffer = ByteBuffer.allocate(HEADER_BYTES + content.length);
    buffer.putInt(Checksums.computeCrc32c(content)).putInt(content.length).put(content).flip();
    try {
      while (buffer.hasRemaining()) {
        channel.write(buffer, buffer.position());
      }
    } catch (IOException e) {
      LOG.warn("cannot write {}, so the next start waits for all voters: {}", path, e.toString());
      UncheckedIo.run(() -> Files.deleteIfExists(path));
      close();
    }
  }

  /** Releases the lock, as the end of the process does. */
  void close() {
    UncheckedIo.run(channel::close);
  }

  private byte[] readPreviousValue() throws IOException {
    try (FileChannel previous =
        FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      lockChannel(previous);
      long previousInode = readInode();
      long changeMillis = ((FileTime) Files.getAttribute(path, "unix:ctime")).toMillis();
      return decodeContent(Channels.newInputStream(previous).readAllBytes())
          .filter(
              content ->
                  content.bootId().equals(bootId)
                      && content.inode() == previousInode
                      && Math.abs(changeMillis - content.writeMillis())
                          <= CHANGE_TIME_ERROR_MILLIS_MAX)
          .map(Content::value)
          .orElse(new byte[0]);
    }
  }

  private long readInode() throws IOException {
    return (Long) Files.getAttribute(path, "unix:ino");
  }

  private void lockChannel(FileChannel file) throws IOException {
    try {
      if (file.tryLock() == null) {
        throw new IOException("another process of this node uses " + path);
      }
    } catch (OverlappingFileLockException e) {
      throw new IOException("this process already uses " + path, e);
    }
  }
}
