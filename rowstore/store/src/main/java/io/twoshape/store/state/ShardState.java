package io.twoshape.store.state;

import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.core.schema.Table;
import io.twoshape.lsm.SortedStore;
import io.twoshape.store.storage.ShardStorage;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The committed state of one shard replica: the result of its changes up to a position. */
public final class ShardState {
  private final ShardStorage storage;
  private final Catalog.Cache catalogs;
  private long position;
  private Map<Integer, Long> rowCountsByTable;
  private Catalog catalog;
  private GroupIncarnations incarnations;
  private SessionTable sessions;
  private RewriteResult rewrite;
  private long rewritePosition;
  private VerificationResult verification;
  private VersionFloors versionFloors;
  private LossState loss;
  private boolean readable;
  private Timelines timelines;
  private boolean purgeDue;
  private PromotionState promotion;

  public ShardState(ShardImage image, ShardStorage storage, Catalog.Cache catalogs) {
    this.storage = storage;
    this.catalogs = catalogs;
    restoreImage(image);
    storage.getCopies().setTimelineLookup(changePosition -> timelines.findId(changePosition));
  }

  /** Replaces everything but the rows, which the caller has replaced in storage. */
  public final void restoreImage(ShardImage image) {
    position = image.position();
    rowCountsByTable = new TreeMap<>(image.rowCountsByTable());
    catalog = catalogs.getCatalog(image.epoch());
    incarnations = image.incarnations();
    sessions = new SessionTable(image.sessions());
    rewrite = image.rewrite();
    rewritePosition = image.rewritePosition();
    verification = image.verification();
    versionFloors = image.versionFloors();
    loss = image.loss();
    readable = storage.isReadable();
    timelines = image.timelines();
    purgeDue = image.purgeDue();
    promotion = image.promotion();
  }

  /** See {@link ShardStorage#discardRowsIfRewriting}. */
  public boolean discardRowsIfRewriting() {
    boolean discarded = storage.discardRowsIfRewriting();
    readable = storage.isReadable();
    return discarded;
  }

  /** See {@link ShardStorage#discardRows}. */
  public void discardRows() {
    storage.discardRows();
    readable = false;
  }

  public ShardImage createImage() {
    return new ShardImage(
        position,
        new TreeMap<>(rowCountsByTable),
        getCommittedEpoch(),
        incarnations,
        sessions.createImage(),
        rewrite,
        rewritePosition,
        verification,
        versionFloors,
        loss,
        timelines,
        purgeDue,
        promotion);
  }

  /** Applies the change at the next position. */
  public void applyChange(ShardChange change) {
    position++;
    loss = loss.applyChange(change);
    switch (change) {
      case ShardChange.Write write -> applyWrite(write);
      case ShardChange.ExpireSessions expiry -> sessions.expireSessions(expiry.sessions());
      case ShardChange.RecreateStandby _ ->
          incarnations = incarnations.increment(getCommittedEpoch().primarySite().getOther());
      case ShardChange.BeginTimeline begin -> timelines = timelines.addStart(position, begin.id());
      case ShardChange.InstallEpoch install -> {
        // Like one that has finished elsewhere, such a rewrite runs without a leader's permit.
        for (Table table : install.purgedTables()) {
          beginRewrite(table, 0, true, install.keepsLoss() && table.isContracted());
        }
        installEpoch(install.applyTo(getCommittedEpoch()));
      }
      case ShardChange.BeginRewrite begin -> beginRewrite(begin);
      case ShardChange.FinishRewrite finish -> {
        rewrite = finish.result();
        purgeDue = false;
      }
      case ShardChange.BeginVerification _, ShardChange.SetLossFence _ -> {}
      case ShardChange.FinishVerification finish -> verification = finish.result();
    }
  }

  /** Enters the decision that follows the current seal, without taking a position. */
  public void handOver() {
    installEpoch(getCommittedEpoch().handOver());
  }

  public void applyPromotionCommand(ShardCommand.PromotionCommand command) {
    switch (command) {
      case ShardCommand.SetPreparation step ->
          promotion = promotion.withAttempt(step.id(), step.preparation());
      case ShardCommand.RecordDetach detach ->
          promotion = promotion.withDetachEpoch(detach.epochNumber());
      case ShardCommand.RecordDivergence divergence ->
          promotion =
              promotion.withFork(new PromotionState.Fork(position, divergence.sharedPosition()));
      case ShardCommand.Fence fence -> promotion = promotion.addHeard(fence.promotions());
      case ShardCommand.Promote promote -> {
        promotion = promotion.finishPromotion(position, promote.timeMillis());
        position = Math.max(position, promote.computePosition() - 1);
        applyChange(promote.install());
      }
    }
  }

  public PromotionState getPromotion() {
    return promotion;
  }

  public long getPosition() {
    return position;
  }

  /** Returns {@link #getPosition}, or less if the primary has reported other changes up to it. */
  public long getSharedPosition() {
    PromotionState.Fork fork = promotion.fork();
    return fork.position() == position ? fork.sharedPosition() : position;
  }

  /** Returns the number of rows in all tables. */
  public long getRowCount() {
    return rowCountsByTable.values().stream().mapToLong(Long::longValue).sum();
  }

  public long getRowCount(int tableId) {
    return rowCountsByTable.getOrDefault(tableId, 0L);
  }

  /** Returns {@link ShardStorage#isReadable}, in constant time. */
  public boolean isReadable() {
    return readable;
  }

  /** Returns whether this node has every translator that the epoch and the rows need. */
  public boolean hasTranslators() {
    return readable && catalog.hasMappers();
  }

  public Catalog getCatalog() {
    return catalog;
  }

  public Epoch getCommittedEpoch() {
    return catalog.getEpoch();
  }

  public VersionFloors getVersionFloors() {
    return versionFloors;
  }

  public GroupIncarnations getIncarnations() {
    return incarnations;
  }

  public SessionTable getSessions() {
    return sessions;
  }

  public ShardStorage getStorage() {
    return storage;
  }

  public RewriteResult getRewrite() {
    return rewrite;
  }

  /** Returns whether the epoch has no use for a rewrite, as after the rollback of a backfill. */
  public boolean isRewriteRolledBack() {
    return getCommittedEpoch().phase().compareTo(Phase.BACKFILL) < 0
        && !Transitions.isPurging(getCommittedEpoch());
  }

  /** Returns the position at which the last rewrite began. */
  public long getRewritePosition() {
    return rewritePosition;
  }

  /** See {@link ShardImage#purgeDue}. */
  boolean isPurgeDue() {
    return purgeDue;
  }

  /** Returns whether no row is lossy or failed, and the loss fence keeps it so. */
  boolean isFencedWithoutLoss() {
    return loss.fenceId() != 0
        && loss.lossyCount() == 0
        && verification.untranslatable().count() == 0;
  }

  public VerificationResult getVerification() {
    return verification;
  }

  public LossState getLoss() {
    return loss;
  }

  public Timelines getTimelines() {
    return timelines;
  }

  private void applyWrite(ShardChange.Write write) {
    if (write.rowCountDelta() != 0) {
      rowCountsByTable.merge(write.tableId(), (long) write.rowCountDelta(), Long::sum);
    }
    sessions.addEntry(write.deduplicationEntry());
    List<ShardChange.RowChange> rows = write.rows();
    for (ShardChange.RowChange row : rows) {
      storage.getCopies().trackWrite(write.tableId(), row.key());
    }
    if (rows.size() == 1) {
      storage.getTable(write.tableId()).writeSlice(rows.getFirst().key(), rows.getFirst().record());
    } else if (rows.size() > 1) {
      storage
          .getTable(write.tableId())
          .writeAll(
              rows.stream()
                  .map(
                      row ->
                          new SortedStore.Write(
                              row.key().getBytes(StandardCharsets.UTF_8), row.record()))
                  .toList());
    }
  }

  private void installEpoch(Epoch epoch) {
    purgeDue =
        Transitions.isPurging(epoch)
            && (purgeDue
                || !Transitions.findChangingTable(epoch)
                    .equals(Transitions.findChangingTable(getCommittedEpoch())));
    versionFloors = versionFloors.applyEpoch(getCommittedEpoch(), epoch, position);
    catalog = catalogs.getCatalog(epoch);
    // Creates the storage of a new table before its first write needs it.
    epoch.tables().forEach(table -> storage.getTable(table.id()));
  }

  private void beginRewrite(ShardChange.BeginRewrite begin) {
    Table table =
        getCommittedEpoch().tables().stream()
            .filter(candidate -> candidate.id() == begin.tableId())
            .findFirst()
            .orElseThrow();
    beginRewrite(table, begin.rewriteId(), false, false);
  }

  private void beginRewrite(Table table, long rewriteId, boolean done, boolean keepsLoss) {
    storage.getTable(table.id()).beginRewrite(position, table, keepsLoss);
    rewrite = new RewriteResult(rewriteId, done, 0, 0, 0, "");
    rewritePosition = position;
    readable = storage.isReadable();
  }
}
