package io.twoshape.raft.consensus;

import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Network;
import io.twoshape.raft.consensus.RaftMessage.Append;
import io.twoshape.raft.consensus.RaftMessage.Frame;
import io.twoshape.raft.log.BootRecord;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Collects all groups' messages between two flushes into one frame per peer. */
final class Outbox {
  private static final int FRAME_BYTES_TARGET = 1 << 20;

  private final EventLoop loop;
  private final Network network;
  private final FlushPacer pacer;
  private final ResponsivenessMonitor monitor;
  private final BootRecord bootRecord;
  private final Runnable requestFlush;
  private final Map<Integer, PeerQueue> queues = new LinkedHashMap<>();
  private final List<PeerQueue> readyQueues = new ArrayList<>();

  private static final class PeerQueue {
    final int nodeId;
    final Map<Integer, Append> readRoundsByGroup = new LinkedHashMap<>();
    List<RaftMessage> messages = new ArrayList<>();
    long entryBytes;
    long peerSentNanos;
    long receivedNanos;
    boolean awaitingReply;
    boolean ready;

    PeerQueue(int nodeId) {
      this.nodeId = nodeId;
    }
  }

  Outbox(
      EventLoop loop,
      Network network,
      FlushPacer pacer,
      ResponsivenessMonitor monitor,
      BootRecord bootRecord,
      Runnable requestFlush) {
    this.bootRecord = bootRecord;
    this.monitor = monitor;
    this.loop = loop;
    this.pacer = pacer;
    this.network = network;
    this.requestFlush = requestFlush;
  }

  void send(int nodeId, RaftMessage message) {
    sendEntries(nodeId, message, 0);
  }

  void sendEntries(int nodeId, RaftMessage message, long entryBytes) {
    PeerQueue queue = queues.computeIfAbsent(nodeId, PeerQueue::new);
    queue.messages.add(message);
    queue.entryBytes += entryBytes;
    if (queue.entryBytes >= FRAME_BYTES_TARGET) {
      sendFrame(queue);
    } else {
      markReady(queue);
    }
  }

  /**
   * Sends a ReadIndex round with the next frame. It causes a frame itself only once the peer has
   * answered the previous rounds, so under load one round trip serves many reads of many groups.
   */
  void sendReadRound(int nodeId, Append heartbeat) {
    PeerQueue queue = queues.computeIfAbsent(nodeId, PeerQueue::new);
    queue.readRoundsByGroup.put(heartbeat.groupId(), heartbeat);
    if (!queue.awaitingReply) {
      markReady(queue);
    }
  }

  void onFrameReceived(int nodeId, Frame frame) {
    PeerQueue queue = queues.computeIfAbsent(nodeId, PeerQueue::new);
    queue.awaitingReply = false;
    queue.peerSentNanos = frame.sentNanos();
    queue.receivedNanos = loop.nanoTime();
    if (frame.echoNanos() != 0) {
      pacer.addRoundTrip(queue.receivedNanos - frame.echoNanos());
    }
    if (!queue.readRoundsByGroup.isEmpty()) {
      markReady(queue);
    }
  }

  void flush() {
    for (PeerQueue queue : readyQueues) {
      queue.ready = false;
      sendFrame(queue);
    }
    readyQueues.clear();
  }

  private void markReady(PeerQueue queue) {
    if (!queue.ready) {
      queue.ready = true;
      readyQueues.add(queue);
      requestFlush.run();
    }
  }

  private void sendFrame(PeerQueue queue) {
    if (!queue.readRoundsByGroup.isEmpty()) {
      queue.messages.addAll(queue.readRoundsByGroup.values());
      queue.readRoundsByGroup.clear();
      queue.awaitingReply = true;
    }
    if (!queue.messages.isEmpty()) {
      long nowNanos = loop.nanoTime();
      long echoNanos =
          queue.peerSentNanos == 0 ? 0 : queue.peerSentNanos + nowNanos - queue.receivedNanos;
      Frame frame =
          new Frame(
              queue.messages,
              nowNanos,
              echoNanos,
              monitor.getOwnResponsiveness(),
              bootRecord.getLineageId(),
              bootRecord.isLineageConfirmed());
      queue.peerSentNanos = 0;
      queue.messages = new ArrayList<>();
      queue.entryBytes = 0;
      network.send(queue.nodeId, Frame.PROTOCOL, frame);
    }
  }
}
