package io.twoshape.storedriver;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.ShardStatus;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.store.control.ControlLink;
import io.twoshape.store.control.ControlMessage.Heartbeat;
import io.twoshape.store.control.ControlMessage.Report;
import io.twoshape.store.control.ControlMessage.ShardReport;
import java.time.Duration;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The newest report of each shard and node in one control term. A report costs only its own size.
 */
final class ReportTable {
  /** Six missed heartbeats, so that a garbage collection pause does not close a gate. */
  static final Duration REPORT_AGE_MAX = ControlLink.HEARTBEAT_INTERVAL.multipliedBy(6);

  private record ShardEntry(ShardReport report, long sequence, long arrivalNanos) {}

  private record NodeEntry(Heartbeat heartbeat, long arrivalNanos) {}

  private record Refresh(
      long id,
      long startNanos,
      boolean crossesLink,
      Set<Site> answeredSites,
      BitSet missingShards,
      Runnable onRefreshed) {}

  private final EventLoop loop;
  private final Consumer<ShardStatus> onStatus;
  private final long startNanos;
  private final Map<Integer, ShardEntry> shards = new HashMap<>();
  private final Map<Integer, NodeEntry> nodes = new HashMap<>();
  private final Map<Site, Long> leaderChangeNanos = new EnumMap<>(Site.class);
  private @Nullable Refresh refresh;
  private long linkRoundTripNanos;

  ReportTable(EventLoop loop, Consumer<ShardStatus> onStatus) {
    this.loop = loop;
    this.onStatus = onStatus;
    startNanos = loop.nanoTime();
  }

  void recordReport(int nodeId, Report report) {
    if (report.heartbeat() != null) {
      nodes.put(nodeId, new NodeEntry(report.heartbeat(), loop.nanoTime()));
    }
    for (ShardReport shard : report.shards()) {
      recordShard(shard, report);
    }
    if (refresh != null && refresh.missingShards().isEmpty()) {
      Runnable onRefreshed = refresh.onRefreshed();
      refresh = null;
      onRefreshed.run();
    }
  }

  void awaitRefresh(long refreshId, Set<Site> sites, int shardCount, Runnable onRefreshed) {
    BitSet missingShards = new BitSet();
    for (int shard = 0; shard < shardCount; shard++) {
      for (Site site : sites) {
        missingShards.set(computeIndex(site, shard));
      }
    }
    refresh =
        new Refresh(
            refreshId,
            loop.nanoTime(),
            sites.size() > 1,
            EnumSet.noneOf(Site.class),
            missingShards,
            onRefreshed);
  }

  /** Returns how long the last refresh took until both sites had sent a first answer. */
  Duration getLinkRoundTrip() {
    return Duration.ofNanos(linkRoundTripNanos);
  }

  Optional<ShardReport> findRecentReport(Site site, int shard) {
    return Optional.ofNullable(shards.get(computeIndex(site, shard)))
        .filter(this::isRecent)
        .map(ShardEntry::report);
  }

  /** Returns the position in the shard's last report, however old; or 0. */
  long getLastPosition(Site site, int shard) {
    ShardEntry entry = shards.get(computeIndex(site, shard));
    return entry == null ? 0 : entry.report().status().position();
  }

  /** Returns the version of the newest map that a live node has. */
  long findMapVersionMax() {
    return nodes.entrySet().stream()
        .filter(entry -> !isOverdue(entry.getKey()))
        .mapToLong(entry -> entry.getValue().heartbeat().mapVersion())
        .max()
        .orElse(0);
  }

  /** Returns the node's last heartbeat, however old. */
  Optional<Heartbeat> findHeartbeat(int nodeId) {
    return Optional.ofNullable(nodes.get(nodeId)).map(NodeEntry::heartbeat);
  }

  Duration getHeartbeatAge(int nodeId) {
    NodeEntry entry = nodes.get(nodeId);
    return Duration.ofNanos(loop.nanoTime() - (entry == null ? startNanos : entry.arrivalNanos()));
  }

  boolean isOverdue(int nodeId) {
    return getHeartbeatAge(nodeId).compareTo(REPORT_AGE_MAX) >= 0;
  }

  Duration getTimeSinceLeaderChange(Site site) {
    return Duration.ofNanos(loop.nanoTime() - leaderChangeNanos.getOrDefault(site, startNanos));
  }

  private void recordShard(ShardReport shard, Report report) {
    ShardStatus status = shard.status();
    int index = computeIndex(status.site(), status.shard());
    ShardEntry previous = shards.get(index);
    // One term has one leader process, so its report sequence orders the statuses within the term.
    // An expired report orders nothing, since the terms of a standby on old disks go backward.
    if (previous == null || status.term() > previous.report().status().term()) {
      leaderChangeNanos.put(status.site(), loop.nanoTime());
    } else if (isRecent(previous)
        && (status.term() < previous.report().status().term()
            || report.sequence() <= previous.sequence())) {
      return;
    }
    shards.put(index, new ShardEntry(shard, report.sequence(), loop.nanoTime()));
    if (refresh != null && report.refreshId() == refresh.id()) {
      refresh.missingShards().clear(index);
      if (refresh.crossesLink() && refresh.answeredSites().add(status.site())) {
        linkRoundTripNanos = loop.nanoTime() - refresh.startNanos();
      }
    }
    onStatus.accept(status);
  }

  private boolean isRecent(ShardEntry entry) {
    return loop.nanoTime() - entry.arrivalNanos() < REPORT_AGE_MAX.toNanos();
  }

  private static int computeIndex(Site site, int shard) {
    return 2 * shard + (site == Site.A ? 0 : 1);
  }
}
