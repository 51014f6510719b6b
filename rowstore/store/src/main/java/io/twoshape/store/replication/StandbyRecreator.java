package io.twoshape.store.replication;

import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.store.replication.StreamMessage.BootstrapPermit;
import io.twoshape.store.shard.EpochSource;
import io.twoshape.store.shard.LeaderLog;
import io.twoshape.store.shard.ShardContext;
import io.twoshape.store.state.ShardChange;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A primary leader's part in replacing a lost standby group. The change that it commits proves that
 * this site has every write, and fences the earlier incarnations: they never receive a later seal,
 * so they never become the primary (journal/standby-recreation.md).
 */
public final class StandbyRecreator {
  private static final Logger LOG = LoggerFactory.getLogger(StandbyRecreator.class);

  /** Lets one incarnation answer all replicas that started together. */
  private static final Duration COLLECTION_DELAY = Duration.ofMillis(500);

  /** A lost group repeats its report. A new one stops once its bootstrap permits have arrived. */
  private static final Duration REPORT_AGE_MAX =
      LostGroupReporter.CHECK_INTERVAL.multipliedBy(3).dividedBy(2);

  private final ShardContext shard;
  private final EventLoop loop;
  private final EpochSource epochs;
  private final LeaderLog log;
  private final StreamChannel channel;
  private final Map<Integer, Long> requestIdsByNodeId = new TreeMap<>();
  private final Map<Integer, BootstrapPermit> permitsByNodeId = new TreeMap<>();
  private boolean recreating;
  private long lastReportNanos;

  public StandbyRecreator(
      ShardContext shard,
      EventLoop loop,
      EpochSource epochs,
      LeaderLog log,
      StreamChannel channel) {
    this.shard = shard;
    this.loop = loop;
    this.epochs = epochs;
    this.log = log;
    this.channel = channel;
  }

  public void onGroupLost(int senderId, StreamMessage.GroupLost report) {
    BootstrapPermit permit = permitsByNodeId.get(senderId);
    if (permit != null && permit.requestId() == report.requestId()) {
      channel.send(senderId, permit);
    } else if (shard.getRemoteReplicas().contains(senderId)) {
      requestIdsByNodeId.put(senderId, report.requestId());
      lastReportNanos = loop.nanoTime();
      if (!recreating) {
        recreating = true;
        loop.schedule(COLLECTION_DELAY, this::proposeIncarnation);
      }
    }
  }

  private void proposeIncarnation() {
    Epoch latest = epochs.getAnnouncedEpoch();
    recreating =
        !loop.hasElapsed(REPORT_AGE_MAX, lastReportNanos)
            && log.isOpen()
            && log.isWritable()
            && log.getProposedEpoch().number() > 0
            && latest.number() == log.getProposedEpoch().number();
    if (recreating) {
      Map<Integer, Long> requestIds = new TreeMap<>(requestIdsByNodeId);
      log.append(new ShardChange.RecreateStandby(), () -> sendPermits(requestIds));
    }
  }

  private void sendPermits(Map<Integer, Long> requestIds) {
    recreating = false;
    long incarnation = shard.getRemoteIncarnation();
    List<Integer> voterIds = shard.getRemoteReplicas();
    LOG.warn(
        "the standby of shard {} {}; recreating it on nodes {} as incarnation {}",
        shard.index(),
        log.getProposedEpoch().replicating()
            ? "has lost its data"
            : "has lost its data, or has missed a purge since its detach",
        voterIds,
        incarnation);
    requestIds.forEach(
        (nodeId, requestId) ->
            permitsByNodeId.put(
                nodeId, new BootstrapPermit(shard.index(), requestId, incarnation, voterIds)));
    permitsByNodeId.forEach(channel::send);
  }
}
