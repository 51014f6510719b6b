package io.twoshape.raft.transfer;

import io.twoshape.core.codec.Checksums;
import io.twoshape.core.runtime.ChunkSource;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.raft.FileTransfer;
import io.twoshape.raft.transfer.TransferMessage.Chunk;
import io.twoshape.raft.transfer.TransferMessage.Receipt;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Reads one source, and keeps each chunk for retransmission until the receiver has written it. */
final class OutboundTransfer implements FileTransfer.Handle {
  private final EventLoop loop;
  private final CongestionWindow congestion = new CongestionWindow();
  private final long transferId;
  private final int receiverId;
  private final int kind;
  private final ChunkSource source;
  private final QueueDetector queue;
  private final Consumer<TransferMessage> sender;
  private final Consumer<byte[]> onAccepted;
  private final Consumer<Boolean> onDone;
  private final NavigableMap<Long, SentChunk> window = new TreeMap<>();
  private long acceptanceId;
  private long nextSequence;
  private long pollNumber;
  private long writtenCount;
  private long lastProgressPollNumber;
  private boolean reading;
  private boolean exhausted;
  private boolean closed;
  private int silentTicks;
  private @Nullable TimedPoll timedPoll;

  private record TimedPoll(long number, long sentNanos, boolean sourceIdle) {}

  private record SentChunk(Chunk chunk, long pollNumber, long sentNanos) {}

  OutboundTransfer(
      EventLoop loop,
      long transferId,
      int receiverId,
      int kind,
      ChunkSource source,
      QueueDetector queue,
      Consumer<TransferMessage> sender,
      Consumer<byte[]> onAccepted,
      Consumer<Boolean> onDone) {
    this.loop = loop;
    this.transferId = transferId;
    this.receiverId = receiverId;
    this.kind = kind;
    this.source = source;
    this.queue = queue;
    // The header's receipt has poll number 0.
    timedPoll = new TimedPoll(0, loop.nanoTime(), false);
    this.sender = sender;
    this.onAccepted = onAccepted;
    this.onDone = onDone;
  }

  void sendPayload(byte[] payload) {
    sendChunk(
        new Chunk(
            transferId,
            kind,
            acceptanceId,
            nextSequence++,
            exhausted,
            payload,
            Checksums.computeCrc32c(payload)));
  }

  boolean isRunningTo(int nodeId) {
    return !closed && receiverId == nodeId;
  }

  void resetTimeout() {
    silentTicks = 0;
  }

  boolean isClosed() {
    return closed;
  }

  /** Returns the chunks held in memory, or being read, after the receiver has accepted. */
  int countOutstandingChunks() {
    // A forwarding read may wait for a sibling transfer, which would deadlock on the budget.
    int readingCount = reading && !source.isForwarding() ? 1 : 0;
    return closed || !isAccepted() || exhausted ? 0 : window.size() + readingCount;
  }

  boolean canReadChunk() {
    return isAccepted()
        && !closed
        && !reading
        && !exhausted
        && window.size() < congestion.getChunkCount();
  }

  boolean isForwarding() {
    return source.isForwarding();
  }

  /** Calls back with the size of the chunk. */
  void readChunk(IntConsumer onSent) {
    reading = true;
    source.readNext(
        payload -> {
          reading = false;
          if (!closed) {
            exhausted = payload.isEmpty();
            byte[] content = payload.orElse(new byte[0]);
            sendPayload(content);
            onSent.accept(content.length);
          }
        });
  }

  void onReceipt(Receipt receipt) {
    silentTicks = 0;
    boolean receiverRestarted =
        receipt.writtenCount() < writtenCount && receipt.pollNumber() > lastProgressPollNumber;
    if (closed || receipt.refused() || receiverRestarted) {
      finish(false);
      return;
    }
    if (!isAccepted() && receipt.writtenCount() > 0) {
      acceptanceId = receipt.acceptanceId();
      onAccepted.accept(receipt.reply());
    }
    if (receipt.writtenCount() > writtenCount) {
      writtenCount = receipt.writtenCount();
      lastProgressPollNumber = pollNumber;
    }
    if (timedPoll != null && receipt.pollNumber() >= timedPoll.number) {
      // The receiver may still be writing the chunk that arrived just before the poll.
      boolean sinkIdle = receipt.receivedCount() - receipt.writtenCount() <= 1;
      queue.addRoundTrip(loop.nanoTime() - timedPoll.sentNanos, timedPoll.sourceIdle && sinkIdle);
      timedPoll = null;
    }
    Map<Long, SentChunk> written = window.headMap(receipt.writtenCount());
    written.values().forEach(sent -> congestion.addRoundTrip(loop.nanoTime() - sent.sentNanos()));
    written.clear();
    SentChunk missing = window.get(receipt.receivedCount());
    if (missing != null && missing.pollNumber() < receipt.pollNumber()) {
      sendChunk(missing.chunk());
    }
    if (exhausted && window.isEmpty()) {
      finish(true);
    }
  }

  void pollReceiver(int timeoutTicks) {
    if (++silentTicks >= timeoutTicks) {
      // A paused receiver would refuse the next attempts until its own timeout.
      sender.accept(new TransferMessage.Cancel(transferId));
      finish(false);
    } else if (!closed) {
      sender.accept(new TransferMessage.Poll(transferId, ++pollNumber));
      if (timedPoll == null) {
        timedPoll = new TimedPoll(pollNumber, loop.nanoTime(), !reading && !exhausted);
      }
    }
  }

  @Override
  public boolean isLinkSaturated() {
    return queue.hasStandingQueue();
  }

  @Override
  public void cancel() {
    if (close()) {
      sender.accept(new TransferMessage.Cancel(transferId));
    }
  }

  private boolean isAccepted() {
    return writtenCount > 0;
  }

  private void sendChunk(Chunk chunk) {
    window.put(chunk.sequence(), new SentChunk(chunk, pollNumber, loop.nanoTime()));
    sender.accept(chunk);
  }

  private void finish(boolean succeeded) {
    if (close()) {
      onDone.accept(succeeded);
    }
  }

  private boolean close() {
    if (closed) {
      return false;
    }
    closed = true;
    window.clear();
    source.close();
    return true;
  }
}
