package io.twoshape.postgres.routing;

import com.google.common.io.Closeables;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/**
 * The file that PgBouncer's [databases] section includes. It is thread-safe.
 *
 * <p>Two routers may share it. A comment before each line has its {@link PoolTarget#version}, so
 * that the slower router does not undo the commands of the faster. A frozen router would keep a
 * lock, so {@link #tryUpdate} cancels the other's write instead.
 */
final class PoolFile {
  private static final String VERSION_PREFIX = "; version ";
  private static final Pattern VERSION_LINE = Pattern.compile(VERSION_PREFIX + "\\d{1,18}");
  private static final Pattern POOL_LINE =
      Pattern.compile("[\\w.-]+ = host=.* port=\\d+ dbname=.*");
  private static final Duration RETRY_DELAY_MAX = Duration.ofMillis(2);

  /** PgBouncer may run as another user, and no line has a password. */
  private static final Set<PosixFilePermission> PERMISSIONS =
      PosixFilePermissions.fromString("rw-r--r--");

  private record Entry(long version, String value) {}

  private final Path path;
  private final Path temporaryPath;
  private final Pattern temporaryName;

  /** These supersede nothing, because they may stem from another cluster's epochs. */
  private final Map<String, Entry> initialEntries;

  /** Each step merges every pool, so these keep it from parsing and formatting unchanged ones. */
  private final Map<PoolLine, String> valuesByLine = new HashMap<>();

  private String lastText = "";
  private Map<String, Entry> lastEntries = Map.of();

  PoolFile(Path path) throws IOException {
    this.path = path;
    temporaryPath = path.resolveSibling(path.getFileName() + "." + UUID.randomUUID() + ".tmp");
    temporaryName =
        Pattern.compile(Pattern.quote(path.getFileName() + ".") + "[-0-9a-f]{36}\\.tmp");
    initialEntries = readEntries();
  }

  /** Returns whether the file had {@code pool} when this router started. */
  boolean hadPool(String pool) {
    return initialEntries.containsKey(pool);
  }

  /** As {@link #hadLine}, but it compares only the address and the database. */
  boolean hadDestination(String pool, PoolLine line) {
    Entry entry = initialEntries.get(pool);
    String destination = new PoolLine(line.address(), line.database(), Map.of()).formatValue();
    return entry != null && (entry.value() + " ").startsWith(destination + " ");
  }

  /** Returns whether {@code pool} had {@code line} when this router started. */
  boolean hadLine(String pool, PoolLine line) {
    Entry entry = initialEntries.get(pool);
    return entry != null && entry.value().equals(line.formatValue());
  }

  /** Stores {@code targets}, and returns those that no other router has superseded. */
  synchronized Map<String, PoolTarget> mergeTargets(Map<String, PoolTarget> targets) {
    try {
      Map<String, PoolTarget> current = new HashMap<>();
      while (true) {
        Map<String, Entry> stored = readEntries();
        if (mergeEntries(stored, targets, current).equals(stored)
            || tryUpdate(entries -> mergeEntries(entries, targets, current))) {
          return current;
        }
        // Each router may have cancelled the other's write.
        LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(RETRY_DELAY_MAX.toNanos()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Sets {@code current} to the targets that {@code stored} does not supersede. */
  private Map<String, Entry> mergeEntries(
      Map<String, Entry> stored, Map<String, PoolTarget> targets, Map<String, PoolTarget> current) {
    Map<String, Entry> merged = new HashMap<>(stored);
    current.clear();
    targets.forEach(
        (pool, target) -> {
          Entry entry = stored.get(pool);
          if (entry == null
              || entry.version() <= target.version()
              || Objects.equals(entry, initialEntries.get(pool))) {
            merged.put(
                pool,
                new Entry(
                    target.version(),
                    valuesByLine.computeIfAbsent(target.line(), PoolLine::formatValue)));
            current.put(pool, target);
          }
        });
    return merged;
  }

  /**
   * A writer creates its temporary file, deletes those of the others, and only then reads. So of
   * two that overlap, at most one can rename its file. Returns false if this one has been deleted.
   */
  private boolean tryUpdate(UnaryOperator<Map<String, Entry>> update) throws IOException {
    Map<String, Entry> entries;
    String text;
    try (OutputStream output = Files.newOutputStream(temporaryPath)) {
      deleteOtherTemporaryFiles();
      entries = update.apply(readEntries());
      text = formatEntries(entries);
      output.write(text.getBytes(StandardCharsets.UTF_8));
    }
    try {
      Files.setPosixFilePermissions(temporaryPath, PERMISSIONS);
      replaceFile();
    } catch (NoSuchFileException _) {
      return false;
    }
    lastEntries = entries;
    lastText = text;
    return true;
  }

  private void deleteOtherTemporaryFiles() throws IOException {
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(
            path.toAbsolutePath().getParent(),
            file -> temporaryName.matcher(file.getFileName().toString()).matches())) {
      for (Path file : files) {
        if (!file.getFileName().equals(temporaryPath.getFileName())) {
          Files.deleteIfExists(file);
        }
      }
    } catch (DirectoryIteratorException e) {
      throw new IOException(e);
    }
  }

  Path getTemporaryPath() {
    return temporaryPath;
  }

  private Map<String, Entry> readEntries() throws IOException {
    String text = Files.exists(path) ? Files.readString(path) : "";
    if (!text.equals(lastText)) {
      lastEntries = parseEntries(text);
      lastText = text;
    }
    return lastEntries;
  }

  private Map<String, Entry> parseEntries(String text) throws IOException {
    Map<String, Entry> entries = new HashMap<>();
    long version = 0;
    for (String line : text.lines().toList()) {
      if (VERSION_LINE.matcher(line).matches()) {
        version = Long.parseLong(line.substring(VERSION_PREFIX.length()));
      } else if (POOL_LINE.matcher(line).matches()) {
        int index = line.indexOf(" = ");
        entries.put(line.substring(0, index), new Entry(version, line.substring(index + 3)));
      } else {
        throw new IOException(
            path + " has content that this command did not write; name a file of its own");
      }
    }
    return entries;
  }

  private static String formatEntries(Map<String, Entry> entries) {
    StringBuilder text = new StringBuilder();
    new TreeMap<>(entries)
        .forEach(
            (pool, entry) ->
                text.append(VERSION_PREFIX + entry.version() + "\n")
                    .append(pool + " = " + entry.value() + "\n"));
    return text.toString();
  }

  /** Freeing the old file waits for its writeback, so another thread drops the last reference. */
  private void replaceFile() throws IOException {
    InputStream oldFile =
        Files.exists(path) ? Files.newInputStream(path) : InputStream.nullInputStream();
    try {
      Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Thread.ofPlatform().daemon().start(() -> Closeables.closeQuietly(oldFile));
    }
  }
}
