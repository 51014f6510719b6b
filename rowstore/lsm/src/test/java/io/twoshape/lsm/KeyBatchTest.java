package io.twoshape.lsm;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.codec.ByteSlice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class KeyBatchTest {
  @Test
  void ranksKeysLikeAStableSort() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 100; round++) {
      List<byte[]> keys = new ArrayList<>();
      KeyBatch batch = new KeyBatch();
      for (int count = random.nextInt(500); count > 0; count--) {
        // Mostly zeros, which equal the padding of a shorter key.
        byte[] key = new byte[random.nextInt(1, 18)];
        key[random.nextInt(key.length)] = (byte) random.nextInt(-1, 2);
        batch.addKey(ByteSlice.of(key), keys.size());
        keys.add(key);
      }

      batch.sortKeys();

      assertThat(IntStream.range(0, keys.size()).map(batch::getAddress).boxed().toList())
          .isEqualTo(
              IntStream.range(0, keys.size())
                  .boxed()
                  .sorted(Comparator.comparing(keys::get, Arrays::compareUnsigned))
                  .toList());
    }
  }
}
