package io.twoshape.cli.support;

import com.google.common.base.Splitter;
import io.twoshape.server.disk.UncheckedIo;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * TCP proxies on loopback that can cut one client process off. Its bytes then wait in both
 * directions, as in a partition that is shorter than TCP's timeouts. It needs Linux's /proc.
 */
public final class PartitionProxy implements AutoCloseable {
  /** Connections to different ports can have the same client port. */
  private record Connection(int clientPort, int proxyPort) {}

  private record Partition(
      long pid, int serverPort, Set<Connection> connections, CountDownLatch end) {}

  private static final int LOCAL_ADDRESS_COLUMN = 1;
  private static final int REMOTE_ADDRESS_COLUMN = 2;
  private static final int INODE_COLUMN = 9;

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private volatile @Nullable Partition partition;

  /** Returns the port of a new proxy to {@code serverPort}. */
  public int addProxy(int serverPort) throws IOException {
    ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    var _ =
        threads.submit(
            () -> {
              try (listener) {
                while (true) {
                  Socket client = listener.accept();
                  var _ = threads.submit(() -> serveClient(client, serverPort));
                }
              }
            });
    return listener.getLocalPort();
  }

  /** Holds every connection that {@code process} has opened, and every one to {@code ownPort}. */
  public void cutOffProcess(ProcessHandle process, int ownPort) {
    Set<Connection> connections = ConcurrentHashMap.newKeySet();
    connections.addAll(listConnections(process.pid()));
    partition = new Partition(process.pid(), ownPort, connections, new CountDownLatch(1));
  }

  public void healPartition() {
    Partition ended = partition;
    partition = null;
    if (ended != null) {
      ended.end().countDown();
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
    threads.close();
  }

  private boolean serveClient(Socket client, int serverPort) throws Exception {
    try (client;
        Socket server = new Socket(InetAddress.getLoopbackAddress(), serverPort)) {
      Connection connection = new Connection(client.getPort(), client.getLocalPort());
      Partition current = partition;
      if (current != null) {
        // The process may have closed an earlier connection with these ports.
        if (listConnections(current.pid()).contains(connection)) {
          current.connections().add(connection);
        } else {
          current.connections().remove(connection);
        }
      }
      var _ = threads.submit(() -> copyBytes(server, client, connection, serverPort));
      return copyBytes(client, server, connection, serverPort);
    }
  }

  private boolean copyBytes(Socket source, Socket target, Connection connection, int serverPort)
      throws IOException, InterruptedException {
    try (target) {
      target.setTcpNoDelay(true);
      byte[] buffer = new byte[1 << 14];
      while (true) {
        int byteCount = source.getInputStream().read(buffer);
        Partition current = partition;
        if (current != null
            && (current.serverPort() == serverPort || current.connections().contains(connection))) {
          current.end().await();
        }
        if (byteCount < 0) {
          return true;
        }
        target.getOutputStream().write(buffer, 0, byteCount);
      }
    }
  }

  private static Set<Connection> listConnections(long pid) {
    return UncheckedIo.call(
        () -> {
          Set<String> sockets = new HashSet<>();
          try (Stream<Path> descriptors = Files.list(Path.of("/proc/" + pid + "/fd"))) {
            descriptors.forEach(descriptor -> sockets.add(readLink(descriptor)));
          }
          Set<Connection> connections = new HashSet<>();
          for (Path table : List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))) {
            for (String line :
                Files.exists(table) ? Files.readAllLines(table) : List.<String>of()) {
              List<String> columns = Splitter.on(' ').omitEmptyStrings().splitToList(line);
              if (sockets.contains("socket:[" + columns.get(INODE_COLUMN) + "]")) {
                connections.add(
                    new Connection(
                        parsePort(columns.get(LOCAL_ADDRESS_COLUMN)),
                        parsePort(columns.get(REMOTE_ADDRESS_COLUMN))));
              }
            }
          }
          return connections;
        });
  }

  private static int parsePort(String address) {
    return Integer.parseInt(address.substring(address.indexOf(':') + 1), 16);
  }

  private static String readLink(Path descriptor) {
    try {
      return Files.readSymbolicLink(descriptor).toString();
    } catch (IOException _) {
      // The process has closed it since the listing.
      return "";
    }
  }
}
