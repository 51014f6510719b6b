package io.twoshape.store.storage;

import io.twoshape.core.codec.Since;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where one table's records are. A rewrite moves them, in key order, from one generation (a {@link
 * SortedStore}) to the next.
 *
 * @param nextGeneration holds the keys up to and including {@code cursor}; null unless a rewrite
 *     has started
 * @param rewrites oldest first; the records in {@code nextGeneration} have had those of the running
 *     pass applied
 * @param mergedCount the rewrites after the first that the running pass applies too
 * @param counts what the rewrite logged at {@code lastRewritePosition} has done
 */
record TableLayout(
    int tableId,
    String generation,
    @Nullable String nextGeneration,
    byte[] cursor,
    List<PendingRewrite> rewrites,
    long lastRewritePosition,
    RewriteCounts counts,
    @Since(2) int mergedCount) {
  static final byte[] START = new byte[0];

  static TableLayout create(int tableId, String generation) {
    return new TableLayout(tableId, generation, null, START, List.of(), 0, RewriteCounts.ZERO, 0);
  }

  List<String> listGenerations() {
    return nextGeneration == null ? List.of(generation) : List.of(generation, nextGeneration);
  }

  static List<String> listGenerations(List<TableLayout> layouts) {
    return layouts.stream().flatMap(layout -> layout.listGenerations().stream()).toList();
  }

  static TableLayout getLayout(List<TableLayout> layouts, int tableId) {
    return layouts.stream().filter(layout -> layout.tableId == tableId).findFirst().orElseThrow();
  }

  /** Returns how many rewrites the next step applies. A new pass takes all that are pending. */
  int countRewritesInPass() {
    return nextGeneration == null ? rewrites.size() : 1 + mergedCount;
  }

  TableLayout addRewrite(PendingRewrite rewrite) {
    return new TableLayout(
        tableId,
        generation,
        nextGeneration,
        cursor,
        Stream.concat(rewrites.stream(), Stream.of(rewrite)).toList(),
        rewrite.position(),
        RewriteCounts.ZERO,
        mergedCount);
  }

  TableLayout moveCursor(String target, byte[] newCursor, int rewriteCount, RewriteCounts step) {
    return new TableLayout(
        tableId,
        generation,
        target,
        newCursor,
        rewrites,
        lastRewritePosition,
        addCounts(rewriteCount, step),
        rewriteCount - 1);
  }

  TableLayout finishRewrite(String target, int rewriteCount, RewriteCounts step) {
    return new TableLayout(
        tableId,
        target,
        null,
        START,
        List.copyOf(rewrites.subList(rewriteCount, rewrites.size())),
        lastRewritePosition,
        addCounts(rewriteCount, step),
        0);
  }

  /**
   * Returns the layout of a copied table that has had every rewrite up to {@code rewritePosition}.
   */
  TableLayout withFinishedRewrite(long rewritePosition, RewriteCounts newCounts) {
    return new TableLayout(
        tableId, generation, null, START, List.of(), rewritePosition, newCounts, 0);
  }

  // The rows and failures of a superseded rewrite say nothing about the last one.
  private RewriteCounts addCounts(int rewriteCount, RewriteCounts step) {
    return rewrites.size() == rewriteCount ? counts.add(step) : counts;
  }
}
