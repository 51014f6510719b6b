package io.twoshape.server.disk;

import io.twoshape.core.runtime.BootMemory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The memory-backed directory with the boot records of one user's nodes. Deleting a record is
 * always safe: the node's next start then recovers as after a reboot.
 */
public record BootMemoryDirectory(Path parent) {
  public static final BootMemoryDirectory DEFAULT = new BootMemoryDirectory(Path.of("/dev/shm"));

  private static final Logger LOG = LoggerFactory.getLogger(BootMemoryDirectory.class);
  private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");
  static final Duration ORPHAN_AGE_MIN = Duration.ofDays(7);

  /**
   * Returns the node's memory, or one that keeps nothing if this machine offers none. All copies of
   * a node's data directory share it, so that each start sees what the last one promised.
   */
  public BootMemory openMemory(String clusterId, int nodeId, Path dataDirectory) {
    try {
      Path directory = FileTrees.createPrivateDirectory(resolveDirectory());
      requirePrivate(directory);
      String ownPrefix = formatFilePrefix(clusterId);
      for (Path file : FileTrees.listChildren(directory)) {
        if (!file.getFileName().toString().startsWith(ownPrefix)) {
          deleteIfOrphaned(file);
        }
      }
      return new BootMemoryFile(
          resolveFile(clusterId, nodeId), Files.readString(BOOT_ID_FILE).strip(), dataDirectory);
    } catch (IOException | UncheckedIOException e) {
      LOG.warn(
          "this node keeps no boot record in {}, so each start waits for all voters: {}",
          parent,
          e.toString());
      return BootMemory.NONE;
    }
  }

  public void deleteRecord(String clusterId, int nodeId) {
    try {
      requirePrivate(resolveDirectory());
      Files.deleteIfExists(resolveFile(clusterId, nodeId));
    } catch (IOException e) {
      LOG.debug("node {} has no usable boot record in {}: {}", nodeId, parent, e.toString());
    }
  }

  Path resolveFile(String clusterId, int nodeId) throws IOException {
    return resolveDirectory().resolve(formatFilePrefix(clusterId) + nodeId);
  }

  /** A cluster id can be longer than a file name, so the name has its hash. */
  private static String formatFilePrefix(String clusterId) {
    return UUID.nameUUIDFromBytes(clusterId.getBytes(StandardCharsets.UTF_8)) + ".";
  }

  private Path resolveDirectory() throws IOException {
    return parent.resolve("twoshape-" + readOwnerId(Path.of("/proc/self")));
  }

  /** Every user can create the directory first, or a symbolic link in its place. */
  private static void requirePrivate(Path directory) throws IOException {
    PosixFileAttributes attributes =
        Files.readAttributes(directory, PosixFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
    if (!attributes.isDirectory()
        || !attributes.permissions().equals(PosixFilePermissions.fromString("rwx------"))
        || readOwnerId(directory, LinkOption.NOFOLLOW_LINKS)
            != readOwnerId(Path.of("/proc/self"))) {
      throw new IOException(directory + " is not a directory of this user with mode 700");
    }
  }

  private static int readOwnerId(Path path, LinkOption... options) throws IOException {
    return (Integer) Files.getAttribute(path, "unix:uid", options);
  }

  /**
   * A cluster is deleted by removing its directory, which runs none of this program's code. The
   * data directory of a node in another container is not visible either, so a record is kept while
   * it is locked or recent.
   */
  private static void deleteIfOrphaned(Path file) throws IOException {
    try {
      Instant writeTime = Files.getLastModifiedTime(file).toInstant();
      if (writeTime.plus(ORPHAN_AGE_MIN).isBefore(Instant.now())
          && BootMemoryFile.decodeContent(Files.readAllBytes(file))
              .filter(content -> Files.notExists(Path.of(content.dataDirectory())))
              .isPresent()
          && !BootMemoryFile.isLocked(file)) {
        Files.delete(file);
      }
    } catch (NoSuchFileException e) {
      LOG.debug("another process has deleted {}", e.getFile());
    }
  }
}
