package io.twoshape.store.storage;

import io.twoshape.core.codec.Since;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.record.RecordSplitter;
import org.jspecify.annotations.Nullable;

/**
 * A backfill or purge that was logged at {@code position} and has not reached every record on this
 * replica.
 *
 * @param keepsLoss whether it applies {@link io.twoshape.core.schema.RecordMapper#purgeKeepingLoss}
 */
record PendingRewrite(long position, Table table, @Since(4) boolean keepsLoss) {
  /** Returns the splitter for the generation that a backfill writes, or null for a purge. */
  @Nullable RecordSplitter createSplitter() {
    return table.getReadableShapes().size() > 1 ? RecordSplitter.forTable(table) : null;
  }

  /** Returns whether this rewrite leaves exactly the main parts of {@code splitter}. */
  boolean removesColumnGroupParts(@Nullable RecordSplitter splitter) {
    return table.isContracted() && !keepsLoss && RecordSplitter.forTable(table).equals(splitter);
  }
}
