package io.twoshape.core.runtime;

import java.io.UncheckedIOException;
import java.nio.channels.ClosedChannelException;
import java.util.Arrays;
import java.util.List;

/**
 * One flat directory. Calls block, so after start-up they belong in {@link EventLoop#offload}. A
 * failure throws {@link java.io.UncheckedIOException}. Power loss may drop or tear anything not
 * synced.
 */
public interface Disk {
  /** Ends the name of the file that an interrupted {@link #replaceFile} may leave. */
  String TEMPORARY_SUFFIX = ".tmp";

  /** The smallest unit that a disk can fail to read. */
  int SECTOR_BYTES = 512;

  /** The start of a file in memory. It stays valid after the file is closed. */
  interface Mapping extends AutoCloseable {
    /** Copies the {@code length} bytes at {@code position} to the start of {@code target}. */
    void read(long position, byte[] target, int length);

    /** Returns whether reading that range of the file would not wait for the disk. */
    default boolean isLoaded(long position, int length) {
      return true;
    }

    @Override
    void close();
  }

  /** The size of a file system, and the part of it that this process may still fill. */
  record Space(long freeBytes, long totalBytes) {
    public static final Space UNLIMITED = new Space(1L << 50, 1L << 50);
  }

  /** An open file. */
  interface File extends AutoCloseable {
    long size();

    /** Reads up to {@code length} bytes; fewer only at the end of the file. */
    default byte[] read(long position, int length) {
      byte[] content = new byte[length];
      int readCount = read(position, content, length);
      return readCount == length ? content : Arrays.copyOf(content, readCount);
    }

    /** As {@link #read(long, int)}, into the start of {@code target}. Returns the byte count. */
    int read(long position, byte[] target, int length);

    /**
     * As {@link #read(long, byte[], int)}, but the file appears to end at an unreadable sector, so
     * the caller repairs it like any short file. A failed read is repeated sector by sector, which
     * also keeps one transient error from counting as damage.
     */
    default int readUntilError(long position, byte[] target, int length) {
      try {
        return read(position, target, length);
      } catch (UncheckedIOException e) {
        return readSectors(position, target, length);
      }
    }

    private int readSectors(long position, byte[] target, int length) {
      byte[] sector = new byte[SECTOR_BYTES];
      int readCount = 0;
      try {
        for (int count = 1; count > 0 && readCount < length; readCount += count) {
          int bytesToBoundary = SECTOR_BYTES - Math.floorMod(position + readCount, SECTOR_BYTES);
          count = read(position + readCount, sector, Math.min(bytesToBoundary, length - readCount));
          System.arraycopy(sector, 0, target, readCount, count);
        }
      } catch (UncheckedIOException e) {
        if (e.getCause() instanceof ClosedChannelException) {
          throw e;
        }
      }
      return readCount;
    }

    /** Maps the first {@code length} bytes, which must not change. By default they are copied. */
    default Mapping map(long length) {
      byte[] content = read(0, Math.toIntExact(length));
      return new Mapping() {
        @Override
        public void read(long position, byte[] target, int length) {
          System.arraycopy(content, (int) position, target, 0, length);
        }

        @Override
        public void close() {}
      };
    }

    void write(long position, byte[] source, int offset, int length);

    void truncate(long size);

    void sync();

    @Override
    void close();
  }

  /** Returns the file names in sorted order. */
  List<String> listFiles();

  boolean exists(String name);

  /** Opens a file, creating it if it is missing. */
  File open(String name);

  /** Renames atomically, replacing {@code to}. */
  void rename(String from, String to);

  void delete(String name);

  /** Makes earlier creations, renames and deletions durable. */
  void syncDirectory();

  default Space measureSpace() {
    return Space.UNLIMITED;
  }

  /** Returns once the device has completed a write. It overwrites one byte of an unused file. */
  default void writeProbe() {
    try (File file = open("disk-probe")) {
      file.write(0, new byte[1], 0, 1);
      file.sync();
    }
  }

  /** Replaces a small file atomically and durably. */
  default void replaceFile(String name, byte[] content) {
    String temporaryName = name + TEMPORARY_SUFFIX;
    try (File file = open(temporaryName)) {
      file.truncate(0);
      file.write(0, content, 0, content.length);
      file.sync();
    }
    rename(temporaryName, name);
    syncDirectory();
  }
}
