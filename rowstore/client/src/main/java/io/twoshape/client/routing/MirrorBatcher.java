package io.twoshape.client.routing;

import io.twoshape.core.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Collects the mirrored requests for each node, and sends them in one loop iteration, so that they
 * share a packet. System calls are most of a request's CPU time at both ends, and no application
 * waits for a copy (journal/mirrored-requests.md).
 */
final class MirrorBatcher<T> {
  static final int COPY_COUNT_MAX = 32;

  /** Of requests and replies. Larger bursts save no system calls, and could be refused. */
  static final int BYTES_MAX = 32 << 10;

  // Clients start to mirror together, so a fixed delay would synchronize their batches.
  private static final long DELAY_MILLIS_MIN = 50;
  static final long DELAY_MILLIS_MAX = 200;

  private final class Batch {
    final List<T> copies = new ArrayList<>();
    final EventLoop.Timer timer;
    int bytes;

    Batch(int nodeId) {
      long delayMillis = loop.getRandom().nextLong(DELAY_MILLIS_MIN, DELAY_MILLIS_MAX);
      timer = loop.schedule(Duration.ofMillis(delayMillis), () -> sendBatch(nodeId, this));
    }
  }

  private final EventLoop loop;
  private final Consumer<T> sendCopy;
  private final Map<Integer, Batch> batchesByNodeId = new HashMap<>();

  MirrorBatcher(EventLoop loop, Consumer<T> sendCopy) {
    this.loop = loop;
    this.sendCopy = sendCopy;
  }

  /** Queues {@code copy}, whose request and reply carry {@code rowBytes} of column values. */
  void addCopy(int nodeId, T copy, int rowBytes) {
    Batch batch = batchesByNodeId.computeIfAbsent(nodeId, Batch::new);
    batch.copies.add(copy);
    batch.bytes += rowBytes;
    if (batch.copies.size() >= COPY_COUNT_MAX || batch.bytes >= BYTES_MAX) {
      batch.timer.cancel();
      sendBatch(nodeId, batch);
    }
  }

  boolean isEmpty() {
    return batchesByNodeId.isEmpty();
  }

  private void sendBatch(int nodeId, Batch batch) {
    batchesByNodeId.remove(nodeId);
    batch.copies.forEach(sendCopy);
  }
}
