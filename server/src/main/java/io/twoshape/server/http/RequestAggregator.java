package io.twoshape.server.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.DecoderResult;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.TooLongHttpContentException;
import io.twoshape.core.row.Limits;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects a request's body. An oversized request goes on as a failed one, to get a JSON error. */
final class RequestAggregator extends HttpObjectAggregator {
  private final Consumer<HttpRequest> onHeaders;

  /** If {@code onHeaders} marks a request as failed, its body is discarded. */
  RequestAggregator(Consumer<HttpRequest> onHeaders) {
    super(Limits.REQUEST_BYTES_MAX);
    this.onHeaders = onHeaders;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    if (message instanceof HttpRequest request && request.decoderResult().isSuccess()) {
      onHeaders.accept(request);
    }
    super.channelRead(context, message);
  }

  @Override
  protected @Nullable Object newContinueResponse(
      HttpMessage start, int contentBytesMax, ChannelPipeline pipeline) {
    // After a 417, the decoder would take the body for further requests.
    return !HttpUtil.is100ContinueExpected(start) || isContentLengthInvalid(start, contentBytesMax)
        ? null
        : super.newContinueResponse(start, contentBytesMax, pipeline);
  }

  @Override
  protected void handleOversizedMessage(ChannelHandlerContext context, HttpMessage oversized) {
    FullHttpRequest failed =
        new DefaultFullHttpRequest(oversized.protocolVersion(), HttpMethod.PUT, "/");
    failed.setDecoderResult(DecoderResult.failure(new TooLongHttpContentException()));
    context.fireChannelRead(failed);
  }
}
