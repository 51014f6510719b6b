package io.twoshape.storenode.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.client.ScanPage;
import io.twoshape.core.row.Row;
import io.twoshape.core.row.VersionedRow;
import io.twoshape.protocol.ShardMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowSamplerTest {
  private static final int SHARD_COUNT = 4;

  @Test
  void returnsAllOfASmallTable() {
    RowSampler.Sample sample = createSampler(50, Integer::toString).sampleRows(50);
    assertThat(sample.complete()).isTrue();
    assertThat(sample.rows()).hasSize(50);
  }

  @Test
  void spreadsTheSampleOverSequentialKeys() {
    RowSampler.Sample sample =
        createSampler(100_000, index -> "order-" + (1_000_000_000 + index)).sampleRows(1000);
    assertThat(sample.complete()).isFalse();
    Map<String, Long> countsByDecile =
        sample.rows().stream()
            .collect(
                Collectors.groupingBy(row -> row.key().substring(0, 12), Collectors.counting()));
    assertThat(countsByDecile.values()).hasSize(10).allMatch(count -> count > 80 && count < 125);
  }

  @Test
  void fillsTheSampleWhenTheTableIsBarelyLarger() {
    assertThat(createSampler(1001, Integer::toString).sampleRows(1000).rows())
        .hasSize(1000)
        .doesNotHaveDuplicates();
  }

  private static RowSampler createSampler(int rowCount, IntFunction<String> formatKey) {
    Map<Integer, TreeSet<String>> shards =
        IntStream.range(0, rowCount)
            .mapToObj(formatKey)
            .collect(
                Collectors.groupingBy(
                    key -> ShardMap.computeShard(key, SHARD_COUNT),
                    Collectors.toCollection(TreeSet::new)));
    return new RowSampler(
        SHARD_COUNT,
        (shard, afterKey, limit) -> {
          List<VersionedRow> rows =
              shards.get(shard).tailSet(afterKey, false).stream()
                  .limit(limit)
                  .map(key -> new VersionedRow(key, 1, Row.EMPTY))
                  .toList();
          return new ScanPage(rows, rows.size() < limit ? null : rows.getLast().key());
        });
  }
}
