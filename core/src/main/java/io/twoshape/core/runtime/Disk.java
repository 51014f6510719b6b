package io.twoshape.core.runtime;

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

  /** The start of a file in memory. It stays valid after the file is closed. */
  interface Mapping extends AutoCloseable {
    /** Fills {@code target} with the bytes from {@code position} on. */
    void read(long position, byte[] target);

    @Override
    void close();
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

    /** Maps the first {@code length} bytes, which must not change. By default they are copied. */
    default Mapping map(long length) {
      byte[] content = read(0, Math.toIntExact(length));
      return new Mapping() {
        @Override
        public void read(long position, byte[] target) {
          System.arraycopy(content, (int) position, target, 0, target.length);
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
