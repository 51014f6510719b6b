package io.twoshape.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import io.twoshape.core.row.VersionedRow;
import io.twoshape.protocol.ClientMessage;
import io.twoshape.protocol.Operation;
import io.twoshape.protocol.Result;
import io.twoshape.protocol.ShardMap;
import io.twoshape.rpc.loop.NettyEventLoop;
import io.twoshape.rpc.security.NodeCredentials;
import io.twoshape.rpc.security.TokenDigests;
import io.twoshape.rpc.transport.NettyNetwork;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the public API over a socket against a node with scripted results. */
@Timeout(60)
class TwoshapeClientTest {
  private static final Row ROW = Row.of("count", 1);
  private static final Result WRITTEN = new Result.Written(7, 3, Site.A);
  private static final Result OVERLOADED = new Result.Retry(ErrorCode.OVERLOADED, 1);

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
    ShardMap map =
        new ShardMap(
            1,
            List.of(node),
            Collections.nCopies(2, List.of(1)),
            Collections.nCopies(2, List.of()));
    Epoch epoch = new Epoch(3, Phase.BASELINE, Site.A, 0, false, false, Phase.BASELINE, List.of());
    NettyNetwork network =
        NettyNetwork.listen(
            serverLoop,
            node,
            new NodeCredentials(
                "cluster", "node", TokenDigests.computeDigest("operator"), "app", null));
    serverLoop.execute(
        () ->
            network.register(
                ClientMessage.PROTOCOL,
                (sender, message) -> {
                  if (message instanceof ClientMessage.Request request) {
                    // A leader probe must not consume a result.
                    boolean isProbe = request.epoch() == 0;
                    Result result =
                        isProbe
                            ? new Result.Refused(ErrorCode.NOT_FOUND, "no row", 0)
                            : results.poll();
                    if (!isProbe) {
                      requests.add(request);
                    }
                    if (result != null) {
                      network.send(
                          sender.id(),
                          ClientMessage.PROTOCOL,
                          new ClientMessage.Reply(
                              request.callId(), epoch.summarize(), 0, 1, result));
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
            new Result.Found(7, "v1", 1, ROW),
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
      assertThat(unanswered.cancel(true)).isTrue();
    }
  }

  @Test
  void acceptsAnUnboundedTimeout() {
    results.add(new Result.Found(7, "v1", 1, ROW));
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
            new Result.Page("v1", 1, List.of(), "a"),
            new Result.Page("v1", 1, List.of(first), null),
            new Result.Page("v1", 1, List.of(second), null)));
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
  void closeWaitsForOutstandingCallsAndRefusesLaterOnes() throws InterruptedException {
    results.addAll(Collections.nCopies(4, OVERLOADED));
    results.add(WRITTEN);
    CompletableFuture<WriteResult> write = table.async().put("key", ROW);
    requests.take();
    client.close();
    assertThat(write).isCompletedWithValue(new WriteResult(7, 3, Site.A));
    assertThatThrownBy(() -> table.get("key")).isInstanceOf(UnavailableException.class);
    assertThatThrownBy(table.async().put("key", ROW)::join)
        .hasCauseInstanceOf(UnavailableException.class);
  }

  @Test
  void anotherClientResumesAWriteThatAnInterruptedCloseAbandoned() throws InterruptedException {
    CompletableFuture<WriteResult> write = table.async().put("key", ROW);
    Operation firstAttempt = requests.take().operation();
    Thread.currentThread().interrupt();
    client.close();
    assertThat(Thread.interrupted()).isTrue();
    var failure = (OutcomeUnknownException) catchThrowable(write::join).getCause();
    assertThatThrownBy(() -> table.resume(failure)).isInstanceOf(OutcomeUnknownException.class);

    results.add(WRITTEN);
    try (TwoshapeClient other = TwoshapeClient.builder().clusterDirectory(directory).connect()) {
      assertThat(other.getTable("orders", "v1").resume(failure).version()).isEqualTo(7);
    }
    assertThat(requests.remove().operation()).isEqualTo(firstAttempt);
  }

  @Test
  void resumesAWriteAfterItsOwnTimeoutUntilItsRequestIdExpires() throws InterruptedException {
    var failure =
        (OutcomeUnknownException)
            catchThrowable(() -> table.withTimeout(Duration.ofMillis(500)).put("key", ROW));
    assertThat(failure.isResumable()).isTrue();
    requests.take();

    results.add(new Result.Refused(ErrorCode.OUTCOME_UNKNOWN, "expired", 5));
    assertThatThrownBy(() -> table.resume(failure))
        .isInstanceOfSatisfying(
            OutcomeUnknownException.class, expired -> assertThat(expired.isResumable()).isFalse());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void doesNotReportASentWriteAsCancelled(boolean throughDependentStage)
      throws InterruptedException {
    CompletableFuture<?> write = table.async().put("key", ROW);
    CompletableFuture<?> future = throughDependentStage ? write.thenRun(() -> {}) : write;
    requests.take();

    assertThat(future.cancel(true)).isFalse();
    assertThat(future).isDone().isNotCancelled();
    assertThatThrownBy(future::join).hasCauseInstanceOf(OutcomeUnknownException.class);
  }

  @Test
  void cancelsAReadAndAWriteThatWasNotSent() throws InterruptedException {
    assertThatThrownBy(table.async().put("key", ROW).orTimeout(1, TimeUnit.MILLISECONDS)::join)
        .hasCauseInstanceOf(TimeoutException.class);
    requests.take();
    CompletableFuture<WriteResult> blocked = table.async().put("key", ROW);
    assertThat(((Operation.Write) requests.take().operation()).abort()).isTrue();

    assertThat(blocked.cancel(true)).isTrue();
    assertThat(table.async().get("key").cancel(true)).isTrue();
  }

  @Test
  void interruptEndsABlockingCall() throws InterruptedException {
    BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
    Thread caller =
        new Thread(
            () -> {
              failures.add(catchThrowable(() -> table.put("sent", ROW)));
              failures.add(catchThrowable(() -> table.put("unsent", ROW)));
            });
    caller.start();
    requests.take();
    caller.interrupt();

    assertThat(failures.take())
        .isInstanceOf(OutcomeUnknownException.class)
        .hasMessageContaining("interrupted");
    assertThat(failures.take()).isInstanceOf(RequestCancelledException.class);
  }

  @Test
  void blockedCallbacksDelayNoOtherCall() throws InterruptedException {
    Semaphore started = new Semaphore(0);
    CompletableFuture<Void> release = new CompletableFuture<>();
    Thread testThread = Thread.currentThread();
    try {
      for (int count = 0; count < 10; count++) {
        // The backoff nearly always lets the stage be added before the future completes.
        results.addAll(List.of(OVERLOADED, WRITTEN));
        var unused =
            table
                .async()
                .put("key", ROW)
                .thenRun(
                    () -> {
                      started.release();
                      if (!Thread.currentThread().equals(testThread)) {
                        release.join();
                      }
                    });
        started.acquire();
      }
      results.add(WRITTEN);
      assertThat(table.put("key", ROW).version()).isEqualTo(7);
      client.close();
    } finally {
      release.complete(null);
    }
  }

  @Test
  void bindsAHandleToTheDefinitionOfItsFirstRows() {
    results.add(new Result.Page("v1", 11, List.of(), "a"));
    results.add(new Result.Page("v1", 12, List.of(), null));
    assertThatThrownBy(() -> table.scan().toList()).isInstanceOf(ShapeRetiredException.class);
    results.add(WRITTEN);
    table.withTimeout(Duration.ofSeconds(30)).put("key", ROW);

    assertThat(requests)
        .extracting(ClientMessage.Request::shapeDefinitionId)
        .containsExactly(0L, 11L, 11L);
  }

  @Test
  void doesNotCancelAStageOfAnAppliedWrite() {
    results.add(WRITTEN);
    BlockingQueue<Runnable> stageTasks = new LinkedBlockingQueue<>();
    CompletableFuture<WriteResult> write = table.async().put("key", ROW);
    write.join();
    CompletableFuture<Long> stage = write.thenApplyAsync(WriteResult::version, stageTasks::add);

    assertThat(stage.cancel(true)).isFalse();
    stageTasks.remove().run();
    assertThat(stage).isCompletedWithValue(7L);
  }

  @Test
  void encodingARowValidatesIt() {
    assertThatThrownBy(Row.of("note", "gate \uD83D")::encode)
        .hasMessageContaining("unpaired surrogate");
    Row.Builder wideRow = Row.builder();
    IntStream.range(0, 300).forEach(index -> wideRow.set("c" + index, 1));
    assertThatThrownBy(wideRow.build()::encode).hasMessageContaining("row has 300 columns");
  }

  @Test
  void connectsAlthoughASeedRefusesIt() throws IOException {
    NettyNetwork otherCluster =
        NettyNetwork.listen(
            serverLoop,
            new NodeInfo(1, NodeInfo.Role.STORE, Site.A, "127.0.0.1", 0, 0),
            new NodeCredentials("other", "a", "b", "c", null));
    serverLoop.execute(otherCluster::startAccepting);
    Files.writeString(
        directory.resolve("seeds.txt"),
        "127.0.0.1:" + otherCluster.getPort(),
        StandardOpenOption.APPEND);

    // Each client begins with a random seed.
    for (int count = 0; count < 20; count++) {
      assertThatCode(() -> TwoshapeClient.builder().clusterDirectory(directory).connect().close())
          .doesNotThrowAnyException();
    }
  }
}
