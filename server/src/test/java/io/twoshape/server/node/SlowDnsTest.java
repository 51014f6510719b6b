package io.twoshape.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.codec.Codecs;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Peer;
import io.twoshape.core.runtime.Protocol;
import io.twoshape.rpc.loop.NettyEventLoop;
import io.twoshape.rpc.security.NodeCredentials;
import io.twoshape.rpc.security.TokenDigests;
import io.twoshape.rpc.transport.NettyNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SlowDnsTest {
  private static final Protocol<String> PROTOCOL =
      new Protocol<>(
          1, Codecs.derive(String.class), Peer.Role.APP, Protocol.TrafficClass.INTERACTIVE);
  private static final NodeCredentials CREDENTIALS =
      new NodeCredentials("cluster", "node", TokenDigests.computeDigest("operator"), "app", null);

  @Test
  void slowLookupsDelayNeitherStorageWorkNorOtherLookups() {
    CompletableFuture<String> received = new CompletableFuture<>();
    CompletableFuture<String> stored = new CompletableFuture<>();
    try (NettyEventLoop loop = new NettyEventLoop("test", received::completeExceptionally)) {
      NettyNetwork sender = NettyNetwork.listen(loop, createNode(1, "localhost", 0), CREDENTIALS);
      NettyNetwork receiver = NettyNetwork.listen(loop, createNode(2, "localhost", 0), CREDENTIALS);
      List<NodeInfo> targets = new ArrayList<>();
      for (int id = 10; id < 42; id++) {
        targets.add(createNode(id, "standby-" + id + SlowResolverProvider.DOMAIN, 1));
      }
      targets.add(createNode(2, "localhost", receiver.getPort()));
      loop.execute(
          () -> {
            receiver.register(PROTOCOL, (_, text) -> received.complete(text));
            receiver.startAccepting();
            sender.updateNodes(targets);
            targets.forEach(target -> sender.send(target.id(), PROTOCOL, "message"));
            loop.offload(EventLoop.Pool.STORAGE, () -> "result", stored::complete);
          });

      assertThat(stored).succeedsWithin(Duration.ofSeconds(20));
      assertThat(received).succeedsWithin(Duration.ofSeconds(20));
    } finally {
      SlowResolverProvider.RELEASE.complete(null);
    }
  }

  private static NodeInfo createNode(int id, String host, int port) {
    return new NodeInfo(id, NodeInfo.Role.STORE, Site.A, host, port, 0);
  }
}
