package io.twoshape.store.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.codec.ByteSlice;
import io.twoshape.protocol.Result;
import io.twoshape.protocol.SessionId;
import io.twoshape.store.state.ShardChange;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class PendingRowsTest {
  private static final int TABLE_ID = 1;

  /** The first two have the same hash code. */
  private static final List<String> KEYS = List.of("Aa", "BB", "c", "d", "e", "f", "g");

  @Property(tries = 100, seed = "1")
  void findsTheNewestUncommittedChange(@ForAll long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    PendingRows rows = new PendingRows();
    Deque<ShardChange.Write> uncommitted = new ArrayDeque<>();
    for (int step = 0; step < 200; step++) {
      String key = KEYS.get(random.nextInt(KEYS.size()));
      int action = random.nextInt(3);
      if (action == 0) {
        uncommitted.add(createWrite(random));
        rows.addWrite(uncommitted.getLast());
      } else if (action == 1 && !uncommitted.isEmpty()) {
        rows.removeOldestWrite(uncommitted.removeFirst());
      } else {
        ShardChange.RowChange expected =
            uncommitted.reversed().stream()
                .flatMap(write -> write.rows().stream())
                .filter(row -> row.key().equals(key))
                .findFirst()
                .orElse(null);
        assertThat(rows.findRow(TABLE_ID, key)).isSameAs(expected);
        assertThat(rows.findRow(TABLE_ID + 1, key)).isNull();
      }
    }
  }

  private static ShardChange.Write createWrite(RandomGenerator random) {
    return new ShardChange.Write(
        new ShardChange.DeduplicationEntry(
            new SessionId(1, 1), 1, 1, 0, new Result.Written(1, 1, Site.A)),
        TABLE_ID,
        KEYS.stream()
            .filter(_ -> random.nextInt(3) == 0)
            .map(
                key ->
                    new ShardChange.RowChange(key, random.nextBoolean() ? null : new ByteSlice()))
            .toList(),
        0,
        0);
  }
}
