package io.twoshape.store.storage;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.row.RefusalException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies consecutive rewrites to records, and counts what the last one does. */
final class RewritePass {
  private final List<RecordRewriter> supersededRewriters;
  private final RecordRewriter rewriter;
  private final ByteSlice rewritten = new ByteSlice();
  private @Nullable PatchReader patchReader;
  private @Nullable PatchWriter patchWriter;
  private long scannedCount;
  private long coveredCount;
  private long rewrittenCount;
  private String failure = "";

  RewritePass(List<RecordRewriter> rewriters) {
    supersededRewriters = rewriters.subList(0, rewriters.size() - 1);
    rewriter = rewriters.getLast();
  }

  /** Shares the translations of the last rewrite with other replicas. */
  void usePatches(StepPatches patches) {
    if (patches.received().isEmpty()) {
      patchWriter = new PatchWriter(rewriter.position(), patches.onCreated());
    } else {
      patchReader =
          new PatchReader(
              patches.received().stream()
                  .filter(patch -> patch.rewritePosition() == rewriter.position())
                  .toList());
    }
  }

  void finishPatch(byte[] lastKey, RewritePatch.Boundary boundary) {
    if (patchWriter != null) {
      patchWriter.finishPatch(lastKey, boundary);
    }
  }

  /** Returns a slice that is valid until this thread next uses a mapper. */
  ByteSlice rewriteRecord(ByteSlice key, ByteSlice stored) {
    scannedCount++;
    if (!rewriter.covers(stored)) {
      return stored;
    }
    coveredCount++;
    ByteSlice record = RecordRewriter.applyAll(supersededRewriters, stored);
    try {
      if ((patchReader != null && patchReader.tryRewrite(key, record, rewritten))
          || translateRecord(key, record)) {
        rewrittenCount++;
        return rewritten;
      }
    } catch (RefusalException e) {
      if (failure.isEmpty()) {
        failure = "row " + key.decodeUtf8() + ": " + e.getMessage();
      }
    }
    return record;
  }

  int getRewriteCount() {
    return supersededRewriters.size() + 1;
  }

  /** Returns how many of the records were older than the last rewrite. */
  long getCoveredCount() {
    return coveredCount;
  }

  RewriteCounts getCounts(long lostRaceCount) {
    return new RewriteCounts(scannedCount, rewrittenCount, lostRaceCount, failure);
  }

  private boolean translateRecord(ByteSlice key, ByteSlice record) {
    boolean changed = rewriter.rewrite(record, rewritten);
    if (changed && patchWriter != null) {
      patchWriter.addRecord(key, record, rewritten);
    }
    return changed;
  }
}
