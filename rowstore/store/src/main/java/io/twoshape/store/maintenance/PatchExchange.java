package io.twoshape.store.maintenance;

import io.twoshape.core.codec.Codecs;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Network;
import io.twoshape.core.runtime.Peer;
import io.twoshape.core.runtime.Protocol;
import io.twoshape.store.shard.ShardContext;
import io.twoshape.store.storage.RewritePatch;
import io.twoshape.store.storage.StepPatches;
import io.twoshape.store.storage.TableStorage;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Semaphore;

/**
 * Shares a shard's translations among its replicas at one site. The first replica to reach a key
 * range translates it and sends patches. A lost or refused patch costs only another translation, so
 * none is acknowledged (journal/translate-once.md).
 */
public final class PatchExchange {
  public record Message(int shard, RewritePatch patch) {}

  public static final Protocol<Message> PROTOCOL =
      new Protocol<>(17, Codecs.derive(Message.class), Peer.Role.NODE, Protocol.TrafficClass.BULK);

  /** How long a replica waits for a peer's next patch before it translates by itself. */
  private static final Duration PATCH_TIMEOUT = Duration.ofMillis(500);

  private final ShardContext shard;
  private final EventLoop loop;
  private final Network network;
  private final Semaphore freeBytes;
  private final Deque<RewritePatch> patches = new ArrayDeque<>();
  private long receivedNanos;
  private boolean lastStepPatched;

  /** {@code freeBytes} bounds the received patches of all the node's replicas. */
  PatchExchange(ShardContext shard, EventLoop loop, Network network, Semaphore freeBytes) {
    this.shard = shard;
    this.loop = loop;
    this.network = network;
    this.freeBytes = freeBytes;
  }

  public void onPatch(RewritePatch patch) {
    RewritePatch last = patches.peekLast();
    boolean inOrder = last == null || Arrays.compareUnsigned(last.lastKey(), patch.lastKey()) <= 0;
    if (inOrder && isNeeded(patch) && freeBytes.tryAcquire(patch.entries().length)) {
      patches.add(patch);
      receivedNanos = loop.nanoTime();
    }
  }

  /** Returns whether the patches of a peer's whole step have arrived. */
  boolean hasCompleteStep() {
    return patches.stream().anyMatch(patch -> patch.boundary() != RewritePatch.Boundary.NONE);
  }

  /** Returns whether a peer is probably translating the next range. */
  boolean isAwaitingPeer() {
    return (lastStepPatched || !patches.isEmpty())
        && !hasCompleteStep()
        && !loop.hasElapsed(PATCH_TIMEOUT, receivedNanos);
  }

  StepPatches beginStep(TableStorage table) {
    List<RewritePatch> received = new ArrayList<>();
    for (RewritePatch patch : patches) {
      if (table.needsPatch(patch)) {
        received.add(patch);
        if (patch.boundary() != RewritePatch.Boundary.NONE) {
          break;
        }
      }
    }
    lastStepPatched = !received.isEmpty();
    return new StepPatches(received, patch -> loop.execute(() -> sendPatch(patch)));
  }

  void removeObsoletePatches() {
    while (!patches.isEmpty() && !isNeeded(patches.getFirst())) {
      freeBytes.release(patches.removeFirst().entries().length);
    }
  }

  void clear() {
    patches.forEach(patch -> freeBytes.release(patch.entries().length));
    patches.clear();
  }

  private boolean isNeeded(RewritePatch patch) {
    // A patch can overtake the log entry that begins its rewrite.
    return patch.rewritePosition() > shard.state().getPosition()
        || shard.state().getStorage().getTables().stream()
            .anyMatch(table -> table.needsPatch(patch));
  }

  private void sendPatch(RewritePatch patch) {
    for (int nodeId : shard.getReplicas(shard.getSite())) {
      if (nodeId != shard.getNodeId()) {
        network.send(nodeId, PROTOCOL, new Message(shard.index(), patch));
      }
    }
  }
}
