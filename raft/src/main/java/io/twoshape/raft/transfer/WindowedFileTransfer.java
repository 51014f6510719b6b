package io.twoshape.raft.transfer;

import io.twoshape.core.codec.Checksums;
import io.twoshape.core.runtime.ChunkSource;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Network;
import io.twoshape.raft.FileTransfer;
import io.twoshape.raft.transfer.TransferMessage.Chunk;
import io.twoshape.raft.transfer.TransferMessage.Receipt;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** All transfers of one node. They share a budget of outstanding chunks, which bounds memory. */
public final class WindowedFileTransfer implements FileTransfer {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final int TIMEOUT_TICKS = 50;

  /** Enough to fill a 2 Gbit/s link with a 30 ms round trip twice. */
  private static final int OUTSTANDING_CHUNKS_MAX = 16;

  private final EventLoop loop;
  private final Network network;
  private final Map<Integer, Acceptor> acceptors = new HashMap<>();

  /** Finished transfers stay until their timeout, to answer duplicates. */
  private final Map<Long, InboundTransfer> inbound = new LinkedHashMap<>();

  /** In round-robin order. */
  private final Map<Long, OutboundTransfer> outbound = new LinkedHashMap<>();

  private final Map<Integer, QueueDetector> queuesByNodeId = new HashMap<>();
  private final ByteAllowance allowance = new ByteAllowance();
  private final ChunkFragments fragments = new ChunkFragments();

  /** The senders that have been sent a keep-alive in this tick. */
  private final Set<Integer> keptAliveNodeIds = new HashSet<>();

  /** Messages are ignored while {@code diskCheck} fails, so that their senders time out. */
  public WindowedFileTransfer(EventLoop loop, Network network, BooleanSupplier diskCheck) {
    this.loop = loop;
    this.network = network;
    network.register(
        TransferMessage.PROTOCOL,
        (peer, message) -> {
          if (diskCheck.getAsBoolean()) {
            onMessage(peer.id(), message);
          }
        });
    loop.scheduleRepeating(POLL_INTERVAL, this::onTick);
  }

  @Override
  public void register(int kind, Acceptor acceptor) {
    if (acceptors.putIfAbsent(kind, acceptor) != null) {
      throw new IllegalStateException("transfer kind " + kind + " is already registered");
    }
  }

  @Override
  public int countInbound(int kind) {
    return (int) inbound.values().stream().filter(transfer -> transfer.isRunning(kind)).count();
  }

  @Override
  public void limitRate(long bytesPerSecond) {
    allowance.setBytesPerTick(Math.ceilDiv(bytesPerSecond * POLL_INTERVAL.toMillis(), 1000));
  }

  @Override
  public Handle send(
      int nodeId,
      int kind,
      byte[] header,
      ChunkSource source,
      Consumer<byte[]> onAccepted,
      Consumer<Boolean> onDone) {
    long transferId = loop.getRandom().nextLong();
    OutboundTransfer transfer =
        new OutboundTransfer(
            loop,
            transferId,
            nodeId,
            kind,
            source,
            queuesByNodeId.computeIfAbsent(nodeId, _ -> new QueueDetector()),
            message -> sendMessage(nodeId, message),
            onAccepted,
            onDone);
    outbound.put(transferId, transfer);
    transfer.sendPayload(header);
    return transfer;
  }

  private void onMessage(int senderId, TransferMessage message) {
    InboundTransfer transfer = inbound.get(message.transferId());
    switch (message) {
      case Chunk chunk -> onChunk(senderId, chunk);
      case TransferMessage.Fragment fragment -> onFragment(senderId, fragment);
      case TransferMessage.KeepAlive _ ->
          outbound.values().stream()
              .filter(running -> running.isRunningTo(senderId))
              .forEach(OutboundTransfer::resetTimeout);
      case Receipt receipt -> onReceipt(receipt);
      case TransferMessage.Poll poll -> {
        if (transfer == null) {
          sendMessage(
              senderId,
              new Receipt(poll.transferId(), poll.pollNumber(), 0, 0, false, 0, new byte[0]));
        } else {
          transfer.onPoll(poll.pollNumber());
        }
      }
      case TransferMessage.Cancel _ -> {
        if (transfer != null) {
          transfer.abort();
        }
      }
    }
  }

  private void onFragment(int senderId, TransferMessage.Fragment fragment) {
    fragment.runningIds().stream()
        .map(inbound::get)
        .filter(Objects::nonNull)
        .forEach(InboundTransfer::resetTimeout);
    if (keptAliveNodeIds.add(senderId)) {
      sendMessage(senderId, new TransferMessage.KeepAlive(fragment.transferId()));
    }
    Chunk chunk = fragments.addFragment(fragment);
    if (chunk != null) {
      onChunk(senderId, chunk);
    }
  }

  private void onChunk(int senderId, Chunk chunk) {
    if (chunk.checksum() != Checksums.computeCrc32c(chunk.payload())) {
      return; // It is retransmitted like a lost chunk.
    }
    InboundTransfer transfer = inbound.get(chunk.transferId());
    if (transfer == null && chunk.sequence() == 0) {
      Acceptor acceptor = acceptors.get(chunk.kind());
      Acceptance acceptance = acceptor == null ? null : acceptor.accept(senderId, chunk.payload());
      transfer =
          new InboundTransfer(
              chunk,
              loop.getRandom().nextLong(),
              acceptance,
              receipt -> sendMessage(senderId, receipt));
      inbound.put(chunk.transferId(), transfer);
    }
    if (transfer != null) {
      transfer.onChunk(chunk);
    }
  }

  private void onReceipt(Receipt receipt) {
    OutboundTransfer transfer = outbound.get(receipt.transferId());
    if (transfer != null) {
      transfer.onReceipt(receipt);
      readChunks();
    }
  }

  private void readChunks() {
    int outstandingCount =
        outbound.values().stream().mapToInt(OutboundTransfer::countOutstandingChunks).sum();
    for (Long transferId : List.copyOf(outbound.keySet())) {
      OutboundTransfer transfer = Objects.requireNonNull(outbound.get(transferId));
      if (outstandingCount < OUTSTANDING_CHUNKS_MAX
          && transfer.canReadChunk()
          && (transfer.isForwarding() || allowance.isAvailable())) {
        outstandingCount++;
        outbound.remove(transferId);
        outbound.put(transferId, transfer);
        transfer.readChunk(
            byteCount -> {
              allowance.consumeBytes(transfer.isForwarding() ? 0 : byteCount);
              loop.execute(this::readChunks);
            });
      }
    }
  }

  private void onTick() {
    allowance.onTick();
    keptAliveNodeIds.clear();
    fragments.expireChunks(TIMEOUT_TICKS);
    inbound.values().removeIf(transfer -> transfer.checkTimeout(TIMEOUT_TICKS));
    List.copyOf(outbound.values()).forEach(transfer -> transfer.pollReceiver(TIMEOUT_TICKS));
    outbound.values().removeIf(OutboundTransfer::isClosed);
    readChunks();
  }

  private void sendMessage(int nodeId, TransferMessage message) {
    if (message instanceof Chunk chunk
        && chunk.payload().length > ChunkFragments.FRAGMENT_BYTES_MAX) {
      List<Long> runningIds =
          outbound.entrySet().stream()
              .filter(entry -> entry.getValue().isRunningTo(nodeId))
              .map(Map.Entry::getKey)
              .toList();
      ChunkFragments.splitChunk(chunk, runningIds)
          .forEach(fragment -> sendMessage(nodeId, fragment));
    } else {
      network.send(nodeId, TransferMessage.PROTOCOL, message);
    }
  }
}
