package io.twoshape.simruntime;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.runtime.Network;
import io.twoshape.core.runtime.Peer;
import io.twoshape.core.runtime.Protocol;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;

/** One process's side of the {@link SimNetwork}. */
final class SimEndpoint implements Network {
  private final SimNetwork network;
  private final SimProcess process;
  private final Map<Integer, BiConsumer<Peer, byte[]>> handlers = new HashMap<>();
  private final Map<Integer, Map<Protocol.TrafficClass, Connection>> connections = new HashMap<>();
  private final List<IntConsumer> disconnectListeners = new ArrayList<>();
  private long clientBacklogNanos;

  /** The sending half of a connection, which delivers in order. */
  static final class Connection {
    long lastArrivalNanos;
  }

  SimEndpoint(SimNetwork network, SimProcess process) {
    this.network = network;
    this.process = process;
  }

  void setClientBacklogNanos(long nanos) {
    clientBacklogNanos = nanos;
  }

  @Override
  public long getClientBacklogNanos() {
    return clientBacklogNanos;
  }

  @Override
  public <M> void register(Protocol<M> protocol, BiConsumer<Peer, M> handler) {
    BiConsumer<Peer, byte[]> decodingHandler =
        (sender, bytes) -> {
          if (sender.role().compareTo(protocol.requiredRole()) >= 0) {
            handler.accept(sender, protocol.codec().decode(bytes));
          }
        };
    if (handlers.put(protocol.id(), decodingHandler) != null) {
      throw new IllegalStateException("protocol " + protocol.id() + " is already registered");
    }
  }

  @Override
  public <M> void send(int peerId, Protocol<M> protocol, M message) {
    byte[] bytes = protocol.codec().encode(message);
    if (bytes.length > MESSAGE_BYTES_MAX) {
      throw new IllegalArgumentException(
          "message of " + bytes.length + " bytes exceeds " + MESSAGE_BYTES_MAX);
    }
    if (process.isAlive()) {
      network.send(process, new Envelope(process.getId(), peerId, protocol, bytes));
    }
  }

  @Override
  public void connect(int nodeId, Protocol<?> protocol) {
    openConnection(nodeId, protocol);
  }

  @Override
  public void probeConnection(int nodeId, Runnable onConnected) {
    if (network.canConnect(process, nodeId)) {
      process.getLoop().execute(onConnected);
    }
  }

  @Override
  public void updateNodes(List<NodeInfo> nodes) {
    // Simulated processes are addressed by id.
  }

  @Override
  public void addDisconnectListener(IntConsumer listener) {
    disconnectListeners.add(listener);
  }

  Connection openConnection(int peerId, Protocol<?> protocol) {
    Map<Protocol.TrafficClass, Connection> byTrafficClass = connections.get(peerId);
    if (byTrafficClass == null) {
      byTrafficClass = new EnumMap<>(Protocol.TrafficClass.class);
      connections.put(peerId, byTrafficClass);
      network.runHandshake(process, peerId);
    }
    Connection connection = byTrafficClass.get(protocol.trafficClass());
    if (connection == null) {
      connection = new Connection();
      byTrafficClass.put(protocol.trafficClass(), connection);
      network.getTraffic(protocol.id()).countConnection();
    }
    return connection;
  }

  boolean isConnectedTo(int peerId) {
    return connections.containsKey(peerId);
  }

  void receive(Peer sender, Envelope envelope) {
    BiConsumer<Peer, byte[]> handler = handlers.get(envelope.protocol().id());
    if (handler != null) {
      handler.accept(sender, envelope.bytes());
    }
  }

  void reportDisconnect(int peerId) {
    connections.remove(peerId);
    disconnectListeners.forEach(listener -> listener.accept(peerId));
  }
}
