package io.twoshape.store.storage;

import io.twoshape.core.codec.Since;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The durable description of a shard replica's storage.
 *
 * @param metadata the owner's state at the checkpoint; null before the first
 * @param stagedCopies received site copies, by their position
 * @param checkpointIds the {@link SortedStore#checkpoint} that each generation must continue
 */
record Manifest(
    List<TableLayout> tables,
    byte @Nullable [] metadata,
    Map<Long, List<TableLayout>> stagedCopies,
    @Since(2) Map<String, Long> checkpointIds) {
  static final Manifest EMPTY = new Manifest(List.of(), null, Map.of(), Map.of());

  List<TableLayout> listLayouts() {
    return Stream.concat(tables.stream(), stagedCopies.values().stream().flatMap(List::stream))
        .toList();
  }

  List<String> listGenerations() {
    return TableLayout.listGenerations(listLayouts());
  }

  /** Returns whether a restart from this manifest would repeat no rewrite of {@code layout}. */
  boolean hasFinishedRewrites(TableLayout layout) {
    return layout.lastRewritePosition() == 0
        || tables.stream()
            .anyMatch(
                table ->
                    table.lastRewritePosition() == layout.lastRewritePosition()
                        && table.rewrites().isEmpty());
  }

  /**
   * Records a checkpoint at {@code position}, after which no copy up to that position can be
   * needed.
   */
  Manifest withCheckpoint(long position, List<TableLayout> newTables, byte[] newMetadata) {
    return new Manifest(
        newTables,
        newMetadata,
        new TreeMap<>(stagedCopies).tailMap(position, false),
        checkpointIds);
  }

  Manifest withStagedCopy(long position, List<TableLayout> copy, long keepThrough) {
    Map<Long, List<TableLayout>> copies = new TreeMap<>(stagedCopies);
    copies.keySet().removeIf(staged -> staged > keepThrough && staged < position);
    copies.put(position, copy);
    return new Manifest(tables, metadata, copies, checkpointIds);
  }

  Manifest withCheckpointIds(Map<String, Long> newCheckpointIds) {
    return new Manifest(tables, metadata, stagedCopies, newCheckpointIds);
  }
}
