package io.twoshape.rpc.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.SslContext;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.runtime.Protocol;
import io.twoshape.rpc.loop.NettyEventLoop;
import java.net.InetAddress;
import org.jspecify.annotations.Nullable;

/** Opens outbound connections. */
final class Connector {

  private static final int CONNECT_TIMEOUT_MILLIS = 1000;

  private final ConnectionGroup group;
  private final LocalIdentity self;
  private final HostResolver resolver;
  private final @Nullable SslContext tlsContext;

  Connector(ConnectionGroup group, LocalIdentity self) {
    this.group = group;
    this.self = self;
    resolver = new HostResolver(group.loop);
    tlsContext = self.credentials().createClientContext();
  }

  /**
   * Connects to {@code target}. {@code onEnded} runs in a later task, when the attempt fails or its
   * connection closes.
   */
  void connect(NodeInfo target, Protocol.TrafficClass trafficClass, Runnable onEnded) {
    InitiatorHandshake handshake = new InitiatorHandshake(self, target, trafficClass);
    Runnable reportEnd = () -> group.loop.execute(onEnded);
    resolver.resolveHost(
        target.host(),
        address -> {
          // Release 0.2.0 could commit a node with any port to the control log.
          if (address.isEmpty() || !NodeInfo.isPort(target.port())) {
            reportEnd.run();
          } else if (tlsContext == null && !address.get().isLoopbackAddress()) {
            group.listener.onRejected(
                new RefusalException(
                    ErrorCode.FORBIDDEN,
                    target.host()
                        + " is not a loopback address and requires TLS; configure the cluster's CA certificate"));
            reportEnd.run();
          } else {
            new StaggeredConnect(() -> openChannel(target, address.get(), handshake), reportEnd)
                .startAttempt();
          }
        });
  }

  private ChannelFuture openChannel(NodeInfo target, InetAddress address, Handshake handshake) {
    return new Bootstrap()
        .group(group.loop.getNettyLoop())
        .channel(NettyEventLoop.getChannelClass())
        .disableResolver()
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .option(ChannelOption.SO_KEEPALIVE, true)
        .handler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                if (tlsContext != null) {
                  channel
                      .pipeline()
                      .addLast(
                          tlsContext.newHandler(channel.alloc(), target.host(), target.port()));
                }
                channel.pipeline().addLast(new Connection(group, channel, handshake));
              }
            })
        .connect(address, target.port());
  }
}
