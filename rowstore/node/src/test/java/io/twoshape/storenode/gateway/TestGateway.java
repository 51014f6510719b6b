package io.twoshape.storenode.gateway;

import com.fasterxml.jackson.databind.JsonNode;
import io.twoshape.client.routing.RequestRouter;
import io.twoshape.client.routing.RouterSettings;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.runtime.Peer;
import io.twoshape.protocol.ClientMessage;
import io.twoshape.protocol.ShardMap;
import io.twoshape.rpc.loop.NettyEventLoop;
import io.twoshape.rpc.security.NodeCredentials;
import io.twoshape.rpc.security.TokenDigests;
import io.twoshape.rpc.transport.NettyNetwork;
import io.twoshape.server.Json;
import io.twoshape.server.http.CommittedEpochSource;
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
import java.util.function.Function;

/** A gateway in front of one scripted store node with two shards. */
final class TestGateway implements AutoCloseable {
  private static final String HOST = "127.0.0.1";
  private static final NodeCredentials CREDENTIALS =
      new NodeCredentials("cluster", "node", TokenDigests.computeDigest("operator"), "app", null);

  private final NettyEventLoop loop = new NettyEventLoop("test", Throwable::printStackTrace);
  private final HttpClient http =
      HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();
  private final int port;

  TestGateway(
      Epoch gatewayEpoch,
      Epoch describedEpoch,
      Function<ClientMessage.Request, ClientMessage.Reply> handler)
      throws IOException {
    NodeInfo storeNode = startStoreNode(describedEpoch, handler);
    CommittedEpochSource epochs = onEpoch -> onEpoch.accept(gatewayEpoch);
    NettyNetwork network =
        NettyNetwork.createClient(
            loop, CREDENTIALS.toClientCredentials(Peer.Role.APP), "gateway", Site.A);
    HttpRoutes routes = new HttpRoutes();
    new Gateway(
            _ -> new RequestRouter(loop, network, List.of(storeNode), RouterSettings.DEFAULT),
            epochs,
            System::currentTimeMillis)
        .addRoutes(routes);
    port = findFreePort();
    new HttpServer(routes, CREDENTIALS, epochs).listen(HOST, port, List.of(loop));
  }

  HttpRequest.Builder createRequest(String path) {
    return HttpRequest.newBuilder(URI.create("http://" + HOST + ":" + port + path))
        .header("Authorization", "Bearer app");
  }

  JsonNode sendRequest(HttpRequest.Builder request) throws IOException, InterruptedException {
    return Json.MAPPER.readTree(
        http.send(request.build(), HttpResponse.BodyHandlers.ofString()).body());
  }

  @Override
  public void close() {
    http.close();
    loop.close();
  }

  private NodeInfo startStoreNode(
      Epoch epoch, Function<ClientMessage.Request, ClientMessage.Reply> handler)
      throws IOException {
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
                          ? handler.apply(request)
                          : new ClientMessage.ClusterDescription(0, map, epoch)));
          network.startAccepting();
        });
    return node;
  }

  private static int findFreePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }
}
