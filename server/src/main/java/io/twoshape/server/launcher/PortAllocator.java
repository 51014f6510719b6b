package io.twoshape.server.launcher;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.server.ClusterException;
import io.twoshape.server.disk.FileTrees;
import io.twoshape.server.disk.UncheckedIo;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;

/**
 * Chooses loopback ports that stay free while a node or its cluster is down.
 *
 * <p>Ports lie outside the ephemeral range, so no outbound connection takes one. They are leased in
 * blocks: a symbolic link in the temporary directory reserves a block while the cluster directory
 * that it points to exists.
 */
public final class PortAllocator {
  private static final int FIRST_PORT = 10_000;
  private static final int BLOCK_SIZE = 16;
  private static final int LAST_PORT = 65_535;
  private static final Path EPHEMERAL_RANGE_FILE =
      Path.of("/proc/sys/net/ipv4/ip_local_port_range");

  /** The ports that the kernel gives to outbound connections, both bounds included. */
  record EphemeralRange(int firstPort, int lastPort) {
    /** Without {@code file}, returns a range that covers the defaults of Linux and macOS. */
    static EphemeralRange readRange(Path file) {
      try {
        String[] bounds = Files.readAllLines(file).getFirst().strip().split("\\s+", -1);
        return new EphemeralRange(Integer.parseInt(bounds[0]), Integer.parseInt(bounds[1]));
      } catch (IOException _) {
        return new EphemeralRange(32_768, LAST_PORT);
      }
    }

    boolean overlapsBlock(int blockStart) {
      return blockStart <= lastPort && blockStart + BLOCK_SIZE > firstPort;
    }
  }

  private final Path clusterDirectory;
  private final Queue<Integer> leasedPorts = new ArrayDeque<>();

  /** Creates an allocator for {@code clusterDirectory}, which must exist. */
  public PortAllocator(Path clusterDirectory) {
    this.clusterDirectory = clusterDirectory.toAbsolutePath();
  }

  /** Returns a loopback node with two unused ports. */
  public NodeInfo allocateNode(int id, NodeInfo.Role role, Site site) {
    return new NodeInfo(id, role, site, "127.0.0.1", allocatePort(), allocatePort());
  }

  private int allocatePort() {
    if (leasedPorts.isEmpty()) {
      leasedPorts.addAll(UncheckedIo.call(() -> leaseBlock(clusterDirectory)));
    }
    return leasedPorts.remove();
  }

  private static synchronized List<Integer> leaseBlock(Path owner) throws IOException {
    Path leases =
        FileTrees.createPrivateDirectory(
            Path.of(
                System.getProperty("java.io.tmpdir"),
                "twoshape-ports-" + System.getProperty("user.name")));
    try (FileChannel lockFile =
        FileChannel.open(
            leases.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      lockFile.lock();
      for (int firstPort : listBlockStarts(EphemeralRange.readRange(EPHEMERAL_RANGE_FILE))) {
        List<Integer> ports = IntStream.range(firstPort, firstPort + BLOCK_SIZE).boxed().toList();
        Path lease = leases.resolve(Integer.toString(firstPort));
        if (!Files.exists(lease) && ports.stream().allMatch(PortAllocator::canBind)) {
          Files.deleteIfExists(lease);
          Files.createSymbolicLink(lease, owner);
          return ports;
        }
      }
    }
    throw new ClusterException(
        "no free ports; delete unused cluster directories or the leases in " + leases);
  }

  /**
   * Returns each block's first port, in random order. Blocks in the {@code ephemeral} range come
   * last, for a machine that has no others.
   */
  static List<Integer> listBlockStarts(EphemeralRange ephemeral) {
    List<Integer> starts = new ArrayList<>();
    for (int start = FIRST_PORT; start + BLOCK_SIZE - 1 <= LAST_PORT; start += BLOCK_SIZE) {
      starts.add(start);
    }
    Collections.shuffle(starts);
    starts.sort(Comparator.comparing(ephemeral::overlapsBlock));
    return starts;
  }

  private static boolean canBind(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
