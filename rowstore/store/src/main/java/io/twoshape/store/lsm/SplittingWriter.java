package io.twoshape.store.lsm;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.plan.record.RecordSplitter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes the main parts of values to a run, and the companion parts to its companion. Their
 * sections end together, so each pair is a {@link SectionGroup}.
 */
final class SplittingWriter implements SectionAppender {
  private final RecordSplitter splitter;
  private final RunFileWriter main;
  private final RunFileWriter companion;
  private final ByteWriter mainPart = new ByteWriter();
  private final ByteWriter companionPart = new ByteWriter();
  private final ByteSlice part = new ByteSlice();
  private boolean hasWholeValue;

  /** {@code hasWholeValue} describes the entries that {@code companion} already has. */
  SplittingWriter(
      RecordSplitter splitter, RunFileWriter main, RunFileWriter companion, boolean hasWholeValue) {
    this.splitter = splitter;
    this.main = main;
    this.companion = companion;
    this.hasWholeValue = hasWholeValue;
  }

  @Override
  public void addEntry(ByteSlice key, @Nullable ByteSlice value) {
    if (value == null) {
      main.bufferEntry(key, null);
    } else {
      addParts(key, value);
    }
    if (main.isSectionFull() || companion.isSectionFull()) {
      finishSections();
    }
  }

  @Override
  public void appendGroup(SectionGroup group) {
    finishSections();
    main.appendSection(group.main());
    if (group.companion() != null) {
      companion.appendSection(group.companion());
    }
    hasWholeValue |= group.hasWholeValue();
  }

  @Override
  public List<Fragment> finishFragments() {
    finishSections();
    return Fragment.attachCompanion(
        main.finishFragments(), companion.finishFragments(), hasWholeValue);
  }

  @Override
  public void close() {
    main.close();
    companion.close();
  }

  private void finishSections() {
    main.finishSection(true);
    companion.finishSection(false);
  }

  private void addParts(ByteSlice key, ByteSlice value) {
    splitter.splitRecord(value, mainPart, companionPart);
    hasWholeValue |= mainPart.size() == 0;
    addPart(main, key, mainPart);
    if (companionPart.size() > 0) {
      addPart(companion, key, companionPart);
    }
  }

  private void addPart(RunFileWriter writer, ByteSlice key, ByteWriter content) {
    part.wrap(content.getBuffer(), 0, content.size());
    writer.bufferEntry(key, part);
  }
}
