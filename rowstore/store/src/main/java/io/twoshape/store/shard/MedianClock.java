package io.twoshape.store.shard;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.codec.Codecs;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Network;
import io.twoshape.core.runtime.Peer;
import io.twoshape.core.runtime.Protocol;
import io.twoshape.protocol.ShardMap;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The median wall-clock time of this store node and a few others of its site, which one wrong clock
 * cannot move. It follows a forward step of that median only as far as the other site confirms it.
 * Request ids are dated and judged by it.
 */
public final class MedianClock {
  /** The sender's wall-clock time, and whether it asks for the receiver's. */
  record Reading(long timeMillis, boolean query) {}

  private static final Protocol<Reading> PROTOCOL =
      new Protocol<>(
          7, Codecs.derive(Reading.class), Peer.Role.NODE, Protocol.TrafficClass.INTERACTIVE);
  private static final Duration QUERY_INTERVAL = Duration.ofSeconds(1);
  private static final int PEER_COUNT = 4;
  private static final int OTHER_SITE_PEER_COUNT = 3;
  private static final Duration OTHER_SITE_TIMEOUT = Duration.ofSeconds(10);

  private final NodeInfo self;
  private final EventLoop loop;
  private final Network network;
  private final Supplier<ShardMap> shardMap;

  /** Each peer's wall-clock time minus this node's monotonic time. */
  private final Map<Integer, Long> offsetsMillis = new TreeMap<>();

  private List<Integer> peerIds = List.of();
  private List<Integer> otherSitePeerIds = List.of();
  private long otherSiteReplyNanos;

  /** The highest offset that both sites have reached. */
  private long confirmedOffsetMillis = Long.MIN_VALUE;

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
    ShardMap map = shardMap.get();
    List<Integer> siteIds = map.getNodeIds(NodeInfo.Role.STORE, self.site());
    int index = siteIds.indexOf(self.id());
    peerIds = selectPeers(siteIds, index, PEER_COUNT);
    otherSitePeerIds =
        selectPeers(
            map.getNodeIds(NodeInfo.Role.STORE, self.site().getOther()),
            index,
            OTHER_SITE_PEER_COUNT);
    List<Integer> queriedIds = Stream.concat(peerIds.stream(), otherSitePeerIds.stream()).toList();
    offsetsMillis
        .keySet()
        .retainAll(loop.hasElapsed(OTHER_SITE_TIMEOUT, otherSiteReplyNanos) ? peerIds : queriedIds);
    queriedIds.forEach(
        id -> network.send(id, PROTOCOL, new Reading(loop.currentTimeMillis(), true)));
    updateMedian();
  }

  /** Takes the next ids, in a ring, so that no node answers more queries than another. */
  private List<Integer> selectPeers(List<Integer> ids, int startIndex, int count) {
    return IntStream.range(0, ids.size())
        .mapToObj(distance -> ids.get(Math.floorMod(startIndex + distance, ids.size())))
        .filter(id -> id != self.id())
        .limit(count)
        .toList();
  }

  private void onReading(Peer sender, Reading reading) {
    if (reading.query) {
      network.send(sender.id(), PROTOCOL, new Reading(loop.currentTimeMillis(), false));
      return;
    }
    if (otherSitePeerIds.contains(sender.id())) {
      otherSiteReplyNanos = loop.nanoTime();
    }
    offsetsMillis.put(sender.id(), reading.timeMillis - getMonotonicMillis());
    updateMedian();
  }

  private void updateMedian() {
    long ownOffset = loop.currentTimeMillis() - getMonotonicMillis();
    long siteOffset =
        computeMedian(Stream.concat(streamOffsets(peerIds), Stream.of(ownOffset)), ownOffset);
    long otherSiteOffset = computeMedian(streamOffsets(otherSitePeerIds), siteOffset);
    // A site's clocks share a time source, so they can all jump at once.
    confirmedOffsetMillis = Math.max(confirmedOffsetMillis, Math.min(siteOffset, otherSiteOffset));
    medianOffsetMillis = Math.min(siteOffset, confirmedOffsetMillis);
  }

  private Stream<Long> streamOffsets(List<Integer> ids) {
    return ids.stream().map(offsetsMillis::get).filter(Objects::nonNull);
  }

  /** Takes the lower of two middle values: only a time that is too late has a lasting effect. */
  private static long computeMedian(Stream<Long> offsets, long defaultOffset) {
    List<Long> sorted = offsets.sorted().toList();
    return sorted.isEmpty() ? defaultOffset : sorted.get((sorted.size() - 1) / 2);
  }

  private long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(loop.nanoTime());
  }
}
