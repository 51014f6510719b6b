package io.twoshape.core.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class ByteSliceTest {
  @Property(seed = "1", tries = 5000)
  void contentEqualsIgnoresOnlyTheBytesOutsideTheSlices(
      @ForAll @IntRange(max = 20) int length, @ForAll Random random) {
    byte[] first = new byte[length + random.nextInt(1, 24)];
    random.nextBytes(first);
    byte[] second = first.clone();
    second[random.nextInt(second.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    int offset = random.nextInt(first.length - length + 1);

    assertThat(
            ByteSlice.of(first, offset, length).contentEquals(ByteSlice.of(second, offset, length)))
        .isEqualTo(Arrays.equals(first, offset, offset + length, second, offset, offset + length));
  }
}
