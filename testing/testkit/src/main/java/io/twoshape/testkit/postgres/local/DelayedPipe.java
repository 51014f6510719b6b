package io.twoshape.testkit.postgres.local;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One direction of a connection across the link: it reads one channel and writes {@code sink}. Both
 * belong to one thread. A cut holds the data back, as TCP's retransmissions would.
 */
final class DelayedPipe extends ChannelInboundHandlerAdapter {
  /** What Linux's default send buffer of 4 MiB has in flight in one direction. */
  private static final int WINDOW_BYTES = 2 << 20;

  /** Due times are rounded to this, so that a thread wakes once for many connections. */
  private static final long TICK_NANOS = 250_000;

  private static final long RETRY_NANOS = 2_000_000;

  /** Data, or the end of the stream if {@code data} is null. */
  private record Segment(long dueNanos, @Nullable ByteBuf data) {}

  private final LinkState link;
  private final Channel sink;
  private final boolean capsBandwidth;
  private final long firstSendNanos;
  private final Queue<Segment> segments = new ArrayDeque<>();
  private @Nullable Channel source;
  private int queuedBytes;

  DelayedPipe(LinkState link, Channel sink, boolean capsBandwidth, long firstSendNanos) {
    this.link = link;
    this.sink = sink;
    this.capsBandwidth = capsBandwidth;
    this.firstSendNanos = firstSendNanos;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf data = (ByteBuf) message;
    source = context.channel();
    queuedBytes += data.readableBytes();
    source.config().setAutoRead(queuedBytes < WINDOW_BYTES);
    addSegment(data);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    forwardEnd();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    var _ = context.close();
  }

  void forwardEnd() {
    addSegment(null);
  }

  private void addSegment(@Nullable ByteBuf data) {
    long dueNanos = Math.max(System.nanoTime(), firstSendNanos) + link.getDelayNanos();
    segments.add(
        new Segment(Math.floorDiv(dueNanos + TICK_NANOS / 2, TICK_NANOS) * TICK_NANOS, data));
    if (segments.size() == 1) {
      sendDueSegments();
    }
  }

  /** Runs again until {@code segments} is empty. */
  private void sendDueSegments() {
    long nowNanos = System.nanoTime();
    int queuedBytesBefore = queuedBytes;
    while (!segments.isEmpty()
        && segments.element().dueNanos() <= nowNanos
        && trySend(segments.element().data())) {
      segments.remove();
    }
    if (source != null && queuedBytes < queuedBytesBefore) {
      sink.flush();
      source.config().setAutoRead(queuedBytes < WINDOW_BYTES);
    }
    if (!segments.isEmpty()) {
      long dueNanos = segments.element().dueNanos();
      var _ =
          sink.eventLoop()
              .schedule(
                  this::sendDueSegments,
                  dueNanos > nowNanos ? dueNanos - System.nanoTime() : RETRY_NANOS,
                  TimeUnit.NANOSECONDS);
    }
  }

  /** Sends as much of {@code data} as the link allows, and returns whether that was all. */
  private boolean trySend(@Nullable ByteBuf data) {
    if (link.isCut() || (sink.isOpen() && !(sink.isActive() && sink.isWritable()))) {
      return false;
    }
    if (data == null) {
      sink.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
      return true;
    }
    int byteCount =
        capsBandwidth && sink.isOpen()
            ? link.takeBandwidth(data.readableBytes())
            : data.readableBytes();
    queuedBytes -= byteCount;
    boolean isComplete = byteCount == data.readableBytes();
    if (byteCount > 0) {
      var _ = sink.write(isComplete ? data : data.readRetainedSlice(byteCount));
    }
    return isComplete;
  }
}
