package io.twoshape.postgres.routing;

import io.twoshape.postgres.sql.DatabaseUrl;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The file that PgBouncer's [databases] section includes. It is thread-safe. */
final class PoolFile {
  private final Path path;
  private final Map<String, String> linesByPool = new TreeMap<>();
  private boolean changed;

  PoolFile(Path path) throws IOException {
    this.path = path;
    for (String line : Files.exists(path) ? Files.readAllLines(path) : List.<String>of()) {
      if (!line.matches("\\w+ = host=.* port=\\d+ dbname=.*")) {
        throw new IOException(
            path + " has content that this command did not write; name a file of its own");
      }
      linesByPool.put(line.substring(0, line.indexOf(' ')), line);
    }
  }

  synchronized boolean hasPool(String pool) {
    return linesByPool.containsKey(pool);
  }

  synchronized void setPool(String pool, DatabaseUrl url) {
    linesByPool.put(
        pool,
        "%s = host=%s port=%s dbname='%s'"
            .formatted(pool, url.host(), url.port(), url.database().replace("'", "''")));
    changed = true;
    writeChanges();
  }

  /** Repeats a write that has failed. */
  synchronized void writeChanges() {
    if (!changed) {
      return;
    }
    try {
      Path temporary =
          Files.write(path.resolveSibling(path.getFileName() + ".tmp"), linesByPool.values());
      Files.move(temporary, path, StandardCopyOption.ATOMIC_MOVE);
      changed = false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
