package io.twoshape.lsm;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.core.codec.Checksums;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Collects the entries of one section at a time. It encodes them at the end, when the last key and
 * a sample of the values are known.
 */
final class SectionBuilder {
  /** Bounds the index of a section of small entries, which a point read may have to load. */
  private static final int ENTRY_COUNT_MAX = 2048;

  private final int sectionBytes;
  private final ByteWriter keys = new ByteWriter();
  private final ByteWriter values = new ByteWriter();
  private final ByteWriter output = new ByteWriter();
  private final int[] keyOffsets;
  private final int[] valueOffsets;
  private final boolean[] tombstones;
  private final long[] hashes;
  private final int[] entryOffsets;
  private byte[] compressed = new byte[0];
  private int entryCount;
  private int tombstoneCount;
  private int entryBytes;

  SectionBuilder(int sectionBytes) {
    this.sectionBytes = sectionBytes;
    int capacity = Math.min(ENTRY_COUNT_MAX, sectionBytes);
    keyOffsets = new int[capacity + 1];
    valueOffsets = new int[capacity + 1];
    tombstones = new boolean[capacity];
    hashes = new long[capacity];
    entryOffsets = new int[capacity];
  }

  /** Copies an entry, which is a tombstone if {@code value} is null. It must not be full. */
  void addEntry(ByteSlice key, @Nullable ByteSlice value) {
    keys.writeRaw(key.getArray(), key.getOffset(), key.getLength());
    if (value == null) {
      tombstoneCount++;
    } else {
      values.writeRaw(value.getArray(), value.getOffset(), value.getLength());
    }
    tombstones[entryCount++] = value == null;
    keyOffsets[entryCount] = keys.size();
    valueOffsets[entryCount] = values.size();
    entryBytes += EntryFormat.computeEntryBytes(key, value);
  }

  boolean isEmpty() {
    return entryCount == 0;
  }

  boolean isFull() {
    return entryBytes >= sectionBytes || entryCount == hashes.length;
  }

  ByteSlice getLastKey() {
    return getKey(entryCount - 1);
  }

  /** Encodes the entries and removes them. The result is valid until the next call. */
  SectionContent finishSection(
      long salt, long hashSeed, @Nullable EncoderSource encoders, boolean aligned) {
    SymbolEncoder encoder =
        encoders == null ? null : encoders.selectEncoder(this::getValue, entryCount, values.size());
    byte[] lastKey = getLastKey().toByteArray();
    output.clear();
    for (int index = 0; index < entryCount; index++) {
      hashes[index] = Keys.computeHash(getKey(index), hashSeed);
      entryOffsets[index] = output.size();
      writeEntry(index, lastKey, encoder, salt);
    }
    int dataBytes = output.size();
    ByteSlice trailer =
        SectionTrailer.encode(
            SectionIndex.buildSlots(hashes, entryOffsets, entryCount),
            encoder == null ? new byte[0] : encoder.getSerializedTable());
    EntryFormat.writeEntry(
        output,
        0,
        new ByteSlice(),
        trailer.getLength(),
        trailer,
        EntryFormat.computeSalt(salt, dataBytes));
    Section.Extent extent =
        new Section.Extent(
            0,
            dataBytes,
            entryCount,
            tombstoneCount,
            Checksums.computeCrc32c(output.getBuffer(), 0, dataBytes),
            lastKey,
            salt,
            hashSeed,
            output.size() - dataBytes,
            entryBytes,
            aligned);
    clear();
    return new SectionContent(extent, ByteSlice.of(output.getBuffer(), 0, output.size()));
  }

  void clear() {
    keys.clear();
    values.clear();
    entryCount = 0;
    tombstoneCount = 0;
    entryBytes = 0;
  }

  private void writeEntry(int index, byte[] lastKey, @Nullable SymbolEncoder encoder, long salt) {
    int keyStart = keyOffsets[index];
    int keyEnd = keyOffsets[index + 1];
    int mismatchIndex =
        Arrays.mismatch(keys.getBuffer(), keyStart, keyEnd, lastKey, 0, lastKey.length);
    int prefixLength = mismatchIndex < 0 ? lastKey.length : mismatchIndex;
    ByteSlice value = getValue(index);
    int valueLength = tombstones[index] ? -1 : value.getLength();
    if (encoder != null) {
      compressIfSmaller(value, encoder);
    }
    EntryFormat.writeEntry(
        output,
        prefixLength,
        ByteSlice.of(keys.getBuffer(), keyStart + prefixLength, keyEnd - keyStart - prefixLength),
        valueLength,
        value,
        EntryFormat.computeSalt(salt, output.size()));
  }

  private void compressIfSmaller(ByteSlice value, SymbolEncoder encoder) {
    int targetBytes = SymbolEncoder.computeTargetBytes(value.getLength());
    if (compressed.length < targetBytes) {
      compressed = new byte[targetBytes];
    }
    int length = encoder.encodeValue(value, compressed);
    if (length < value.getLength()) {
      value.wrap(compressed, 0, length);
    }
  }

  private ByteSlice getKey(int index) {
    return sliceElement(keys, keyOffsets, index);
  }

  private ByteSlice getValue(int index) {
    return sliceElement(values, valueOffsets, index);
  }

  private static ByteSlice sliceElement(ByteWriter elements, int[] offsets, int index) {
    return ByteSlice.of(elements.getBuffer(), offsets[index], offsets[index + 1] - offsets[index]);
  }
}
