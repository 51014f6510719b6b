package io.twoshape.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.HttpMethod;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Limits;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.runtime.Peer.Role;
import io.twoshape.rpc.loop.NettyEventLoop;
import io.twoshape.rpc.security.NodeCredentials;
import io.twoshape.rpc.security.TokenDigests;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends raw requests to a server on a loopback port. */
class HttpServerTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final String APP_HEADER = "Authorization: Bearer app\r\n";

  record Body(String name) {}

  private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
  private final List<String> servedKeys = new CopyOnWriteArrayList<>();
  private final NettyEventLoop loop = new NettyEventLoop("http-test", fatalErrors::add);
  private int port;

  @BeforeEach
  void startServer() throws IOException {
    HttpRoutes routes = new HttpRoutes();
    routes.add(HttpMethod.GET, "/keys/{key}", null, this::sendKey);
    routes.add(
        HttpMethod.GET,
        "/delayed/{key}",
        null,
        exchange -> loop.schedule(Duration.ofMillis(50), () -> sendKey(exchange)));
    routes.add(HttpMethod.GET, "/operator/{key}", Role.OPERATOR, this::sendKey);
    routes.add(
        HttpMethod.PUT, "/length", null, exchange -> exchange.sendJson(exchange.getBody().length));
    routes.add(
        HttpMethod.PUT,
        "/json",
        Role.APP,
        exchange -> exchange.sendJson(exchange.readJson(Body.class).name()));
    routes.add(
        HttpMethod.GET,
        "/error",
        null,
        exchange -> {
          throw new RefusalException(
              ErrorCode.valueOf(exchange.getQueryParameter("code")), "refused");
        });
    try (ServerSocket socket = new ServerSocket(0, 1, LOOPBACK)) {
      port = socket.getLocalPort();
    }
    NodeCredentials credentials =
        new NodeCredentials("cluster", "node", TokenDigests.computeDigest("operator"), "app", null);
    new HttpServer(routes, credentials, onEpoch -> onEpoch.accept(Epoch.INITIAL))
        .listen(LOOPBACK.getHostAddress(), port, List.of(loop));
  }

  @AfterEach
  void stopServer() {
    loop.close();
    assertThat(fatalErrors).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "/keys/a%2Fb+%C3%A9, 200, a/b+é",
    "/keys/%FF, 400, not percent-encoded UTF-8",
    "/keys/a/b, 404, NOT_FOUND",
    "/json, 405, allow: PUT",
    "/error, 400, is required",
    "/error?code=SEALED&code=SEALED, 400, is repeated",
    "/error?code=%zz, 400, invalid percent-encoding",
    "/error?code=UNAUTHENTICATED, 401, www-authenticate: Bearer",
    "/error?code=STALE_EPOCH, 409, STALE_EPOCH",
    "/error?code=SHAPE_RETIRED, 410, SHAPE_RETIRED",
    "/error?code=VERSION_MISMATCH, 412, VERSION_MISMATCH",
    "/error?code=SEALED, 503, retry-after: 1",
    "/error?code=OUTCOME_UNKNOWN, 504, OUTCOME_UNKNOWN"
  })
  void routesRequestsAndMapsErrors(String uri, int status, String expectedText) throws IOException {
    assertThat(sendRequests(formatGet(uri, "")))
        .startsWith("HTTP/1.1 " + status)
        .contains(expectedText);
  }

  @ParameterizedTest
  @CsvSource({
    "'', 401",
    "Bearer invalid, 401",
    "Basic operator, 401",
    "Bearer app, 403",
    "bearer operator, 200",
    "Bearer node, 403"
  })
  void runsHandlerOnlyForSufficientRole(String authorization, int status) throws IOException {
    assertThat(sendRequests(formatGet("/operator/a", "Authorization: " + authorization + "\r\n")))
        .startsWith("HTTP/1.1 " + status);
    assertThat(servedKeys).hasSize(status == 200 ? 1 : 0);
  }

  @Test
  void acceptsBodyAtTheLimit() throws IOException {
    assertThat(sendRequests(formatPut("/length", APP_HEADER, "x".repeat(Limits.REQUEST_BYTES_MAX))))
        .startsWith("HTTP/1.1 200")
        .endsWith(Limits.REQUEST_BYTES_MAX + "\n");
  }

  @Test
  void rejectsOversizedBodyAndDiscardsLaterRequests() throws IOException {
    String oversized = formatPut("/length", APP_HEADER, "x".repeat(Limits.REQUEST_BYTES_MAX + 1));
    assertThat(sendRequests(oversized + formatGet("/keys/a", "")))
        .startsWith("HTTP/1.1 413")
        .contains("connection: close", "TOO_LARGE");
    assertThat(servedKeys).isEmpty();
  }

  @Test
  void rejectsOversizedRequestLineAndHeaders() throws IOException {
    String padding = "x".repeat(HttpServer.HEADER_BYTES_MAX);
    assertThat(sendRequests(formatGet("/keys/" + padding, ""))).contains("TOO_LARGE");
    assertThat(sendRequests(formatGet("/keys/a", "Padding: " + padding + "\r\n")))
        .contains("TOO_LARGE");
  }

  @Test
  void requiresTokenForLargeBodyEvenOnPublicRoute() throws IOException {
    assertThat(sendRequests(formatPut("/length", "", "x".repeat(4096)))).startsWith("HTTP/1.1 200");
    assertThat(sendRequests(formatPut("/length", "", "x".repeat(4097)))).startsWith("HTTP/1.1 401");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "{", "{}", "null"})
  void rejectsInvalidJsonAndKeepsTheConnection(String body) throws IOException {
    String validRequest = formatPut("/json", APP_HEADER, "{\"name\":\"Ada\"}");
    assertThat(sendRequests(formatPut("/json", APP_HEADER, body) + validRequest))
        .containsSubsequence("HTTP/1.1 400", "HTTP/1.1 200", "Ada");
  }

  @Test
  void servesPipelinedRequestsInOrder() throws IOException {
    String responses =
        sendRequests(
            formatGet("/delayed/first", "")
                + formatGet("/keys/middle", "").repeat(200)
                + formatGet("/keys/last", ""));
    assertThat(responses).containsSubsequence("first", "middle").endsWith("\"last\"\n");
    assertThat(servedKeys).hasSize(202).startsWith("first").endsWith("last");
  }

  @Test
  void servesNoRequestAfterConnectionClose() throws IOException {
    assertThat(
            sendRequests(formatGet("/keys/a", "Connection: close\r\n") + formatGet("/keys/b", "")))
        .containsOnlyOnce("HTTP/1.1");
    assertThat(servedKeys).containsExactly("a");
  }

  @Test
  void omitsMessageOfUnexpectedException() throws IOException {
    assertThat(sendRequests(formatGet("/error?code=personal-data", "") + formatGet("/keys/a", "")))
        .containsSubsequence("HTTP/1.1 500", "OUTCOME_UNKNOWN", "HTTP/1.1 200")
        .doesNotContain("personal-data");
  }

  @Test
  void rejectsMalformedHttp() throws IOException {
    assertThat(sendRequests("not a request\r\n\r\n"))
        .startsWith("HTTP/1.1 400")
        .contains("not valid HTTP");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 7, 64, 5000})
  void servesAPipelineHoweverItIsSegmented(int segmentBytes) throws IOException {
    byte[] requests =
        (formatPut("/length", "", "\r\n\r\n\n\n")
                + "\r\nGET /keys/bare HTTP/1.1\r\n\r\n"
                + "PUT /length HTTP/1.1\r\n"
                + APP_HEADER
                + "Transfer-Encoding: chunked\r\n\r\n4\r\n\r\n\r\n\r\n3\r\nabc\r\n0\r\nA: b\r\n\r\n"
                + formatPut("/length", APP_HEADER, "\n".repeat(5000))
                + formatPut("/length", "Expect: other\r\n", formatGet("/keys/body", ""))
                + formatGet("/delayed/last", ""))
            .getBytes(UTF_8);
    try (Socket socket = new Socket(LOOPBACK, port)) {
      socket.setTcpNoDelay(true);
      socket.setSoTimeout(20_000);
      for (int offset = 0; offset < requests.length; offset += segmentBytes) {
        socket
            .getOutputStream()
            .write(requests, offset, Math.min(segmentBytes, requests.length - offset));
      }
      socket.shutdownOutput();
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .containsSubsequence("\n6\n", "bare", "\n7\n", "\n5000\n", "last");
    }
    assertThat(servedKeys).containsExactly("bare", "last");
  }

  @ParameterizedTest
  @CsvSource({
    "?dry_run=true, Accept, dry_run",
    "'', If-Match, if-match",
    "'', If-Unmodified-Since, if-unmodified-since"
  })
  void refusesAnInputThatTheRouteWouldIgnore(String query, String header, String expectedText)
      throws IOException {
    assertThat(
            sendRequests(
                formatGet(
                    "/operator/a" + query,
                    "Authorization: Bearer operator\r\n" + header + ": *\r\n")))
        .startsWith("HTTP/1.1 400")
        .contains(expectedText);
    assertThat(servedKeys).isEmpty();
  }

  private void sendKey(HttpExchange exchange) {
    String key = exchange.getPathParameter("{key}");
    servedKeys.add(key);
    exchange.sendJson(key);
  }

  private static String formatGet(String uri, String headers) {
    return "GET " + uri + " HTTP/1.1\r\n" + headers + "\r\n";
  }

  private static String formatPut(String uri, String headers, String body) {
    return "PUT %s HTTP/1.1\r\n%sContent-Length: %d\r\n\r\n%s"
        .formatted(uri, headers, body.length(), body);
  }

  /** Writes {@code requests}, half-closes the socket, and returns all responses. */
  private String sendRequests(String requests) throws IOException {
    try (Socket socket = new Socket(LOOPBACK, port)) {
      socket.setSoTimeout(20_000);
      socket.getOutputStream().write(requests.getBytes(UTF_8));
      socket.shutdownOutput();
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }
}
