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
import java.util.Arrays;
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

  private final RequestFramer framer;
  private final Runnable onReleased;

  /** Whether a handler has a request that it has not answered. */
  private boolean serving;

  private boolean channelClosed;

  /** Whether a response has announced the close, after which no request may be served. */
  private boolean closing;

  private long requestBodyBytes;

  /** {@code onReleased} runs once the channel is closed and its last request is answered. */
  HttpConnection(
      HttpServer server,
      SocketChannel channel,
      NettyEventLoop loop,
      RequestFramer framer,
      Runnable onReleased) {
    this.framer = framer;
    this.onReleased = onReleased;
    this.server = server;
    this.channel = channel;
    this.loop = loop;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
    if (closing || serving || !channel.isOpen()) {
      return;
    }
    serving = true;
    framer.suspendInput();
    if (!request.trailingHeaders().isEmpty()) {
      request.trailingHeaders().clear(); // No budget covers them from here on.
    }
    setRequestBodyBytes(request.content().readableBytes());
    serveRequest(new HttpExchange(this, request, ByteBufUtil.getBytes(request.content())));
  }

  void onChannelClosed() {
    channelClosed = true;
    releaseIfEnded();
  }

  /** A handler keeps its request in memory until it answers, even if the caller has gone. */
  private void releaseIfEnded() {
    if (channelClosed && !serving) {
      setRequestBodyBytes(0);
      framer.discardInput();
      onReleased.run();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent) {
      var _ = channel.close();
    } else if (event instanceof ChannelInputShutdownEvent && !serving) {
      var _ = channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    LOG.debug("closing the connection from {}: {}", channel.remoteAddress(), error.getClass());
    var _ = channel.close();
  }

  /** Reserves memory for the body that follows the headers, or marks {@code request} as refused. */
  void admitBody(HttpRequest request) {
    boolean chunked = HttpUtil.isTransferEncodingChunked(request);
    long bodyBytes = chunked ? Limits.REQUEST_BYTES_MAX : HttpUtil.getContentLength(request, 0L);
    if (chunked) {
      framer.expectChunkedBody();
    } else if (bodyBytes <= Limits.REQUEST_BYTES_MAX) {
      framer.expectFixedBody((int) bodyBytes);
    }
    if (BodyBudget.isExempt(bodyBytes) || bodyBytes > Limits.REQUEST_BYTES_MAX) {
      return;
    }
    if (findRole(request) == null) {
      refuseBody(request, ErrorCode.UNAUTHENTICATED, "the request has no valid bearer token");
    } else if (!tryReserveBytes(bodyBytes)) {
      refuseBody(request, ErrorCode.OVERLOADED, OVERLOADED_MESSAGE);
    }
  }

  boolean tryReserveBytes(long bodyBytes) {
    boolean available = hasCapacity(bodyBytes);
    if (available) {
      setRequestBodyBytes(bodyBytes);
    }
    return available;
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

  CommittedEpochSource getEpochs() {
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
    if (!serving) {
      return; // The handler threw after it had answered.
    }
    closing = request.decoderResult().isFailure() || !HttpUtil.isKeepAlive(request);
    HttpUtil.setKeepAlive(response.headers(), request.protocolVersion(), !closing);
    setRequestBodyBytes(0);
    int responseBytes = response.content().readableBytes();
    ChannelFuture written = channel.writeAndFlush(response);
    if (!written.isDone()) {
      server.getBodyBudget().reserveBytes(responseBytes);
      var _ = written.addListener(_ -> server.getBodyBudget().releaseBytes(responseBytes));
    }
    serving = false;
    releaseIfEnded();
    if (closing) {
      // Closing with unread input would reset the connection before the client has read the
      // response. So input is discarded until the client closes.
      loop.execute(framer::discardInput);
      var _ =
          written.addListener(
              _ -> {
                var _ = channel.shutdownOutput();
              });
    } else {
      // A caller that reads nothing thus has at most one unsent response.
      var _ = written.addListener(_ -> loop.execute(framer::resumeInput));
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

  private void serveRequest(HttpExchange exchange) {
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
