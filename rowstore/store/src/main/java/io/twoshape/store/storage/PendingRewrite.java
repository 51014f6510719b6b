package io.twoshape.store.storage;

import io.twoshape.core.schema.Migration;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.record.RecordSplitter;
import org.jspecify.annotations.Nullable;

/**
 * A backfill or purge that was logged at {@code position} and has not reached every record on this
 * replica.
 */
record PendingRewrite(long position, Table table) {
  /** Returns the splitter for the generation that a backfill writes, or null for a purge. */
  @Nullable RecordSplitter createSplitter() {
    return table.getReadableShapes().size() > 1 ? RecordSplitter.forTable(table) : null;
  }

  /** Returns whether this rewrite leaves exactly the main parts of {@code splitter}. */
  boolean removesColumnGroupParts(@Nullable RecordSplitter splitter) {
    Migration migration = table.migration();
    return migration != null
        && migration.stage() == Migration.Stage.CONTRACTED
        && RecordSplitter.forTable(table).equals(splitter);
  }
}
