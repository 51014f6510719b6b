package io.twoshape.simulator.invariant;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.simulator.cluster.Group;
import io.twoshape.simulator.cluster.ReplicaObserver;
import io.twoshape.simulator.cluster.SimNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Follows the epochs that the control log and each shard have committed. */
public final class EpochInvariants implements ReplicaObserver {
  private final int shardCount;
  private final List<Epoch> epochs = new ArrayList<>(List.of(Epoch.INITIAL));
  private final Map<Group, Epoch> shardEpochs = new HashMap<>();
  private final List<Consumer<Epoch>> commitListeners = new ArrayList<>();
  private final List<Consumer<Epoch>> activationListeners = new ArrayList<>();
  private long activeNumber;

  public EpochInvariants(int shardCount) {
    this.shardCount = shardCount;
  }

  /** Returns the newest epoch in the control log. */
  public Epoch getLatest() {
    return epochs.getLast();
  }

  public Epoch getEpoch(long number) {
    return epochs.get(Math.toIntExact(number));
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
      onControlEpoch(node, Objects.requireNonNull(node.findControl()).getEpoch());
      return;
    }
    Epoch epoch = Objects.requireNonNull(node.findReplica(group.id())).state().getCommittedEpoch();
    if (epoch.number() > getShardEpoch(group).number()) {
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

  private void onControlEpoch(SimNode node, Epoch epoch) {
    if (epoch.number() == epochs.size()) {
      epochs.add(epoch);
      commitListeners.forEach(listener -> listener.accept(epoch));
    }
    requireCommitted(node, epoch);
  }

  private void requireCommitted(SimNode node, Epoch epoch) {
    Invariant.UNIQUE_EPOCH.require(
        epoch.number() < epochs.size() && getEpoch(epoch.number()).equals(epoch),
        () ->
            node
                + " applies "
                + epoch.summarize()
                + ", which is not the control log's first of that number");
  }

  private boolean hasWritableShard(Site site) {
    return listShardEpochs(site).anyMatch(epoch -> epoch.primarySite() == site && !epoch.sealed());
  }

  private void announceActivations() {
    while (activeNumber < getLatest().number()) {
      Epoch next = getEpoch(activeNumber + 1);
      if (listShardEpochs(next.primarySite()).anyMatch(epoch -> epoch.number() < next.number())) {
        return;
      }
      activeNumber++;
      activationListeners.forEach(listener -> listener.accept(next));
    }
  }

  private Stream<Epoch> listShardEpochs(Site site) {
    return IntStream.range(0, shardCount).mapToObj(shard -> getShardEpoch(new Group(site, shard)));
  }
}
