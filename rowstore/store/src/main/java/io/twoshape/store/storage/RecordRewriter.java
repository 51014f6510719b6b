package io.twoshape.store.storage;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.schema.RecordMapper;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Applies one logged rewrite to a record. */
record RecordRewriter(long position, CompiledPlan plan) {
  static RecordRewriter compile(PendingRewrite rewrite) {
    return new RecordRewriter(rewrite.position(), new CompiledPlan(rewrite.table()));
  }

  RecordMapper mapper() {
    return plan.getMapper();
  }

  /** Returns the rewritten record, or null if it stays as it is. Throws if translation fails. */
  private byte @Nullable [] rewrite(byte[] record) {
    return covers(ByteSlice.of(record)) ? mapper().rewrite(record) : null;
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
        current = Objects.requireNonNullElse(rewriter.rewrite(current), current);
      } catch (RefusalException _) {
        // The rewrite step keeps such a record too, and reports it.
      }
    }
    return current;
  }
}
