package io.twoshape.store.lsm;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.plan.record.RecordSplitter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes the main parts of values to a run, and the companion parts to its companion. */
final class SplittingWriter implements RunWriter {
  private final RecordSplitter splitter;
  private final RunWriter main;
  private final RunWriter companion;
  private final ByteWriter mainPart = new ByteWriter();
  private final ByteWriter companionPart = new ByteWriter();
  private final ByteSlice part = new ByteSlice();
  private boolean hasWholeValue;

  /** {@code hasWholeValue} describes the entries that {@code companion} already has. */
  SplittingWriter(
      RecordSplitter splitter, RunWriter main, RunWriter companion, boolean hasWholeValue) {
    this.splitter = splitter;
    this.main = main;
    this.companion = companion;
    this.hasWholeValue = hasWholeValue;
  }

  @Override
  public void addEntry(ByteSlice key, @Nullable ByteSlice value) {
    if (value == null) {
      main.addEntry(key, null);
      return;
    }
    splitter.splitRecord(value, mainPart, companionPart);
    hasWholeValue |= mainPart.size() == 0;
    addPart(main, key, mainPart);
    if (companionPart.size() > 0) {
      addPart(companion, key, companionPart);
    }
  }

  @Override
  public List<Fragment> finishFragments() {
    return Fragment.attachCompanion(
        main.finishFragments(), companion.finishFragments(), hasWholeValue);
  }

  @Override
  public void close() {
    main.close();
    companion.close();
  }

  private void addPart(RunWriter writer, ByteSlice key, ByteWriter content) {
    part.wrap(content.getBuffer(), 0, content.size());
    writer.addEntry(key, part);
  }
}
