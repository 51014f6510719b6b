package io.twoshape.lsm;

import io.twoshape.core.codec.ByteSlice;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides how one column group of one store is compressed. Training costs as much as encoding
 * several sections, so the store's writers share its result. A symbol table holds fragments of
 * values, so no other column group or store may use it: a purge would miss them.
 */
final class EncoderSource {
  private static final int SAMPLE_BYTES_MAX = 24 << 10;
  private static final int SAMPLED_VALUE_BYTES_MAX = 1 << 10;

  /** Follows values that change with the key or over time. */
  private static final int SECTIONS_PER_TRAINING = 256;

  /** A section below this fraction of a full one would save less than the size of its table. */
  private static final int SMALL_SECTION_DIVISOR = 32;

  /** A smaller saving is not worth the CPU time. */
  private static final int SAVING_DIVISOR = 8;

  private final int sectionBytes;
  private @Nullable SymbolEncoder encoder;
  private int trainedBytes;
  private int remainingSectionCount;

  EncoderSource(int sectionBytes) {
    this.sectionBytes = sectionBytes;
  }

  /**
   * Returns the encoder for a section, or null to store it uncompressed.
   *
   * @param values returns the section's value at an index below {@code valueCount}
   */
  synchronized @Nullable SymbolEncoder selectEncoder(
      IntFunction<ByteSlice> values, int valueCount, int valueBytes) {
    if (valueBytes <= sectionBytes / SMALL_SECTION_DIVISOR) {
      return null;
    }
    int sampleBytes = Math.min(valueBytes, SAMPLE_BYTES_MAX);
    if (--remainingSectionCount < 0 || sampleBytes > 2 * trainedBytes) {
      encoder = trainEncoder(drawSample(values, valueCount, valueBytes));
      trainedBytes = sampleBytes;
      remainingSectionCount = SECTIONS_PER_TRAINING;
    }
    return encoder;
  }

  /** Takes evenly spaced values, or pieces of large ones. */
  private static List<ByteSlice> drawSample(
      IntFunction<ByteSlice> values, int valueCount, int valueBytes) {
    List<ByteSlice> sample = new ArrayList<>();
    long passedBytes = 0;
    long sampledBytes = 0;
    for (int index = 0; index < valueCount; index++) {
      ByteSlice value = values.apply(index);
      for (int start = 0; start < value.getLength(); start += SAMPLED_VALUE_BYTES_MAX) {
        int length = Math.min(SAMPLED_VALUE_BYTES_MAX, value.getLength() - start);
        if (sampledBytes * valueBytes <= passedBytes * SAMPLE_BYTES_MAX) {
          sample.add(ByteSlice.of(value.getArray(), value.getOffset() + start, length));
          sampledBytes += length;
        }
        passedBytes += length;
      }
    }
    return sample;
  }

  private static @Nullable SymbolEncoder trainEncoder(List<ByteSlice> sample) {
    SymbolEncoder trained = SymbolTrainer.trainEncoder(sample);
    byte[] target = new byte[SymbolEncoder.computeTargetBytes(SAMPLED_VALUE_BYTES_MAX)];
    int sampleBytes = sample.stream().mapToInt(ByteSlice::getLength).sum();
    int encodedBytes = sample.stream().mapToInt(value -> trained.encodeValue(value, target)).sum();
    return encodedBytes < sampleBytes - sampleBytes / SAVING_DIVISOR ? trained : null;
  }
}
