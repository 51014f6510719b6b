package io.twoshape.postgres.routing;

import com.google.common.io.Closeables;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * The file that PgBouncer's [databases] section includes. It is thread-safe.
 *
 * <p>Two routers may share it. A comment before each line has its {@link PoolTarget#version}, so
 * that the slower router does not undo the commands of the faster. There is no lock, which a frozen
 * router would keep: each router's next step repairs a lost update.
 */
final class PoolFile {
  private static final String VERSION_PREFIX = "; version ";
  private static final Pattern VERSION_LINE = Pattern.compile(VERSION_PREFIX + "\\d{1,18}");
  private static final Pattern POOL_LINE =
      Pattern.compile("[\\w.-]+ = host=.* port=\\d+ dbname=.*");

  private record Entry(long version, String value) {}

  private final Path path;
  private final Path temporaryPath;

  /** These supersede nothing, because they may stem from another cluster's epochs. */
  private final Map<String, Entry> initialEntries;

  /** Each step merges every pool, so these keep it from parsing and formatting unchanged ones. */
  private final Map<PoolLine, String> valuesByLine = new HashMap<>();

  private String lastText = "";
  private Map<String, Entry> lastEntries = Map.of();

  PoolFile(Path path) throws IOException {
    this.path = path;
    temporaryPath = path.resolveSibling(path.getFileName() + "." + UUID.randomUUID() + ".tmp");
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
      Map<String, Entry> stored = readEntries();
      Map<String, Entry> merged = new HashMap<>(stored);
      Map<String, PoolTarget> current = new HashMap<>();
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
      if (!merged.equals(stored)) {
        writeEntries(merged);
      }
      return current;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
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

  private void writeEntries(Map<String, Entry> entries) throws IOException {
    StringBuilder text = new StringBuilder();
    new TreeMap<>(entries)
        .forEach(
            (pool, entry) ->
                text.append(VERSION_PREFIX + entry.version() + "\n")
                    .append(pool + " = " + entry.value() + "\n"));
    Files.writeString(temporaryPath, text);
    replaceFile();
    lastEntries = entries;
    lastText = text.toString();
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
