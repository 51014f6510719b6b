package io.twoshape.store.storage;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.codec.Codec;
import io.twoshape.core.codec.Codecs;
import io.twoshape.core.codec.Tag;
import io.twoshape.lsm.SectionBatch;
import io.twoshape.plan.record.RecordSplitter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A piece of a shard's copy. Tables follow in the order of their ids, and rows in key order. */
sealed interface CopyChunk {
  Codec<CopyChunk> CODEC = Codecs.derive(CopyChunk.class);

  /**
   * Describes the rows that follow, up to the next range.
   *
   * @param newestChange no row includes a later one
   * @param rewrites those that the rows have yet to get, oldest first
   * @param splitter that of the table after the rewrites
   * @param counts what the sender has done of the rewrite at {@code lastRewritePosition}
   */
  @Tag(1)
  record Range(
      int tableId,
      ChangeId newestChange,
      List<PendingRewrite> rewrites,
      @Nullable RecordSplitter splitter,
      long lastRewritePosition,
      RewriteCounts counts)
      implements CopyChunk {}

  /** A chunk of a {@link SortedStore.Export}. */
  @Tag(2)
  record Data(ByteSlice content) implements CopyChunk {}

  /** {@link Data} as a Zstandard frame, for the link between the sites. */
  @Tag(4)
  record CompressedData(int contentLength, ByteSlice frame) implements CopyChunk {}

  /** A batch whose newer entries, unless there are none, are a Zstandard frame. */
  @Tag(5)
  record Sections(int newerEntriesLength, SectionBatch batch) implements CopyChunk {}

  /** A row's current record, or null if the row is deleted. */
  record UpdatedRow(byte[] key, @Nullable ByteSlice record) {}

  /**
   * Rows of earlier ranges in key order, none from after {@code newestChange}. It ends the range.
   */
  @Tag(6)
  record Updates(int tableId, ChangeId newestChange, List<UpdatedRow> rows) implements CopyChunk {}

  /** Replaces the copy's base with a later one, which every row so far has reached. */
  @Tag(7)
  record Base(CopyBase base) implements CopyChunk {}
}
