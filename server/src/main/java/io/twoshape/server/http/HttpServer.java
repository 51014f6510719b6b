package io.twoshape.server.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.internal.PlatformDependent;
import io.twoshape.core.runtime.Peer;
import io.twoshape.rpc.loop.NettyEventLoop;
import io.twoshape.rpc.security.NodeCredentials;
import io.twoshape.server.ClusterException;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Accepts HTTP or HTTPS connections and spreads them over loops that are not the node's own. */
public final class HttpServer {
  static final int HEADER_BYTES_MAX = 8192;
  private static final int CONNECTION_COUNT_MAX = 4096;
  private static final int IDLE_TIMEOUT_SECONDS = 120;

  private final HttpRoutes routes;
  private final NodeCredentials credentials;
  private final CommittedEpochSource epochs;
  private final @Nullable SslContext tls;
  private final Semaphore connectionPermits = new Semaphore(CONNECTION_COUNT_MAX);

  private final BodyBudget bodyBudget;

  /** Separate from {@link #bodyBudget}, because callers without a token can fill it. */
  private final BodyBudget inputBudget;

  public HttpServer(HttpRoutes routes, NodeCredentials credentials, CommittedEpochSource epochs) {
    this(routes, credentials, epochs, PlatformDependent.maxDirectMemory() / 4);
  }

  HttpServer(
      HttpRoutes routes,
      NodeCredentials credentials,
      CommittedEpochSource epochs,
      long budgetBytes) {
    bodyBudget = new BodyBudget(budgetBytes);
    inputBudget = new BodyBudget(budgetBytes);
    this.routes = routes;
    this.credentials = credentials;
    this.epochs = epochs;
    tls = credentials.tls() == null ? null : credentials.tls().createServerContext();
  }

  /** Binds the port, and serves it until {@code loops} are closed. */
  public void listen(String host, int port, List<NettyEventLoop> loops) {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loops.getFirst().getNettyLoop())
            .channel(NettyEventLoop.getServerChannelClass())
            .option(ChannelOption.SO_REUSEADDR, true)
            .handler(new Acceptor(loops))
            .childHandler(new ChannelInboundHandlerAdapter())
            .bind(host, port)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new ClusterException(
          "cannot listen on %s:%d: %s".formatted(host, port, bound.cause().getMessage()),
          bound.cause());
    }
  }

  HttpRoutes getRoutes() {
    return routes;
  }

  BodyBudget getBodyBudget() {
    return bodyBudget;
  }

  CommittedEpochSource getEpochs() {
    return epochs;
  }

  Peer.@Nullable Role findRole(String token) {
    return credentials.findRole(token);
  }

  private void serveConnection(SocketChannel channel, NettyEventLoop loop) {
    if (!connectionPermits.tryAcquire()) {
      var _ = loop.getNettyLoop().register(channel).addListener(ChannelFutureListener.CLOSE);
      return;
    }
    RequestFramer framer = new RequestFramer(inputBudget);
    if (tls != null) {
      channel.pipeline().addLast(framer.createTlsInputMeter(), tls.newHandler(channel.alloc()));
    }
    channel.config().setAllowHalfClosure(true);
    HttpConnection connection =
        new HttpConnection(this, channel, loop, framer, connectionPermits::release);
    channel
        .pipeline()
        .addLast(
            new IdleStateHandler(0, IDLE_TIMEOUT_SECONDS, 0),
            // HttpServerCodec would close a connection with over 128 pipelined requests.
            new HttpResponseEncoder(),
            framer,
            new HttpRequestDecoder(
                new HttpDecoderConfig()
                    .setMaxInitialLineLength(HEADER_BYTES_MAX)
                    .setMaxHeaderSize(HEADER_BYTES_MAX)),
            new RequestAggregator(connection::admitBody),
            connection);
    var _ = channel.closeFuture().addListener(_ -> loop.execute(connection::onChannelClosed));
    var _ = loop.getNettyLoop().register(channel);
  }

  /** Replaces the bootstrap's own acceptor, which needs the loops to be one Netty group. */
  private final class Acceptor extends ChannelInboundHandlerAdapter {
    private final List<NettyEventLoop> loops;
    private int loopIndex;

    Acceptor(List<NettyEventLoop> loops) {
      this.loops = loops;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
      loopIndex = (loopIndex + 1) % loops.size();
      serveConnection((SocketChannel) accepted, loops.get(loopIndex));
    }
  }
}
