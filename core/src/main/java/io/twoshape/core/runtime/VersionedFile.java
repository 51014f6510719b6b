package io.twoshape.core.runtime;

import io.twoshape.core.codec.ByteReader;
import io.twoshape.core.codec.Checksums;
import io.twoshape.core.codec.Codec;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A small file that is replaced atomically: a 4-byte CRC-32C of the rest, a 4-byte format version,
 * and one encoded value.
 *
 * @param oldestVersion the oldest format version that can be read
 */
public record VersionedFile<T>(
    Disk disk, String name, int oldestVersion, int formatVersion, Codec<T> codec) {
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  public VersionedFile(Disk disk, String name, int formatVersion, Codec<T> codec) {
    this(disk, name, formatVersion, formatVersion, codec);
  }

  /** Returns the value, or null if the file is missing, unreadable or corrupt. */
  public @Nullable T read() {
    if (!disk.exists(name)) {
      return null;
    }
    byte[] content;
    try (Disk.File file = disk.open(name)) {
      content = new byte[Math.toIntExact(file.size())];
      if (file.readUntilError(0, content, content.length) < content.length) {
        return null;
      }
    }
    ByteBuffer header = ByteBuffer.wrap(content);
    if (content.length < HEADER_BYTES || header.getInt() != computeChecksum(content)) {
      return null;
    }
    int storedVersion = header.getInt();
    if (storedVersion < oldestVersion || storedVersion > formatVersion) {
      throw new IllegalStateException(
          "file "
              + name
              + " has format version "
              + storedVersion
              + "; this release reads versions "
              + oldestVersion
              + " to "
              + formatVersion);
    }
    return codec.read(
        new ByteReader(content, HEADER_BYTES, content.length - HEADER_BYTES)
            .setFormatVersion(storedVersion));
  }

  public void write(T value) {
    byte[] encoded = codec.encode(value);
    ByteBuffer content =
        ByteBuffer.allocate(HEADER_BYTES + encoded.length)
            .putInt(0)
            .putInt(formatVersion)
            .put(encoded);
    disk.replaceFile(name, content.putInt(0, computeChecksum(content.array())).array());
  }

  private static int computeChecksum(byte[] content) {
    return Checksums.computeCrc32c(content, Integer.BYTES, content.length - Integer.BYTES);
  }
}
