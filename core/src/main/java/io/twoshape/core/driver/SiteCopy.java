package io.twoshape.core.driver;

import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Promotions;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What a site, or a part of it, holds of the database.
 *
 * @param shards in ascending order, without those that did not answer
 * @param epochs the epochs of {@code shards}, and the newest ones that their nodes have heard of
 * @param promotions the committed promotions that the site has heard of
 */
public record SiteCopy(List<ShardCopy> shards, List<Epoch> epochs, Promotions promotions) {
  public static final SiteCopy EMPTY = new SiteCopy(List.of(), List.of(), Promotions.NONE);

  /** Combines two reports. Of one shard it keeps the later term, or else that of {@code later}. */
  public SiteCopy merge(SiteCopy later) {
    Map<Integer, ShardCopy> merged = new TreeMap<>();
    Stream.concat(shards.stream(), later.shards.stream())
        .forEach(
            copy ->
                merged.merge(
                    copy.shard(), copy, (kept, next) -> kept.term() > next.term() ? kept : next));
    Map<Long, Epoch> epochsByNumber = new TreeMap<>();
    Stream.concat(epochs.stream(), later.epochs.stream())
        .forEach(epoch -> epochsByNumber.put(epoch.number(), epoch));
    return new SiteCopy(
        List.copyOf(merged.values()),
        List.copyOf(epochsByNumber.values()),
        promotions.addAll(later.promotions));
  }

  public Epoch getEpoch(ShardCopy copy) {
    return epochs.stream().filter(epoch -> epoch.number() == copy.epoch()).findAny().orElseThrow();
  }

  public long countPreparedShards() {
    return shards.stream().filter(copy -> copy.preparation() != ShardCopy.Preparation.NONE).count();
  }

  public int getLastAttemptId() {
    return shards.stream().mapToInt(ShardCopy::attemptId).max().orElse(Promotions.NO_ID);
  }

  /**
   * Returns whether the last attempt, or an earlier one, may have committed for a prepared shard.
   */
  public boolean isPreparationIrrevocable() {
    return shards.get(0).preparation() == ShardCopy.Preparation.IRREVOCABLE
        || getEpoch(shards.get(0)).promotions().getLastId() >= getLastAttemptId()
        || shards.stream().map(copy -> getEpoch(copy).promotions()).distinct().count() > 1;
  }
}
