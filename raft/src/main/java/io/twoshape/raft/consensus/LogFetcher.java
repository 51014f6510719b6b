package io.twoshape.raft.consensus;

import io.twoshape.core.runtime.Network;
import io.twoshape.raft.log.EntryBatch;
import io.twoshape.raft.log.LogPosition;
import io.twoshape.raft.log.RetainedLog;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the entries from before a replica's snapshot that its state machine or a lagging member
 * still needs, one file at a time. It goes backward from the log's base, so the log never has a
 * gap, and a restart loses at most one file. Any member can answer: logs that share an entry share
 * all earlier ones.
 */
public final class LogFetcher {
  /** Bounds the entries in memory. */
  private static final int FILE_BYTES_TARGET = 8 << 20;

  /** In election timeouts. */
  private static final int REQUEST_TIMEOUT_FACTOR = 4;

  private static final int ATTEMPTS_PER_PEER = 4;

  private final NodeContext node;
  private final Network network;
  private final Collection<Replica> replicas;
  private @Nullable FileFetch running;
  private int lastSourceId;

  /** Takes a live view of the node's replicas. */
  public LogFetcher(NodeContext node, Network network, Collection<Replica> replicas) {
    this.node = node;
    this.network = network;
    this.replicas = replicas;
  }

  public void onTick() {
    if (running != null) {
      running.onTick();
      return;
    }
    // Without a leader this node may be the one that is cut off, and would give up too early.
    replicas.stream()
        .filter(replica -> replica.log.getRetained().needsFetch() && replica.getLeaderId() != 0)
        .min(Comparator.comparing(replica -> replica.getLeaderId() != node.nodeId))
        .ifPresent(
            replica -> {
              running = new FileFetch(replica);
              running.sendRequest();
            });
  }

  public void onMessage(int senderId, FetchMessage message) {
    switch (message) {
      case FetchMessage.Request request -> answerRequest(senderId, request);
      case FetchMessage.Reply reply -> {
        if (running != null) {
          running.onReply(senderId, reply);
        }
      }
    }
  }

  private void answerRequest(int senderId, FetchMessage.Request request) {
    Consumer<Optional<EntryBatch>> sendReply =
        batch ->
            network.send(
                senderId,
                FetchMessage.PROTOCOL,
                new FetchMessage.Reply(request.requestId(), batch.orElse(null)));
    node.getLog()
        .findGroupLog(request.groupId())
        .ifPresentOrElse(
            log ->
                log.getRetained().readBatchThrough(request.afterIndex(), request.last(), sendReply),
            () -> sendReply.accept(Optional.empty()));
  }

  private final class FileFetch {
    private final Replica replica;
    private final RetainedLog retained;
    private final LogPosition last;
    private final Deque<EntryBatch> batches = new ArrayDeque<>();

    /** The peer of each remaining attempt, starting with the current one. */
    private final Deque<Integer> peerIds = new ArrayDeque<>();

    private long byteCount;
    private long requestId = node.loop.getRandom().nextLong();
    private int remainingTicks;
    private boolean storing;

    FileFetch(Replica replica) {
      this.replica = replica;
      retained = replica.log.getRetained();
      last = retained.getPosition(retained.getBaseIndex());
      List<Integer> voterIds =
          replica.log.getLastConfiguration().getVoters().stream()
              .filter(id -> id != node.nodeId)
              .sorted(Comparator.comparing(id -> id != lastSourceId))
              .toList();
      for (int i = 0; i < ATTEMPTS_PER_PEER; i++) {
        peerIds.addAll(voterIds);
      }
    }

    void onTick() {
      if (!storing && --remainingTicks == 0) {
        peerIds.remove();
        sendRequest();
      }
    }

    void onReply(int senderId, FetchMessage.Reply reply) {
      if (storing || reply.requestId() != requestId) {
        return;
      }
      requestId++;
      EntryBatch batch = reply.batch();
      if (batch == null) {
        peerIds.removeIf(id -> id == senderId);
      } else {
        lastSourceId = senderId;
        batches.addFirst(batch);
        byteCount += EntryBatch.countCommandBytes(batch.entries());
      }
      sendRequest();
    }

    void sendRequest() {
      LogPosition base = batches.isEmpty() ? last : batches.getFirst().base();
      long afterIndex = retained.getFetchIndex();
      if (peerIds.isEmpty()
          || base.index() <= afterIndex
          || base.term() != last.term()
          || byteCount >= FILE_BYTES_TARGET) {
        finishFetch();
        return;
      }
      remainingTicks = REQUEST_TIMEOUT_FACTOR * node.timing.electionTicks();
      network.send(
          peerIds.element(),
          FetchMessage.PROTOCOL,
          new FetchMessage.Request(requestId, replica.groupId, afterIndex, base));
    }

    private void finishFetch() {
      storing = true;
      if (!batches.isEmpty()) {
        node.getLog().storeFetched(replica.groupId, List.copyOf(batches), () -> running = null);
        return;
      }
      if (peerIds.isEmpty()
          && replica.getLeaderId() != 0
          && retained.getBaseIndex() == last.index()) {
        retained.stopFetching();
      }
      running = null;
    }
  }
}
