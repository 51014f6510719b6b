package io.twoshape.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.codec.Codecs;
import io.twoshape.core.runtime.Peer;
import io.twoshape.core.runtime.Protocol;
import io.twoshape.rpc.loop.NettyEventLoop;
import io.twoshape.rpc.security.NodeCredentials;
import io.twoshape.rpc.security.TokenDigests;
import io.twoshape.rpc.transport.NettyNetwork;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SignedNetworkTest {
  private static final Protocol<String> PROTOCOL =
      new Protocol<>(
          2, Codecs.derive(String.class), Peer.Role.NODE, Protocol.TrafficClass.INTERACTIVE);
  private static final NodeCredentials CREDENTIALS =
      new NodeCredentials("cluster", "node", TokenDigests.computeDigest("operator"), "app", null);

  @Test
  void ignoresANodeWithoutTheKey() {
    CompletableFuture<String> firstMessage = new CompletableFuture<>();
    try (NettyEventLoop loop = new NettyEventLoop("test", firstMessage::completeExceptionally);
        NettyNetwork sender = NettyNetwork.listen(loop, createNode(1, 0), CREDENTIALS);
        NettyNetwork receiver = NettyNetwork.listen(loop, createNode(2, 0), CREDENTIALS)) {
      loop.execute(
          () -> {
            new SignedNetwork(2, "control key", receiver)
                .register(PROTOCOL, (_, text) -> firstMessage.complete(text));
            receiver.startAccepting();
            sender.updateNodes(List.of(createNode(2, receiver.getPort())));
            // One connection delivers them in this order.
            new SignedNetwork(1, "other key", sender).send(2, PROTOCOL, "from a store host");
            new SignedNetwork(3, "control key", sender).send(2, PROTOCOL, "signed by another node");
            new SignedNetwork(1, "control key", sender).send(2, PROTOCOL, "from a control node");
          });

      assertThat(firstMessage)
          .succeedsWithin(Duration.ofSeconds(20))
          .isEqualTo("from a control node");
    }
  }

  private static NodeInfo createNode(int id, int port) {
    return new NodeInfo(id, NodeInfo.Role.CONTROL, Site.A, "localhost", port, 0);
  }
}
