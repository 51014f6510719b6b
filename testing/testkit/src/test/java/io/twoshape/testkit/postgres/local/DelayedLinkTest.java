package io.twoshape.testkit.postgres.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.rpc.emulation.LinkConditions;
import io.twoshape.server.launcher.PortAllocator;
import io.twoshape.testkit.task.TaskGroup;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Asserts only lower bounds of times, which hold on a busy machine too. */
class DelayedLinkTest {
  @TempDir Path directory;

  private final DelayedLink link = new DelayedLink();
  private ServerSocket listener;
  private InetSocketAddress entry;

  @BeforeEach
  void addProxy() throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    listener = new ServerSocket(0, 1, loopback);
    entry =
        new InetSocketAddress(
            loopback,
            new PortAllocator(directory).allocateNode(1, NodeInfo.Role.STORE, Site.A).port());
    link.addProxy(entry, new InetSocketAddress(loopback, listener.getLocalPort()), true);
  }

  @AfterEach
  void closeLink() throws IOException {
    link.close();
    listener.close();
  }

  @Test
  void handshakeAndRequestEachTakeARoundTrip() throws IOException {
    link.setConditions(new LinkConditions(100_000, 0, 0, List.of()));
    long startNanos = System.nanoTime();
    try (Socket client = connectClient();
        Socket server = listener.accept()) {
      client.getOutputStream().write(1);
      server.getOutputStream().write(server.getInputStream().read() + 1);

      assertThat(client.getInputStream().read()).isEqualTo(2);
    }
    assertThat(System.nanoTime() - startNanos).isGreaterThan(199_000_000);
  }

  @Test
  void cappedStreamArrivesWholeAndInOrderBeforeItsEnd() throws IOException {
    link.setConditions(new LinkConditions(10_000, 160_000_000, 0, List.of()));
    byte[] content = new byte[10_000_000];
    new Random(1).nextBytes(content);
    long startNanos = System.nanoTime();
    try (Socket client = connectClient();
        TaskGroup sender = new TaskGroup()) {
      sender.startTask(
          () -> {
            try (Socket server = listener.accept()) {
              server.getOutputStream().write(content);
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          });

      assertThat(Arrays.mismatch(client.getInputStream().readAllBytes(), content)).isEqualTo(-1);
    }
    assertThat(System.nanoTime() - startNanos).isGreaterThan(480_000_000);
  }

  @Test
  void cutHoldsDataUntilItHeals() throws IOException {
    link.setConditions(
        new LinkConditions(
            0,
            0,
            0,
            LinkConditions.Cut.between(
                List.of(LinkConditions.getClientsId(Site.A)),
                List.of(LinkConditions.getClientsId(Site.B)))));
    try (Socket client = connectClient();
        Socket server = listener.accept()) {
      client.getOutputStream().write(7);
      server.setSoTimeout(200);
      assertThatThrownBy(server.getInputStream()::read).isInstanceOf(SocketTimeoutException.class);

      link.setConditions(LinkConditions.NONE);

      server.setSoTimeout(60_000);
      assertThat(server.getInputStream().read()).isEqualTo(7);
    }
  }

  @Test
  void connectionToAStoppedServerEnds() throws IOException {
    listener.close();
    try (Socket client = connectClient()) {
      assertThat(client.getInputStream().read()).isEqualTo(-1);
    }
  }

  private Socket connectClient() throws IOException {
    Socket client = new Socket(entry.getAddress(), entry.getPort());
    client.setSoTimeout(60_000);
    return client;
  }
}
