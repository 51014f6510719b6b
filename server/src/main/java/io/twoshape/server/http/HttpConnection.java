package io.twoshape.server.http;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.DecoderResult;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.timeout.IdleStateEvent;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Limits;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.runtime.Peer;
import io.twoshape.rpc.loop.NettyEventLoop;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves one connection's requests one at a time, so pipelined writes apply and answer in order.
 */
final class HttpConnection extends SimpleChannelInboundHandler<FullHttpRequest> {
  static final String OVERLOADED_MESSAGE = "the node's memory for HTTP bodies is full";
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
  private static final String BEARER_PREFIX = "Bearer ";

  private final HttpServer server;
  private final SocketChannel channel;
  private final NettyEventLoop loop;

  // Bounded by one socket read: reading stops while a request waits here.
  private final Queue<HttpExchange> waiting = new ArrayDeque<>();
  private boolean serving;
  private boolean inputEnded;

  /** Whether a response has announced the close, after which no request may be served. */
  private boolean closing;

  private long requestBodyBytes;

  HttpConnection(HttpServer server, SocketChannel channel, NettyEventLoop loop) {
    this.server = server;
    this.channel = channel;
    this.loop = loop;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
    if (closing) {
      return;
    }
    setRequestBodyBytes(request.content().readableBytes());
    waiting.add(new HttpExchange(this, request, ByteBufUtil.getBytes(request.content())));
    serveNextRequest();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    setRequestBodyBytes(0);
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    loop.execute(this::serveNextRequest);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent) {
      var _ = channel.close();
    } else if (event instanceof ChannelInputShutdownEvent) {
      inputEnded = true;
      serveNextRequest();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    LOG.debug("closing the connection from {}: {}", channel.remoteAddress(), error.getClass());
    var _ = channel.close();
  }

  /** Reserves memory for the body that follows the headers, or marks {@code request} as refused. */
  void admitBody(HttpRequest request) {
    long bodyBytes =
        HttpUtil.isTransferEncodingChunked(request)
            ? Limits.REQUEST_BYTES_MAX
            : HttpUtil.getContentLength(request, 0L);
    if (BodyBudget.isExempt(bodyBytes) || bodyBytes > Limits.REQUEST_BYTES_MAX) {
      return;
    }
    if (findRole(request) == null) {
      refuseBody(request, ErrorCode.UNAUTHENTICATED, "the request has no valid bearer token");
    } else if (hasCapacity(bodyBytes)) {
      setRequestBodyBytes(bodyBytes);
    } else {
      refuseBody(request, ErrorCode.OVERLOADED, OVERLOADED_MESSAGE);
    }
  }

  boolean hasCapacity(long bodyBytes) {
    return server.getBodyBudget().hasCapacity(bodyBytes);
  }

  NettyEventLoop getLoop() {
    return loop;
  }

  String getRemoteHost() {
    return channel.remoteAddress().getHostString();
  }

  EpochSource getEpochs() {
    return server.getEpochs();
  }

  Peer.@Nullable Role findRole(HttpRequest request) {
    return server.findRole(getBearerToken(request));
  }

  /** Returns the bearer token of {@code request}; empty if it has none. */
  static String getBearerToken(HttpRequest request) {
    String authorization = request.headers().get(HttpHeaderNames.AUTHORIZATION, "");
    return authorization.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())
        ? authorization.substring(BEARER_PREFIX.length()).strip()
        : "";
  }

  void runOnLoop(Runnable task) {
    if (channel.eventLoop().inEventLoop()) {
      task.run();
    } else {
      loop.execute(task);
    }
  }

  void writeResponse(HttpRequest request, FullHttpResponse response) {
    closing = request.decoderResult().isFailure() || !HttpUtil.isKeepAlive(request);
    HttpUtil.setKeepAlive(response.headers(), request.protocolVersion(), !closing);
    setRequestBodyBytes(0);
    int responseBytes = response.content().readableBytes();
    ChannelFuture written = channel.writeAndFlush(response);
    if (!written.isDone()) {
      server.getBodyBudget().reserveBytes(responseBytes);
      var _ = written.addListener(_ -> server.getBodyBudget().releaseBytes(responseBytes));
    }
    if (closing) {
      // Closing with unread input would reset the connection before the client has read the
      // response. So input is discarded until the client closes.
      waiting.clear();
      updateAutoRead();
      var _ =
          written.addListener(
              _ -> {
                var _ = channel.shutdownOutput();
              });
    }
    serving = false;
    if (!waiting.isEmpty() || inputEnded) {
      loop.execute(this::serveNextRequest);
    }
  }

  private static void refuseBody(HttpRequest request, ErrorCode code, String message) {
    request.setDecoderResult(DecoderResult.failure(new RefusalException(code, message)));
  }

  private void setRequestBodyBytes(long bodyBytes) {
    server.getBodyBudget().releaseBytes(requestBodyBytes);
    server.getBodyBudget().reserveBytes(bodyBytes);
    requestBodyBytes = bodyBytes;
  }

  private void updateAutoRead() {
    // A read after the end of the input would close the channel.
    channel.config().setAutoRead(waiting.isEmpty() && !inputEnded);
  }

  private void serveNextRequest() {
    HttpExchange exchange = serving || !channel.isWritable() ? null : waiting.poll();
    serving |= exchange != null;
    updateAutoRead();
    if (exchange == null) {
      if (inputEnded && !serving && waiting.isEmpty()) {
        var _ =
            channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
      }
      return;
    }
    try {
      exchange.runOrRefuse(
          () -> {
            exchange.checkDecoded();
            server.getRoutes().dispatchRequest(exchange);
          });
    } catch (RuntimeException e) {
      // The message is omitted because it may quote the request.
      LOG.error(
          "an HTTP handler threw {} at {}",
          e.getClass().getName(),
          Arrays.toString(e.getStackTrace()));
      exchange.sendError(
          HttpResponseStatus.INTERNAL_SERVER_ERROR,
          ErrorCode.OUTCOME_UNKNOWN,
          "internal error; see the node's log");
    }
  }
}
