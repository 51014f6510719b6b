package io.twoshape.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.cluster.ClusterMap;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import io.twoshape.core.row.VersionedRow;
import io.twoshape.rpc.loop.NettyEventLoop;
import io.twoshape.rpc.message.ClientMessage;
import io.twoshape.rpc.message.Operation;
import io.twoshape.rpc.message.Result;
import io.twoshape.rpc.security.NodeCredentials;
import io.twoshape.rpc.transport.NettyNetwork;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the public API over a socket against a node with scripted results. */
@Timeout(60)
class TwoshapeClientTest {
  private static final Row ROW = Row.of("count", 1);

  @TempDir Path directory;
  private final NettyEventLoop serverLoop =
      new NettyEventLoop("server", Throwable::printStackTrace);
  private final BlockingQueue<Result> results = new LinkedBlockingQueue<>();
  private final BlockingQueue<ClientMessage.Request> requests = new LinkedBlockingQueue<>();
  private TwoshapeClient client;
  private TableClient table;

  @BeforeEach
  void startServer() throws IOException {
    NodeInfo node;
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      node = new NodeInfo(1, NodeInfo.Role.STORE, Site.A, "127.0.0.1", socket.getLocalPort(), 0);
    }
    ClusterMap map =
        new ClusterMap(
            1,
            List.of(node),
            Collections.nCopies(2, List.of(1)),
            Collections.nCopies(2, List.of()));
    Epoch epoch = new Epoch(3, Phase.BASELINE, Site.A, 0, false, false, Phase.BASELINE, List.of());
    NettyNetwork network =
        NettyNetwork.listen(
            serverLoop, node, new NodeCredentials("cluster", "node", "operator", "app", null));
    serverLoop.execute(
        () ->
            network.register(
                ClientMessage.PROTOCOL,
                (sender, message) -> {
                  if (message instanceof ClientMessage.Request request) {
                    if (request.epoch() == 0) {
                      return; // A leader probe, sent when this test runs slowly, must not consume a
                      // result.
                    }
                    requests.add(request);
                    if (!results.isEmpty()) {
                      network.send(
                          sender.id(),
                          ClientMessage.PROTOCOL,
                          new ClientMessage.Reply(
                              request.callId(), epoch.summarize(), 0, 1, results.remove()));
                    }
                  } else {
                    network.send(
                        sender.id(),
                        ClientMessage.PROTOCOL,
                        new ClientMessage.ClusterDescription(0, map, epoch));
                  }
                }));
    serverLoop.execute(network::startAccepting);
    Files.writeString(
        directory.resolve("seeds.txt"), "\uFEFF\r\n 127.0.0.1:" + node.port() + " \r\n\r\n");
    Files.writeString(directory.resolve("app.token"), "app\n");
    client = TwoshapeClient.builder().clusterDirectory(directory).connect();
    table = client.getTable("orders", "v1");
  }

  @AfterEach
  void stopServer() {
    client.close();
    serverLoop.close();
  }

  @Test
  void returnsVersionEpochAndSite() {
    results.addAll(
        List.of(
            new Result.Written(7, 2, Site.B),
            new Result.Found(7, "v1", ROW),
            new Result.Refused(ErrorCode.NOT_FOUND, "no row", 0)));
    assertThat(table.put("key", ROW)).isEqualTo(new WriteResult(7, 2, Site.B));
    assertThat(table.get("key")).contains(new ReadResult(ROW, 7, "v1", 3, Site.A));
    assertThat(table.get("missing")).isEmpty();
  }

  @Test
  void throwsTypedExceptions() {
    results.add(new Result.Refused(ErrorCode.VERSION_MISMATCH, "mismatch", 9));
    assertThatThrownBy(() -> table.compareAndPatch("key", 8, ROW))
        .isInstanceOfSatisfying(
            VersionMismatchException.class,
            error -> assertThat(error.getActualVersion()).isEqualTo(9));
    assertThat(((Operation.Write) requests.remove().operation()).mutations())
        .containsExactly(new Mutation(Mutation.Kind.PATCH, "key", ROW, 8));
    results.add(new Result.Refused(ErrorCode.SHAPE_RETIRED, "retired", 0));
    assertThatThrownBy(() -> table.delete("key")).isInstanceOf(ShapeRetiredException.class);
  }

  @Test
  void refusesRequestsBeyondTheOutstandingLimit() {
    try (TwoshapeClient limited =
        TwoshapeClient.builder().clusterDirectory(directory).outstandingRequestLimit(1).connect()) {
      TableClient orders = limited.getTable("orders", "v1");
      var unanswered = orders.async().get("first");
      assertThatThrownBy(() -> orders.get("second"))
          .isInstanceOf(UnavailableException.class)
          .hasMessageContaining("already has 1 outstanding");
      assertThat(unanswered).isNotDone();
    }
  }

  @Test
  void acceptsAnUnboundedTimeout() {
    results.add(new Result.Found(7, "v1", ROW));
    try (TwoshapeClient unbounded =
        TwoshapeClient.builder()
            .clusterDirectory(directory)
            .timeout(ChronoUnit.FOREVER.getDuration())
            .connect()) {
      assertThat(unbounded.getTable("orders", "v1").get("key")).isPresent();
    }
  }

  @Test
  void scansAllShardsAcrossEmptyPages() {
    VersionedRow first = new VersionedRow("b", 1, ROW);
    VersionedRow second = new VersionedRow("a", 2, ROW);
    results.addAll(
        List.of(
            new Result.Page("v1", List.of(), "a"),
            new Result.Page("v1", List.of(first), null),
            new Result.Page("v1", List.of(second), null)));
    assertThat(table.scan()).containsExactly(first, second);
    assertThat(requests)
        .extracting(
            request -> request.shard() + ":" + ((Operation.Scan) request.operation()).afterKey())
        .containsExactly("0:", "0:a", "1:");
  }

  @Test
  void refusesInvalidRequestsWithoutSendingThem() {
    assertThatThrownBy(() -> table.put("key", Row.of("ratio", 0.5f)))
        .hasMessageContaining("column 'ratio' has type java.lang.Float");
    assertThatThrownBy(() -> table.put("key", Row.of("note", "\uD83D")))
        .hasMessageContaining("unpaired surrogate");
    assertThatThrownBy(() -> table.put("key", Row.of("note", "x".repeat(1 << 20))))
        .hasMessageContaining("TOO_LARGE");
    assertThatThrownBy(() -> table.get("é".repeat(513))).hasMessageContaining("key has 1026 bytes");
    assertThatThrownBy(() -> table.compareAndSet("key", -1, ROW))
        .hasMessageContaining("expectedVersion is -1");
    assertThatThrownBy(() -> table.put(null, ROW)).isInstanceOf(NullPointerException.class);
    assertThatThrownBy(() -> table.writeBatch(List.of()))
        .hasMessageContaining("mutations is empty");
    assertThatThrownBy(() -> table.scanPage(2, "", 1))
        .hasMessageContaining("shard 2 is not in 0..1");
    assertThatThrownBy(() -> client.getTable("t".repeat(256), "v1").get("key"))
        .hasMessageContaining("longer than 255");
    List<Mutation> batch =
        IntStream.range(0, 20)
            .mapToObj(i -> new Mutation(Mutation.Kind.PUT, "key" + i, ROW, Mutation.ANY_VERSION))
            .toList();
    assertThatThrownBy(() -> table.writeBatch(batch)).hasMessageContaining("different shards");
    assertThat(requests).isEmpty();
  }

  @Test
  void reportsInvalidSettings() throws IOException {
    assertThatThrownBy(
            () -> TwoshapeClient.builder().clusterDirectory(directory).token("invalid").connect())
        .hasMessageContainingAll("UNAUTHENTICATED", "token is not valid");
    assertThatThrownBy(() -> TwoshapeClient.builder().connect())
        .hasMessage("set either seeds or clusterDirectory");
    Files.writeString(directory.resolve("seeds.txt"), "no-port");
    assertThatThrownBy(() -> TwoshapeClient.builder().clusterDirectory(directory).connect())
        .hasMessageContaining("seeds.txt: seed 'no-port' is not host:port");
  }

  @Test
  void refusesABlockingCallOnItsEventLoop() {
    try (TwoshapeClient sharing =
        TwoshapeClient.builder().clusterDirectory(directory).eventLoop(serverLoop).connect()) {
      assertThatThrownBy(() -> serverLoop.call(sharing::describeCluster))
          .hasMessageContaining("would deadlock");
    }
  }

  @Test
  void failsOutstandingAndLaterRequestsOnClose() throws InterruptedException {
    CompletableFuture<WriteResult> write = table.async().put("key", ROW);
    requests.take();
    client.close();
    assertThatThrownBy(write::join).hasCauseInstanceOf(OutcomeUnknownException.class);
    assertThatThrownBy(() -> table.get("key")).isInstanceOf(UnavailableException.class);
  }
}
