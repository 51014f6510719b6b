package io.twoshape.store.lsm;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.core.codec.Checksums;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Appends entries to one run file. */
final class RunFileWriter implements RunWriter {
  /** Bounds the index of a section of small entries, which a point read may have to load. */
  private static final int SECTION_ENTRY_COUNT_MAX = 2048;

  /**
   * Writes end at multiples of this many section sizes. The kernel then caches the file in large
   * folios, which makes writes and point reads cheaper.
   */
  private static final int SECTIONS_PER_WRITE = 4;

  private final RunFile file;
  private final List<Section> sections;
  private final int sectionBytes;
  private final long hashSeed;
  private final Queue<ByteWriter> idleBuffers;
  private final ByteWriter output;
  private final ByteSlice lastKey;
  private final long[] hashes;
  private final int[] offsets;
  private long sectionSalt;
  private int sectionStart;
  private int entryCount;
  private int tombstoneCount;

  /** Starts a fragment with {@code sections}, which {@code file} already holds. */
  RunFileWriter(
      RunFile file,
      List<Section> sections,
      int sectionBytes,
      long hashSeed,
      Queue<ByteWriter> idleBuffers) {
    this.idleBuffers = idleBuffers;
    this.file = file;
    this.sections = new ArrayList<>(sections);
    this.sectionBytes = sectionBytes;
    this.hashSeed = hashSeed;
    output = Objects.requireNonNullElseGet(idleBuffers.poll(), ByteWriter::new);
    lastKey =
        ByteSlice.of(sections.isEmpty() ? Keys.START : sections.getLast().getExtent().lastKey());
    hashes = new long[Math.min(SECTION_ENTRY_COUNT_MAX, sectionBytes)];
    offsets = new int[hashes.length];
    sectionSalt = file.createSalt();
  }

  static IllegalArgumentException createOrderError(RunFile file) {
    return new IllegalArgumentException("key does not follow the last key of " + file.getName());
  }

  @Override
  public void addEntry(ByteSlice key, @Nullable ByteSlice value) {
    EntryFormat.requireKeyLength(key.getLength());
    if (Keys.compare(lastKey, key) >= 0) {
      throw createOrderError(file);
    }
    int offset = output.size();
    writeEntry(key, value);
    lastKey.wrap(output.getBuffer(), offset + EntryFormat.HEADER_BYTES, key.getLength());
    hashes[entryCount] = Keys.computeHash(key, hashSeed);
    offsets[entryCount++] = offset - sectionStart;
    tombstoneCount += value == null ? 1 : 0;
    if (output.size() - sectionStart >= sectionBytes || entryCount == hashes.length) {
      finishSection();
    }
  }

  @Override
  public List<Fragment> finishFragments() {
    if (entryCount > 0) {
      finishSection();
    }
    writeOutput(output.size());
    return sections.isEmpty() ? List.of() : List.of(new Fragment(file, sections));
  }

  @Override
  public void close() {
    file.references.release();
    output.clear();
    idleBuffers.offer(output);
  }

  private void finishSection() {
    int dataBytes = output.size() - sectionStart;
    Section.Extent extent =
        new Section.Extent(
            file.getEndPosition() + sectionStart,
            dataBytes,
            entryCount,
            tombstoneCount,
            Checksums.computeCrc32c(output.getBuffer(), sectionStart, dataBytes),
            lastKey.toByteArray(),
            sectionSalt);
    int[] slots = SectionIndex.buildSlots(hashes, offsets, entryCount);
    writeEntry(new ByteSlice(), ByteSlice.of(SectionIndex.encodeSlots(slots)));
    sections.add(file.addSection(extent));
    sections.getLast().cacheIndex(slots);
    lastKey.wrap(extent.lastKey(), 0, extent.lastKey().length);
    entryCount = 0;
    tombstoneCount = 0;
    sectionSalt = file.createSalt();
    writeOutput(
        output.size()
            - Math.floorMod(
                file.getEndPosition() + output.size(), SECTIONS_PER_WRITE * sectionBytes));
  }

  /** Appends the first {@code length} buffered bytes to the file, if that is positive. */
  private void writeOutput(int length) {
    if (length > 0) {
      byte[] buffer = output.getBuffer();
      int remainingBytes = output.size() - length;
      file.append(buffer, length);
      output.clear();
      output.writeRaw(buffer, length, remainingBytes);
    }
    sectionStart = output.size();
  }

  private void writeEntry(ByteSlice key, @Nullable ByteSlice value) {
    EntryFormat.writeEntry(
        output, key, value, Section.computeEntrySalt(sectionSalt, output.size() - sectionStart));
  }
}
