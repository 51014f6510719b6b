package io.twoshape.store.shard;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.core.codec.Codec;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.store.state.Catalog;
import io.twoshape.store.state.ShardChange;
import io.twoshape.store.state.ShardCommand;
import io.twoshape.store.state.ShardState;
import io.twoshape.store.state.SkippedPurges;
import io.twoshape.store.state.Timelines;
import io.twoshape.store.state.VersionFloors;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A leader's proposals, and the state that they will produce. It lives for one term, so a deposed
 * leader's uncommitted rows, sessions and epoch are dropped with it.
 */
public final class LeaderLog {
  /** An uncommitted change. */
  public record Entry(long position, ShardChange change, ByteSlice encoded, Runnable onCommit) {}

  /** A new buffer would be copied at each doubling. */
  private static final ThreadLocal<ByteWriter> OUTPUT = ThreadLocal.withInitial(ByteWriter::new);

  private static final long PENDING_BYTES_MAX = 8 << 20;

  private final ShardContext shard;
  private final EventLoop loop;
  private final StoreSettings settings;
  private final Catalog.Cache catalogs;
  private final BooleanSupplier nodeOverloaded;
  private final ShardState state;
  private final Deque<Entry> pendingEntries = new ArrayDeque<>();
  private final PendingRows pendingRows = new PendingRows();
  private final List<ByteSlice> unproposed = new ArrayList<>();
  private Catalog pendingCatalog;
  private VersionFloors pendingFloors;
  private Timelines pendingTimelines;
  private long timelinePosition;
  private long pendingBytes;
  private int unproposedBytes;
  private long trimThrough;
  private long lossFencePosition;
  private boolean promotionCommandPending;
  private boolean open = true;

  public LeaderLog(
      ShardContext shard,
      EventLoop loop,
      StoreSettings settings,
      Catalog.Cache catalogs,
      BooleanSupplier nodeOverloaded) {
    this.shard = shard;
    this.loop = loop;
    this.settings = settings;
    this.catalogs = catalogs;
    this.nodeOverloaded = nodeOverloaded;
    this.state = shard.state();
    this.pendingCatalog = state.getCatalog();
    this.pendingFloors = state.getVersionFloors();
    this.pendingTimelines = state.getTimelines();
  }

  /** Returns the position of the last appended change. */
  public long getPosition() {
    return state.getPosition() + pendingEntries.size();
  }

  /** Returns the catalog that the next appended change will meet. */
  public Catalog getCatalog() {
    return hasPendingEpoch() ? pendingCatalog : state.getCatalog();
  }

  /** Returns the floors that the next appended change will meet. */
  public VersionFloors getVersionFloors() {
    return hasPendingEpoch() ? pendingFloors : state.getVersionFloors();
  }

  /** Returns the timelines of the committed and the appended changes. */
  public Timelines getTimelines() {
    return timelinePosition > state.getPosition() ? pendingTimelines : state.getTimelines();
  }

  /** Returns the epoch after every appended change, which may never commit. */
  public Epoch getProposedEpoch() {
    return getCatalog().getEpoch();
  }

  public boolean isPrimary() {
    return shard.isPrimaryIn(getProposedEpoch());
  }

  /** Returns whether this leader may assign positions to changes of its own. */
  public boolean isWritable() {
    return isPrimary() && !getProposedEpoch().sealed() && !isSuspended();
  }

  /** As {@link ShardContext#isSuspended}, and also while a step of a promotion is uncommitted. */
  public boolean isSuspended() {
    return promotionCommandPending || shard.isSuspended();
  }

  /** Returns whether this leader's term still lasts. */
  public boolean isOpen() {
    return open;
  }

  /** Returns whether the next appended change may follow a loss fence, committed or not. */
  public boolean isLossFenced() {
    return lossFencePosition > state.getPosition() || state.getLoss().fenceId() != 0;
  }

  public boolean isOverloaded() {
    return pendingBytes > PENDING_BYTES_MAX || nodeOverloaded.getAsBoolean();
  }

  /** Returns the row's record after every appended change. */
  public byte @Nullable [] getRecord(int tableId, String key, boolean cachedOnly) {
    ShardChange.RowChange pending = pendingRows.findRow(tableId, key);
    return pending != null
        ? pending.getRecordArray()
        : state.getStorage().getTable(tableId).get(key, cachedOnly);
  }

  public void append(ShardChange change) {
    append(change, () -> {});
  }

  /** Appends a change. {@code onCommit} never runs if leadership is lost first. */
  public void append(ShardChange change, Runnable onCommit) {
    addEntry(
        new Entry(
            getPosition() + 1,
            change,
            ByteSlice.of(encodeValue(ShardChange.CODEC, change)),
            onCommit));
  }

  /** Appends a change from the replication stream. */
  public void appendEncoded(byte[] encoded, Runnable onCommit) {
    addEntry(
        new Entry(
            getPosition() + 1, ShardChange.CODEC.decode(encoded), ByteSlice.of(encoded), onCommit));
  }

  /**
   * Proposes the handover if {@code primarySince}, taken from a committed epoch, proves that the
   * current seal was decided for the target.
   */
  public void handOverIfDecided(long primarySince) {
    Epoch epoch = getProposedEpoch();
    if (epoch.sealed() && primarySince == epoch.number() + 1) {
      propose(new ShardCommand.HandOver());
      setPendingEpoch(epoch.handOver());
    }
  }

  /** Returns the change that takes the shard from its proposed epoch to {@code latest}. */
  public ShardChange.InstallEpoch createInstallation(Epoch latest) {
    return new ShardChange.InstallEpoch(
        catalogs.getCatalog(latest).computeDelta(getCatalog()),
        SkippedPurges.listTables(state, latest),
        SkippedPurges.hasUncheckedContract(state, latest));
  }

  /** Proposes {@code command}, unless another step of a promotion is uncommitted. */
  public boolean tryProposePromotionCommand(ShardCommand.PromotionCommand command) {
    if (promotionCommandPending) {
      return false;
    }
    promotionCommandPending = true;
    propose(command);
    return true;
  }

  public void onPromotionCommandCommitted() {
    promotionCommandPending = false;
  }

  /** Proposes a command that takes no position, after the changes appended so far. */
  public void propose(ShardCommand command) {
    proposeChanges();
    shard.group().propose(ShardCommand.CODEC.encode(command));
  }

  /**
   * Lets the followers drop their retained changes up to {@code position}, with the next proposal.
   */
  public void setTrimThrough(long position) {
    trimThrough = position;
  }

  /** Removes and returns the oldest entry, which has just committed. */
  public Entry removeCommitted() {
    Entry entry = pendingEntries.removeFirst();
    pendingBytes -= entry.encoded.getLength();
    if (entry.change instanceof ShardChange.Write write) {
      pendingRows.removeOldestWrite(write);
    }
    return entry;
  }

  public void close() {
    open = false;
  }

  private static <T> byte[] encodeValue(Codec<T> codec, T value) {
    ByteWriter output = OUTPUT.get();
    output.clear();
    codec.write(output, value);
    return output.toByteArray();
  }

  private boolean hasPendingEpoch() {
    return pendingCatalog.getEpoch().number() > state.getCommittedEpoch().number();
  }

  private void setPendingEpoch(Epoch epoch) {
    pendingFloors = getVersionFloors().applyEpoch(getProposedEpoch(), epoch, getPosition());
    pendingCatalog = catalogs.getCatalog(epoch);
  }

  private void addEntry(Entry entry) {
    pendingEntries.add(entry);
    pendingBytes += entry.encoded.getLength();
    if (entry.change instanceof ShardChange.Write write) {
      pendingRows.addWrite(write);
    } else if (entry.change instanceof ShardChange.SetLossFence) {
      lossFencePosition = entry.position;
    } else if (entry.change instanceof ShardChange.BeginTimeline begin) {
      pendingTimelines = getTimelines().addStart(entry.position, begin.id());
      timelinePosition = entry.position;
    } else if (entry.change instanceof ShardChange.InstallEpoch install) {
      setPendingEpoch(install.applyTo(getProposedEpoch()));
    }
    if (unproposed.isEmpty()) {
      loop.execute(this::proposeChanges);
    }
    unproposed.add(entry.encoded);
    unproposedBytes += entry.encoded.getLength();
    if (unproposedBytes >= settings.commandBytesMax()) {
      proposeChanges();
    }
  }

  private void proposeChanges() {
    if (open && !unproposed.isEmpty()) {
      shard
          .group()
          .propose(
              encodeValue(
                  ShardCommand.CODEC,
                  new ShardCommand.Changes(
                      getPosition() - unproposed.size() + 1, trimThrough, unproposed)));
    }
    unproposed.clear();
    unproposedBytes = 0;
  }
}
