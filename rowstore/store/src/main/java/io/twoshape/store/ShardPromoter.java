package io.twoshape.store;

import io.twoshape.core.driver.ShardCopy;
import io.twoshape.core.driver.ShardCopy.Preparation;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Promotions;
import io.twoshape.store.shard.LeaderLog;
import io.twoshape.store.shard.MedianClock;
import io.twoshape.store.shard.ShardContext;
import io.twoshape.store.state.PromotionState;
import io.twoshape.store.state.ShardCommand;
import io.twoshape.store.state.ShardState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A shard leader's part in a promotion: it prepares, opens or fences the shard. */
final class ShardPromoter {
  private static final Logger LOG = LoggerFactory.getLogger(ShardPromoter.class);

  private final ShardContext shard;
  private final LeaderLog log;
  private final MedianClock clock;

  ShardPromoter(ShardContext shard, LeaderLog log, MedianClock clock) {
    this.shard = shard;
    this.log = log;
    this.clock = clock;
  }

  /** Moves toward {@code requested}. The caller repeats it until {@link #describeCopy} shows it. */
  void setPreparation(int promotionId, Preparation requested) {
    PromotionState state = shard.state().getPromotion();
    boolean irrevocable = state.preparation() == Preparation.IRREVOCABLE;
    boolean later = promotionId > state.attemptId();
    boolean current = promotionId == state.attemptId() && state.isPrepared();
    boolean due =
        switch (requested) {
          case CANCELLABLE -> later;
          case IRREVOCABLE -> current && !irrevocable;
          case NONE -> (later || current) && !irrevocable;
        };
    if (due) {
      // An earlier attempt that is irrevocable may still commit.
      proposeCommand(
          new ShardCommand.SetPreparation(
              promotionId, irrevocable ? Preparation.IRREVOCABLE : requested));
    }
  }

  /** A restart must not make a detached copy promotable again. */
  void recordDetach() {
    Epoch latest = shard.epochs().getAnnouncedEpoch();
    Epoch committed = shard.state().getCommittedEpoch();
    if (committed.number() > 0
        && latest.number() > committed.number()
        && (!latest.replicating() || latest.copyId() != committed.copyId())
        && !shard.isPrimaryIn(latest)
        && !log.isPrimary()
        && !log.isSuspended()
        && !isDetached()) {
      proposeCommand(new ShardCommand.RecordDetach(latest.number()));
    }
  }

  private boolean isDetached() {
    return shard.state().getPromotion().detachEpoch() > shard.state().getCommittedEpoch().number();
  }

  /** Installs the promotion for which the shard is prepared, and records any other. */
  void followPromotions() {
    if (!shard.isFenced()) {
      return;
    }
    PromotionState state = shard.state().getPromotion();
    Epoch latest = shard.epochs().getAnnouncedEpoch();
    Promotions known = shard.epochs().getKnownPromotions();
    if (state.isPrepared() && latest.promotions().getLastId() == state.attemptId()) {
      proposeCommand(
          new ShardCommand.Promote(log.createInstallation(latest), clock.getTimeMillis()));
    } else if (!state.heard().containsAll(known)) {
      proposeCommand(new ShardCommand.Fence(known));
    }
  }

  ShardCopy describeCopy(long contactAgeMillis) {
    ShardState state = shard.state();
    boolean consistent =
        state.isReadable()
            && state.getStorage().getCopies().getConsistentPosition() <= state.getPosition();
    return new ShardCopy(
        shard.index(),
        shard.group().getTerm(),
        state.getCommittedEpoch().number(),
        state.getPosition(),
        state.getSharedPosition(),
        state.getPromotion().endPositions(),
        state.getTimelines().listKnownTimelines(),
        state.getPromotion().attemptId(),
        state.getPromotion().preparation(),
        isDetached(),
        log.isWritable() && shard.isConfirmed() && !shard.getEpochGap().hasMissedCutover(),
        consistent ? "" : "lacks the changes that were made during its site copy",
        state.getVerification().mismatch(),
        contactAgeMillis);
  }

  private void proposeCommand(ShardCommand.PromotionCommand command) {
    if (log.tryProposePromotionCommand(command)) {
      LOG.warn("shard {} {}", shard.index(), describeCommand(command));
    }
  }

  private static String describeCommand(ShardCommand.PromotionCommand command) {
    return switch (command) {
      case ShardCommand.SetPreparation step ->
          switch (step.preparation()) {
            case CANCELLABLE -> "stops for a promotion";
            case IRREVOCABLE -> "stops for a promotion that cannot be cancelled";
            case NONE -> "resumes, because its promotion was cancelled";
          };
      case ShardCommand.RecordDetach _ -> "holds a copy that is no longer kept current";
      case ShardCommand.RecordDivergence divergence ->
          "differs from its restored primary after position " + divergence.sharedPosition();
      case ShardCommand.Promote promote ->
          "is promoted in epoch " + promote.install().delta().number();
      case ShardCommand.Fence _ -> "is fenced by a promotion; it keeps its rows, and serves none";
    };
  }
}
