package io.twoshape.rpc.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.runtime.Peer;
import io.twoshape.rpc.loop.NettyEventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class NettyNetworkTest extends NetworkFixture {
  private NodeInfo address;
  private Endpoint server;
  private Endpoint peer;

  @BeforeEach
  void startNodes() throws IOException {
    address = allocateNode(1, Site.A);
    server = startNode(address, CREDENTIALS);
    peer = startNode(allocateNode(2, Site.A), CREDENTIALS);
  }

  @Test
  void deliversMessagesOfAllSizesInOrder() throws Exception {
    List<String> texts =
        IntStream.range(0, 23).mapToObj(exponent -> "x".repeat((1 << exponent) - 1)).toList();
    texts.forEach(text -> peer.send(address, BULK, text));
    for (String text : texts) {
      assertThat(server.takeMessage())
          .isEqualTo(new Received(new Peer(2, Peer.Role.NODE, "node-2"), text));
    }
  }

  @Test
  void repliesOnTheInboundConnectionOfANodeWithUnknownAddress() throws Exception {
    peer.send(address, NODE, "request");
    server.send(server.takeMessage().sender().id(), NODE, "reply");
    assertThat(peer.takeMessage().text()).isEqualTo("reply");
  }

  @Test
  void deliversToTheLocalNode() throws Exception {
    server.send(1, NODE, "local");
    assertThat(server.takeMessage().sender().id()).isEqualTo(1);
  }

  @Test
  void reportsADisconnectAndReconnectsAfterARestart() throws Exception {
    peer.send(address, NODE, "before");
    server.takeMessage();
    server.network.close();
    assertThat(takeNext(peer.disconnects)).isEqualTo(1);

    Endpoint restarted = startNode(address, CREDENTIALS);
    peer.send(address, NODE, "after");
    assertThat(restarted.takeMessage().text()).isEqualTo("after");
  }

  @Test
  void closesOnlyTheConnectionToAnUnresponsiveNode() throws Exception {
    NodeInfo pausedAddress = allocateNode(3, Site.A);
    Semaphore resume = new Semaphore(0);
    try (NettyEventLoop pausedLoop = new NettyEventLoop("paused", error -> {})) {
      NettyNetwork paused = NettyNetwork.listen(pausedLoop, pausedAddress, CREDENTIALS);
      pausedLoop.execute(
          () -> {
            paused.register(NODE, (sender, text) -> resume.acquireUninterruptibly());
            paused.startAccepting();
          });
      peer.send(address, NODE, "gets only a heartbeat");
      server.takeMessage();
      peer.send(pausedAddress, NODE, "blocks the receiving loop");

      assertThat(takeNext(peer.disconnects)).isEqualTo(3);
      assertThat(loop.call(peer.disconnects::size)).isZero();
      resume.release();
    }
  }

  @Test
  void dropsMessagesWhenTheQueueIsFull() throws Exception {
    peer.send(address, BULK, "connect");
    server.takeMessage();
    String chunk = "x".repeat(1 << 20);
    loop.execute(() -> IntStream.range(0, 100).forEach(i -> peer.network.send(1, BULK, chunk)));
    for (int i = 0; i < 64; i++) {
      assertThat(server.takeMessage().text()).hasSameSizeAs(chunk);
    }
    peer.send(address, BULK, "last");
    assertThat(server.takeMessage().text().length()).isEqualTo("last".length());
  }

  @Test
  void backloggedClientsTakeShortTurns() throws Exception {
    int messageCount = 3000;
    NodeInfo address = allocateNode(1, Site.A);
    Endpoint node = startNode(address, CREDENTIALS);
    List<Endpoint> clients =
        List.of(startClient("app-token", null), startClient("app-token", null));
    for (Endpoint client : clients) {
      client.send(address, APP, "connect");
      node.takeMessage();
    }
    CompletableFuture<Void> flushed = new CompletableFuture<>();

    ioLoop.execute(
        () -> {
          for (int index = 0; index < messageCount; index++) {
            clients.forEach(client -> client.send(1, APP, "x"));
          }
          loop.execute(() -> loop.schedule(Duration.ofMillis(50), () -> flushed.complete(null)));
          flushed.join();
        });

    List<Integer> senderIds = new ArrayList<>();
    while (senderIds.size() < 2 * messageCount) {
      senderIds.add(node.takeMessage().sender().id());
    }
    assertThat(
            IntStream.range(1, senderIds.size())
                .filter(index -> !senderIds.get(index).equals(senderIds.get(index - 1)))
                .count())
        .as("turn count")
        .isGreaterThan(50);
  }

  @Test
  void backlogBeyondTheInputQuotaIsDeliveredAndAnsweredInOrder() throws Exception {
    int messageCount = 20_000;
    NodeInfo address = allocateNode(1, Site.A);
    Endpoint node = startNode(address, CREDENTIALS);
    Endpoint client = startClient("app-token", null);
    for (int index = 0; index < messageCount; index++) {
      client.send(address, APP, "request " + index);
    }
    for (int index = 0; index < messageCount; index++) {
      Received request = node.takeMessage();
      assertThat(request.text()).isEqualTo("request " + index);
      node.send(request.sender().id(), APP, "reply " + index);
    }
    for (int index = 0; index < messageCount; index++) {
      assertThat(client.takeMessage().text()).isEqualTo("reply " + index);
    }
  }
}
