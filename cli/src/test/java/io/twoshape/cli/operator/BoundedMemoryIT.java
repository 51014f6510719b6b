package io.twoshape.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.cli.Installation;
import io.twoshape.cli.support.HttpCaller;
import io.twoshape.cli.support.TestCluster;
import io.twoshape.client.OutcomeUnknownException;
import io.twoshape.client.ReadResult;
import io.twoshape.client.TableClient;
import io.twoshape.client.TwoshapeClient;
import io.twoshape.client.UnavailableException;
import io.twoshape.client.WriteResult;
import io.twoshape.client.routing.CallOptions;
import io.twoshape.client.routing.RequestRouter;
import io.twoshape.client.routing.RouterSettings;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.ShardStatus;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import io.twoshape.core.runtime.Peer;
import io.twoshape.orchestrator.api.Status;
import io.twoshape.plan.format.RowJson;
import io.twoshape.protocol.Result;
import io.twoshape.rpc.emulation.LinkConditions;
import io.twoshape.rpc.loop.NettyEventLoop;
import io.twoshape.rpc.security.ClientCredentials;
import io.twoshape.rpc.transport.NettyNetwork;
import io.twoshape.server.config.NodeEntry;
import io.twoshape.server.config.NodeSettings;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Offers nodes with the smallest memory budget several times their heap. A node exits when it runs
 * out of heap or direct memory.
 */
class BoundedMemoryIT {
  private static final NodeSettings SETTINGS = NodeSettings.DEFAULT.withSetting("memory_mib", 512);
  private static final int CLIENT_COUNT = 8;
  private static final int HTTP_CONNECTION_COUNT = 800;
  private static final int ROW_COUNT = 1600;
  private static final Row LARGE_ROW = Row.of("notes", "x".repeat(200 << 10));

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private TestCluster cluster;
  private List<TwoshapeClient> clients = List.of();

  private void startCluster(NodeSettings settings) {
    cluster = TestCluster.start(directory, settings);
    clients =
        Stream.generate(() -> TwoshapeClient.builder().clusterDirectory(directory).connect())
            .limit(CLIENT_COUNT)
            .toList();
  }

  @AfterEach
  void stopCluster() {
    try (var _ = cluster) {
      clients.forEach(TwoshapeClient::close);
      for (NodeEntry node : cluster.getDirectory().getConfig().nodes()) {
        assertThat(cluster.getDirectory().getLogFile(node.id()))
            .content()
            .doesNotContain("OutOfMemoryError", "node stopped");
      }
    }
  }

  @Test
  void aBurstOfLargeWritesCausesOnlyRetryableFailures() {
    startCluster(SETTINGS);

    List<CompletableFuture<WriteResult>> writes =
        IntStream.range(0, ROW_COUNT)
            .mapToObj(index -> getTable(index).async().insert("row-" + index, LARGE_ROW))
            .toList();
    assertOnlyRetryableFailures(writes);
    cluster.nodes().awaitReady(TestCluster.TIMEOUT);

    for (int index = 0; index < ROW_COUNT; index++) {
      CompletableFuture<WriteResult> write = writes.get(index);
      boolean stored = getTable(index).get("row-" + index).isPresent();
      if (!write.isCompletedExceptionally()
          || write.exceptionNow() instanceof UnavailableException) {
        assertThat(stored)
            .as("row-%d is stored", index)
            .isEqualTo(!write.isCompletedExceptionally());
      }
    }
  }

  @Test
  void largeBatchesOfManyClientsCauseOnlyRetryableFailures() {
    startCluster(SETTINGS);
    List<Mutation> batch =
        Collections.nCopies(
            5, new Mutation(Mutation.Kind.PUT, "hot", LARGE_ROW.encode(), Mutation.ANY_VERSION));
    try (NettyEventLoop loop = new NettyEventLoop("writers", Throwable::printStackTrace)) {
      List<TwoshapeClient> writers =
          Stream.generate(
                  () ->
                      TwoshapeClient.builder()
                          .clusterDirectory(directory)
                          .eventLoop(loop)
                          .connect())
              .limit(200)
              .toList();
      writers.forEach(writer -> writer.getTable("shipments", "v1").get("hot"));

      assertOnlyRetryableFailures(
          writers.stream()
              .map(writer -> writer.getTable("shipments", "v1").async().writeBatch(batch))
              .toList());
      writers.forEach(TwoshapeClient::close);
    }
  }

  @Test
  void aLinkOutageWithinTheDefaultRetentionEndsInACatchUp() {
    startCluster(SETTINGS);
    runLinkOutage();

    cluster.waitUntil(status -> status.lagMillis() == 0);
    assertAllRowsAfterCutover();
  }

  @Test
  void aLinkOutageThatExceedsTheRetainedChangesEndsInANewCopy() {
    startCluster(SETTINGS.withSetting("log_retention_mib", 0));
    runLinkOutage();

    cluster.waitUntil(status -> countCopyingShards(status) == TestCluster.SHARD_COUNT);
    assertAllRowsAfterCutover();
  }

  @Test
  void aBurstOfLargeReadsIsPartlyRefusedAsOverloaded() {
    startCluster(SETTINGS);
    long epoch = getTable(0).put("hot", LARGE_ROW).epoch();
    List<CompletableFuture<String>> answers =
        Stream.generate(CompletableFuture<String>::new).limit(ROW_COUNT).toList();
    try (NettyEventLoop loop =
        new NettyEventLoop(
            "reader", error -> answers.forEach(answer -> answer.completeExceptionally(error)))) {
      RequestRouter router = loop.call(() -> createRouter(loop));
      // The burst would otherwise be sent in parts, while the router still finds the leader.
      CompletableFuture<String> firstAnswer = new CompletableFuture<>();
      loop.execute(() -> startRead(router, epoch, firstAnswer));
      assertThat(firstAnswer.join()).isEqualTo("FOUND");

      loop.execute(() -> answers.forEach(answer -> startRead(router, epoch, answer)));

      assertThat(answers.stream().map(CompletableFuture::join).distinct())
          .containsOnly("FOUND", "OVERLOADED");
    }
    assertThat(getTable(0).get("hot")).isPresent();
  }

  @Test
  void manyLargeHttpRequestsCauseOnlyRetryableFailures() {
    startCluster(SETTINGS);
    HttpCaller app = cluster.createAppCaller(Site.A);
    long epoch = getTable(0).put("hot", LARGE_ROW).epoch();
    String body = RowJson.format(LARGE_ROW);

    assertOnlyRetryableStatuses(
        index ->
            app.sendRequest("PUT", HttpCaller.formatWritePath("row-" + index, "v1", epoch), body));
    assertOnlyRetryableStatuses(_ -> app.sendGet(HttpCaller.ROWS_PATH + "/hot?shape=default"));

    cluster.nodes().awaitReady(TestCluster.TIMEOUT);
    app.writeRow("PUT", "hot", "v1", body).assertOk();
  }

  @Test
  void repeatedLargeHttpReadsAtEveryNodeCauseOnlyRetryableFailures() {
    startCluster(SETTINGS);
    int keyCount = 16;
    IntStream.range(0, keyCount).forEach(index -> getTable(0).put("row-" + index, LARGE_ROW));

    cluster.getStoreIds(Site.A).stream()
        .map(nodeId -> cluster.createCaller(nodeId, Peer.Role.APP))
        .map(
            app ->
                CompletableFuture.runAsync(
                    () -> {
                      for (int round = 0; round < 5; round++) {
                        assertOnlyRetryableStatuses(
                            index ->
                                app.sendGet(
                                    HttpCaller.ROWS_PATH
                                        + "/row-"
                                        + index % keyCount
                                        + "?shape=v1"));
                      }
                    },
                    Thread::startVirtualThread))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private void runLinkOutage() {
    cluster.runCommand(
        0, "migrate start " + Installation.resolvePath("examples/split-address.yaml"));
    cluster.runCommand(0, "migrate advance --to read-flip");
    cluster.waitUntil(status -> status.lagMillis() == 0);
    // A paused migration starts no copy, so the need for one stays observable.
    cluster.runCommand(0, "migrate pause");

    cluster
        .nodes()
        .setLinkConditions(
            new LinkConditions(
                0,
                0,
                0,
                LinkConditions.Cut.between(
                    cluster.getStoreIds(Site.A), cluster.getStoreIds(Site.B))));
    for (int index = 0; index < ROW_COUNT; index++) {
      getTable(index).insert("row-" + index, LARGE_ROW);
    }
    // The log's segments alone would hold the inserts.
    for (int index = 0; index < ROW_COUNT / 2; index++) {
      getTable(index).put("row-" + index, LARGE_ROW);
    }
    cluster.nodes().setLinkConditions(LinkConditions.NONE);
  }

  private void assertAllRowsAfterCutover() {
    cluster.runCommand(0, "migrate resume");
    cluster.runCommand(0, "migrate advance --to site-cutover");
    for (int index = 0; index < ROW_COUNT; index++) {
      ReadResult result = getTable(index).get("row-" + index).orElseThrow();
      assertThat(result.site()).isEqualTo(Site.B);
      assertThat(result.columns()).isEqualTo(LARGE_ROW);
    }
  }

  private static void assertOnlyRetryableStatuses(IntFunction<HttpCaller.Reply> sendRequest) {
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<CompletableFuture<Integer>> statuses =
          IntStream.range(0, HTTP_CONNECTION_COUNT)
              .mapToObj(
                  index ->
                      CompletableFuture.supplyAsync(
                          () -> sendRequest.apply(index).status(), executor))
              .toList();
      assertThat(statuses.stream().map(CompletableFuture::join).distinct())
          .contains(200)
          .isSubsetOf(200, 503, 504);
    }
  }

  /** With a fixed epoch, the router reports a retryable refusal instead of retrying. */
  private static void startRead(
      RequestRouter router, long epoch, CompletableFuture<String> answer) {
    router.read(
        "shipments",
        "v1",
        "hot",
        new CallOptions(epoch, null, null),
        outcome ->
            answer.complete(
                outcome.result() instanceof Result.Refused refused
                    ? refused.code().name()
                    : "FOUND"));
  }

  private RequestRouter createRouter(NettyEventLoop loop) {
    ClientCredentials credentials =
        cluster.getDirectory().getCredentials().loadClientCredentials(Peer.Role.APP);
    return new RequestRouter(
        loop,
        NettyNetwork.createClient(loop, credentials, "reader", Site.A),
        cluster.getDirectory().getConfig().listBootstrapNodes(),
        RouterSettings.DEFAULT.withTimeout(TestCluster.TIMEOUT));
  }

  private TableClient getTable(int requestIndex) {
    return clients.get(requestIndex % CLIENT_COUNT).getTable("shipments", "v1");
  }

  private static void assertOnlyRetryableFailures(List<? extends CompletableFuture<?>> requests) {
    List<Throwable> failures =
        requests.stream()
            .filter(request -> request.handle((_, error) -> error != null).join())
            .map(CompletableFuture::exceptionNow)
            .toList();
    assertThat(failures)
        .hasSizeLessThan(requests.size())
        .hasOnlyElementsOfTypes(UnavailableException.class, OutcomeUnknownException.class);
  }

  private static long countCopyingShards(Status status) {
    return status.shards().stream()
        .map(Status.ShardInfo::status)
        .filter(
            shard ->
                shard != null
                    && shard.replication().state() == ShardStatus.Replication.State.COPYING)
        .count();
  }
}
