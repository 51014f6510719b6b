package io.twoshape.rpc.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.codec.Codec;
import io.twoshape.core.codec.Codecs;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.runtime.Peer;
import io.twoshape.core.runtime.Protocol;
import io.twoshape.core.runtime.Protocol.TrafficClass;
import io.twoshape.rpc.emulation.LinkConditions;
import io.twoshape.rpc.emulation.LinkEmulator;
import io.twoshape.rpc.loop.NettyEventLoop;
import io.twoshape.rpc.security.ClientCredentials;
import io.twoshape.rpc.security.NodeCredentials;
import io.twoshape.rpc.security.TlsIdentity;
import io.twoshape.rpc.security.TokenDigests;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;

/** Starts nodes and clients on loopback, and records what each receives. */
abstract class NetworkFixture {
  static final Codec<String> TEXT = Codecs.derive(String.class);
  static final Protocol<String> APP =
      new Protocol<>(1, TEXT, Peer.Role.APP, TrafficClass.INTERACTIVE);
  static final Protocol<String> NODE =
      new Protocol<>(2, TEXT, Peer.Role.NODE, TrafficClass.INTERACTIVE);
  static final Protocol<String> BULK = new Protocol<>(3, TEXT, Peer.Role.NODE, TrafficClass.BULK);
  static final Protocol<String> STREAM =
      new Protocol<>(5, TEXT, Peer.Role.NODE, TrafficClass.REPLICATION);
  static final Protocol<String> OPERATOR =
      new Protocol<>(7, TEXT, Peer.Role.OPERATOR, TrafficClass.INTERACTIVE);
  static final NodeCredentials CREDENTIALS = createCredentials("cluster", null);

  record Received(Peer sender, String text) {}

  final class Endpoint {
    final NettyNetwork network;
    final BlockingQueue<Received> messages = new LinkedBlockingQueue<>();
    final BlockingQueue<RefusalException> rejections = new LinkedBlockingQueue<>();
    final BlockingQueue<Integer> disconnects = new LinkedBlockingQueue<>();
    private LinkEmulator emulator;

    Endpoint(NettyNetwork network) {
      this.network = network;
      loop.execute(
          () -> {
            for (Protocol<String> protocol : List.of(APP, NODE, BULK, STREAM, OPERATOR)) {
              network.register(
                  protocol, (sender, text) -> messages.add(new Received(sender, text)));
            }
            network.addRejectionListener(rejections::add);
            network.addDisconnectListener(disconnects::add);
          });
    }

    void send(NodeInfo target, Protocol<String> protocol, String text) {
      loop.execute(() -> network.updateNodes(List.of(target)));
      send(target.id(), protocol, text);
    }

    void send(int peerId, Protocol<String> protocol, String text) {
      loop.execute(() -> network.send(peerId, protocol, text));
    }

    void setLinkConditions(LinkConditions conditions) {
      if (emulator == null) {
        emulator = new LinkEmulator(LinkConditions.NONE);
        network.installShapers(emulator);
      }
      emulator.setConditions(conditions);
      loop.runCleanup(() -> {});
      ioLoop.runCleanup(() -> {});
    }

    Received takeMessage() throws InterruptedException {
      return takeNext(messages);
    }
  }

  private final BlockingQueue<Throwable> fatalErrors = new LinkedBlockingQueue<>();
  final NettyEventLoop loop = new NettyEventLoop("test", fatalErrors::add);

  final NettyEventLoop ioLoop = new NettyEventLoop("test-io", fatalErrors::add);

  @AfterEach
  void closeLoops() {
    loop.close();
    ioLoop.close();
    assertThat(fatalErrors).isEmpty();
  }

  static NodeCredentials createCredentials(String clusterId, TlsIdentity tls) {
    return new NodeCredentials(
        clusterId, "node-token", TokenDigests.computeDigest("operator-token"), "app-token", tls);
  }

  static ServerSocket openServerSocket() throws IOException {
    return new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
  }

  static NodeInfo createNodeInfo(int id, Site site, int port) {
    return new NodeInfo(id, NodeInfo.Role.STORE, site, "127.0.0.1", port, 0);
  }

  static NodeInfo allocateNode(int id, Site site) throws IOException {
    try (ServerSocket socket = openServerSocket()) {
      return createNodeInfo(id, site, socket.getLocalPort());
    }
  }

  Endpoint startNode(NodeInfo node, NodeCredentials credentials) {
    Endpoint endpoint = new Endpoint(NettyNetwork.listen(loop, List.of(ioLoop), node, credentials));
    loop.execute(endpoint.network::startAccepting);
    return endpoint;
  }

  Endpoint startClient(String token, Path caCertificate) {
    return new Endpoint(
        NettyNetwork.createClient(
            loop, new ClientCredentials(token, caCertificate), "app-1", Site.A));
  }

  static <T> T takeNext(BlockingQueue<T> queue) throws InterruptedException {
    return Objects.requireNonNull(queue.poll(20, TimeUnit.SECONDS), "the queue stayed empty");
  }
}
