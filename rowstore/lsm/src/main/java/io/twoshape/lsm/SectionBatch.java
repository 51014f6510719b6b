package io.twoshape.lsm;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.plan.record.RecordSplitter;
import org.jspecify.annotations.Nullable;

/**
 * A store's keys after {@code afterKey} and up to {@code lastKey}, as its files hold them. Only a
 * {@link SortedStore} interprets the two slices.
 *
 * @param splitter the one that has divided the sections' values
 * @param sections the unchanged blocks of the oldest run
 * @param newerEntries the writes and deletes that the sections lack, uncompressed
 */
public record SectionBatch(
    byte[] afterKey,
    byte[] lastKey,
    @Nullable RecordSplitter splitter,
    ByteSlice sections,
    ByteSlice newerEntries) {
  public SectionBatch withNewerEntries(ByteSlice replacement) {
    return new SectionBatch(afterKey, lastKey, splitter, sections, replacement);
  }
}
