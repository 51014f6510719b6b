package io.twoshape.simulator.invariant;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.protocol.Result;
import io.twoshape.protocol.SessionId;
import io.twoshape.simulator.cluster.Coverage;
import io.twoshape.simulator.cluster.Group;
import io.twoshape.simulator.cluster.ReplicaObserver;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.store.state.ShardChange;
import io.twoshape.store.state.ShardCommand;
import io.twoshape.store.state.ShardState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Checks each shard's history of changes, which continues across both sites. */
public final class ChangeInvariants implements ReplicaObserver {
  private final EpochInvariants epochs;
  private final Coverage coverage;
  private final Map<Integer, ShardHistory> histories = new HashMap<>();
  private boolean mismatchesAllowed;
  private @Nullable Site uncheckedSite;

  private record RequestId(SessionId session, long sequence) {}

  private static final class ShardHistory {
    final NavigableMap<Long, byte[]> encodedChanges = new TreeMap<>();
    final List<ShardChange> changes = new ArrayList<>();
    final Set<RequestId> requestIds = new HashSet<>();
    Epoch epoch = Epoch.INITIAL;
    long lastCopyPosition;

    ShardHistory copy() {
      ShardHistory copy = new ShardHistory();
      copy.encodedChanges.putAll(encodedChanges);
      copy.changes.addAll(changes);
      copy.requestIds.addAll(requestIds);
      copy.epoch = epoch;
      copy.lastCopyPosition = lastCopyPosition;
      return copy;
    }

    long getPosition() {
      return encodedChanges.isEmpty() ? 0 : encodedChanges.lastKey();
    }
  }

  public ChangeInvariants(EpochInvariants epochs, Coverage coverage) {
    this.epochs = epochs;
    this.coverage = coverage;
  }

  /** Turns off {@link Invariant#CLEAN_VERIFICATION}, for a test that plants a mismatch. */
  public void allowMismatches() {
    mismatchesAllowed = true;
  }

  /** Returns an action that forgets all later changes, for a test that restores the primary. */
  public Runnable saveHistories() {
    Map<Integer, ShardHistory> saved = new HashMap<>(histories);
    saved.replaceAll((_, history) -> history.copy());
    return () -> histories.putAll(saved);
  }

  /** Skips {@code site} while it holds changes that {@link #saveHistories} has forgotten. */
  public void setUncheckedSite(@Nullable Site site) {
    uncheckedSite = site;
  }

  /**
   * Returns the committed changes of {@code shard}. Until a promotion, the first has position 1.
   */
  public List<ShardChange> getChanges(int shard) {
    return Collections.unmodifiableList(getHistory(shard).changes);
  }

  @Override
  public void onApplied(SimNode node, Group group, long index, byte[] command) {
    if (!group.isShard() || group.site() == uncheckedSite) {
      return;
    }
    ShardHistory history = getHistory(group.id());
    switch (ShardCommand.CODEC.decode(command)) {
      case ShardCommand.Changes changes -> {
        long position = changes.firstPosition();
        for (ByteSlice encoded : changes.changes()) {
          checkPosition(node, group, history, position++, encoded.toByteArray());
        }
      }
      case ShardCommand.InstallCopy install
          when install.image().position() > history.lastCopyPosition -> {
        coverage.count(
            history.lastCopyPosition == 0 ? "store: first site copy" : "store: repeated site copy");
        history.lastCopyPosition = install.image().position();
      }
      case ShardCommand.Promote promote -> {
        ShardState state = Objects.requireNonNull(node.findReplica(group.id())).state();
        if (state.getCommittedEpoch().number() > history.epoch.number()) {
          abandonLostChanges(group, history, state, promote);
        }
      }
      default -> {}
    }
  }

  private void abandonLostChanges(
      Group group, ShardHistory history, ShardState state, ShardCommand.Promote promote) {
    Invariant.UNIQUE_VERSION.require(
        state.getPosition() > history.getPosition(),
        () ->
            "%s is promoted at position %d, which the lost site has used"
                .formatted(group, state.getPosition()));
    history.encodedChanges.tailMap(state.getPromotion().endPositions().getLast(), false).clear();
    List<ShardChange> lost =
        history.changes.subList(history.encodedChanges.size(), history.changes.size());
    for (ShardChange change : lost) {
      // The survivor cannot recognize a request that a fast clock has dated after the promotion.
      if (change instanceof ShardChange.Write write
          && write.deduplicationEntry().session().createdMillis() > promote.timeMillis()) {
        history.requestIds.remove(
            new RequestId(
                write.deduplicationEntry().session(), write.deduplicationEntry().sequence()));
      }
    }
    lost.clear();
    history.encodedChanges.put(state.getPosition(), ShardChange.CODEC.encode(promote.install()));
    history.changes.add(promote.install());
    history.epoch = state.getCommittedEpoch();
  }

  private void checkPosition(
      SimNode node, Group group, ShardHistory history, long position, byte[] encoded) {
    node.trace(
        () ->
            "applies position %d of %s: %s"
                .formatted(position, group, ShardChange.CODEC.decode(encoded)));
    if (position == history.getPosition() + 1) {
      history.encodedChanges.put(position, encoded);
      history.changes.add(ShardChange.CODEC.decode(encoded));
      checkNewChange(group, history, () -> "position " + position + " of " + group);
    }
    Invariant.IDENTICAL_STREAMS.require(
        Arrays.equals(history.encodedChanges.get(position), encoded),
        () -> "%s applies a different change at position %d".formatted(group, position));
  }

  private void checkNewChange(Group group, ShardHistory history, Supplier<String> location) {
    ShardChange change = history.changes.getLast();
    if (history.epoch.sealed() && epochs.getLatest().number() > history.epoch.number()) {
      // A handover takes no position, so the change after a seal belongs to the seal's decision.
      history.epoch = epochs.getEpoch(history.epoch.number() + 1);
    }
    Epoch epoch = history.epoch;
    Invariant.FENCED_CHANGE.require(
        !epoch.sealed() && epoch.primarySite() == group.site(), location);
    switch (change) {
      case ShardChange.Write write ->
          checkDeduplicationEntry(history, write.deduplicationEntry(), location);
      case ShardChange.InstallEpoch install -> {
        if (install.delta().number() > epoch.number() + 1) {
          coverage.count("store: superseded epoch skipped");
        }
        history.epoch = install.applyTo(epoch);
        Invariant.FENCED_CHANGE.require(
            history.epoch.equals(epochs.getEpoch(history.epoch.number())), location);
      }
      case ShardChange.BeginRewrite _ ->
          Invariant.PURGE_AFTER_ACTIVE.require(
              !Transitions.isPurging(epoch) || epochs.isActive(findRetiringEpoch(epoch)), location);
      case ShardChange.FinishRewrite finish when finish.result().lostRaceCount() > 0 ->
          coverage.count("store: rewrite lost a race to a write");
      case ShardChange.FinishVerification finish ->
          Invariant.CLEAN_VERIFICATION.require(
              mismatchesAllowed || finish.result().mismatch().isEmpty(),
              () -> group + ": " + finish.result().mismatch());
      case ShardChange.RecreateStandby _ -> coverage.count("store: standby recreated");
      case ShardChange.ExpireSessions _ -> coverage.count("store: sessions evicted");
      default -> {}
    }
  }

  /** Returns the contract or discard behind a purge, which a detach may have followed. */
  private Epoch findRetiringEpoch(Epoch purging) {
    Epoch previous = epochs.getPrevious(purging);
    return Transitions.isPurging(previous) ? findRetiringEpoch(previous) : purging;
  }

  private static void checkDeduplicationEntry(
      ShardHistory history, ShardChange.DeduplicationEntry entry, Supplier<String> location) {
    Invariant.APPLIED_ONCE.require(
        history.requestIds.add(new RequestId(entry.session(), entry.sequence())), location);
    Invariant.FENCED_CHANGE.require(
        !(entry.result() instanceof Result.Written written)
            || written.epoch() == history.epoch.number(),
        location);
  }

  private ShardHistory getHistory(int shard) {
    return histories.computeIfAbsent(shard, _ -> new ShardHistory());
  }
}
