package io.twoshape.server.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Mutual exclusion among the threads and processes of one machine. */
public final class FileLocks {
  // A file lock excludes other processes only.
  private static final Map<Path, Object> MONITORS_BY_FILE = new ConcurrentHashMap<>();

  private FileLocks() {}

  /** Runs {@code action} under the lock of {@code fileName}, which is not reentrant. */
  public static void runLocked(Path directory, String fileName, Runnable action) {
    try {
      Path file = directory.toRealPath().resolve(fileName);
      synchronized (MONITORS_BY_FILE.computeIfAbsent(file, _ -> new Object())) {
        try (FileChannel channel =
            FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
          channel.lock();
          action.run();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
