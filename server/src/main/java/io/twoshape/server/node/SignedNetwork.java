package io.twoshape.server.node;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.codec.Codec;
import io.twoshape.core.codec.Codecs;
import io.twoshape.core.runtime.Network;
import io.twoshape.core.runtime.Peer;
import io.twoshape.core.runtime.Protocol;
import io.twoshape.raft.BootstrapMessage;
import io.twoshape.rpc.security.TokenDigests;
import java.security.MessageDigest;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The control log's network. Every node can connect under any id and relay for others, so each
 * message carries a proof of a key that only control hosts have.
 */
final class SignedNetwork implements Network {
  record Envelope(byte[] message, byte[] mac) {}

  record MacInput(int senderId, int receiverId, int protocolId, byte[] message) {}

  private static final Logger LOG = LoggerFactory.getLogger(SignedNetwork.class);
  private static final Codec<Envelope> ENVELOPE_CODEC = Codecs.derive(Envelope.class);
  private static final Codec<MacInput> MAC_INPUT_CODEC = Codecs.derive(MacInput.class);

  private final int nodeId;
  private final String key;
  private final Network network;
  private final Set<Integer> reportedSenderIds = new HashSet<>();

  SignedNetwork(int nodeId, String key, Network network) {
    this.nodeId = nodeId;
    this.key = key;
    this.network = network;
  }

  @Override
  public <M> void register(Protocol<M> protocol, BiConsumer<Peer, M> handler) {
    if (isSharedWithStoreNodes(protocol)) {
      network.register(protocol, handler);
      return;
    }
    network.register(
        wrapProtocol(protocol),
        (sender, envelope) -> {
          byte[] expectedMac = computeMac(sender.id(), nodeId, protocol, envelope.message());
          if (MessageDigest.isEqual(expectedMac, envelope.mac())) {
            handler.accept(sender, protocol.codec().decode(envelope.message()));
          } else if (reportedSenderIds.add(sender.id())) {
            LOG.warn(
                "ignoring the control log messages of node {}: its operator.token differs from this node's",
                sender.id());
          }
        });
  }

  @Override
  public <M> void send(int peerId, Protocol<M> protocol, M message) {
    if (isSharedWithStoreNodes(protocol)) {
      network.send(peerId, protocol, message);
      return;
    }
    byte[] encoded = protocol.codec().encode(message);
    network.send(
        peerId,
        wrapProtocol(protocol),
        new Envelope(encoded, computeMac(nodeId, peerId, protocol, encoded)));
  }

  @Override
  public void connect(int peerId, Protocol<?> protocol) {
    network.connect(peerId, protocol);
  }

  @Override
  public void addDisconnectListener(IntConsumer listener) {
    network.addDisconnectListener(listener);
  }

  @Override
  public boolean isUnreachable(int peerId) {
    return network.isUnreachable(peerId);
  }

  @Override
  public void updateNodes(List<NodeInfo> nodes) {
    network.updateNodes(nodes);
  }

  @Override
  public void probeConnection(int peerId, Runnable onConnected) {
    network.probeConnection(peerId, onConnected);
  }

  private byte[] computeMac(int senderId, int receiverId, Protocol<?> protocol, byte[] message) {
    return TokenDigests.computeMac(
        key, MAC_INPUT_CODEC.encode(new MacInput(senderId, receiverId, protocol.id(), message)));
  }

  private static boolean isSharedWithStoreNodes(Protocol<?> protocol) {
    return protocol.id() == BootstrapMessage.PROTOCOL.id();
  }

  private static Protocol<Envelope> wrapProtocol(Protocol<?> protocol) {
    return new Protocol<>(
        protocol.id(), ENVELOPE_CODEC, protocol.requiredRole(), protocol.trafficClass());
  }
}
