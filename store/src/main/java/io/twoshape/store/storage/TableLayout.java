package io.twoshape.store.storage;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where one table's records are. A rewrite moves them, in key order, from one generation (a {@link
 * SortedStore}) to the next.
 *
 * @param nextGeneration holds the keys up to and including {@code cursor}; null unless a rewrite
 *     has started
 * @param rewrites oldest first; the records in {@code nextGeneration} have had the first applied
 * @param counts what the rewrite logged at {@code lastRewritePosition} has done
 */
record TableLayout(
    int tableId,
    String generation,
    @Nullable String nextGeneration,
    byte[] cursor,
    List<PendingRewrite> rewrites,
    long lastRewritePosition,
    RewriteCounts counts) {
  static final byte[] START = new byte[0];

  static TableLayout create(int tableId, String generation) {
    return new TableLayout(tableId, generation, null, START, List.of(), 0, RewriteCounts.ZERO);
  }

  List<String> listGenerations() {
    return nextGeneration == null ? List.of(generation) : List.of(generation, nextGeneration);
  }

  static List<String> listGenerations(List<TableLayout> layouts) {
    return layouts.stream().flatMap(layout -> layout.listGenerations().stream()).toList();
  }

  TableLayout addRewrite(PendingRewrite rewrite) {
    return new TableLayout(
        tableId,
        generation,
        nextGeneration,
        cursor,
        Stream.concat(rewrites.stream(), Stream.of(rewrite)).toList(),
        rewrite.position(),
        RewriteCounts.ZERO);
  }

  TableLayout moveCursor(String target, byte[] newCursor, RewriteCounts step) {
    return new TableLayout(
        tableId, generation, target, newCursor, rewrites, lastRewritePosition, addCounts(step));
  }

  TableLayout finishRewrite(String target, RewriteCounts step) {
    return new TableLayout(
        tableId,
        target,
        null,
        START,
        List.copyOf(rewrites.subList(1, rewrites.size())),
        lastRewritePosition,
        addCounts(step));
  }

  TableLayout renameGenerations(Supplier<String> newNames) {
    return new TableLayout(
        tableId,
        newNames.get(),
        nextGeneration == null ? null : newNames.get(),
        cursor,
        rewrites,
        lastRewritePosition,
        counts);
  }

  // The rows and failures of a superseded rewrite say nothing about the last one.
  private RewriteCounts addCounts(RewriteCounts step) {
    return rewrites.size() == 1 ? counts.add(step) : counts;
  }
}
