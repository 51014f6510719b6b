package io.twoshape.store;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.driver.ShardCopy;
import io.twoshape.core.driver.ShardStatus;
import io.twoshape.core.driver.ShardStatus.Replication;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.raft.FileTransfer;
import io.twoshape.store.maintenance.ReplicaWorker;
import io.twoshape.store.maintenance.WorkCoordinator;
import io.twoshape.store.replication.CopyHeader;
import io.twoshape.store.replication.ReceivedCopy;
import io.twoshape.store.replication.ReplicationServices;
import io.twoshape.store.replication.RetainedChanges;
import io.twoshape.store.replication.StandbyRecreator;
import io.twoshape.store.replication.StreamEnd;
import io.twoshape.store.replication.StreamMessage;
import io.twoshape.store.replication.StreamReceiver;
import io.twoshape.store.replication.StreamSender;
import io.twoshape.store.serving.DeferredCalls;
import io.twoshape.store.serving.HotShardDetector;
import io.twoshape.store.serving.RequestGate;
import io.twoshape.store.serving.ServerCall;
import io.twoshape.store.serving.SuccessorWarmer;
import io.twoshape.store.shard.LeaderLog;
import io.twoshape.store.shard.ShardContext;
import io.twoshape.store.state.ShardChange;
import io.twoshape.store.state.ShardState;
import io.twoshape.store.state.SkippedPurges;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a replica does while it leads its shard, as primary or as standby, for one term. */
final class ShardLeader {
  private static final Logger LOG = LoggerFactory.getLogger(ShardLeader.class);

  /** For this long after a cutover, the hot keys and the compiled code are taken to be the same. */
  private static final Duration WARM_PERIOD = Duration.ofSeconds(30);

  private static final Duration WARM_UP_PERIOD = Duration.ofSeconds(2);

  private final ShardContext shard;
  private final StoreContext node;
  private final RetainedChanges retained;
  private final ReplicationServices replication;
  private final ReceivedCopy receivedCopy;
  private final LeaderLog log;
  private final RequestGate requests;
  private final SuccessorWarmer successorWarmer;
  private final HotShardDetector hotShardDetector;
  private final WorkCoordinator work;
  private final StandbyRecreator recreator;
  private final ShardPromoter promoter;
  private StreamEnd stream;

  /** A copy of the stream's, so that a new stream class does not deoptimize the reply path. */
  private int peerId = NodeInfo.NO_NODE;

  private RequestRateMeter requestRate;
  private long roleStartNanos;
  private boolean timelineBegun;

  /** Whether this leader's previous role lasted long enough to show that it holds the load. */
  private boolean previousRoleLasted;

  ShardLeader(
      ShardContext shard,
      StoreContext node,
      LeaderLog log,
      RetainedChanges retained,
      ReplicationServices replication,
      ReceivedCopy receivedCopy,
      ReplicaWorker worker,
      DeferredCalls deferredCalls) {
    this.receivedCopy = receivedCopy;
    this.shard = shard;
    this.node = node;
    this.retained = retained;
    this.replication = replication;
    this.log = log;
    this.requests =
        new RequestGate(
            shard,
            node.loop(),
            node.network(),
            node.settings(),
            node.clock(),
            node.sessionPressure()::isHigh,
            node.epochs(),
            log,
            deferredCalls);
    this.successorWarmer = new SuccessorWarmer(shard, node.loop(), node.network(), node.raft());
    this.hotShardDetector = new HotShardDetector(node.settings(), node.loop());
    this.work =
        new WorkCoordinator(
            shard,
            node.loop(),
            node.network(),
            node.governor(),
            node.workOrders(),
            node.reporter(),
            log,
            worker);
    this.recreator =
        new StandbyRecreator(shard, node.loop(), node.epochs(), log, replication.channel());
    this.promoter = new ShardPromoter(shard, log, node.clock());
    this.stream = createStreamEnd();
    this.requestRate = new RequestRateMeter(node.loop().nanoTime());
    this.roleStartNanos = node.loop().nanoTime();
    LOG.info("leading shard {} in term {}", shard.index(), shard.group().getTerm());
  }

  LeaderLog getLog() {
    return log;
  }

  void handleCall(ServerCall call) {
    requestRate.countRequest();
    hotShardDetector.countCall(call);
    successorWarmer.mirrorCall(call);
    requests.handleCall(call);
  }

  SuccessorWarmer getSuccessorWarmer() {
    return successorWarmer;
  }

  /**
   * Call it on a standby. A restart or an election creates a new leader, for which this is false.
   */
  boolean wasRecentlyPrimary() {
    return previousRoleLasted && !node.loop().hasElapsed(WARM_PERIOD, roleStartNanos);
  }

  void releaseDeferredCalls() {
    requests.releaseDeferredCalls();
  }

  long sampleRequestsPerSecond() {
    return requestRate.sampleRequestsPerSecond(node.loop().nanoTime());
  }

  ShardPromoter getPromoter() {
    return promoter;
  }

  ShardCopy describeCopy() {
    return promoter.describeCopy(
        stream instanceof StreamReceiver receiver
            ? receiver.computeContactAgeMillis()
            : ShardCopy.AGE_UNKNOWN);
  }

  WorkCoordinator getWork() {
    return work;
  }

  int getOtherSiteLeaderId() {
    return node.epochs().getAnnouncedEpoch().replicating() ? peerId : NodeInfo.NO_NODE;
  }

  /**
   * Moves toward the control log's epoch. A standby takes only a decision from there; other epochs
   * reach it in the stream.
   */
  void followControlEpoch() {
    promoter.followPromotions();
    followEpoch(node.epochs().getAnnouncedEpoch());
    promoter.recordDetach();
  }

  /**
   * Logs {@code abort} directly after the epoch before its seal, unless the log has that seal. The
   * standby then never gets the seal, so the commit of this entry decides the cutover.
   */
  void refuseSeal(Epoch abort) {
    if (log.getProposedEpoch().number() == abort.number() - 2) {
      followEpoch(abort);
    }
  }

  private void followEpoch(Epoch latest) {
    if (log.isSuspended()
        || (stream instanceof StreamReceiver receiver && receiver.isCopyProposed())) {
      return;
    }

    long previousNumber = log.getProposedEpoch().number();
    log.handOverIfDecided(latest.primarySince());
    boolean confirmedPrimary =
        log.isPrimary()
            && latest.number() > 0
            && latest.primarySite() == shard.getSite()
            && !shard.getEpochGap().hasMissedContract();
    boolean epochDue = confirmedPrimary && latest.number() > log.getProposedEpoch().number();
    // A site that is restored from before a cutover must add nothing to the shard's history.
    if (!timelineBegun
        && (epochDue || (confirmedPrimary && log.isWritable() && shard.isConfirmed()))) {
      timelineBegun = true;
      log.append(new ShardChange.BeginTimeline(node.loop().getRandom().nextLong()));
    }
    // The list of skipped purges is valid for the committed epoch only.
    if (epochDue
        && (SkippedPurges.listTables(shard.state(), latest).isEmpty()
            || log.getProposedEpoch().number() == shard.state().getCommittedEpoch().number())) {
      log.append(log.createInstallation(latest));
      if (latest.sealed() && stream instanceof StreamSender sender) {
        // The standby commits these changes while the seal commits here.
        sender.sendPendingChanges();
      }
    }
    if (log.getProposedEpoch().number() != previousNumber && log.isWritable()) {
      requests.releaseDeferredWrites();
    }
  }

  /**
   * Reacts to a committed epoch, site copy or step of a promotion. Nothing here waits for a tick,
   * because a cutover's pause runs through it.
   */
  void onEpochCommitted() {
    if (isCommittedPrimary() != (stream instanceof StreamSender)) {
      stream.close();
      stream = createStreamEnd();
      previousRoleLasted = node.loop().hasElapsed(WARM_UP_PERIOD, roleStartNanos);
      roleStartNanos = node.loop().nanoTime();
      // The rate of a standby says nothing about its load as primary.
      requestRate = new RequestRateMeter(node.loop().nanoTime());
    }
    switch (stream) {
      case StreamSender sender -> sender.sendPendingChanges();
      case StreamReceiver receiver -> receiver.acknowledge();
    }
    node.reporter().reportNow();
    followControlEpoch();
    requests.releaseDeferredCalls();
  }

  void onChangeCommitted(long position, byte[] encoded) {
    if (stream instanceof StreamSender sender) {
      sender.onChangeCommitted(position, encoded);
    }
  }

  void onStreamMessage(int senderId, StreamMessage message) {
    if (log.isSuspended()) {
      return;
    }
    if (stream instanceof StreamSender && message instanceof StreamMessage.Batch batch) {
      log.handOverIfDecided(batch.primarySince());
    }
    if (message instanceof StreamMessage.GroupLost report) {
      recreator.onGroupLost(senderId, report);
    }
    stream.onMessage(senderId, message);
    peerId = stream.getPeerId();
  }

  FileTransfer.@Nullable Acceptance acceptCopy(CopyHeader header) {
    return stream instanceof StreamReceiver receiver ? receiver.acceptCopy(header) : null;
  }

  boolean hasCopyProgress() {
    return stream.hasCopyProgress();
  }

  void tick() {
    requests.expireDeferredCalls();
    shard.group().setHot(hotShardDetector.checkHot());
    if (stream instanceof StreamSender sender && !log.isSuspended()) {
      sender.sendPendingChanges();
      work.advanceWork(sender);
    }
  }

  ShardStatus getStatus() {
    ShardState state = shard.state();
    return new ShardStatus(
        shard.getSite(),
        shard.index(),
        shard.getNodeId(),
        shard.group().getTerm(),
        state.getCommittedEpoch().number(),
        state.getPosition(),
        describeReplication(),
        work.getStatus());
  }

  void close() {
    LOG.info("no longer leading shard {}", shard.index());
    log.close();
    stream.close();
    requests.close();
  }

  private Replication describeReplication() {
    if (!shard.isSuspended()) {
      return stream.getStatus();
    }
    boolean prepared = shard.state().getPromotion().isPrepared();
    return new Replication(
        prepared ? Replication.State.PREPARED : Replication.State.FENCED,
        Replication.LAG_UNKNOWN,
        false,
        0);
  }

  private boolean isCommittedPrimary() {
    return shard.isPrimaryIn(shard.state().getCommittedEpoch());
  }

  private StreamEnd createStreamEnd() {
    return isCommittedPrimary()
        ? new StreamSender(
            shard,
            node.loop(),
            node.settings(),
            node.raft().getCatchUpLimiter(),
            node.reporter(),
            log,
            retained,
            replication,
            peerId)
        : new StreamReceiver(
            shard, node.loop(), node.reporter(), log, replication, receivedCopy, peerId);
  }
}
