package io.twoshape.rpc.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.twoshape.rpc.loop.NettyEventLoop;
import io.twoshape.rpc.transport.FrameCodec.Frame;
import org.jspecify.annotations.Nullable;

/**
 * The bounded output of an authenticated connection. The frames of one loop iteration share one
 * system call.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class FrameWriter {

  private static final int BATCH_BYTES_INITIAL = 2 << 10;

  /** A longer batch continues in a new buffer, because growing a buffer copies it. */
  private static final int BATCH_BYTES_MAX = 64 << 10;

  private final NettyEventLoop loop;
  private final Channel channel;
  private final ConnectionGroup group;
  private final Remote remote;
  private final LivenessMonitor liveness;
  private final OutputBudget budget;
  private final Runnable flushTask = this::flush;
  private @Nullable ByteBuf batch;
  private long delayedBytes;
  private long queuedBytes;
  private boolean flushScheduled;

  FrameWriter(ConnectionGroup group, Channel channel, Remote remote, LivenessMonitor liveness) {
    this.loop = group.loop;
    this.channel = channel;
    this.group = group;
    this.remote = remote;
    this.liveness = liveness;
    this.budget = group.budget;
    // A channel reports its unsent bytes only as the distance to this mark.
    channel.config().setWriteBufferHighWaterMark(Integer.MAX_VALUE - 1);
  }

  /** Queues {@code frame}, or drops it if the queue is full or the shaper drops it. */
  void write(Frame frame) {
    if (queuedBytes > 0 || batch != null) {
      updateBudget();
    }
    // Thousands of clients with one large reply each would exceed any budget.
    if (budget.isFull(remote.isNode() ? queuedBytes : queuedBytes + frame.length())
        || group.shaper.classifyOutput(remote) == TrafficShaper.Action.DROP) {
      return;
    }
    int frameBytes = FrameCodec.HEADER_BYTES + frame.length();
    if (batch != null && batch.readableBytes() + frameBytes > BATCH_BYTES_MAX) {
      submitBatch();
    }
    if (batch == null) {
      batch = channel.alloc().ioBuffer(Math.max(frameBytes, BATCH_BYTES_INITIAL));
    }
    frame.writeTo(batch);
    scheduleFlush();
  }

  /** Returns the state at the last write. */
  boolean isCongested() {
    return budget.isCongested(queuedBytes);
  }

  /** Charges the queue's current length to the budget. A closed channel has no queue. */
  void updateBudget() {
    long previousBytes = queuedBytes;
    long channelBytes = Integer.MAX_VALUE - channel.bytesBeforeUnwritable();
    queuedBytes =
        channel.isWritable()
            ? channelBytes + delayedBytes + (batch == null ? 0 : batch.readableBytes())
            : 0;
    budget.updateQueue(previousBytes, queuedBytes);
  }

  private void submitBatch() {
    ByteBuf buffer = batch;
    batch = null;
    if (buffer == null) {
      return;
    }
    if (group.shaper.classifyOutput(remote) == TrafficShaper.Action.PASS) {
      writeToChannel(buffer);
      return;
    }
    delayedBytes += buffer.readableBytes();
    group.shaper.delayOutput(
        remote,
        buffer.readableBytes(),
        () -> {
          delayedBytes -= buffer.readableBytes();
          writeToChannel(buffer);
          scheduleFlush();
        });
  }

  private void writeToChannel(ByteBuf buffer) {
    liveness.onDataSent();
    channel.write(buffer, channel.voidPromise());
  }

  private void scheduleFlush() {
    if (!flushScheduled) {
      flushScheduled = true;
      loop.getNettyLoop().executeAfterEventLoopIteration(flushTask);
    }
  }

  void flush() {
    submitBatch();
    flushScheduled = false;
    channel.flush();
    updateBudget();
  }
}
