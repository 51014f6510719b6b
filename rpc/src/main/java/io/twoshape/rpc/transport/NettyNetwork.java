package io.twoshape.rpc.transport;

import io.netty.channel.Channel;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import io.netty.util.internal.PlatformDependent;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.runtime.Network;
import io.twoshape.core.runtime.Peer;
import io.twoshape.core.runtime.Protocol;
import io.twoshape.core.runtime.Protocol.TrafficClass;
import io.twoshape.rpc.loop.NettyEventLoop;
import io.twoshape.rpc.security.ClientCredentials;
import io.twoshape.rpc.security.NodeCredentials;
import io.twoshape.rpc.transport.FrameCodec.Frame;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The TCP {@link Network} of a node or a client. Connections between nodes belong to the loop that
 * owns the protocol state. Those from clients move to {@link ClientWorker}s. Except for the factory
 * methods, {@link #installShapers} and {@link #close}, it is used on that loop only.
 */
public final class NettyNetwork implements Network, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NettyNetwork.class);

  /** A misconfigured peer reconnects several times a second, and must not fill the log. */
  private static final long WARNING_INTERVAL_NANOS = 5_000_000_000L;

  /**
   * Leaves direct memory for input, TLS, the process's other networks and queues within their
   * share.
   */
  private static final long OUTPUT_BYTES_MAX =
      Math.min(64 << 20, PlatformDependent.maxDirectMemory() / 4);

  private static final int TRAFFIC_CLASS_COUNT = TrafficClass.values().length;

  private final NettyEventLoop loop;
  private final LocalIdentity self;
  private final ConnectionGroup group;
  private final Connector connector;
  private final ProtocolRegistry protocols = new ProtocolRegistry();
  private final List<ClientWorker> clientWorkers;
  private final AddressBook addresses = new AddressBook();

  /** Null for a client, which accepts no connection. */
  private final @Nullable PeerVerifier verifier;

  /** By node id and traffic class, in one map because every request looks one up. */
  private final LongObjectMap<Route> routes = new LongObjectHashMap<>();

  private final IntObjectMap<Runnable> probeCallbacks = new IntObjectHashMap<>();
  private final List<IntConsumer> disconnectListeners = new ArrayList<>();
  private final List<Consumer<RefusalException>> rejectionListeners = new ArrayList<>();
  private @Nullable Channel serverChannel;
  private long nextWarningNanos = System.nanoTime();

  private NettyNetwork(NettyEventLoop loop, List<NettyEventLoop> ioLoops, LocalIdentity self) {
    this.loop = loop;
    this.self = self;
    group = new ConnectionGroup(loop, self, OUTPUT_BYTES_MAX, new ConnectionListener());
    connector = new Connector(group, self);
    verifier =
        self.nodeId() == NodeInfo.NO_NODE
            ? null
            : new PeerVerifier(loop, self, addresses, this::addToRoute);
    ClientWorker.Owner owner =
        new ClientWorker.Owner(
            loop,
            self,
            protocols,
            clientId -> reportDisconnect(clientId, TrafficClass.INTERACTIVE),
            this::reportRejection);
    clientWorkers =
        ioLoops.stream()
            .map(ioLoop -> new ClientWorker(owner, ioLoop, OUTPUT_BYTES_MAX / ioLoops.size()))
            .toList();
  }

  /** Binds the address of {@code self}, and serves the clients' sockets on {@code loop} too. */
  public static NettyNetwork listen(
      NettyEventLoop loop, NodeInfo self, NodeCredentials credentials) {
    return listen(loop, List.of(loop), self, credentials);
  }

  /**
   * Binds the address of {@code self}. It blocks, so call it off the loop. See {@link
   * #startAccepting}.
   *
   * @param ioLoops the loops that share the clients' sockets
   */
  public static NettyNetwork listen(
      NettyEventLoop loop,
      List<NettyEventLoop> ioLoops,
      NodeInfo self,
      NodeCredentials credentials) {
    NettyNetwork network =
        new NettyNetwork(
            loop,
            ioLoops,
            new LocalIdentity(
                credentials.clusterId(),
                self.id(),
                Peer.createNode(self.id()).name(),
                self.site(),
                credentials.toClientCredentials(Peer.Role.NODE)));
    network.serverChannel = Acceptor.bind(network.group, self, network.self, credentials);
    return network;
  }

  /**
   * Creates a network that only initiates connections. {@code site} matters only to a {@link
   * TrafficShaper}.
   */
  public static NettyNetwork createClient(
      NettyEventLoop loop, ClientCredentials credentials, String clientName, @Nullable Site site) {
    if (!ClientNames.isValid(clientName)) {
      throw new IllegalArgumentException(ClientNames.RULE);
    }
    return new NettyNetwork(
        loop, List.of(), new LocalIdentity("", NodeInfo.NO_NODE, clientName, site, credentials));
  }

  /** Starts to accept connections. Register the handlers first. */
  public void startAccepting() {
    Objects.requireNonNull(serverChannel, "a client network has no listener")
        .config()
        .setAutoRead(true);
  }

  /** Returns the bound port, which the system chooses if the node's port is 0. */
  public int getPort() {
    return ((InetSocketAddress) Objects.requireNonNull(serverChannel).localAddress()).getPort();
  }

  /** Gives each loop of this network a shaper from {@code factory}. Any thread may call it. */
  public void installShapers(TrafficShaper.Factory factory) {
    installShaper(group, factory);
    clientWorkers.forEach(worker -> installShaper(worker.getGroup(), factory));
  }

  private void installShaper(ConnectionGroup target, TrafficShaper.Factory factory) {
    TrafficShaper shaper = factory.createShaper(target.loop, self.nodeId(), self.site());
    target.loop.execute(() -> target.shaper = shaper);
  }

  /** Reports why a connection was refused, such as an invalid token or certificate. */
  public void addRejectionListener(Consumer<RefusalException> listener) {
    rejectionListeners.add(listener);
  }

  @Override
  public void addDisconnectListener(IntConsumer listener) {
    disconnectListeners.add(listener);
  }

  @Override
  public <M> void register(Protocol<M> protocol, BiConsumer<Peer, M> handler) {
    protocols.register(protocol, handler);
  }

  @Override
  public <M> void send(int peerId, Protocol<M> protocol, M message) {
    Frame frame = FrameCodec.getForThread().encode(protocol.id(), protocol.codec(), message);
    if (frame.length() > MESSAGE_BYTES_MAX) {
      throw new IllegalArgumentException(
          "message of protocol "
              + protocol.id()
              + " has "
              + frame.length()
              + " bytes; the limit is "
              + MESSAGE_BYTES_MAX);
    }
    if (peerId <= 0) {
      if (!clientWorkers.isEmpty()) {
        getClientWorker(peerId).send(peerId, frame);
      }
    } else if (peerId == self.nodeId()) {
      loop.execute(protocols.decodeDelivery(Peer.createNode(peerId), frame));
    } else {
      getRoute(peerId, protocol.trafficClass()).send(frame);
    }
  }

  @Override
  public boolean isCongested(int clientId) {
    return !clientWorkers.isEmpty() && getClientWorker(clientId).isCongested(clientId);
  }

  @Override
  public long getClientBacklogNanos() {
    long backlogNanos = 0;
    for (ClientWorker worker : clientWorkers) {
      backlogNanos = Math.max(backlogNanos, worker.getBacklogNanos());
    }
    return backlogNanos;
  }

  @Override
  public void connect(int nodeId, Protocol<?> protocol) {
    if (nodeId > 0 && nodeId != self.nodeId()) {
      getRoute(nodeId, protocol.trafficClass()).connect();
    }
  }

  @Override
  public void probeConnection(int nodeId, Runnable onConnected) {
    probeCallbacks.put(nodeId, onConnected);
    openConnection(nodeId, TrafficClass.PROBE, () -> {});
  }

  @Override
  public void updateNodes(List<NodeInfo> updatedNodes) {
    updatedNodes.forEach(addresses::learnNode);
  }

  /** Sets addresses that {@link #updateNodes} never replaces. */
  public void configureNodes(List<NodeInfo> nodes) {
    nodes.forEach(addresses::configureNode);
  }

  @Override
  public NodeInfo applyConfiguredAddress(NodeInfo node) {
    return addresses.applyConfiguredAddress(node);
  }

  /** Closes the sockets, from any thread. The loop stays open. */
  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // On the loop, a close takes effect at once.
  public void close() {
    loop.runCleanup(
        () -> {
          if (serverChannel != null) {
            serverChannel.close();
          }
          if (verifier != null) {
            verifier.close();
          }
          group.close();
          forEachClientGroup(ConnectionGroup::close);
        });
  }

  private ClientWorker getClientWorker(int clientId) {
    return clientWorkers.get(Math.floorMod(clientId, clientWorkers.size()));
  }

  private void forEachClientGroup(Consumer<ConnectionGroup> action) {
    for (ClientWorker worker : clientWorkers) {
      worker.getGroup().loop.execute(() -> action.accept(worker.getGroup()));
    }
  }

  @SuppressWarnings("EnumOrdinal") // The key never leaves this process.
  private Route getRoute(int nodeId, TrafficClass trafficClass) {
    long key = (long) nodeId * TRAFFIC_CLASS_COUNT + trafficClass.ordinal();
    Route route = routes.get(key);
    if (route == null) {
      route =
          new Route(
              loop,
              onEnded -> openConnection(nodeId, trafficClass, onEnded),
              () -> reportDisconnect(nodeId, trafficClass));
      routes.put(key, route);
    }
    return route;
  }

  private void addToRoute(Connection connection, Remote remote) {
    getRoute(remote.peer().id(), remote.trafficClass()).onAuthenticated(connection);
  }

  private void openConnection(int nodeId, TrafficClass trafficClass, Runnable onEnded) {
    NodeInfo node = addresses.findNode(nodeId);
    if (node == null || group.isClosed()) {
      onEnded.run();
    } else {
      connector.connect(node, trafficClass, onEnded);
    }
  }

  private void finishProbe(Connection connection, int nodeId) {
    Runnable onConnected = connection.isOutbound() ? probeCallbacks.remove(nodeId) : null;
    if (onConnected != null && connection.isPeerCertificateValid()) {
      loop.execute(onConnected);
    } else if (onConnected != null) {
      reportRejection(
          new RefusalException(
              ErrorCode.UNAUTHENTICATED,
              "TLS failed: the certificate of node " + nodeId + " has expired"));
    }
    connection.close();
  }

  private void reportDisconnect(int peerId, TrafficClass trafficClass) {
    if (trafficClass == TrafficClass.INTERACTIVE && !group.isClosed()) {
      disconnectListeners.forEach(listener -> listener.accept(peerId));
    }
  }

  private void reportRejection(RefusalException reason) {
    if (serverChannel != null && loop.nanoTime() - nextWarningNanos >= 0) {
      nextWarningNanos = loop.nanoTime() + WARNING_INTERVAL_NANOS;
      LOG.warn("{}", reason.getMessage());
    }
    loop.execute(() -> rejectionListeners.forEach(listener -> listener.accept(reason)));
  }

  /** Handles the connections between nodes, and those whose handshake has not finished. */
  private final class ConnectionListener implements Connection.Listener {
    @Override
    public void onAuthenticated(Connection connection, Remote remote) {

      if (remote.trafficClass() == TrafficClass.PROBE) {
        finishProbe(connection, remote.peer().id());
      } else if (remote.isNode() && verifier != null) {
        verifier.verifyConnection(connection, remote);
      } else if (remote.isNode()) {
        addToRoute(connection, remote);
      } else {
        connection.moveTo(getClientWorker(remote.peer().id()).getGroup());
      }
    }

    @Override
    public void onFrame(Remote remote, Frame frame) {
      Runnable delivery = protocols.decodeDelivery(remote.peer(), frame);
      if (group.shaper.classifyInput(remote) == TrafficShaper.Action.PASS) {
        loop.runTask(delivery);
      }
    }

    @Override
    public void onRejected(RefusalException reason) {
      reportRejection(reason);
    }

    @Override
    public void onClosed(Connection connection, Remote remote) {
      if (remote.trafficClass() == TrafficClass.PROBE) {
        return;
      }
      if (verifier != null) {
        verifier.onClosed(connection, remote);
      }
      getRoute(remote.peer().id(), remote.trafficClass()).onClosed(connection);
    }
  }
}
