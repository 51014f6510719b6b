package io.twoshape.testkit.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.protocol.ShardMap;
import io.twoshape.testkit.scenario.LoadProfile;
import io.twoshape.testkit.scenario.LoadProfile.KeyDistribution;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KeyChooserTest {
  private static final int ROW_COUNT = 10_000;
  private static final int SAMPLE_COUNT = 20_000;
  private static final int SHARD_COUNT = 8;

  private final KeySpace keys = new KeySpace(1, ROW_COUNT, GeneratorShare.WHOLE);

  @Test
  void zipfSendsATenthOfTheRequestsToTheHottestKey() {
    assertThat(Collections.max(countKeys(KeyDistribution.ZIPF, 0).values()))
        .isBetween(1800L, 2150L);
  }

  @Test
  void latestFavorsTheNewestInsert() {
    String newestKey = keys.allocateKey();

    assertThat(
            Collections.max(
                    countKeys(KeyDistribution.LATEST, 0).entrySet(), Map.Entry.comparingByValue())
                .getKey())
        .isEqualTo(newestKey);
  }

  @Test
  void hotSetMovesToOtherKeys() {
    assertThat(countKeys(KeyDistribution.HOT_SET, 0).keySet())
        .hasSize(50)
        .doesNotContainAnyElementsOf(countKeys(KeyDistribution.HOT_SET, 1_000_000).keySet());
  }

  @Test
  void hotShardKeysShareOneShard() {
    assertThat(countKeys(KeyDistribution.HOT_SHARD, 0).keySet())
        .hasSizeGreaterThan(1000)
        .allMatch(key -> ShardMap.computeShard(key, SHARD_COUNT) == 0);
  }

  @Test
  void generatorsInsertDistinctKeys() {
    assertThat(
            Stream.of("1/3", "2/3", "3/3")
                .map(text -> new KeySpace(1, ROW_COUNT, GeneratorShare.parse(text)))
                .flatMap(space -> Stream.generate(space::allocateKey).limit(10)))
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(ROW_COUNT, ROW_COUNT + 30).mapToObj(keys::formatRowKey).toList());
  }

  private Map<String, Long> countKeys(KeyDistribution distribution, long elapsedMicros) {
    LoadProfile profile =
        new LoadProfile(
            1,
            1,
            Map.of(distribution, 1.0),
            Map.of(),
            0.99,
            new LoadProfile.HotSet(50, Duration.ofSeconds(1)),
            LoadProfile.Burst.NONE);
    KeyChooser chooser = new KeyChooser(profile, keys, SHARD_COUNT, new SplittableRandom(1));
    return Stream.generate(() -> chooser.chooseKey(elapsedMicros))
        .limit(SAMPLE_COUNT)
        .collect(Collectors.groupingBy(key -> key, Collectors.counting()));
  }
}
