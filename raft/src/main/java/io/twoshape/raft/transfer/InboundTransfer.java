package io.twoshape.raft.transfer;

import io.twoshape.core.runtime.ChunkSink;
import io.twoshape.raft.FileTransfer;
import io.twoshape.raft.transfer.TransferMessage.Chunk;
import io.twoshape.raft.transfer.TransferMessage.Receipt;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Orders one transfer's chunks and writes them to its sink. */
final class InboundTransfer {
  private final long transferId;
  private final int kind;
  private final long acceptanceId;
  private final byte[] reply;
  private final Consumer<Receipt> sender;
  private final Map<Long, Chunk> unwrittenChunks = new HashMap<>();

  /** Null once the transfer has ended, which releases the sink's buffers. */
  private @Nullable ChunkSink sink;

  private long receivedCount = 1;
  private long writtenCount = 1;
  private long pollNumber;
  private boolean finishing;
  private int silentTicks;

  InboundTransfer(
      Chunk header,
      long acceptanceId,
      FileTransfer.@Nullable Acceptance acceptance,
      Consumer<Receipt> sender) {
    this.acceptanceId = acceptanceId;
    this.sender = sender;
    transferId = header.transferId();
    kind = header.kind();
    sink = acceptance == null ? null : acceptance.sink();
    reply = acceptance == null ? new byte[0] : acceptance.reply();
  }

  boolean isRunning(int expectedKind) {
    return kind == expectedKind && sink != null;
  }

  void onChunk(Chunk chunk) {
    silentTicks = 0;
    if (chunk.sequence() > 0 && chunk.acceptanceId() != acceptanceId) {
      abort();
    }
    if (sink == null
        || chunk.sequence() < receivedCount
        || chunk.sequence() >= writtenCount + TransferMessage.WINDOW_CHUNKS) {
      sendReceipt();
      return;
    }
    unwrittenChunks.put(chunk.sequence(), chunk);
    while (unwrittenChunks.containsKey(receivedCount)) {
      receivedCount++;
    }
    writeNextChunk();
  }

  void resetTimeout() {
    silentTicks = 0;
  }

  void onPoll(long pollNumber) {
    silentTicks = 0;
    this.pollNumber = Math.max(this.pollNumber, pollNumber);
    sendReceipt();
  }

  /** Returns whether the sender has been silent for {@code timeoutTicks}, and then aborts. */
  boolean checkTimeout(int timeoutTicks) {
    if (++silentTicks < timeoutTicks) {
      return false;
    }
    abort();
    return true;
  }

  void abort() {
    if (sink != null && !finishing) {
      sink.abort();
      sink = null;
      unwrittenChunks.clear();
    }
  }

  /** Does nothing while a write is running, because its chunk has been removed. */
  private void writeNextChunk() {
    Chunk chunk = unwrittenChunks.remove(writtenCount);
    if (chunk == null || sink == null) {
      return;
    }
    finishing = chunk.last();
    if (finishing) {
      sink.finish(this::onWritten);
    } else {
      sink.write(chunk.payload(), this::onWritten);
    }
  }

  private void onWritten() {
    writtenCount++;
    if (finishing) {
      sink = null;
    }
    sendReceipt();
    writeNextChunk();
  }

  private void sendReceipt() {
    sender.accept(
        new Receipt(
            transferId,
            pollNumber,
            receivedCount,
            writtenCount,
            sink == null && !finishing,
            acceptanceId,
            writtenCount == 1 ? reply : new byte[0]));
  }
}
