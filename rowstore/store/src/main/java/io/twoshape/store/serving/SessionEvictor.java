package io.twoshape.store.serving;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.protocol.SessionId;
import io.twoshape.protocol.ShardMap;
import io.twoshape.store.shard.MedianClock;
import io.twoshape.store.shard.ShardContext;
import io.twoshape.store.shard.StoreSettings;
import io.twoshape.store.state.SessionTable;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Selects the sessions that a shard's leader evicts. A full table evicts at once. One that only
 * exceeds its share of a node's memory evicts sessions that stay unused, so that a burst on one
 * shard fails no write.
 */
final class SessionEvictor {
  /** Covers a call's default timeout, and a retry after it. */
  private static final Duration GRACE_PERIOD = Duration.ofMinutes(1);

  /** Longer than the idle time after which a client starts a new session. */
  private static final Duration PRESSURE_GRACE_PERIOD = Duration.ofSeconds(5);

  private static final long SHARE_BYTES_MIN = 16 << 10;

  private final ShardContext shard;
  private final EventLoop loop;
  private final StoreSettings settings;
  private final MedianClock clock;
  private final BooleanSupplier pressure;
  private final Set<SessionId> candidates = new LinkedHashSet<>();
  private long selectionNanos;
  private long epochNumber;
  private long mapVersion = -1;
  private long shareBytes;

  SessionEvictor(
      ShardContext shard,
      EventLoop loop,
      StoreSettings settings,
      MedianClock clock,
      BooleanSupplier pressure) {
    this.pressure = pressure;
    this.shard = shard;
    this.clock = clock;
    this.loop = loop;
    this.settings = settings;
    selectionNanos = loop.nanoTime();
  }

  /** Records a write of {@code usedSession}, and returns the sessions to evict after it. */
  List<SessionId> selectEvictions(SessionId usedSession) {
    long tableBytes = shard.state().getSessions().estimateBytes();
    if (tableBytes > settings.sessionBytesMax()) {
      candidates.clear();
      return selectExcess(settings.sessionBytesMax());
    }
    // Between two epochs, the other site may have used or evicted the candidates.
    if (epochNumber != shard.state().getCommittedEpoch().number()) {
      epochNumber = shard.state().getCommittedEpoch().number();
      candidates.clear();
      selectCandidates(tableBytes);
    }

    candidates.remove(usedSession);
    Duration gracePeriod = pressure.getAsBoolean() ? PRESSURE_GRACE_PERIOD : GRACE_PERIOD;
    if (!loop.hasElapsed(gracePeriod, selectionNanos)) {
      return List.of();
    }
    List<SessionId> unusedSessions = List.copyOf(candidates);
    candidates.clear();
    if (unusedSessions.isEmpty()) {
      selectCandidates(tableBytes);
    }
    return unusedSessions;
  }

  private void selectCandidates(long tableBytes) {
    selectionNanos = loop.nanoTime();
    if (tableBytes > getShareBytes()) {
      // The quota of sessions from the future is a part of the full table, and can exceed the
      // share.
      long createdMillisMax =
          Math.max(clock.getTimeMillis(), shard.state().getSessions().getWatermark() + 1);
      selectExcess(getShareBytes()).stream()
          .filter(id -> id.createdMillis() <= createdMillisMax)
          .forEach(candidates::add);
    }
  }

  private List<SessionId> selectExcess(long bytesMax) {
    SessionTable sessions = shard.state().getSessions();
    return sessions.selectOldestSessions(sessions.estimateBytes() - bytesMax * 9 / 10);
  }

  private long getShareBytes() {
    ShardMap map = shard.shardMaps().get();
    if (map.version() != mapVersion) {
      mapVersion = map.version();
      int replicaCount =
          Math.max(countReplicasPerNode(map, Site.A), countReplicasPerNode(map, Site.B));
      shareBytes =
          Math.max(SHARE_BYTES_MIN, settings.getNodeSessionBytesMax() / Math.max(1, replicaCount));
    }
    return shareBytes;
  }

  private int countReplicasPerNode(ShardMap map, Site site) {
    return Math.ceilDiv(
        map.getShardCount() * map.getReplicas(site, shard.index()).size(),
        Math.max(1, map.getNodeIds(NodeInfo.Role.STORE, site).size()));
  }
}
