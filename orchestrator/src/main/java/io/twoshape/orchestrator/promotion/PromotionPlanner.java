package io.twoshape.orchestrator.promotion;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.ShardCopy;
import io.twoshape.core.driver.SiteCopy;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Promotions;
import io.twoshape.core.epoch.SkippedEpochs;
import io.twoshape.core.epoch.Transition;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.orchestrator.api.CommandRefusedException;
import io.twoshape.orchestrator.promotion.PromotionPlan.Loss;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Decides from the survivors' reports whether a site can be promoted, and in which epoch. Methods
 * throw {@link CommandRefusedException}. The reasoning is in journal/promotion.md.
 */
public final class PromotionPlanner {
  private final Site survivor;
  private final SiteCopy copy;
  private final ControlCopy control;
  private final Promotions known;
  private final Epoch newestStored;
  private final Epoch newestKnown;

  /** Unlike {@link #newestKnown}, it may never have committed, so it proves no decision. */
  private final Epoch newestLogged;

  /** {@code copy} has every shard, and {@code controls} a majority of the site's control nodes. */
  public PromotionPlanner(Site survivor, SiteCopy copy, Collection<ControlCopy> controls) {
    this.survivor = survivor;
    this.copy = copy;
    control = Collections.max(controls, ControlCopy.ORDER);
    known =
        Stream.concat(copy.epochs().stream(), controls.stream().map(ControlCopy::loggedEpoch))
            .map(Epoch::promotions)
            .reduce(copy.promotions(), Promotions::addAll);
    // A control replica may be behind a purge, or hold an entry that never committed.
    newestStored = findNewest(copy.shards().stream().map(copy::getEpoch));
    newestKnown =
        findNewest(
            Stream.concat(
                    copy.epochs().stream(), controls.stream().map(ControlCopy::committedEpoch))
                .filter(this::isOfStoredHistory));
    newestLogged =
        findNewest(Stream.of(newestKnown, control.loggedEpoch()).filter(this::isOfStoredHistory));
  }

  /**
   * Plans a new promotion. Its id follows those of all earlier attempts, which may still commit.
   */
  public PromotionPlan planNewPromotion() {
    if (control.leading() && copy.shards().stream().allMatch(ShardCopy::serving)) {
      throw new CommandRefusedException(
          "site %s is the primary and accepts writes, so it needs no promotion".formatted(survivor)
              + (newestStored.replicating()
                  ? "; 'migrate detach' gives up site " + survivor.getOther()
                  : ""));
    }
    int id = known.addId(copy.getLastAttemptId()).computeNextId(survivor);
    if (id > Promotions.ID_MAX) {
      throw new CommandRefusedException(
          "the cluster has had its maximum of " + Promotions.ID_MAX / 2 + " promotions");
    }
    return createPlan(id);
  }

  /** Plans promotion {@code id}, for which every shard must be prepared. */
  public PromotionPlan planPreparedPromotion(int id) {
    if (!copy.shards().stream().allMatch(shard -> shard.isPreparedFor(id))
        || id <= known.getLastId()) {
      throw new CommandRefusedException(
          "another command has cancelled, replaced or committed this promotion");
    }
    return createPlan(id);
  }

  private PromotionPlan createPlan(int id) {
    requireUsableCopy();
    Epoch base = applyDecision(newestStored);
    // An earlier attempt of this site may have committed on a control node that is silent now.
    Promotions promotions = known.addId(id);
    for (int earlierId = id - 2; earlierId / 2 > known.getLastId() / 2; earlierId -= 2) {
      promotions = promotions.addId(earlierId);
    }
    return new PromotionPlan(
        base,
        newestLogged,
        base.promoteSite(promotions),
        copy.shards().stream()
            .map(shard -> new PromotionPlan.ShardLoss(shard, classifyLoss(shard, base)))
            .toList());
  }

  private boolean isOfStoredHistory(Epoch epoch) {
    return epoch.promotions().equals(newestStored.promotions());
  }

  /** A decision is a function of its seal, and every shard of either site can take it. */
  private Epoch applyDecision(Epoch epoch) {
    if (!epoch.sealed() || newestKnown.number() == epoch.number()) {
      return epoch;
    }
    if (newestKnown.primarySince() == epoch.number() + 1) {
      return epoch.handOver();
    }
    return newestKnown.primarySince() == epoch.primarySince()
        ? Transitions.applyTransition(epoch, new Transition.Abort())
        : epoch;
  }

  private void requireUsableCopy() {
    int lastCounter = newestStored.promotions().getLastId() / 2;
    if (known.ids().stream()
        .anyMatch(id -> Promotions.getSite(id) != survivor && id / 2 > lastCounter)) {
      throw createRefusal(
          "is known to differ: site %s was promoted after it, and has accepted later writes"
              .formatted(survivor.getOther()));
    }
    boolean standby = applyDecision(newestStored).primarySite() != survivor;
    if (standby && newestLogged.number() > 0 && !newestLogged.replicating()) {
      throw createRefusal("is detached: no site streams to it in epoch " + newestLogged.number());
    }
    if (standby
        && newestLogged.copyId() == newestStored.copyId()
        && copy.shards().stream().allMatch(ShardCopy::detached)) {
      throw createRefusal("is detached: its shards have recorded the end of their stream");
    }
    // The nodes delete their logs for a confirmed attempt, which has passed these checks.
    // A site that is restored from before its own promotion has deleted them on hearing of that.
    boolean wasPromoted =
        known.ids().stream()
            .anyMatch(id -> Promotions.getSite(id) == survivor && id / 2 > lastCounter);
    if (standby
        && !wasPromoted
        && control.loggedEpoch().number() == 0
        && copy.shards().get(0).preparation() != ShardCopy.Preparation.IRREVOCABLE) {
      throw new CommandRefusedException(
          "no running control node of site "
              + survivor
              + " has a copy of the log; start the others");
    }
    for (ShardCopy shard : copy.shards()) {
      findIncompleteReason(shard)
          .ifPresent(
              reason -> {
                throw createRefusal("is incomplete: shard " + shard.shard() + " " + reason);
              });
    }
    Optional<String> mismatch =
        Stream.concat(
                Stream.of(control.mismatch()), copy.shards().stream().map(ShardCopy::mismatch))
            .filter(text -> !text.isEmpty())
            .findFirst();
    if (standby && newestStored.phase().compareTo(Phase.BACKFILL) >= 0 && mismatch.isPresent()) {
      throw createRefusal("is known to differ: verification found a mismatch in " + mismatch.get());
    }
  }

  private Optional<String> findIncompleteReason(ShardCopy shard) {
    Epoch epoch = copy.getEpoch(shard);
    if (epoch.number() == 0) {
      return Optional.of("has not received its site copy");
    }
    if (!shard.incompleteReason().isEmpty()) {
      return Optional.of(shard.incompleteReason());
    }
    if ((shard.detached() || mayBeOfEarlierMove(epoch)) && !isPrimarySince(epoch, newestLogged)) {
      return Optional.of("holds the copy of an earlier move, at epoch " + epoch.number());
    }
    return SkippedEpochs.hasMissedContract(epoch, newestStored)
        ? Optional.of(
            "is at epoch %d, before the read flip of a migration that has contracted"
                .formatted(epoch.number()))
        : Optional.empty();
  }

  /** Earlier releases gave a move no id, but each began with an attempt. */
  private boolean mayBeOfEarlierMove(Epoch epoch) {
    return epoch.copyId() != newestLogged.copyId()
        || (epoch.copyId() == 0
            && epoch.promotions().equals(newestLogged.promotions())
            && newestLogged.tables().stream()
                .anyMatch(
                    table ->
                        table.migration() != null && table.migration().attempt() > epoch.number()));
  }

  private boolean isPrimarySince(Epoch epoch, Epoch later) {
    return epoch.primarySite() == survivor && epoch.primarySince() == later.primarySince();
  }

  private Loss classifyLoss(ShardCopy shard, Epoch base) {
    if (known.ids().stream()
        .anyMatch(
            id -> Promotions.getSite(id) != survivor && !base.promotions().ids().contains(id))) {
      return Loss.OTHER_PROMOTION;
    }
    Epoch epoch = copy.getEpoch(shard);
    boolean drained = epoch.sealed() && epoch.number() + 1 == newestKnown.primarySince();
    boolean owned =
        newestKnown.primarySite() == survivor && (drained || isPrimarySince(epoch, newestKnown));
    // The lost site opens only after every surviving shard has logged the seal.
    boolean allSealed =
        base.sealed() && copy.shards().stream().allMatch(other -> other.epoch() == base.number());
    if (owned && !allSealed) {
      return Loss.NONE;
    }
    return base.sealed() && epoch.number() == base.number() && newestKnown.number() == base.number()
        ? Loss.AFTER_SEAL
        : Loss.AFTER_POSITION;
  }

  private CommandRefusedException createRefusal(String reason) {
    return new CommandRefusedException("the copy at site " + survivor + " " + reason);
  }

  private static Epoch findNewest(Stream<Epoch> epochs) {
    return epochs.max(Comparator.comparingLong(Epoch::number)).orElseThrow();
  }
}
