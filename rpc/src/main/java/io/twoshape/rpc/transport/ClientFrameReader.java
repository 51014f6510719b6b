package io.twoshape.rpc.transport;

import io.netty.buffer.ByteBuf;
import io.twoshape.core.row.Limits;
import io.twoshape.rpc.transport.FrameCodec.Frame;
import org.jspecify.annotations.Nullable;

/**
 * Reads one client's frames within an {@link InputBudget}. A large frame that has not fully arrived
 * stays in the socket until its length is reserved, and is then collected on the heap.
 */
final class ClientFrameReader {
  /** The connection limit already bounds the total of these. */
  static final int SMALL_FRAME_BYTES_MAX = 2 << 10;

  private static final long STALLED_TICK_COUNT_MAX =
      LivenessMonitor.HEARTBEAT_TIMEOUT.dividedBy(LivenessMonitor.TICK_INTERVAL);

  private final InputBudget budget;
  private final Runnable waiter;
  private boolean waiting;
  private int protocolId;
  private int payloadBytes;
  private byte @Nullable [] payload;
  private int receivedBytes;
  private int bufferedBytes;
  private int stalledTickCount;

  /**
   * {@code onAdmitted} runs when {@link #isWaiting} ends. It must resume reading in a later task.
   */
  ClientFrameReader(InputBudget budget, Runnable onAdmitted) {
    this.budget = budget;
    waiter =
        () -> {
          reservePayload();
          onAdmitted.run();
        };
  }

  /** As {@link FrameCodec#readFrame}, but may consume part of a frame. */
  @Nullable Frame readFrame(ByteBuf input) {
    if (payload == null && !waiting) {
      Frame frame = FrameCodec.getForThread().readFrame(input, Limits.REQUEST_BYTES_MAX);
      if (frame != null
          || input.readableBytes() < FrameCodec.HEADER_BYTES
          || input.getInt(input.readerIndex()) <= SMALL_FRAME_BYTES_MAX) {
        return frame;
      }
      payloadBytes = input.readInt();
      protocolId = input.readUnsignedByte();
      if (budget.canReserve()) {
        reservePayload();
      } else {
        waiting = true;
        budget.addWaiter(waiter);
      }
    }
    return payload == null ? null : fillPayload(payload, input);
  }

  /** Returns whether the connection must not read, because its frame has no reservation yet. */
  boolean isWaiting() {
    return waiting;
  }

  boolean canReadAhead() {
    return !budget.isFull();
  }

  int getReadBytesMax() {
    return canReadAhead()
        ? Integer.MAX_VALUE
        : Math.max(SMALL_FRAME_BYTES_MAX, payload == null ? 0 : payloadBytes - receivedBytes);
  }

  /** Charges the buffer that the connection keeps between reads. */
  void setBufferedBytes(int byteCount) {
    budget.addBufferedBytes(byteCount - bufferedBytes);
    bufferedBytes = byteCount;
  }

  /** Counts a tick, and returns whether the client has paused inside a frame while others wait. */
  boolean checkStalled() {
    return payload != null && ++stalledTickCount > STALLED_TICK_COUNT_MAX && budget.hasWaiters();
  }

  void close() {
    budget.removeWaiter(waiter);
    setBufferedBytes(0);
    releasePayload();
  }

  private void reservePayload() {
    budget.reserveBytes(payloadBytes);
    payload = new byte[payloadBytes];
    receivedBytes = 0;
    stalledTickCount = 0;
    waiting = false;
  }

  private @Nullable Frame fillPayload(byte[] content, ByteBuf input) {
    int length = Math.min(input.readableBytes(), payloadBytes - receivedBytes);
    input.readBytes(content, receivedBytes, length);
    receivedBytes += length;
    stalledTickCount = 0;
    if (receivedBytes < payloadBytes) {
      return null;
    }
    releasePayload();
    return new Frame(protocolId, content, payloadBytes);
  }

  private void releasePayload() {
    if (payload != null) {
      payload = null;
      budget.releaseBytes(payloadBytes);
    }
  }
}
