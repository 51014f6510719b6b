package io.twoshape.server.disk;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.server.ClusterException;
import io.twoshape.server.ClusterIds;
import io.twoshape.server.Json;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One node's files, locked against other processes and labelled with the node that owns them. */
public final class DataDirectory implements AutoCloseable {
  /**
   * {@code addresses} holds every node's configured address at the last start. Format 1 lacks it.
   */
  private record Identity(
      int formatVersion, String clusterId, int nodeId, @Nullable Map<Integer, String> addresses) {
    @Override
    public String toString() {
      return "node %d of cluster %s in format %d".formatted(nodeId, clusterId, formatVersion);
    }
  }

  /** An instruction that the node deletes once it has used it. */
  public enum Marker {
    /** The node bootstraps its Raft groups if the whole cluster is new. */
    BOOTSTRAP("bootstrap"),
    /** The operator asserts that the disk is neither an old copy nor damaged. */
    TRUST_DISK("trust-disk");

    private final String fileName;

    Marker(String fileName) {
      this.fileName = fileName;
    }

    public Path resolveFile(Path dataDirectory) {
      return dataDirectory.resolve(fileName);
    }

    public void create(Path dataDirectory) {
      new FileDisk(FileTrees.createPrivateDirectory(dataDirectory))
          .replaceFile(fileName, new byte[0]);
    }
  }

  private static final int FORMAT_VERSION = 2;
  private static final String IDENTITY_FILE = "identity.json";
  private static final String IDENTITY_COPY_FILE = "identity-copy.json";

  // A killed process keeps its lock while the kernel frees its memory.
  private static final Duration LOCK_TIMEOUT = Duration.ofSeconds(3);

  private final Path path;
  private final FileDisk disk;
  private final FileChannel lockFile;

  private DataDirectory(Path path) throws IOException {
    this.path = FileTrees.createPrivateDirectory(path);
    disk = new FileDisk(path);
    lockFile =
        FileChannel.open(path.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
  }

  /**
   * Locks {@code path}, creating it if it is missing. Refuses another node's directory, and
   * addresses of {@code nodes} that have changed under the same {@code clusterId}.
   */
  public static DataDirectory open(Path path, String clusterId, int nodeId, List<NodeInfo> nodes) {
    Map<Integer, String> addresses =
        nodes.stream().collect(Collectors.toMap(NodeInfo::id, NodeInfo::formatAddress));
    DataDirectory directory = UncheckedIo.call(() -> new DataDirectory(path));
    try {
      UncheckedIo.run(directory::acquireLock);
      directory.checkIdentity(new Identity(FORMAT_VERSION, clusterId, nodeId, addresses));
      return directory;
    } catch (RuntimeException e) {
      directory.close();
      throw e;
    }
  }

  /**
   * Refuses a directory in use, where the marker would stay for a later start and enter backups.
   */
  public static void markTrusted(Path path) {
    try (DataDirectory directory = UncheckedIo.call(() -> new DataDirectory(path))) {
      UncheckedIo.run(directory::acquireLock);
      Marker.TRUST_DISK.create(path);
    }
  }

  /** Returns whether a node has ever run in {@code path}. */
  public static boolean hasIdentity(Path path) {
    return Files.exists(path.resolve(IDENTITY_FILE));
  }

  public boolean hasMarker(Marker marker) {
    return disk.exists(marker.fileName);
  }

  /** Returns whether {@code marker} was set, after removing it durably. */
  public boolean consumeMarker(Marker marker) {
    boolean present = UncheckedIo.call(() -> Files.deleteIfExists(path.resolve(marker.fileName)));
    disk.syncDirectory();
    return present;
  }

  public Path createSubdirectory(String name) {
    Path subdirectory = FileTrees.createPrivateDirectory(path.resolve(name));
    disk.syncDirectory();
    return subdirectory;
  }

  @Override
  public void close() {
    UncheckedIo.run(lockFile::close);
  }

  private void acquireLock() throws IOException {
    long deadlineNanos = System.nanoTime() + LOCK_TIMEOUT.toNanos();
    while (lockFile.tryLock() == null) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new ClusterException("data directory " + path + " is in use by another process");
      }
      LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
    }
  }

  private void checkIdentity(Identity expected) {
    if (!hasIdentity(path) && !disk.exists(IDENTITY_COPY_FILE)) {
      writeIdentity(expected);
      new FileDisk(path.resolve("..")).syncDirectory();
    }
    Identity primary = readIdentity(IDENTITY_FILE);
    Identity copy = readIdentity(IDENTITY_COPY_FILE);
    Identity found = primary != null ? primary : copy;
    if (found == null) {
      throw new ClusterException(
          "data directory %s has no readable %s; start the node on an empty disk"
              .formatted(path, IDENTITY_FILE));
    }
    if (found.formatVersion > FORMAT_VERSION
        || found.nodeId != expected.nodeId
        || !ClusterIds.isSameOrSuccessor(expected.clusterId, found.clusterId)) {
      throw new ClusterException(
          "data directory %s holds %s; expected %s".formatted(path, found, expected));
    }
    if (found.clusterId.equals(expected.clusterId) && found.addresses != null) {
      requireSameAddresses(found.addresses, Objects.requireNonNull(expected.addresses));
    }
    if (!expected.equals(primary) || !expected.equals(copy)) {
      writeIdentity(expected);
    }
  }

  private void requireSameAddresses(Map<Integer, String> stored, Map<Integer, String> configured) {
    stored.forEach(
        (nodeId, address) -> {
          if (!configured.getOrDefault(nodeId, address).equals(address)) {
            throw new ClusterException(
                "cluster.json has node %d at %s, but data directory %s has it at %s. Undo the edit or, to move or copy the cluster, run 'twoshape cluster readdress'."
                    .formatted(nodeId, configured.get(nodeId), path, address));
          }
        });
  }

  /** Returns null if the file is missing or damaged. */
  private @Nullable Identity readIdentity(String fileName) {
    try {
      return Json.MAPPER.readValue(path.resolve(fileName).toFile(), Identity.class);
    } catch (IOException _) {
      return null;
    }
  }

  private void writeIdentity(Identity identity) {
    byte[] content = UncheckedIo.call(() -> Json.MAPPER.writeValueAsBytes(identity));
    disk.replaceFile(IDENTITY_FILE, content);
    disk.replaceFile(IDENTITY_COPY_FILE, content);
  }
}
