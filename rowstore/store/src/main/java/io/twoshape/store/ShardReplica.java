package io.twoshape.store;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.codec.ByteReader;
import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.core.codec.Codec;
import io.twoshape.core.codec.Codecs;
import io.twoshape.core.codec.Since;
import io.twoshape.core.codec.Tag;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.core.runtime.ChunkSink;
import io.twoshape.core.runtime.Disk;
import io.twoshape.raft.FileTransfer;
import io.twoshape.raft.GroupStatus;
import io.twoshape.raft.Membership;
import io.twoshape.raft.RecoveryGuard;
import io.twoshape.raft.StateMachine;
import io.twoshape.store.control.TrustCheck;
import io.twoshape.store.maintenance.ReplicaWorker;
import io.twoshape.store.replication.CopyHeader;
import io.twoshape.store.replication.FollowerUploader;
import io.twoshape.store.replication.ReceivedCopy;
import io.twoshape.store.replication.ReplicationServices;
import io.twoshape.store.replication.RetainedChanges;
import io.twoshape.store.serving.DeferredCalls;
import io.twoshape.store.serving.ElectionCallQueue;
import io.twoshape.store.serving.MirrorHandler;
import io.twoshape.store.shard.LeaderLog;
import io.twoshape.store.shard.ShardContext;
import io.twoshape.store.state.ShardChange;
import io.twoshape.store.state.ShardCommand;
import io.twoshape.store.state.ShardImage;
import io.twoshape.store.state.ShardState;
import io.twoshape.store.storage.CopyBase;
import io.twoshape.store.storage.CopyCompression;
import io.twoshape.store.storage.CopyCursor;
import io.twoshape.store.storage.CopyImport;
import io.twoshape.store.storage.CopyKind;
import io.twoshape.store.storage.ShardStorage;
import io.twoshape.store.storage.TableStorage;
import io.twoshape.store.upgrade.RowComparison;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One replica of one shard: the state machine of its Raft group. */
public final class ShardReplica implements StateMachine, RecoveryGuard {
  /** No checkpoint of an earlier release has {@code rowsVerified}: see {@link RowComparison}. */
  record Checkpoint(
      byte[] raftMetadata,
      ShardImage image,
      @Since(2) RetainedChanges.Image retained,
      @Since(3) boolean rowsVerified) {}

  record SnapshotImage(
      ShardImage image,
      RetainedChanges.Image retained,
      boolean trackingWrites,
      boolean rowsUnverified) {}

  private static final Logger LOG = LoggerFactory.getLogger(ShardReplica.class);
  private static final Codec<Checkpoint> CHECKPOINT_CODEC =
      Codec.addEscapedVersion(Codecs.derive(Checkpoint.class), ShardImage.FORMAT_VERSION);
  private static final Codec<Integer> CHANGE_TAG_CODEC =
      Codec.addEscapedVersion(
          Codec.of(ByteWriter::writeByte, ByteReader::readByte), ShardImage.FORMAT_VERSION);
  private static final int INSTALL_EPOCH_TAG =
      ShardChange.InstallEpoch.class.getAnnotation(Tag.class).value();
  private static final Codec<SnapshotImage> SNAPSHOT_CODEC = Codecs.derive(SnapshotImage.class);

  private final ShardStorage storage;
  private final ShardState state;
  private final ShardContext shard;
  private final StoreContext node;
  private final ReplicationServices replication;
  private final DeferredCalls deferredCalls;
  private final ElectionCallQueue electionCalls;
  private final RetainedChanges retained;
  private final ReplicaWorker worker;
  private final MirrorHandler mirrorHandler;
  private final ReceivedCopy receivedCopy;
  private final FollowerUploader uploader;
  private final TrustCheck trustCheck;
  private final RowComparison comparison;
  private @Nullable ShardLeader leader;
  private Map.@Nullable Entry<byte[], ShardCommand> lastDecoded;
  private int preferredLeaderId = NodeInfo.NO_NODE;
  private boolean rebalanceDeferred;

  ShardReplica(
      int index,
      StoreContext node,
      Disk disk,
      ReplicationServices replication,
      DeferredCalls deferredCalls,
      Semaphore freePatchBytes,
      @Nullable Membership bootstrap) {
    this.node = node;
    this.deferredCalls = deferredCalls;
    this.replication = replication;
    this.storage = new ShardStorage(index, node.stores(), disk, node.loop());
    Checkpoint checkpoint = loadCheckpoint();
    this.state =
        new ShardState(
            checkpoint == null ? ShardImage.EMPTY : checkpoint.image, storage, node.catalogs());
    this.shard =
        new ShardContext(
            index,
            node.self(),
            state,
            node.raft().openGroup(index, this, bootstrap),
            node.epochs(),
            node.shardMaps());
    if (storage.hasDiscardedRows()) {
      shard.group().requireSnapshot();
    }
    this.retained = new RetainedChanges(shard.group().getCommittedLog(), node.loop()::nanoTime);
    retained.restoreImage(
        checkpoint == null ? RetainedChanges.Image.EMPTY : checkpoint.retained,
        state.getPosition());
    this.receivedCopy = new ReceivedCopy(state, node.epochs());
    this.electionCalls = new ElectionCallQueue(shard, node.loop(), deferredCalls);
    this.uploader = new FollowerUploader(shard, node.loop(), replication);
    this.worker =
        new ReplicaWorker(
            shard,
            node.loop(),
            node.network(),
            node.settings(),
            node.raft(),
            node.governor(),
            node.workOrders(),
            freePatchBytes);
    this.mirrorHandler =
        new MirrorHandler(
            shard,
            node.loop(),
            node.network(),
            node.settings(),
            node.clock(),
            this::createLeaderLog);
    this.trustCheck = new TrustCheck(shard, node.network());
    this.comparison =
        new RowComparison(
            shard, node.loop(), node.network(), node.raft(), this::discardUnverifiedRows);
    comparison.onRowsReplaced(checkpoint != null && !checkpoint.rowsVerified);
    shard.group().setRecoveryGuard(this);
  }

  @Override
  public boolean isTargetConfirmed() {
    return node.epochs().isMapConfirmed();
  }

  /**
   * A standby and a shard that has missed a promotion acknowledge no write. They must elect leaders
   * without a control leader, for a promotion or an export.
   */
  @Override
  public boolean isTargetCurrent() {
    Epoch announced = node.epochs().getAnnouncedEpoch();
    return node.epochs().allowsPrimaryElections()
        || !state.getCommittedEpoch().promotions().containsAll(node.epochs().getKnownPromotions())
        || !shard.isPrimaryIn(announced.number() > 0 ? announced : state.getCommittedEpoch());
  }

  /** An outdated checkpoint can make a primary look like a standby, so serving is guarded too. */
  @Override
  public void onAdmittedByPoll() {
    node.epochs().requireCurrentMap();
  }

  /** A follower that this leader had admitted would serve without a current map. */
  @Override
  public boolean allowsBarrier() {
    return !node.epochs().isAwaitingCurrentMap();
  }

  @Override
  public boolean allowsTrust() {
    return !trustCheck.hasMissingChanges();
  }

  private void discardUnverifiedRows() {
    LOG.info(
        "replacing the rows of shard {}, which are from an earlier release and differ from those of its peers",
        shard.index());
    // The log stays, because a majority of empty logs would stop the group.
    state.discardRows();
    onRowsDiscarded();
  }

  /** Returns why this replica must be deleted and rebuilt from its group, if it must. */
  Optional<String> findRebuildReason() {
    if (shard.group().isObsolete()) {
      return Optional.of("whose group has been recreated");
    }
    // At the primary, an abandoned log may be the only copy of acknowledged writes.
    Epoch epoch = node.epochs().getAnnouncedEpoch();
    if (shard.group().isAbandoned()
        && !shard.isSuspended()
        && epoch.number() > 0
        && epoch.primarySite() != shard.getSite()) {
      return Optional.of("whose group has been restored from a backup");
    }
    return Optional.empty();
  }

  TrustCheck getTrustCheck() {
    return trustCheck;
  }

  public RowComparison getComparison() {
    return comparison;
  }

  public ShardContext getContext() {
    return shard;
  }

  @Override
  public byte @Nullable [] loadRaftMetadata() {
    Checkpoint checkpoint = loadCheckpoint();
    return checkpoint == null ? null : checkpoint.raftMetadata;
  }

  @Override
  public boolean acceptsCommands() {
    return !node.stores().isFull();
  }

  @Override
  public boolean tryPrepareCommand(byte[] encodedCommand) {
    // A leader has compiled its own proposals.
    if (leader != null
        || node.plans().isLibraryLoaded()
        || Transitions.isMigrating(state.getCommittedEpoch())
        || !(decodeCommand(encodedCommand) instanceof ShardCommand.Changes command)) {
      return true;
    }

    for (ByteSlice encoded : command.changes()) {
      if (CHANGE_TAG_CODEC.read(encoded.createReader()) == INSTALL_EPOCH_TAG
          && ShardChange.CODEC.decode(encoded) instanceof ShardChange.InstallEpoch install
          && !node.plans().tryPrepareEpoch(install.delta())) {
        return false;
      }
    }
    return true;
  }

  /** Decodes a command once, although it is first prepared and then applied. */
  private ShardCommand decodeCommand(byte[] encoded) {
    if (lastDecoded == null || !Arrays.equals(lastDecoded.getKey(), encoded)) {
      lastDecoded = Map.entry(encoded, ShardCommand.CODEC.decode(encoded));
    }
    return lastDecoded.getValue();
  }

  @Override
  public void apply(long index, byte[] encodedCommand) {
    Epoch previousEpoch = state.getCommittedEpoch();
    ShardCommand command = decodeCommand(encodedCommand);
    lastDecoded = null;
    if (!state.isReadable() && !(command instanceof ShardCommand.InstallCopy)) {
      shard.group().requireSnapshot();
      return;
    }
    switch (command) {
      case ShardCommand.Changes changes -> {
        applyChanges(index, changes);
        eraseLogIfPurged(previousEpoch, state.getCommittedEpoch());
      }
      case ShardCommand.HandOver _ -> {
        state.handOver();
        retained.reset(state.getPosition());
      }
      case ShardCommand.InstallCopy install -> activateCopy(install.image());
      case ShardCommand.PromotionCommand step -> applyPromotionCommand(step);
    }
    comparison.startScanIfDue();
    if (leader != null
        && (state.getCommittedEpoch().number() != previousEpoch.number()
            || command instanceof ShardCommand.InstallCopy
            || command instanceof ShardCommand.PromotionCommand)) {
      leader.onEpochCommitted();
    }
  }

  @Override
  public void onLeadershipGained(long term) {
    comparison.runWhenVerified(this::startLeader);
  }

  private void startLeader() {
    leader =
        new ShardLeader(
            shard,
            node,
            createLeaderLog(),
            retained,
            replication,
            receivedCopy,
            worker,
            deferredCalls);
    leader.onEpochCommitted();
    electionCalls.releaseCalls();
  }

  @Override
  public void onLeaderHeard() {
    electionCalls.releaseCalls();
  }

  @Override
  public void onLeadershipLost() {
    comparison.onLeadershipLost();
    ShardLeader deposed = leader;
    leader = null;
    if (deposed != null) {
      deposed.close();
    }
  }

  @Override
  public void checkpoint(byte[] raftMetadata, Runnable onDurable) {
    storage.checkpoint(
        state.getPosition(), CHECKPOINT_CODEC.encode(createCheckpoint(raftMetadata)), onDurable);
  }

  @Override
  public Snapshot createSnapshot() {
    return new Snapshot(
        encodeSnapshotHeader(false),
        storage
            .getCopies()
            .exportTables(CopyKind.SNAPSHOT, state::getPosition, () -> CopyCompression.NONE));
  }

  @Override
  public Snapshot createTrackingSnapshot(Supplier<byte[]> baseMover) {
    if (storage.hasPendingRewrite()) {
      return createSnapshot();
    }
    return new Snapshot(
        encodeSnapshotHeader(true),
        storage
            .getCopies()
            .exportTrackingWrites(
                CopyKind.SNAPSHOT,
                state::getPosition,
                () -> CopyCompression.NONE,
                () -> createBase(createCheckpoint(baseMover.get()))));
  }

  @Override
  public byte[] getReceivedMetadata(byte[] offeredMetadata) {
    CopyImport received = storage.getCopies().findImport(CopyKind.SNAPSHOT);
    return received == null ? offeredMetadata : decodeBase(received).raftMetadata;
  }

  @Override
  public @Nullable PartialSnapshot findPartialSnapshot(byte[] header) {
    CopyImport partial = storage.getCopies().findImport(CopyKind.SNAPSHOT);
    if (partial == null) {
      return null;
    }
    SnapshotImage snapshot = SNAPSHOT_CODEC.decode(header);
    ShardImage offered = snapshot.image;
    return canResume(partial, snapshot)
            && partial.getBase().acceptsRowsFrom(offered.position(), offered.rewritePosition())
        ? new PartialSnapshot(
            decodeBase(partial).raftMetadata, CopyCursor.CODEC.encode(partial.getCursor()))
        : null;
  }

  @Override
  public ChunkSink installSnapshot(byte[] raftMetadata, byte[] header) {
    CopyImport partial = storage.getCopies().findImport(CopyKind.SNAPSHOT);
    SnapshotImage snapshot = SNAPSHOT_CODEC.decode(header);
    if (partial == null
        || !canResume(partial, snapshot)
        || !Arrays.equals(decodeBase(partial).raftMetadata, raftMetadata)) {
      Checkpoint offered =
          new Checkpoint(raftMetadata, snapshot.image, snapshot.retained, !snapshot.rowsUnverified);
      partial = storage.getCopies().beginImport(CopyKind.SNAPSHOT, createBase(offered));
    }
    if (state.discardRowsIfRewriting()) {
      onRowsDiscarded();
    }
    Checkpoint base = decodeBase(partial);
    CopyImport received = partial;
    // A crash just after the snapshot is durable would skip the request in restoreImage.
    eraseLogIfPurged(state.getCommittedEpoch(), base.image.epoch());
    return storage
        .getCopies()
        .installSnapshot(
            () -> {
              Checkpoint installed = decodeBase(received);
              eraseSkippedEntries(installed.image.epoch());
              restoreImage(installed.image, !installed.rowsVerified);
              retained.restoreImage(installed.retained, installed.image.position());
            });
  }

  void tick() {
    comparison.onTick();
    checkTranslators();
    electionCalls.releaseExpiredCalls();
    retained.trimToLog();
    worker.requestVerificationIfDue();
    storage
        .getCopies()
        .deleteObsoleteImports(state.getPosition(), node.epochs().getAnnouncedEpoch());
    receivedCopy.deleteIfObsolete();
    uploader.cancelIfExpired();
    if (leader != null) {
      leader.tick();
      leader.getSuccessorWarmer().updateSuccessor(preferredLeaderId);
    }
    if (rebalanceDeferred != defersRebalance()) {
      followPlacement();
    }
  }

  /**
   * Moves the group toward its placement. The preferred leader waits for the end of a site copy,
   * because it may lack a part of the copy, and of a cutover, which a transfer would prolong.
   */
  void followPlacement() {
    List<Integer> placement = shard.getReplicas(shard.getSite());
    preferredLeaderId = placement.getFirst();
    rebalanceDeferred = defersRebalance();
    shard
        .group()
        .setTargetMembership(
            node.getShardMap().version(),
            new Membership(placement, List.of()),
            rebalanceDeferred ? NodeInfo.NO_NODE : preferredLeaderId);
  }

  /** Only an outdated replica may lack a translator, and a primary's must then not lead. */
  private void checkTranslators() {
    // Until a control leader's first order, the epoch may be the outdated one of a former standby.
    long announcedNumber = node.epochs().getAnnouncedEpoch().number();
    if (node.workOrders().get().epoch() > 0
        && announcedNumber <= state.getCommittedEpoch().number()) {
      state.getCatalog().requireMappers();
    }
    if (!state.isReadable() && shard.isPrimaryIn(state.getCommittedEpoch())) {
      shard.group().requireSnapshot();
      if (shard.group().isGroupLost()) {
        // No peer can send a snapshot, so the translator is still needed.
        storage.getTables().forEach(TableStorage::requireReadable);
      }
    }
  }

  private void onRowsDiscarded() {
    shard.group().requireSnapshot();
    worker.onRestored();
    uploader.cancel();
  }

  private boolean defersRebalance() {
    return leader != null
        && (leader.hasCopyProgress()
            || comparison.isComparingFollower(preferredLeaderId)
            || leader.getWork().isVerifying()
            || node.mirrorLease().holdsRebalance()
            || node.epochs().getAnnouncedEpoch().sealed()
            || !leader.getSuccessorWarmer().isReady(preferredLeaderId));
  }

  @Nullable ShardLeader getLeader() {
    return leader;
  }

  ElectionCallQueue getElectionCalls() {
    return electionCalls;
  }

  MirrorHandler getMirrorHandler() {
    return mirrorHandler;
  }

  FollowerUploader getUploader() {
    return uploader;
  }

  ReplicaWorker getWorker() {
    return worker;
  }

  FileTransfer.@Nullable Acceptance acceptCopy(int senderId, CopyHeader header) {
    if (header.relay() == null) {
      return leader == null ? null : leader.acceptCopy(header);
    }
    return senderId == shard.group().getLeaderId()
        ? receivedCopy.acceptRelay(header.image(), header.trackingWrites(), header.relay())
        : null;
  }

  /** Stops the replica and deletes its log and rows. */
  void destroy(Runnable onDestroyed) {
    onLeadershipLost();
    electionCalls.releaseCalls();
    worker.close();
    comparison.cancelScan();
    uploader.cancel();
    retained.reset(0);
    eraseLogIfPurged(state.getCommittedEpoch(), node.epochs().getAnnouncedEpoch());
    node.raft().deleteGroup(shard.index(), () -> storage.destroy(onDestroyed));
  }

  private LeaderLog createLeaderLog() {
    return new LeaderLog(shard, node.loop(), node.settings(), node.catalogs(), node::isOverloaded);
  }

  private void applyChanges(long index, ShardCommand.Changes command) {
    if (command.firstPosition() != state.getPosition() + 1) {
      throw new IllegalStateException(
          "shard "
              + shard.index()
              + " is at position "
              + state.getPosition()
              + " but its next log entry starts at "
              + command.firstPosition());
    }
    retained.trimThrough(command.trimThrough());
    for (ByteSlice encoded : command.changes()) {
      if (leader == null) {
        applyChange(index, ShardChange.CODEC.decode(encoded), encoded);
      } else {
        LeaderLog.Entry entry = leader.getLog().removeCommitted();
        applyChange(index, entry.change(), entry.encoded());
        entry.onCommit().run();
      }
    }
  }

  private void applyChange(long index, ShardChange change, ByteSlice encoded) {
    state.applyChange(change);
    boolean primary = state.getCommittedEpoch().primarySite() == shard.getSite();
    if (primary && state.getCommittedEpoch().replicating()) {
      retained.addChange(index);
      if (leader != null) {
        leader.onChangeCommitted(state.getPosition(), encoded.toSharedArray());
      }
    } else {
      retained.reset(state.getPosition());
    }
    worker.onChangeApplied(change);
  }

  private void applyPromotionCommand(ShardCommand.PromotionCommand command) {
    Epoch previousEpoch = state.getCommittedEpoch();
    state.applyPromotionCommand(command);
    if (command instanceof ShardCommand.Promote promote) {
      retained.reset(state.getPosition());
      worker.onChangeApplied(promote.install());
      eraseLogIfPurged(previousEpoch, state.getCommittedEpoch());
    }
    if (leader != null) {
      leader.getLog().onPromotionCommandCommitted();
    }
  }

  private void activateCopy(ShardImage image) {
    receivedCopy.deleteThrough(image.position());
    if (storage.activateCopy(image.position())) {
      // Release 0.1.0 recorded no consistent position for a staged copy.
      restoreImage(image, storage.getCopies().getConsistentPosition() == 0);
      shard.group().requestCheckpoint();
    } else {
      shard.group().requireSnapshot();
    }
  }

  private void restoreImage(ShardImage image, boolean rowsUnverified) {
    comparison.onRowsReplaced(rowsUnverified);
    Epoch previousEpoch = state.getCommittedEpoch();
    state.restoreImage(image);
    retained.reset(image.position());
    worker.onRestored();
    eraseLogIfPurged(previousEpoch, state.getCommittedEpoch());
  }

  /**
   * Entries that a snapshot replaces unapplied may hold columns that this replica's epoch never
   * had, and that are purged by now.
   */
  private void eraseSkippedEntries(Epoch snapshotEpoch) {
    GroupStatus group = shard.group().getStatus();
    if (group.appliedIndex() < group.commitIndex()
        && snapshotEpoch.number() > state.getCommittedEpoch().number() + 1) {
      node.raft().eraseLogHistory();
    }
  }

  /** A node that was down at the end of a purge learns of it only through its replicas. */
  private void eraseLogIfPurged(Epoch previous, Epoch next) {
    if (next.number() > previous.number() && next.hasPurgedColumnSince(previous)) {
      node.raft().eraseLogHistory();
    }
  }

  private byte[] encodeSnapshotHeader(boolean trackingWrites) {
    return SNAPSHOT_CODEC.encode(
        new SnapshotImage(
            state.createImage(),
            retained.createImage(),
            trackingWrites,
            comparison.hasUnverifiedRows()));
  }

  private Checkpoint createCheckpoint(byte[] raftMetadata) {
    return new Checkpoint(
        raftMetadata, state.createImage(), retained.createImage(), !comparison.hasUnverifiedRows());
  }

  private static boolean canResume(CopyImport partial, SnapshotImage offered) {
    return !offered.trackingWrites && !offered.rowsUnverified && decodeBase(partial).rowsVerified;
  }

  private static CopyBase createBase(Checkpoint checkpoint) {
    return checkpoint.image.toCopyBase(CHECKPOINT_CODEC.encode(checkpoint));
  }

  private static Checkpoint decodeBase(CopyImport snapshot) {
    return CHECKPOINT_CODEC.decode(snapshot.getBase().metadata());
  }

  private @Nullable Checkpoint loadCheckpoint() {
    byte[] metadata = storage.getMetadata();
    return metadata == null ? null : CHECKPOINT_CODEC.decode(metadata);
  }
}
