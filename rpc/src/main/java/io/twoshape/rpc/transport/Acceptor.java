package io.twoshape.rpc.transport;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.SslContext;
import io.netty.util.internal.PlatformDependent;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.rpc.loop.NettyEventLoop;
import io.twoshape.rpc.security.NodeCredentials;
import io.twoshape.rpc.security.TlsIdentity;
import java.net.InetSocketAddress;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Sets up the connections that a node accepts. */
@SuppressWarnings(
    "FutureReturnValueIgnored") // Nothing depends on the close of a surplus connection.
final class Acceptor extends ChannelInitializer<Channel> {
  static final int CONNECTION_COUNT_MAX = 20_000;

  // The direct memory that a connection can hold before it is authenticated.
  private static final int HANDSHAKE_BYTES = 4 << 10;
  private static final int TLS_HANDSHAKE_BYTES = 32 << 10;

  private final ConnectionGroup group;
  private final LocalIdentity identity;
  private final NodeCredentials credentials;
  private final @Nullable SslContext tlsContext;

  /** A client's connection moves to an I/O thread, which releases its permit. */
  private final Semaphore connectionPermits = new Semaphore(CONNECTION_COUNT_MAX);

  /** The oldest is first. Those that are authenticated are removed only at the limit. */
  private final Set<Connection> handshakes = new LinkedHashSet<>();

  private final long handshakeCountMax;
  private int lastClientId;

  Acceptor(ConnectionGroup group, LocalIdentity identity, NodeCredentials credentials) {
    this(group, identity, credentials, PlatformDependent.maxDirectMemory() / 4);
  }

  Acceptor(
      ConnectionGroup group,
      LocalIdentity identity,
      NodeCredentials credentials,
      long handshakeBytesMax) {
    this.group = group;
    this.identity = identity;
    this.credentials = credentials;
    TlsIdentity tls = credentials.tls();
    tlsContext = tls == null ? null : tls.createServerContext();
    handshakeCountMax = handshakeBytesMax / (tls == null ? HANDSHAKE_BYTES : TLS_HANDSHAKE_BYTES);
  }

  /**
   * Binds the address of {@code self}. The channel accepts connections once auto-read is enabled.
   */
  @SuppressWarnings("AddressSelection") // Peers connect to the first address of the host.
  static Channel bind(
      ConnectionGroup group, NodeInfo self, LocalIdentity identity, NodeCredentials credentials) {
    InetSocketAddress address = new InetSocketAddress(self.host(), self.port());
    String errorPrefix =
        "node " + self.id() + " cannot listen on " + self.host() + ":" + self.port() + ": ";
    if (address.isUnresolved()) {
      throw new IllegalArgumentException(errorPrefix + "unknown host");
    }
    if (credentials.tls() == null && !address.getAddress().isLoopbackAddress()) {
      throw new IllegalArgumentException(errorPrefix + "traffic that leaves loopback requires TLS");
    }
    ChannelFuture binding =
        new ServerBootstrap()
            .group(group.loop.getNettyLoop())
            .channel(NettyEventLoop.getServerChannelClass())
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.AUTO_READ, false)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(new Acceptor(group, identity, credentials))
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IllegalStateException(errorPrefix + binding.cause().getMessage(), binding.cause());
    }
    return binding.channel();
  }

  @Override
  protected void initChannel(Channel channel) {
    if (!connectionPermits.tryAcquire()) {
      channel.close();
      return;
    }
    channel.closeFuture().addListener(closed -> connectionPermits.release());
    if (tlsContext != null) {
      channel.pipeline().addLast(tlsContext.newHandler(channel.alloc()));
    }
    lastClientId = lastClientId == Integer.MIN_VALUE ? -1 : lastClientId - 1;
    Connection connection =
        new Connection(group, channel, new AcceptorHandshake(credentials, identity, lastClientId));
    channel.pipeline().addLast(connection);
    channel
        .closeFuture()
        .addListener(closed -> group.loop.execute(() -> handshakes.remove(connection)));
    addHandshake(connection);
  }

  /** Closes the oldest handshake at the limit, so that idle sockets cannot keep others out. */
  private void addHandshake(Connection connection) {
    if (handshakes.size() >= handshakeCountMax
        && !handshakes.removeIf(other -> !other.isHandshaking())) {
      Connection oldest = handshakes.iterator().next();
      handshakes.remove(oldest);
      oldest.close();
    }
    handshakes.add(connection);
  }
}
