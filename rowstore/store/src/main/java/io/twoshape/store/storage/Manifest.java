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
 * @param imports the copies that are being received, one of each kind at most
 * @param consistentPosition no row of a complete copy is from a later position
 * @param rowsDiscarded whether the checkpoint's rows have been deleted to make space for a snapshot
 * @param newestCopiedChange no row of a complete copy includes a later one; null if it is unknown
 */
record Manifest(
    List<TableLayout> tables,
    byte @Nullable [] metadata,
    Map<Long, List<TableLayout>> stagedCopies,
    @Since(2) Map<String, Long> checkpointIds,
    @Since(2) List<CopyProgress> imports,
    @Since(2) long consistentPosition,
    @Since(3) boolean rowsDiscarded,
    @Since(3) @Nullable ChangeId newestCopiedChange) {
  static final Manifest EMPTY =
      new Manifest(List.of(), null, Map.of(), Map.of(), List.of(), 0, false, null);

  /** Returns the layouts that the log may need, which excludes those of imports. */
  List<TableLayout> listLayouts() {
    return Stream.concat(tables.stream(), stagedCopies.values().stream().flatMap(List::stream))
        .toList();
  }

  List<String> listGenerations() {
    return TableLayout.listGenerations(
        Stream.concat(
                listLayouts().stream(), imports.stream().flatMap(copy -> copy.tables().stream()))
            .toList());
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
  Manifest withCheckpoint(
      long position, List<TableLayout> newTables, byte[] newMetadata, boolean discarded) {
    return new Manifest(
        newTables,
        newMetadata,
        new TreeMap<>(stagedCopies).tailMap(position, false),
        checkpointIds,
        imports,
        consistentPosition,
        discarded,
        newestCopiedChange);
  }

  Manifest withoutRows() {
    return new Manifest(
        List.of(),
        metadata,
        stagedCopies,
        checkpointIds,
        imports,
        consistentPosition,
        true,
        newestCopiedChange);
  }

  Manifest withStagedCopy(long position, List<TableLayout> copy, long keepThrough) {
    Map<Long, List<TableLayout>> copies = new TreeMap<>(stagedCopies);
    copies.keySet().removeIf(staged -> staged > keepThrough && staged < position);
    copies.put(position, copy);
    return new Manifest(
        tables,
        metadata,
        copies,
        checkpointIds,
        imports,
        consistentPosition,
        rowsDiscarded,
        newestCopiedChange);
  }

  Manifest withCheckpointIds(Map<String, Long> newCheckpointIds) {
    return new Manifest(
        tables,
        metadata,
        stagedCopies,
        newCheckpointIds,
        imports,
        consistentPosition,
        rowsDiscarded,
        newestCopiedChange);
  }

  Manifest withImport(CopyProgress progress) {
    boolean complete = progress.cursor().isAtEnd();
    return new Manifest(
        tables,
        metadata,
        stagedCopies,
        checkpointIds,
        Stream.concat(withoutImport(progress.kind()).imports.stream(), Stream.of(progress))
            .toList(),
        Math.max(consistentPosition, complete ? progress.consistentPosition() : 0),
        rowsDiscarded,
        ChangeId.selectLater(newestCopiedChange, complete ? progress.newestChange() : null));
  }

  Manifest withoutImport(CopyKind kind) {
    return new Manifest(
        tables,
        metadata,
        stagedCopies,
        checkpointIds,
        imports.stream().filter(copy -> copy.kind() != kind).toList(),
        consistentPosition,
        rowsDiscarded,
        newestCopiedChange);
  }
}
