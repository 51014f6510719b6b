package io.twoshape.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.HttpMethod;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.rpc.loop.NettyEventLoop;
import io.twoshape.rpc.security.NodeCredentials;
import io.twoshape.rpc.security.TokenDigests;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Measures what a server retains for requests that are incomplete or have no answer yet. */
@Timeout(120)
class HttpMemoryTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final int BUDGET_BYTES = 1 << 20;
  private static final int CONNECTION_COUNT = 200;
  private static final long RETAINED_BYTES_MAX = 8 << 20;

  private final NettyEventLoop loop = new NettyEventLoop("http-test", Throwable::printStackTrace);
  private final BlockingQueue<HttpExchange> unanswered = new LinkedBlockingQueue<>();
  private final List<Socket> sockets = new ArrayList<>();
  private int port;

  @BeforeEach
  void startServer() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, LOOPBACK)) {
      port = socket.getLocalPort();
    }
    HttpRoutes routes = new HttpRoutes();
    routes.add(HttpMethod.PUT, "/slow", null, unanswered::add);
    routes.add(HttpMethod.PUT, "/fast", null, exchange -> exchange.sendJson(1));
    new HttpServer(
            routes,
            new NodeCredentials(
                "cluster", "node", TokenDigests.computeDigest("operator"), "app", null),
            onEpoch -> onEpoch.accept(Epoch.INITIAL),
            BUDGET_BYTES)
        .listen(LOOPBACK.getHostAddress(), port, List.of(loop));
  }

  @AfterEach
  void stopServer() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    loop.close();
  }

  @Test
  void pipelinedRequestsAreNotDecodedAhead() throws IOException {
    assertThat(measureRetainedBytes("PUT /slow HTTP/1.1\r\n\r\n".repeat(2000), 100))
        .isLessThan(RETAINED_BYTES_MAX);
    assertThat(unanswered).hasSize(CONNECTION_COUNT);
  }

  @Test
  void incompleteHeadersShareABudget() throws IOException {
    assertThat(measureRetainedBytes("PUT /slow HTTP/1.1\r\n" + "a:b\r\n".repeat(1600), 0))
        .isLessThan(RETAINED_BYTES_MAX);
  }

  @Test
  void aResetRequestKeepsItsReservationUntilItsAnswer() throws IOException, InterruptedException {
    Socket socket = sendText(formatLargePut("/slow"));
    HttpExchange exchange = unanswered.take();
    socket.setSoLinger(true, 0);
    socket.close();
    waitUntilInputIsHandled();
    assertThat(readStatus(sendText(formatLargePut("/fast")))).isEqualTo(503);

    exchange.sendJson(1);
    waitUntilInputIsHandled();
    assertThat(readStatus(sendText(formatLargePut("/fast")))).isEqualTo(200);
  }

  /** Sends {@code text} on each connection, and answers {@code roundCount} requests of each. */
  private long measureRetainedBytes(String text, int roundCount) throws IOException {
    waitUntilInputIsHandled();
    long initialBytes = measureLiveHeapBytes();
    for (int index = 0; index < CONNECTION_COUNT; index++) {
      sendText(text);
    }
    waitUntilInputIsHandled();
    for (int round = 0; round < roundCount; round++) {
      List<HttpExchange> exchanges = new ArrayList<>();
      unanswered.drainTo(exchanges);
      exchanges.forEach(exchange -> exchange.sendJson(1));
      waitUntilInputIsHandled();
    }
    return measureLiveHeapBytes() - initialBytes;
  }

  private static long measureLiveHeapBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  /** Each round trip takes the only loop through at least two polls of all its sockets. */
  private void waitUntilInputIsHandled() throws IOException {
    for (int index = 0; index < 3; index++) {
      try (Socket socket = sendText("PUT /fast HTTP/1.1\r\n\r\n")) {
        assertThat(readStatus(socket)).isEqualTo(200);
      }
      loop.runCleanup(() -> {});
    }
  }

  private Socket sendText(String text) throws IOException {
    Socket socket = new Socket(LOOPBACK, port);
    sockets.add(socket);
    socket.setSoTimeout(60_000);
    socket.getOutputStream().write(text.getBytes(UTF_8));
    return socket;
  }

  private static int readStatus(Socket socket) throws IOException {
    return Integer.parseInt(new String(socket.getInputStream().readNBytes(12), UTF_8).substring(9));
  }

  private static String formatLargePut(String path) {
    return "PUT %s HTTP/1.1\r\nAuthorization: Bearer app\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(path, BUDGET_BYTES, "x".repeat(BUDGET_BYTES));
  }
}
