package io.twoshape.store.storage;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.schema.RecordMapper;
import java.util.List;

/** Applies one logged rewrite to a record. */
record RecordRewriter(long position, CompiledPlan plan, boolean keepsLoss) {
  static RecordRewriter compile(PendingRewrite rewrite) {
    return new RecordRewriter(
        rewrite.position(), new CompiledPlan(rewrite.table()), rewrite.keepsLoss());
  }

  RecordMapper mapper() {
    return plan.getMapper();
  }

  /** As {@link RecordMapper#rewrite(ByteSlice, ByteSlice)}. Throws if translation fails. */
  boolean rewrite(ByteSlice record, ByteSlice result) {
    if (!keepsLoss) {
      return mapper().rewrite(record, result);
    }
    mapper().purgeKeepingLoss(record, result);
    return true;
  }

  /**
   * A later version was written under this epoch or a later one, which this mapper must not undo.
   */
  boolean covers(ByteSlice record) {
    return RecordMapper.readVersion(record) < position;
  }

  static ByteSlice applyAll(List<RecordRewriter> rewriters, ByteSlice record) {
    return rewriters.isEmpty() ? record : ByteSlice.of(applyAll(rewriters, record.toByteArray()));
  }

  /** Returns what {@code record} will be once {@code rewriters} have reached it. */
  static byte[] applyAll(List<RecordRewriter> rewriters, byte[] record) {
    byte[] current = record;
    for (RecordRewriter rewriter : rewriters) {
      try {
        ByteSlice input = ByteSlice.of(current);
        ByteSlice result = new ByteSlice();
        if (rewriter.covers(input) && rewriter.rewrite(input, result)) {
          current = result.toByteArray();
        }
      } catch (RefusalException _) {
        // The rewrite step keeps such a record too, and reports it.
      }
    }
    return current;
  }
}
