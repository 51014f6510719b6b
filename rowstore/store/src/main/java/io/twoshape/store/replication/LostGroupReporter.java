package io.twoshape.store.replication;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.raft.Membership;
import io.twoshape.store.shard.ShardContext;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Asks the other site's {@link StandbyRecreator} to replace each local group that cannot recover by
 * itself, or that holds a purged column after a detach. Only a primary answers, so a lost primary
 * stays stopped.
 */
public final class LostGroupReporter {
  public static final Duration CHECK_INTERVAL = Duration.ofMillis(200);

  /** Gives a surviving leader time to refill its group, and a deposed one time to step down. */
  private static final int FAILED_CHECK_COUNT_MIN = 5;

  /** It outlives a replica that is deleted as obsolete, so that the next one can use its permit. */
  private static final class Request {
    final long id;
    int failedCheckCount;
    StreamMessage.@Nullable BootstrapPermit unusedPermit;

    Request(long id) {
      this.id = id;
    }
  }

  private final EventLoop loop;
  private final StreamChannel channel;
  private final Map<Integer, Request> requestsByShard = new HashMap<>();

  public LostGroupReporter(EventLoop loop, StreamChannel channel) {
    this.loop = loop;
    this.channel = channel;
  }

  public void checkReplica(ShardContext shard, boolean leading) {
    if (shard.isSuspended()) {
      return;
    }
    Request pending = requestsByShard.get(shard.index());
    if (pending != null && pending.unusedPermit != null) {
      onPermit(shard, pending.unusedPermit);
    }

    if (shard.group().isGroupLost()
        || shard.group().awaitsReplacedVoter()
        || isDetachedWithPurgedColumn(shard)
        || (leading && shard.getEpochGap().hasMissedCutover())) {
      Request request =
          requestsByShard.computeIfAbsent(
              shard.index(), _ -> new Request(loop.getRandom().nextLong()));
      if (++request.failedCheckCount >= FAILED_CHECK_COUNT_MIN) {
        var report = new StreamMessage.GroupLost(shard.index(), request.id);
        shard.getRemoteReplicas().forEach(nodeId -> channel.send(nodeId, report));
      }
    } else if (pending != null
        && shard.group().getLeaderId() != NodeInfo.NO_NODE
        && !shard.group().getStatus().recovering()) {
      requestsByShard.remove(shard.index());
    }
  }

  /** No stream brings the purge to a detached replica, and a later move copies the shard anew. */
  private static boolean isDetachedWithPurgedColumn(ShardContext shard) {
    Epoch latest = shard.epochs().getAnnouncedEpoch();
    Epoch committed = shard.state().getCommittedEpoch();
    return !latest.replicating()
        && !shard.isPrimaryIn(latest)
        && !shard.isPrimaryIn(committed)
        && committed.number() > 0
        && committed.number() < latest.number()
        && latest.hasPurgedColumnSince(committed);
  }

  public void onPermit(ShardContext shard, StreamMessage.BootstrapPermit permit) {
    Request request = requestsByShard.get(shard.index());
    if (request != null && request.id == permit.requestId()) {
      shard.group().observeIncarnation(permit.incarnation());
      boolean used =
          shard
              .group()
              .bootstrap(permit.incarnation(), new Membership(permit.voterIds(), List.of()));
      request.unusedPermit = used ? null : permit;
    }
  }
}
