package io.twoshape.rpc.transport;

import io.netty.channel.Channel;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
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
import io.twoshape.rpc.message.ClientNames;
import io.twoshape.rpc.security.ClientCredentials;
import io.twoshape.rpc.security.NodeCredentials;
import io.twoshape.rpc.transport.FrameCodec.Frame;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The TCP {@link Network} of a node or a client. Its sockets belong to the loop that owns the
 * protocol state, so a message is read, handled and answered on one thread. Except for the factory
 * methods and {@link #close}, it is used on that loop only.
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
      Math.min(64 << 20, PlatformDependent.maxDirectMemory() / 8);

  private record Registration<M>(Protocol<M> protocol, BiConsumer<Peer, M> handler) {
    Runnable decodeDelivery(Peer sender, Frame frame) {
      if (sender.role().compareTo(protocol.requiredRole()) < 0) {
        throw new RefusalException(
            ErrorCode.FORBIDDEN,
            "protocol "
                + protocol.id()
                + " requires role "
                + protocol.requiredRole()
                + ", but the token has role "
                + sender.role());
      }
      M message = frame.decode(protocol.codec());
      return () -> handler.accept(sender, message);
    }
  }

  private final NettyEventLoop loop;
  private final LocalIdentity self;
  private final FrameCodec frames = new FrameCodec();
  private final LinkEmulator link;
  private final Connection.Context context;
  private final Connector connector;
  private final IntObjectMap<Registration<?>> registrations = new IntObjectHashMap<>();
  private final IntObjectMap<NodeInfo> nodes = new IntObjectHashMap<>();
  private final IntObjectMap<Map<TrafficClass, Route>> routes = new IntObjectHashMap<>();
  private final IntObjectMap<Connection> clients = new IntObjectHashMap<>();
  private final Set<Connection> connections = new HashSet<>();
  private final List<IntConsumer> disconnectListeners = new ArrayList<>();
  private final List<Consumer<RefusalException>> rejectionListeners = new ArrayList<>();
  private @Nullable Channel serverChannel;
  private boolean closed;

  private NettyNetwork(NettyEventLoop loop, LocalIdentity self) {
    this.loop = loop;
    this.self = self;
    link = new LinkEmulator(loop, self);
    context =
        new Connection.Context(
            loop,
            new ClientInputQuota(loop),
            frames,
            link,
            new OutputBudget(OUTPUT_BYTES_MAX),
            new OutputBudget(OUTPUT_BYTES_MAX),
            new ConnectionListener());
    connector = new Connector(context, self);
    loop.schedule(LivenessMonitor.TICK_INTERVAL, this::onTick);
  }

  /**
   * Binds the address of {@code self}. It blocks, so call it off the loop. See {@link
   * #startAccepting}.
   */
  public static NettyNetwork listen(
      NettyEventLoop loop, NodeInfo self, NodeCredentials credentials) {
    NettyNetwork network =
        new NettyNetwork(
            loop,
            new LocalIdentity(
                credentials.clusterId(),
                self.id(),
                createNodePeer(self.id()).name(),
                self.site(),
                credentials.toClientCredentials(Peer.Role.NODE)));
    network.serverChannel = Acceptor.bind(network.context, self, credentials);
    return network;
  }

  /**
   * Creates a network that only initiates connections. {@code site} matters to link emulation
   * alone.
   */
  public static NettyNetwork createClient(
      NettyEventLoop loop, ClientCredentials credentials, String clientName, @Nullable Site site) {
    if (!ClientNames.isValid(clientName)) {
      throw new IllegalArgumentException(ClientNames.RULE);
    }
    return new NettyNetwork(
        loop, new LocalIdentity("", NodeInfo.NO_NODE, clientName, site, credentials));
  }

  static Peer createNodePeer(int nodeId) {
    return new Peer(nodeId, Peer.Role.NODE, "node-" + nodeId);
  }

  /** Starts to accept connections. Register the handlers first. */
  public void startAccepting() {
    Objects.requireNonNull(serverChannel, "a client network has no listener")
        .config()
        .setAutoRead(true);
  }

  public void setLinkConditions(LinkConditions conditions) {
    link.setConditions(conditions);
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
    if (protocol.id() == TransportMessage.PROTOCOL_ID || registrations.containsKey(protocol.id())) {
      throw new IllegalStateException("protocol " + protocol.id() + " is already registered");
    }
    registrations.put(protocol.id(), new Registration<>(protocol, handler));
  }

  @Override
  public <M> void send(int peerId, Protocol<M> protocol, M message) {
    Frame frame = frames.encode(protocol.id(), protocol.codec(), message);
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
      Connection client = clients.get(peerId);
      if (client != null) {
        client.send(frame);
      }
    } else if (peerId == self.nodeId()) {
      Registration<?> registration = registrations.get(protocol.id());
      if (registration != null) {
        loop.execute(registration.decodeDelivery(createNodePeer(peerId), frame));
      }
    } else {
      getRoute(peerId, protocol.trafficClass()).send(frame);
    }
  }

  @Override
  public boolean isCongested(int clientId) {
    Connection client = clients.get(clientId);
    return client != null && client.isCongested();
  }

  @Override
  public long getClientBacklogNanos() {
    return context.clientInput().getBacklogNanos();
  }

  @Override
  public void connect(int nodeId, Protocol<?> protocol) {
    if (nodeId > 0 && nodeId != self.nodeId()) {
      getRoute(nodeId, protocol.trafficClass()).connect();
    }
  }

  @Override
  public void updateNodes(List<NodeInfo> updatedNodes) {
    updatedNodes.forEach(node -> nodes.put(node.id(), node));
  }

  /** Closes the sockets, from any thread. The loop stays open. */
  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // On the loop, a close takes effect at once.
  public void close() {
    loop.runCleanup(
        () -> {
          closed = true;
          if (serverChannel != null) {
            serverChannel.close();
          }
          connections.forEach(Connection::close);
        });
  }

  private Route getRoute(int nodeId, TrafficClass trafficClass) {
    Map<TrafficClass, Route> nodeRoutes = routes.get(nodeId);
    if (nodeRoutes == null) {
      nodeRoutes = new EnumMap<>(TrafficClass.class);
      for (TrafficClass routeClass : TrafficClass.values()) {
        nodeRoutes.put(
            routeClass,
            new Route(
                loop,
                onEnded -> openConnection(nodeId, routeClass, onEnded),
                () -> reportDisconnect(nodeId, routeClass)));
      }
      routes.put(nodeId, nodeRoutes);
    }
    return Objects.requireNonNull(nodeRoutes.get(trafficClass));
  }

  private void openConnection(int nodeId, TrafficClass trafficClass, Runnable onEnded) {
    NodeInfo node = nodes.get(nodeId);
    if (node == null || closed) {
      onEnded.run();
    } else {
      connector.connect(node, trafficClass, onEnded);
    }
  }

  private void reportDisconnect(int peerId, TrafficClass trafficClass) {
    if (trafficClass == TrafficClass.INTERACTIVE && !closed) {
      disconnectListeners.forEach(listener -> listener.accept(peerId));
    }
  }

  private void onTick() {
    if (!closed) {
      connections.forEach(Connection::onTick);
      loop.schedule(LivenessMonitor.TICK_INTERVAL, this::onTick);
    }
  }

  private final class ConnectionListener implements Connection.Listener {
    private long nextWarningNanos = loop.nanoTime();

    @Override
    public void onOpened(Connection connection) {
      connections.add(connection);
    }

    @Override
    public void onAuthenticated(Connection connection, Remote remote) {
      if (closed) {
        connection.close();
      } else if (remote.isNode()) {
        getRoute(remote.peer().id(), remote.trafficClass()).onAuthenticated(connection);
      } else {
        clients.put(remote.peer().id(), connection);
      }
    }

    @Override
    public void onFrame(Remote remote, Frame frame) {
      Registration<?> registration = registrations.get(frame.protocolId());
      if (registration != null) {
        Runnable delivery = registration.decodeDelivery(remote.peer(), frame);
        link.deliverInbound(remote, () -> loop.runTask(delivery));
      }
    }

    @Override
    public void onRejected(RefusalException reason) {
      if (serverChannel != null && loop.nanoTime() - nextWarningNanos >= 0) {
        nextWarningNanos = loop.nanoTime() + WARNING_INTERVAL_NANOS;
        LOG.warn("{}", reason.getMessage());
      }
      loop.execute(() -> rejectionListeners.forEach(listener -> listener.accept(reason)));
    }

    @Override
    public void onClosed(Connection connection, @Nullable Remote remote) {
      connections.remove(connection);
      if (remote == null) {
        return;
      }
      if (remote.isNode()) {
        getRoute(remote.peer().id(), remote.trafficClass()).onClosed(connection);
      } else {
        clients.remove(remote.peer().id());
        reportDisconnect(remote.peer().id(), remote.trafficClass());
      }
    }
  }
}
