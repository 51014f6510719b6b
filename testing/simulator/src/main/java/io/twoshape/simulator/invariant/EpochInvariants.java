package io.twoshape.simulator.invariant;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.orchestrator.ControlNode;
import io.twoshape.simulator.cluster.Group;
import io.twoshape.simulator.cluster.ReplicaObserver;
import io.twoshape.simulator.cluster.SimNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Follows the epochs that the control log and each shard have committed. */
public final class EpochInvariants implements ReplicaObserver {
  private final int shardCount;
  private final NavigableMap<Long, Epoch> epochs = new TreeMap<>(Map.of(0L, Epoch.INITIAL));
  private final Map<Group, Epoch> shardEpochs = new HashMap<>();
  private final List<Consumer<Epoch>> commitListeners = new ArrayList<>();
  private final List<Consumer<Epoch>> activationListeners = new ArrayList<>();
  private final Set<Long> delegatedSealNumbers = new HashSet<>();
  private Epoch lastPromotion = Epoch.INITIAL;
  private long activeNumber;

  public EpochInvariants(int shardCount) {
    this.shardCount = shardCount;
  }

  /** Returns the newest epoch that the control log, a decider or a refusal has committed. */
  public Epoch getLatest() {
    return epochs.lastEntry().getValue();
  }

  public Epoch getEpoch(long number) {
    return Objects.requireNonNull(epochs.get(number));
  }

  /** Returns the epoch before {@code epoch}, whose number is far lower if that is a promotion. */
  public Epoch getPrevious(Epoch epoch) {
    return epochs.lowerEntry(epoch.number()).getValue();
  }

  /** Forgets the lost site, and the epochs after {@code base}. {@code promoted} commits next. */
  public void beginPromotion(Epoch base, Epoch promoted) {
    requireCommitted("a promotion", base);
    epochs.tailMap(base.number(), false).clear();
    activeNumber = Math.min(activeNumber, base.number());
    shardEpochs.keySet().removeIf(shard -> shard.site() != promoted.primarySite());
    lastPromotion = promoted;
  }

  /** Returns the newest epoch that any replica of {@code shard} has applied. */
  public Epoch getShardEpoch(Group shard) {
    return shardEpochs.getOrDefault(shard, Epoch.INITIAL);
  }

  /** Returns whether every primary shard has {@code epoch} or a later one. */
  public boolean isActive(Epoch epoch) {
    return epoch.number() <= activeNumber;
  }

  /** Adds a listener that runs inside the task in which a control node first applies an epoch. */
  public void addCommitListener(Consumer<Epoch> listener) {
    commitListeners.add(listener);
  }

  public void addActivationListener(Consumer<Epoch> listener) {
    activationListeners.add(listener);
  }

  @Override
  public void onApplied(SimNode node, Group group, long index, byte[] command) {
    if (group.equals(Group.CONTROL)) {
      ControlNode control = Objects.requireNonNull(node.findControl());
      if (control.isSealDelegated()) {
        delegatedSealNumbers.add(control.getEpoch().number());
      }
      onControlEpoch(node, control.getEpoch());
      return;
    }
    if (!group.isShard()) {
      onControlEpoch(node, Objects.requireNonNull(node.findControl()).getDeciderEpoch());
      return;
    }
    Epoch epoch = Objects.requireNonNull(node.findReplica(group.id())).state().getCommittedEpoch();
    if (epoch.number() > getShardEpoch(group).number()) {
      if (isRefusal(group, epoch)) {
        onControlEpoch(node, epoch);
      }
      requireCommitted(node, epoch);
      shardEpochs.put(group, epoch);
      Invariant.SINGLE_WRITABLE_SITE.require(
          !hasWritableShard(Site.A) || !hasWritableShard(Site.B),
          () ->
              "%s opens in epoch %d while the other site has an open shard"
                  .formatted(group, epoch.number()));
      announceActivations();
    }
  }

  /** Returns whether a source shard goes from the epoch before a delegated seal to its abort. */
  private boolean isRefusal(Group shard, Epoch epoch) {
    return delegatedSealNumbers.contains(epoch.number() - 1)
        && getShardEpoch(shard).number() == epoch.number() - 2
        && epoch.primarySite() == shard.site()
        && epoch.primarySince() < epoch.number();
  }

  private void onControlEpoch(SimNode node, Epoch epoch) {
    if (!epoch.promotions().containsAll(lastPromotion.promotions())) {
      // A surviving log may hold entries that the promotion has abandoned.
      return;
    }
    if (epoch.number() == Math.max(epochs.lastKey() + 1, lastPromotion.number())) {
      epochs.put(epoch.number(), epoch);
      commitListeners.forEach(listener -> listener.accept(epoch));
    }
    requireCommitted(node, epoch);
  }

  private void requireCommitted(Object source, Epoch epoch) {
    Invariant.UNIQUE_EPOCH.require(
        epoch.equals(epochs.get(epoch.number())),
        () ->
            source
                + " applies "
                + epoch.summarize()
                + ", which is not the control log's first of that number");
  }

  private boolean hasWritableShard(Site site) {
    return listShardEpochs(site)
        .anyMatch(epoch -> epoch.number() > 0 && epoch.primarySite() == site && !epoch.sealed());
  }

  private void announceActivations() {
    while (activeNumber < getLatest().number()) {
      Epoch next = epochs.higherEntry(activeNumber).getValue();
      Epoch required = next.number() < lastPromotion.number() ? lastPromotion : next;
      if (listShardEpochs(required.primarySite())
          .anyMatch(epoch -> epoch.number() < required.number())) {
        return;
      }
      activeNumber = next.number();
      activationListeners.forEach(listener -> listener.accept(next));
    }
  }

  private Stream<Epoch> listShardEpochs(Site site) {
    return IntStream.range(0, shardCount).mapToObj(shard -> getShardEpoch(new Group(site, shard)));
  }
}
