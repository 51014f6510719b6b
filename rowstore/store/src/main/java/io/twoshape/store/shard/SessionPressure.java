package io.twoshape.store.shard;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.codec.Codecs;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Network;
import io.twoshape.core.runtime.Peer;
import io.twoshape.core.runtime.Protocol;
import io.twoshape.protocol.ShardMap;
import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Tells leaders that a node with a replica of their shards, at either site, has too little memory
 * for its session tables. Only a leader can evict, and it sees only its own node's tables.
 */
public final class SessionPressure {
  record Notification() {}

  private static final Protocol<Notification> PROTOCOL =
      new Protocol<>(
          21, Codecs.derive(Notification.class), Peer.Role.NODE, Protocol.TrafficClass.INTERACTIVE);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  /** Outlasts lost notifications, and the dip after an eviction. */
  private static final Duration HOLD_TIME = Duration.ofSeconds(20);

  private final EventLoop loop;
  private long endNanos;

  public SessionPressure(
      NodeInfo self,
      StoreSettings settings,
      EventLoop loop,
      Network network,
      Supplier<ShardMap> shardMap,
      LongSupplier nodeSessionBytes) {
    this.loop = loop;
    endNanos = loop.nanoTime();
    // Idle shards keep their whole shares, so a busy one needs room beyond their sum.
    long bytesMax = settings.getNodeSessionBytesMax() * 5 / 4;
    network.register(PROTOCOL, (_, _) -> extendPressure());
    loop.scheduleRepeating(
        CHECK_INTERVAL,
        () -> {
          if (nodeSessionBytes.getAsLong() > bytesMax) {
            extendPressure();
            for (int peerId : shardMap.get().listShardPeers(self)) {
              network.send(peerId, PROTOCOL, new Notification());
            }
          }
        });
  }

  public boolean isHigh() {
    return endNanos - loop.nanoTime() > 0;
  }

  private void extendPressure() {
    endNanos = loop.nanoTime() + HOLD_TIME.toNanos();
  }
}
