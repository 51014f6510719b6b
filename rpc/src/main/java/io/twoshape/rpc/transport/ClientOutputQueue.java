package io.twoshape.rpc.transport;

import io.twoshape.core.codec.ByteReader;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.rpc.transport.FrameCodec.Frame;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;

/** Carries encoded frames from the protocol loop to an I/O loop, in batches. */
final class ClientOutputQueue {
  /** Receives the frames on the I/O loop. */
  interface Sink {
    void writeFrame(int clientId, Frame frame);
  }

  /** At this size the I/O loop starts on a batch, while the protocol loop fills the next. */
  private static final int BATCH_BYTES = 32 << 10;

  private static final long QUEUED_BYTES_MAX = 32 << 20;
  private static final int SPARE_BATCH_COUNT_MAX = 16;

  private final EventLoop protocolLoop;
  private final EventLoop ioLoop;
  private final Sink sink;
  private final AtomicLong queuedBytes = new AtomicLong();
  private final Queue<ByteWriter> spareBatches = new ArrayBlockingQueue<>(SPARE_BATCH_COUNT_MAX);
  private ByteWriter batch = new ByteWriter();

  ClientOutputQueue(EventLoop protocolLoop, EventLoop ioLoop, Sink sink) {
    this.protocolLoop = protocolLoop;
    this.ioLoop = ioLoop;
    this.sink = sink;
  }

  /** Queues {@code frame}, or drops it if the queue is full. */
  void addFrame(int clientId, Frame frame) {
    if (ioLoop.equals(protocolLoop)) {
      sink.writeFrame(clientId, frame);
    } else if (queuedBytes.get() < QUEUED_BYTES_MAX) {
      if (batch.size() == 0) {
        protocolLoop.execute(this::submitBatch);
      }
      batch.writeVarInt(-clientId);
      batch.writeByte(frame.protocolId());
      batch.writeVarInt(frame.length());
      batch.writeRaw(frame.payload(), frame.offset(), frame.length());
      if (batch.size() >= BATCH_BYTES) {
        submitBatch();
      }
    }
  }

  boolean isCongested() {
    return queuedBytes.get() > QUEUED_BYTES_MAX / 2;
  }

  private void submitBatch() {
    if (batch.size() > 0) {
      ByteWriter frames = batch;
      batch = Objects.requireNonNullElseGet(spareBatches.poll(), ByteWriter::new);
      queuedBytes.addAndGet(frames.size());
      ioLoop.execute(() -> writeBatch(frames));
    }
  }

  private void writeBatch(ByteWriter frames) {
    ByteReader input = new ByteReader(frames.getBuffer(), 0, frames.size());
    while (input.hasRemaining()) {
      int clientId = -input.readVarInt();
      int protocolId = input.readByte();
      int length = input.readVarInt();
      sink.writeFrame(
          clientId, new Frame(protocolId, frames.getBuffer(), input.skip(length), length));
    }
    queuedBytes.addAndGet(-frames.size());
    if (frames.size() <= 2 * BATCH_BYTES) {
      frames.clear();
      spareBatches.offer(frames);
    }
  }
}
