package io.twoshape.store.shard;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.codec.Codecs;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Network;
import io.twoshape.core.runtime.Peer;
import io.twoshape.core.runtime.Protocol;
import io.twoshape.protocol.ShardMap;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * The median wall-clock time of this store node and a few others of its site, which one wrong clock
 * cannot move. Request ids are dated and judged by it.
 */
public final class MedianClock {
  /** The sender's wall-clock time, and whether it asks for the receiver's. */
  record Reading(long timeMillis, boolean query) {}

  private static final Protocol<Reading> PROTOCOL =
      new Protocol<>(
          7, Codecs.derive(Reading.class), Peer.Role.NODE, Protocol.TrafficClass.INTERACTIVE);
  private static final Duration QUERY_INTERVAL = Duration.ofSeconds(1);
  private static final int PEER_COUNT = 4;

  private final NodeInfo self;
  private final EventLoop loop;
  private final Network network;
  private final Supplier<ShardMap> shardMap;

  /** Each peer's wall-clock time minus this node's monotonic time. */
  private final Map<Integer, Long> offsetsMillis = new TreeMap<>();

  private volatile long medianOffsetMillis;

  public MedianClock(NodeInfo self, EventLoop loop, Network network, Supplier<ShardMap> shardMap) {
    this.self = self;
    this.loop = loop;
    this.network = network;
    this.shardMap = shardMap;
    network.register(PROTOCOL, this::onReading);
    queryPeers();
    loop.scheduleRepeating(QUERY_INTERVAL, this::queryPeers);
  }

  /** May be called from any thread. */
  public long getTimeMillis() {
    return getMonotonicMillis() + medianOffsetMillis;
  }

  private void queryPeers() {
    // The next ids, in a ring, so that no node answers more queries than another.
    List<Integer> peerIds =
        shardMap.get().getNodeIds(NodeInfo.Role.STORE, self.site()).stream()
            .filter(id -> id != self.id())
            .sorted(Comparator.comparingLong(id -> Integer.toUnsignedLong(id - self.id())))
            .limit(PEER_COUNT)
            .toList();
    offsetsMillis.keySet().retainAll(peerIds);
    peerIds.forEach(id -> network.send(id, PROTOCOL, new Reading(loop.currentTimeMillis(), true)));
    updateMedian();
  }

  private void onReading(Peer sender, Reading reading) {
    if (reading.query) {
      network.send(sender.id(), PROTOCOL, new Reading(loop.currentTimeMillis(), false));
    } else {
      offsetsMillis.put(sender.id(), reading.timeMillis - getMonotonicMillis());
      updateMedian();
    }
  }

  private void updateMedian() {
    Long[] offsets = offsetsMillis.values().toArray(new Long[offsetsMillis.size() + 1]);
    offsets[offsets.length - 1] = loop.currentTimeMillis() - getMonotonicMillis();
    Arrays.sort(offsets);
    // The lower of two middle values: only a time that is too late has a lasting effect.
    medianOffsetMillis = offsets[(offsets.length - 1) / 2];
  }

  private long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(loop.nanoTime());
  }
}
