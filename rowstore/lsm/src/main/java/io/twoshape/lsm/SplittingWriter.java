package io.twoshape.lsm;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.plan.record.RecordSplitter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes the main parts of values to a run, and the column group parts to its column group. Their
 * sections end together, so each pair is a {@link SectionGroup}.
 */
final class SplittingWriter implements SectionAppender {
  private final RecordSplitter splitter;
  private final RunFileWriter main;
  private final RunFileWriter columnGroup;
  private final ByteWriter mainPart = new ByteWriter();
  private final ByteWriter columnGroupPart = new ByteWriter();
  private final ByteSlice part = new ByteSlice();
  private boolean hasWholeValue;

  /** {@code hasWholeValue} describes the entries that {@code column group} already has. */
  SplittingWriter(
      RecordSplitter splitter,
      RunFileWriter main,
      RunFileWriter columnGroup,
      boolean hasWholeValue) {
    this.splitter = splitter;
    this.main = main;
    this.columnGroup = columnGroup;
    this.hasWholeValue = hasWholeValue;
  }

  @Override
  public void addEntry(ByteSlice key, @Nullable ByteSlice value) {
    if (value == null) {
      main.bufferEntry(key, null);
    } else {
      addParts(key, value);
    }
    if (main.isSectionFull() || columnGroup.isSectionFull()) {
      finishSections();
    }
  }

  @Override
  public void appendGroup(SectionGroup group) {
    finishSections();
    main.appendSection(group.main());
    if (group.columnGroup() != null) {
      columnGroup.appendSection(group.columnGroup());
    }
    hasWholeValue |= group.hasWholeValue();
  }

  @Override
  public List<Fragment> finishFragments() {
    finishSections();
    return Fragment.attachColumnGroup(
        main.finishFragments(), columnGroup.finishFragments(), hasWholeValue);
  }

  @Override
  public void close() {
    main.close();
    columnGroup.close();
  }

  private void finishSections() {
    main.finishSection(true);
    columnGroup.finishSection(false);
  }

  private void addParts(ByteSlice key, ByteSlice value) {
    splitter.splitRecord(value, mainPart, columnGroupPart);
    hasWholeValue |= mainPart.size() == 0;
    addPart(main, key, mainPart);
    if (columnGroupPart.size() > 0) {
      addPart(columnGroup, key, columnGroupPart);
    }
  }

  private void addPart(RunFileWriter writer, ByteSlice key, ByteWriter content) {
    part.wrap(content.getBuffer(), 0, content.size());
    writer.bufferEntry(key, part);
  }
}
