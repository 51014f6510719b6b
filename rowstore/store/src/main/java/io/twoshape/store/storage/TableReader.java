package io.twoshape.store.storage;

import io.twoshape.core.schema.RecordMapper;
import io.twoshape.lsm.SortedStore;
import io.twoshape.plan.record.RecordSplitter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds the records of a table in one layout. Any thread may use it while its generations are
 * retained. It sees at least the writes made before the table's layout changed.
 */
public final class TableReader {
  private final TableLayout layout;
  private final List<RecordRewriter> rewriters;
  private final Generation source;
  private final @Nullable Generation next;

  TableReader(TableLayout layout, List<RecordRewriter> rewriters, GenerationRegistry registry) {
    this.layout = layout;
    this.rewriters = rewriters;
    source = registry.get(layout.generation());
    next = layout.nextGeneration() == null ? null : registry.get(layout.nextGeneration());
  }

  /**
   * As {@link TableStorage#get}, but may leave out cells and rewrites that {@code mapper} does not
   * need to read {@code shape}.
   */
  public byte @Nullable [] getForRead(
      String key, RecordMapper mapper, String shape, boolean cachedOnly) {
    boolean rewriting =
        rewriters.size() != 1 || !mapper.ignoresRewriteBy(rewriters.getFirst().mapper());
    return findRecord(key, mapper.getTargetAttempt(shape), rewriting, cachedOnly);
  }

  /** Unless it is 0, {@code targetAttempt} says that only that attempt's target shape is needed. */
  byte @Nullable [] findRecord(
      String key, long targetAttempt, boolean rewriting, boolean cachedOnly) {
    byte[] keyBytes = key.getBytes(StandardCharsets.UTF_8);
    boolean moved = isMoved(keyBytes);
    SortedStore store = getStore(moved);
    RecordSplitter splitter = targetAttempt == 0 ? null : store.getSplitter();
    boolean mainPartOnly = splitter != null && splitter.attempt() == targetAttempt;
    byte[] record;
    if (cachedOnly) {
      record = store.getCached(keyBytes, mainPartOnly);
    } else {
      record = mainPartOnly ? store.getMainPart(keyBytes) : store.get(keyBytes);
    }
    return record == null || !rewriting || rewriters.isEmpty()
        ? record
        : RecordRewriter.applyAll(getRemainingRewriters(moved), record);
  }

  boolean isMoved(byte[] key) {
    return next != null && Arrays.compareUnsigned(key, layout.cursor()) <= 0;
  }

  SortedStore getStore(boolean moved) {
    return (moved ? Objects.requireNonNull(next) : source).getStore();
  }

  List<RecordRewriter> getRemainingRewriters(boolean moved) {
    return moved ? rewriters.subList(layout.countRewritesInPass(), rewriters.size()) : rewriters;
  }
}
