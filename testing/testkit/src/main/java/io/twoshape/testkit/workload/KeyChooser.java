package io.twoshape.testkit.workload;

import io.twoshape.testkit.scenario.LoadProfile;
import io.twoshape.testkit.scenario.LoadProfile.KeyDistribution;
import java.util.EnumMap;
import java.util.List;
import java.util.random.RandomGenerator;
import org.apache.commons.rng.sampling.DiscreteProbabilityCollectionSampler;
import org.apache.commons.rng.sampling.ObjectSampler;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;

/** Draws keys from a weighted mix of distributions. It is not thread-safe. */
final class KeyChooser {
  // A prime above any row count: multiplying by it permutes the indexes, which scatters hot rows.
  private static final long RANK_MULTIPLIER = 2_654_435_761L;
  private static final int HOT_SHARD = 0;
  private static final int HOT_SHARD_KEY_COUNT_MAX = 10_000;

  private final KeySpace keys;
  private final RandomGenerator random;
  private final LoadProfile.HotSet hotSet;
  private final ObjectSampler<KeyDistribution> distributions;
  private final DiscreteSampler zipfRanks;
  private final List<String> hotShardKeys;

  KeyChooser(LoadProfile profile, KeySpace keys, int shardCount, RandomGenerator random) {
    this.keys = keys;
    this.random = random;
    hotSet = profile.hotSet();
    distributions =
        new DiscreteProbabilityCollectionSampler<>(
            random::nextLong, new EnumMap<>(profile.keyWeights()));
    zipfRanks =
        RejectionInversionZipfSampler.of(
            random::nextLong, keys.getLoadedCount(), profile.zipfExponent());
    hotShardKeys =
        profile.keyWeights().containsKey(KeyDistribution.HOT_SHARD)
            ? keys.streamKeysOfShard(HOT_SHARD, shardCount).limit(HOT_SHARD_KEY_COUNT_MAX).toList()
            : List.of();
  }

  String chooseKey(long elapsedMicros) {
    return switch (distributions.sample()) {
      case UNIFORM -> chooseUniformKey();
      case ZIPF -> formatRank(zipfRanks.sample());
      case LATEST -> keys.formatRowKey(keys.estimateRowCount() - zipfRanks.sample());
      case HOT_SET ->
          formatRank(
              elapsedMicros / 1000 / hotSet.moveInterval().toMillis() * hotSet.keyCount()
                  + random.nextInt(hotSet.keyCount()));
      case HOT_SHARD ->
          hotShardKeys.isEmpty()
              ? formatRank(0)
              : hotShardKeys.get(random.nextInt(hotShardKeys.size()));
    };
  }

  String chooseUniformKey() {
    return keys.formatRowKey(random.nextLong(keys.estimateRowCount()));
  }

  private String formatRank(long rank) {
    return keys.formatRowKey(
        rank % keys.getLoadedCount() * RANK_MULTIPLIER % keys.getLoadedCount());
  }
}
