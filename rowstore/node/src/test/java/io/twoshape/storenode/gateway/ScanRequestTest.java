package io.twoshape.storenode.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.twoshape.client.routing.RequestRouter;
import io.twoshape.client.routing.RouterSettings;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.row.Row;
import io.twoshape.core.row.VersionedRow;
import io.twoshape.core.runtime.Peer;
import io.twoshape.protocol.ClientMessage;
import io.twoshape.protocol.Result;
import io.twoshape.protocol.ShardMap;
import io.twoshape.rpc.loop.NettyEventLoop;
import io.twoshape.rpc.security.NodeCredentials;
import io.twoshape.rpc.transport.NettyNetwork;
import io.twoshape.server.Json;
import io.twoshape.server.http.EpochSource;
import io.twoshape.server.http.HttpRoutes;
import io.twoshape.server.http.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Scans two scripted shards, of which only the second has entered read-flip. */
@Timeout(60)
class ScanRequestTest {
  private static final String HOST = "127.0.0.1";
  private static final NodeCredentials CREDENTIALS =
      new NodeCredentials("cluster", "node", "operator", "app", null);
  private static final List<Epoch> SHARD_EPOCHS =
      List.of(createEpoch(4, Phase.BACKFILL), createEpoch(5, Phase.READ_FLIP));
  private static final List<String> DEFAULT_SHAPES = List.of("v1", "v2");

  @Test
  void pageNamesTheEpochThatSelectedItsShape() throws IOException, InterruptedException {
    try (NettyEventLoop loop = new NettyEventLoop("test", Throwable::printStackTrace);
        HttpClient http = HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build()) {
      int port = startGateway(loop, startStoreNode(loop));
      HttpRequest request =
          HttpRequest.newBuilder(
                  URI.create("http://" + HOST + ":" + port + "/v1/tables/t/rows?shape=default"))
              .header("Authorization", "Bearer app")
              .build();

      JsonNode page =
          Json.MAPPER.readTree(http.send(request, HttpResponse.BodyHandlers.ofString()).body());

      assertThat(page.findValuesAsText("key")).containsExactly("0-v1", "1-v1");
      assertThat(page.path("shape").asText()).isEqualTo("v1");
      assertThat(page.path("epoch").asLong()).isEqualTo(4);
    }
  }

  private static NodeInfo startStoreNode(NettyEventLoop loop) throws IOException {
    NodeInfo node = new NodeInfo(1, NodeInfo.Role.STORE, Site.A, HOST, findFreePort(), 0);
    ShardMap map =
        new ShardMap(
            1,
            List.of(node),
            Collections.nCopies(2, List.of(1)),
            Collections.nCopies(2, List.of()));
    NettyNetwork network = NettyNetwork.listen(loop, node, CREDENTIALS);
    loop.execute(
        () -> {
          network.register(
              ClientMessage.PROTOCOL,
              (sender, message) ->
                  network.send(
                      sender.id(),
                      ClientMessage.PROTOCOL,
                      message instanceof ClientMessage.Request request
                          ? answerScan(request)
                          : new ClientMessage.ClusterDescription(0, map, SHARD_EPOCHS.getFirst())));
          network.startAccepting();
        });
    return node;
  }

  private static ClientMessage.Reply answerScan(ClientMessage.Request request) {
    int shard = request.shard();
    String shape = "default".equals(request.shape()) ? DEFAULT_SHAPES.get(shard) : request.shape();
    List<VersionedRow> rows = List.of(new VersionedRow(shard + "-" + shape, 1, Row.EMPTY));
    return new ClientMessage.Reply(
        request.callId(),
        SHARD_EPOCHS.get(shard).summarize(),
        NodeInfo.NO_NODE,
        1,
        new Result.Page(shape, 1, rows, null));
  }

  /** Returns the HTTP port. */
  private static int startGateway(NettyEventLoop loop, NodeInfo storeNode) throws IOException {
    EpochSource epochs = onEpoch -> onEpoch.accept(SHARD_EPOCHS.getFirst());
    NettyNetwork network =
        NettyNetwork.createClient(
            loop, CREDENTIALS.toClientCredentials(Peer.Role.APP), "gateway", Site.A);
    HttpRoutes routes = new HttpRoutes();
    new Gateway(
            _ -> new RequestRouter(loop, network, List.of(storeNode), RouterSettings.DEFAULT),
            epochs,
            System::currentTimeMillis)
        .addRoutes(routes);
    int port = findFreePort();
    new HttpServer(routes, CREDENTIALS, epochs).listen(HOST, port, List.of(loop));
    return port;
  }

  private static int findFreePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }

  private static Epoch createEpoch(long number, Phase phase) {
    return new Epoch(number, phase, Site.A, 0, false, true, phase, List.of());
  }
}
