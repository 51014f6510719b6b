package io.twoshape.store.replication;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.driver.ShardCopy;
import io.twoshape.core.driver.ShardStatus.Replication;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.raft.FileTransfer;
import io.twoshape.store.shard.LeaderLog;
import io.twoshape.store.shard.ShardContext;
import io.twoshape.store.shard.StatusReporter;
import io.twoshape.store.state.ShardCommand;
import io.twoshape.store.storage.ChangeId;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Commits the primary's changes, in order, through the standby shard's own Raft group. */
public final class StreamReceiver implements StreamEnd {
  private final ShardContext shard;
  private final EventLoop loop;
  private final StatusReporter reporter;
  private final LeaderLog log;
  private final StreamChannel channel;
  private final InboundCopy copy;
  private final long startNanos;
  private int peerId;
  private long round;
  private long echoedToken;
  private boolean primaryHeard;
  private long lastBatchNanos;

  public StreamReceiver(
      ShardContext shard,
      EventLoop loop,
      StatusReporter reporter,
      LeaderLog log,
      ReplicationServices services,
      ReceivedCopy receivedCopy,
      int peerId) {
    this.shard = shard;
    this.loop = loop;
    this.reporter = reporter;
    this.log = log;
    this.channel = services.channel();
    this.peerId = peerId;
    this.copy = new InboundCopy(shard, services.fileTransfer(), log, receivedCopy);
    this.startNanos = loop.nanoTime();
    this.echoedToken = startNanos - REACHABLE_TIMEOUT.toNanos();
  }

  @Override
  public void onMessage(int senderId, StreamMessage message) {
    if (message instanceof StreamMessage.Probe probe) {
      onProbe(senderId, probe);
    } else if (message instanceof StreamMessage.Divergence divergence) {
      onDivergence(divergence);
    }
    // The writes inside a batch passed the epoch check on the primary, and are not checked again.
    if (!(message instanceof StreamMessage.Batch batch)
        || log.isPrimary()
        || batch.primarySince() < log.getProposedEpoch().primarySince()) {
      return;
    }
    peerId = senderId;
    primaryHeard = true;
    lastBatchNanos = loop.nanoTime();
    round = batch.round();
    acceptToken(batch.ackToken());
    long duplicateCount = log.getPosition() + 1 - batch.firstPosition();
    if (duplicateCount < 0 || copy.isProposed() || log.isOverloaded()) {
      sendAck(log.getPosition() + 1);
    } else if (duplicateCount >= batch.changes().size()) {
      acknowledge();
    } else {
      for (int i = (int) duplicateCount; i < batch.changes().size(); i++) {
        log.appendEncoded(
            batch.changes().get(i), i == batch.changes().size() - 1 ? this::acknowledge : () -> {});
      }
    }
  }

  /** Returns null to refuse the primary's copy. */
  public FileTransfer.@Nullable Acceptance acceptCopy(CopyHeader header) {
    return copy.accept(header);
  }

  /** Returns whether an uncommitted copy will replace the state, its epoch included. */
  public boolean isCopyProposed() {
    return copy.isProposed();
  }

  /** See {@link ShardCopy#contactAgeMillis}. */
  public long computeContactAgeMillis() {
    return primaryHeard
        ? TimeUnit.NANOSECONDS.toMillis(loop.computeElapsedNanos(lastBatchNanos))
        : ShardCopy.AGE_UNKNOWN;
  }

  /** Tells the primary the committed position. */
  public void acknowledge() {
    sendAck(0);
  }

  @Override
  public int getPeerId() {
    return peerId;
  }

  @Override
  public Replication getStatus() {
    return new Replication(
        Replication.State.STANDBY, Replication.LAG_UNKNOWN, isPeerReachable(), 0);
  }

  @Override
  public boolean hasCopyProgress() {
    return copy.getStatus().position() != 0;
  }

  @Override
  public void close() {
    copy.cancelRelays();
  }

  private void onProbe(int senderId, StreamMessage.Probe probe) {
    shard
        .group()
        .confirmRead(
            confirmed -> {
              if (confirmed) {
                channel.send(
                    senderId,
                    new StreamMessage.ProbeReply(
                        shard.index(),
                        probe.probeId(),
                        shard.group().getTerm(),
                        shard.state().getPosition()));
              }
            });
  }

  /** The primary repeats its report, so one that is outdated or not recorded can be dropped. */
  private void onDivergence(StreamMessage.Divergence divergence) {
    long position = divergence.committedPosition();
    if (log.isPrimary() || copy.isProposed() || log.getPosition() != position) {
      return;
    }
    long shared = log.getTimelines().findSharedPosition(divergence.timelines(), position);
    if (shared != shard.state().getSharedPosition()) {
      var _ = log.tryProposePromotionCommand(new ShardCommand.RecordDivergence(shared));
    }
  }

  // A token is the time at which this leader sent an acknowledgement. One from another leader is
  // very unlikely to be in range.
  private void acceptToken(long token) {
    if (token - echoedToken > 0
        && token - startNanos >= 0
        && loop.computeElapsedNanos(token) >= 0) {
      if (!isPeerReachable()) {
        reporter.reportNow();
      }
      echoedToken = token;
    }
  }

  private boolean isPeerReachable() {
    return !loop.hasElapsed(REACHABLE_TIMEOUT, echoedToken);
  }

  private void sendAck(long resendFrom) {
    if (peerId != NodeInfo.NO_NODE) {
      ChangeId copied = shard.state().getStorage().getCopies().getNewestCopiedChange();
      channel.send(
          peerId,
          new StreamMessage.Ack(
              shard.index(),
              shard.group().getTerm(),
              round,
              loop.nanoTime(),
              shard.state().getPosition(),
              shard.state().getTimelines().findId(shard.state().getPosition()),
              copied != null && copied.position() > shard.state().getPosition() ? copied : null,
              resendFrom,
              copy.getStatus()));
    }
  }
}
