package io.twoshape.core.codec;

import java.util.zip.CRC32C;

/** The checksum of every disk and wire format. */
public final class Checksums {
  private Checksums() {}

  public static int computeCrc32c(byte[] bytes) {
    return computeCrc32c(bytes, 0, bytes.length);
  }

  public static int computeCrc32c(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }
}
