package io.twoshape.lsm;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.codec.ByteSlice;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

final class SymbolCodecTest {
  private static final List<String> WORDS =
      List.of("delivered", " Street, ", "ab", "abc", "\0", "\0".repeat(9), "\1", "\u00ff\u00f7");

  @Property(tries = 100, seed = "1", shrinking = ShrinkingMode.OFF)
  void anyValueDecodesWithATableOfOtherValues(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    SymbolEncoder encoder =
        SymbolTrainer.trainEncoder(
            Stream.generate(() -> drawValue(random)).limit(random.nextInt(60)).toList());
    SymbolTable table = new SymbolTable(ByteSlice.of(encoder.getSerializedTable()));

    for (int count = 0; count < 200; count++) {
      ByteSlice value = drawValue(random);
      byte[] encoded = new byte[SymbolEncoder.computeTargetBytes(value.getLength())];
      int size = encoder.encodeValue(value, encoded);
      byte[] decoded = new byte[value.getLength()];
      table.decodeValue(Arrays.copyOf(encoded, size), 0, size, decoded);
      assertThat(decoded).isEqualTo(value.toByteArray());
    }
  }

  /** Returns a part of an array, so that a symbol may match past the value's end. */
  private static ByteSlice drawValue(SplittableRandom random) {
    StringBuilder text = new StringBuilder();
    for (int count = random.nextInt(12); count > 0; count--) {
      byte[] noise = new byte[random.nextInt(random.nextInt(40) == 0 ? 4000 : 60)];
      random.nextBytes(noise);
      switch (random.nextInt(6)) {
        case 0 -> text.append(Base64.getEncoder().encodeToString(noise));
        case 1 -> random.ints(random.nextInt(20), 0, 256).forEach(text::appendCodePoint);
        default -> text.append(WORDS.get(random.nextInt(WORDS.size())));
      }
    }
    int start = Math.min(text.length(), random.nextInt(3));
    int end = Math.max(start, text.length() - random.nextInt(3));
    return ByteSlice.of(Entries.encodeText(text.toString()), start, end - start);
  }
}
