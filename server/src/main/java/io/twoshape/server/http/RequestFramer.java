package io.twoshape.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Passes one request at a time to the HTTP decoder, whose objects take 40 times the memory of short
 * requests or header lines. It charges all retained input but a reserved body to a shared budget,
 * and closes the connection if that is full.
 */
final class RequestFramer extends ChannelInboundHandlerAdapter {
  /** A pipeline of any length thus waits in the socket, and needs no budget. */
  private static final int READ_BYTES_MIN = 2 << 10;

  private static final int READ_BYTES_MAX = 64 << 10;

  /** The objects of a decoded header, without its text. */
  private static final int HEADER_OVERHEAD_BYTES = 128;

  /** What the next undecoded bytes are. */
  private enum State {
    HEADERS,
    FIXED_BODY,
    CHUNKED_BODY,
    NEXT_REQUEST,
    DISCARDED
  }

  private final BodyBudget budget;
  private @Nullable ChannelHandlerContext context;
  private State state = State.HEADERS;
  private ByteBuf undecoded = Unpooled.EMPTY_BUFFER;
  private int bodyBytes;
  private boolean lineEmpty = true;
  private boolean decoding;
  private boolean inputEnded;
  private long decodedHeaderBytes;
  private long encryptedBytes;
  private long chargedBytes;

  RequestFramer(BodyBudget budget) {
    this.budget = budget;
  }

  /** Returns a handler to precede the TLS handler, which buffers an incomplete record. */
  ChannelHandler createTlsInputMeter() {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void channelRead(ChannelHandlerContext meterContext, Object message) {
        encryptedBytes += ((ByteBuf) message).readableBytes();
        meterContext.fireChannelRead(message);
        updateBudget();
      }
    };
  }

  @Override
  public void handlerAdded(ChannelHandlerContext addedContext) {
    context = addedContext;
    addedContext.channel().config().setRecvByteBufAllocator(new ReadAllocator());
  }

  @Override
  public void channelRead(ChannelHandlerContext unused, Object message) {
    ByteBuf input = (ByteBuf) message;
    encryptedBytes = 0;
    if (state != State.DISCARDED) {
      if (!undecoded.isReadable()) {
        undecoded = Unpooled.buffer(input.readableBytes());
      }
      undecoded.writeBytes(input);
    }
    input.release();
    decodeInput();
  }

  /** Not passed on, because the decoder would ask for more input while reading is suspended. */
  @Override
  public void channelReadComplete(ChannelHandlerContext unused) {}

  @Override
  public void userEventTriggered(ChannelHandlerContext eventContext, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      inputEnded = true;
      decodeInput();
    } else if (event instanceof SslHandshakeCompletionEvent) {
      encryptedBytes = 0;
    } else {
      eventContext.fireUserEventTriggered(event);
    }
  }

  void expectFixedBody(int byteCount) {
    state = State.FIXED_BODY;
    bodyBytes = byteCount;
  }

  void expectChunkedBody() {
    state = State.CHUNKED_BODY;
  }

  /** Keeps further input undecoded until {@link #resumeInput}. */
  void suspendInput() {
    state = State.NEXT_REQUEST;
    bodyBytes = 0;
  }

  void resumeInput() {
    if (state == State.NEXT_REQUEST) {
      state = State.HEADERS;
      decodedHeaderBytes = 0;
      decodeInput();
    }
  }

  /** Frees all input, and drops what follows. */
  void discardInput() {
    state = State.DISCARDED;
    undecoded = Unpooled.EMPTY_BUFFER;
    decodedHeaderBytes = 0;
    encryptedBytes = 0;
    decodeInput();
  }

  private void decodeInput() {
    if (decoding) {
      return;
    }
    ChannelHandlerContext next = Objects.requireNonNull(context);
    decoding = true;
    for (int length = scanSegment();
        length > 0 && next.channel().isOpen();
        length = scanSegment()) {
      byte[] segment = new byte[length];
      undecoded.readBytes(segment);
      updateBudget();
      next.fireChannelRead(Unpooled.wrappedBuffer(segment));
    }
    decoding = false;
    if (undecoded.readerIndex() > undecoded.readableBytes()) {
      undecoded = Unpooled.buffer(undecoded.readableBytes()).writeBytes(undecoded);
    }
    updateBudget();
    boolean suspended = state == State.NEXT_REQUEST;
    // A read after the end of the input would close the channel.
    next.channel().config().setAutoRead(!inputEnded && !(suspended && undecoded.isReadable()));
    if (inputEnded && !suspended) {
      next.fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
    }
  }

  /** Returns the length of the next segment to decode, which never extends past its request. */
  private int scanSegment() {
    return switch (state) {
      case HEADERS, CHUNKED_BODY -> scanToEmptyLine();
      // The aggregator would keep a buffer for each part of the body.
      case FIXED_BODY -> undecoded.readableBytes() < bodyBytes ? 0 : bodyBytes;
      case NEXT_REQUEST, DISCARDED -> 0;
    };
  }

  private int scanToEmptyLine() {
    int length = 0;
    int lineCount = 0;
    boolean found = false;
    while (!found && length < undecoded.readableBytes()) {
      byte value = undecoded.getByte(undecoded.readerIndex() + length++);
      if (value == '\n') {
        lineCount++;
        found = lineEmpty;
      }
      lineEmpty = value == '\n' || (lineEmpty && value == '\r');
    }
    if (state == State.HEADERS) {
      decodedHeaderBytes += length + (long) lineCount * HEADER_OVERHEAD_BYTES;
    }
    return length;
  }

  private void updateBudget() {
    long retainedBytes =
        decodedHeaderBytes + encryptedBytes + Math.max(0, undecoded.readableBytes() - bodyBytes);
    if (retainedBytes > chargedBytes && !budget.hasCapacity(retainedBytes)) {
      // Closing below the TLS handler does not wait for a peer that reads nothing.
      var _ = Objects.requireNonNull(context).pipeline().firstContext().close();
    }
    budget.releaseBytes(chargedBytes);
    budget.reserveBytes(retainedBytes);
    chargedBytes = retainedBytes;
  }

  /** Reads little more than the rest of the current body. */
  private final class ReadAllocator extends DefaultMaxMessagesRecvByteBufAllocator {
    @Override
    public ExtendedHandle newHandle() {
      return new MaxMessageHandle() {
        @Override
        public int guess() {
          return Math.clamp(
              bodyBytes - (long) undecoded.readableBytes(), READ_BYTES_MIN, READ_BYTES_MAX);
        }
      };
    }
  }
}
