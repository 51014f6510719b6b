package io.twoshape.rpc.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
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
            new StaggeredConnect(() -> openChannel(target, address.get(), trafficClass), reportEnd)
                .startAttempt();
          }
        });
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The attempt observes the closed channel.
  private ChannelFuture openChannel(
      NodeInfo target, InetAddress address, Protocol.TrafficClass trafficClass) {
    return new Bootstrap()
        .group(group.loop.getNettyLoop())
        .channel(NettyEventLoop.getChannelClass())
        .disableResolver()
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .option(ChannelOption.SO_KEEPALIVE, true)
        .handler(
            new ChannelInboundHandlerAdapter() {
              // A TLS engine costs more than a failed attempt, so it waits for the TCP connection.
              @Override
              public void channelActive(ChannelHandlerContext context) {
                Channel channel = context.channel();
                if (group.isClosed()) {
                  channel.close();
                  return;
                }
                if (tlsContext != null) {
                  channel
                      .pipeline()
                      .addLast(
                          tlsContext.newHandler(channel.alloc(), target.host(), target.port()));
                }
                channel
                    .pipeline()
                    .addLast(
                        new Connection(
                            group, channel, new InitiatorHandshake(self, target, trafficClass)));
                context.fireChannelActive();
                channel.pipeline().remove(this);
              }
            })
        .connect(address, target.port());
  }
}
