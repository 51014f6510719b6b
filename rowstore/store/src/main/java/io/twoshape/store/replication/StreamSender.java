package io.twoshape.store.replication;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.driver.ShardStatus.Replication;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.raft.CatchUpLimiter;
import io.twoshape.store.shard.LeaderLog;
import io.twoshape.store.shard.ShardContext;
import io.twoshape.store.shard.StatusReporter;
import io.twoshape.store.shard.StoreSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Streams a primary shard's committed changes to its standby, and copies the shard when they do not
 * reach back far enough.
 */
public final class StreamSender implements StreamEnd {
  private static final Logger LOG = LoggerFactory.getLogger(StreamSender.class);
  private static final long UNKNOWN = -1;
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(100);

  /** Writes are paused during a seal, so a new standby leader must be found at once. */
  private static final Duration SEALED_HEARTBEAT_INTERVAL = Duration.ofMillis(20);

  private static final Duration DISCOVERY_TIMEOUT = Duration.ofMillis(200);

  /** A report has up to 16 KB. */
  private static final Duration DIVERGENCE_REPORT_INTERVAL = Duration.ofMillis(500);

  /** A shorter lag, as after an election at either site, is sent at once. */
  private static final long PACED_LAG_MILLIS_MIN = 1000;

  /** What the standby had acknowledged before probe {@code id} was first sent. */
  private record PendingProbe(long id, long term, long position) {}

  private final ShardContext shard;
  private final EventLoop loop;
  private final StoreSettings settings;
  private final StatusReporter reporter;
  private final LeaderLog log;
  private final RetainedChanges retained;
  private final SendWindow window;
  private final StreamChannel channel;
  private final OutboundCopy copy;
  private final CatchUpLimiter.Quota quota;
  private @Nullable PendingProbe probe;
  private int peerId;
  private long peerTerm;
  private long round;
  private long ackToken;
  private long acknowledgedPosition = UNKNOWN;
  private long nextPosition;
  private long lastAckNanos;
  private long nextHeartbeatNanos;
  private boolean diverged;
  private long divergenceReportNanos;

  public StreamSender(
      ShardContext shard,
      EventLoop loop,
      StoreSettings settings,
      CatchUpLimiter catchUpLimiter,
      StatusReporter reporter,
      LeaderLog log,
      RetainedChanges retained,
      ReplicationServices services,
      int peerId) {
    this.shard = shard;
    this.loop = loop;
    this.settings = settings;
    this.reporter = reporter;
    this.log = log;
    this.retained = retained;
    this.channel = services.channel();
    this.peerId = peerId;
    this.copy = new OutboundCopy(shard, loop, log, retained, services, () -> round++);
    this.quota = catchUpLimiter.createQuota();
    this.nextPosition = shard.state().getPosition() + 1;
    this.nextHeartbeatNanos = loop.nanoTime();
    this.round = loop.getRandom().nextLong();
    this.window =
        new SendWindow(
            shard.group().getCommittedLog(), retained, services.windowBudget(), this::sendChanges);
  }

  /**
   * Saves reading the change from the log, unless the standby is behind by more than the window.
   */
  public void onChangeCommitted(long position, byte[] encoded) {
    window.offerChange(position, encoded);
    quota.addWrittenBytes(encoded.length);
  }

  /** Sends what is due. It runs on every tick, and at once when an epoch commits. */
  public void sendPendingChanges() {
    if (!shard.state().getCommittedEpoch().replicating()) {
      acknowledgedPosition = UNKNOWN;
      copy.cancel();
      return;
    }
    // A standby whose timeline cannot be checked needs a copy.
    retained.trimThrough(shard.state().getTimelines().getPositionMin());
    if (isStreaming()) {
      sendChanges();
    } else if (acknowledgedPosition != UNKNOWN) {
      copy.startIfPossible(peerId, isPeerReachable());
      trimThrough(copy.getTrimPosition());
    }
    quota.discardUnusedCredit();
    shard.group().getCommittedLog().setReaderActive(isPeerReachable());
    if (loop.computeElapsedNanos(nextHeartbeatNanos) >= 0) {
      sendHeartbeat();
    }
  }

  @Override
  public void onMessage(int senderId, StreamMessage message) {
    if (message instanceof StreamMessage.Ack ack) {
      onAck(senderId, ack);
    } else if (message instanceof StreamMessage.ProbeReply reply) {
      onProbeReply(reply);
    } else if (message instanceof StreamMessage.UploadOffer offer) {
      copy.getDelegator().onOffer(senderId, offer);
    } else if (message instanceof StreamMessage.UploadReport report) {
      copy.getDelegator().onReport(report);
    } else if (message instanceof StreamMessage.UploadCancellation cancellation) {
      copy.onOrderDeclined(cancellation.offerId());
    }
  }

  /**
   * A delayed acknowledgement or a deposed leader also seems to go backward, but answers no probe.
   */
  private void sendProbe(int nodeId) {
    if (probe == null) {
      probe = new PendingProbe(loop.getRandom().nextLong(), peerTerm, acknowledgedPosition);
    }
    channel.send(nodeId, new StreamMessage.Probe(shard.index(), probe.id));
  }

  private void onProbeReply(StreamMessage.ProbeReply reply) {
    if (probe == null || reply.probeId() != probe.id) {
      return;
    }
    if (reply.term() < probe.term || reply.committedPosition() < probe.position) {
      LOG.warn(
          "the standby of shard {} runs on old or empty disks: it is at position {} after acknowledging {}",
          shard.index(),
          reply.committedPosition(),
          probe.position);
      peerTerm = reply.term();
      acknowledgedPosition = UNKNOWN;
      copy.cancel();
    }
    probe = null;
  }

  /** Sends no copy either: the standby may hold the only copy of acknowledged writes. */
  private void stopDivergedStream(int senderId, long committedPosition) {
    acknowledgedPosition = UNKNOWN;
    copy.cancel();
    // A deposed leader also sees an unknown timeline, which is its successor's.
    shard
        .group()
        .confirmRead(
            confirmed -> {
              if (confirmed && acknowledgedPosition == UNKNOWN) {
                reportDivergence(senderId, committedPosition);
              }
            });
  }

  private void reportDivergence(int nodeId, long committedPosition) {
    if (!diverged) {
      diverged = true;
      LOG.error(
          "the standby of shard {} has changes that this site lacks; replication has stopped",
          shard.index());
    } else if (!loop.hasElapsed(DIVERGENCE_REPORT_INTERVAL, divergenceReportNanos)) {
      return;
    }
    divergenceReportNanos = loop.nanoTime();
    channel.send(
        nodeId, new StreamMessage.Divergence(shard.index(), committedPosition, log.getTimelines()));
  }

  private void onAck(int senderId, StreamMessage.Ack ack) {
    if (log.getTimelines().contradicts(ack.committedPosition(), ack.timelineId())
        || log.getTimelines().contradicts(ack.copiedChange())) {
      stopDivergedStream(senderId, ack.committedPosition());
      return;
    }
    if (ack.term() < peerTerm || ack.committedPosition() < acknowledgedPosition) {
      sendProbe(senderId);
      return;
    }
    boolean wasHealthy = isStreaming() && isPeerReachable();
    // The standby is ahead only of a leader that has been deposed without knowing it.
    long committed = Math.min(ack.committedPosition(), shard.state().getPosition());
    boolean newPeer = ack.term() > peerTerm || !isStreaming();
    peerId = senderId;
    peerTerm = ack.term();
    ackToken = ack.token();
    lastAckNanos = loop.nanoTime();
    acknowledgedPosition = committed;
    diverged = false;
    if (!isStreaming()) {
      if (ack.round() == round) {
        copy.onStandbyStatus(senderId, ack.copy());
      }
      return;
    }
    copy.finish();
    trimThrough(acknowledgedPosition);
    if (newPeer || (ack.round() == round && ack.resendFrom() != 0)) {
      round++;
      // A standby that catches up is often overloaded, and drops all that is in flight.
      window.halveInFlightLimit();
      nextPosition = Math.min(ack.resendFrom(), retained.getEndPosition());
    }
    nextPosition = Math.max(nextPosition, acknowledgedPosition + 1);
    if (shard.state().getCommittedEpoch().sealed()) {
      sendChanges();
    }
    if (!wasHealthy) {
      reporter.reportNow();
    }
  }

  @Override
  public int getPeerId() {
    return peerId;
  }

  @Override
  public Replication getStatus() {
    return new Replication(
        getState(), computeLagMillis(), isPeerReachable(), copy.getCopiedBytes());
  }

  @Override
  public boolean hasCopyProgress() {
    return isStreaming() ? copy.isCatchingUp(acknowledgedPosition) : copy.hasProgress();
  }

  @Override
  public void close() {
    shard.group().getCommittedLog().setReaderActive(false);
    window.close();
    copy.cancel();
  }

  private Replication.State getState() {
    if (!shard.state().getCommittedEpoch().replicating()) {
      return Replication.State.OFF;
    }
    if (acknowledgedPosition == UNKNOWN) {
      return diverged ? Replication.State.DIVERGED : Replication.State.CONNECTING;
    }
    return isStreaming() && !copy.isCatchingUp(acknowledgedPosition)
        ? Replication.State.STREAMING
        : Replication.State.COPYING;
  }

  private long computeLagMillis() {
    if (!isStreaming()) {
      return Replication.LAG_UNKNOWN;
    }
    if (acknowledgedPosition < shard.state().getPosition()) {
      return retained.computeAgeMillis(retained.findMark(acknowledgedPosition + 1));
    }
    return isPeerReachable() ? 0 : Replication.LAG_UNKNOWN;
  }

  private boolean isStreaming() {
    return acknowledgedPosition != UNKNOWN && retained.covers(acknowledgedPosition);
  }

  private boolean isPeerReachable() {
    return acknowledgedPosition != UNKNOWN && !loop.hasElapsed(REACHABLE_TIMEOUT, lastAckNanos);
  }

  /** During a seal, writes wait for the standby. */
  private boolean isPaced() {
    return !shard.state().getCommittedEpoch().sealed()
        && computeLagMillis() >= PACED_LAG_MILLIS_MIN;
  }

  private void sendChanges() {
    if (!isStreaming()) {
      return;
    }
    window.moveAfter(acknowledgedPosition);
    window.loadChanges();
    long endPosition = window.findSendEnd();
    boolean paced = nextPosition < endPosition && isPaced();
    while (nextPosition < endPosition && (!paced || quota.tryAcquireBatch())) {
      List<byte[]> changes = new ArrayList<>();
      int bytes = 0;
      while (nextPosition + changes.size() < endPosition && bytes < settings.commandBytesMax()) {
        changes.add(window.getChange(nextPosition + changes.size()));
        bytes += changes.getLast().length;
      }
      quota.addSentBytes(paced ? bytes : 0);
      sendBatch(peerId, changes);
      nextPosition += changes.size();
    }
  }

  private void sendHeartbeat() {
    boolean sealed = shard.state().getCommittedEpoch().sealed();
    // Aligning the deadlines puts the heartbeats of a node's shards in one frame.
    long intervalNanos = (sealed ? SEALED_HEARTBEAT_INTERVAL : HEARTBEAT_INTERVAL).toNanos();
    nextHeartbeatNanos = (Math.floorDiv(loop.nanoTime(), intervalNanos) + 1) * intervalNanos;
    Set<Integer> targets = new TreeSet<>();
    if (peerId != NodeInfo.NO_NODE) {
      targets.add(peerId);
    }
    if (sealed
        || acknowledgedPosition == UNKNOWN
        || loop.hasElapsed(DISCOVERY_TIMEOUT, lastAckNanos)) {
      targets.addAll(shard.getRemoteReplicas());
    }
    targets.forEach(nodeId -> sendBatch(nodeId, List.of()));
  }

  private void sendBatch(int nodeId, List<byte[]> changes) {
    channel.send(
        nodeId,
        new StreamMessage.Batch(
            shard.index(),
            shard.state().getCommittedEpoch().primarySince(),
            shard.getRemoteIncarnation(),
            round,
            ackToken,
            nextPosition,
            changes));
  }

  private void trimThrough(long position) {
    retained.trimThrough(position);
    log.setTrimThrough(position);
  }
}
