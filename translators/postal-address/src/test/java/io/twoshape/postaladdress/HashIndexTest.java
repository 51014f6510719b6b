package io.twoshape.postaladdress;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class HashIndexTest {
  @Property(seed = "1")
  void findsExactlyTheIndexedHashes(@ForAll @IntRange(max = 700) int count, @ForAll long seed) {
    long[] hashes = new SplittableRandom(seed).longs(count + 100).toArray();
    HashIndex index = HashIndex.create(Arrays.copyOf(hashes, count));

    assertThat(Arrays.stream(hashes).mapToInt(index::findEntry).toArray())
        .isEqualTo(IntStream.range(0, hashes.length).map(i -> i < count ? i + 1 : 0).toArray());
  }
}
