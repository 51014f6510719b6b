package io.twoshape.lsm;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Appends sections to one run file. */
final class RunFileWriter implements SectionAppender {
  /** The memory of a writer, which the next one reuses. */
  record Buffers(SectionBuilder builder, ByteWriter output) {}

  /**
   * Writes end at multiples of this many section sizes. The kernel then caches the file in large
   * folios, which makes writes and point reads cheaper.
   */
  private static final int SECTIONS_PER_WRITE = 4;

  private final RunFile file;
  private final List<Section> sections;
  private final int sectionBytes;
  private final long hashSeed;
  private final @Nullable EncoderSource encoders;
  private final Queue<Buffers> idleBuffers;
  private final SectionBuilder builder;
  private final ByteWriter output;

  /** Starts a fragment with {@code sections}, which {@code file} already holds. */
  RunFileWriter(
      RunFile file,
      List<Section> sections,
      int sectionBytes,
      long hashSeed,
      @Nullable EncoderSource encoders,
      Queue<Buffers> idleBuffers) {
    this.idleBuffers = idleBuffers;
    this.file = file;
    this.sections = new ArrayList<>(sections);
    this.sectionBytes = sectionBytes;
    this.hashSeed = hashSeed;
    this.encoders = encoders;
    Buffers buffers =
        Objects.requireNonNullElseGet(
            idleBuffers.poll(),
            () -> new Buffers(new SectionBuilder(sectionBytes), new ByteWriter()));
    builder = buffers.builder;
    output = buffers.output;
  }

  static IllegalArgumentException createOrderError(RunFile file) {
    return new IllegalArgumentException("key does not follow the last key of " + file.getName());
  }

  @Override
  public void addEntry(ByteSlice key, @Nullable ByteSlice value) {
    bufferEntry(key, value);
    if (isSectionFull()) {
      finishSection(false);
    }
  }

  @Override
  public void appendGroup(SectionGroup group) {
    if (group.columnGroup() != null) {
      throw new IllegalArgumentException("the group has a column group, but not " + file.getName());
    }
    appendSection(group.main());
  }

  @Override
  public List<Fragment> finishFragments() {
    finishSection(false);
    writeOutput(output.size());
    return sections.isEmpty() ? List.of() : List.of(new Fragment(file, sections));
  }

  @Override
  public void close() {
    file.references.release();
    builder.clear();
    output.clear();
    idleBuffers.offer(new Buffers(builder, output));
  }

  /** As {@link #addEntry}, but the caller must finish a full section. */
  void bufferEntry(ByteSlice key, @Nullable ByteSlice value) {
    EntryFormat.requireKeyLength(key.getLength());
    requireAscending(key);
    builder.addEntry(key, value);
  }

  boolean isSectionFull() {
    return builder.isFull();
  }

  /** Ends the section, unless it is empty. See {@link Section.Extent} for {@code aligned}. */
  void finishSection(boolean aligned) {
    if (!builder.isEmpty()) {
      writeSection(builder.finishSection(file.createSalt(), hashSeed, encoders, aligned));
    }
  }

  void appendSection(SectionContent content) {
    requireAscending(ByteSlice.of(content.readFirstKey()));
    finishSection(false);
    writeSection(content);
  }

  private void requireAscending(ByteSlice key) {
    if (builder.isEmpty()
        ? !sections.isEmpty() && key.compareUnsigned(sections.getLast().getExtent().lastKey()) <= 0
        : Keys.compare(key, builder.getLastKey()) <= 0) {
      throw createOrderError(file);
    }
  }

  private void writeSection(SectionContent content) {
    sections.add(
        file.addSection(content.extent().withPosition(file.getEndPosition() + output.size())));
    sections.getLast().cacheTrailer(content.readTrailer());
    ByteSlice bytes = content.bytes();
    output.writeRaw(bytes.getArray(), bytes.getOffset(), bytes.getLength());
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
  }
}
