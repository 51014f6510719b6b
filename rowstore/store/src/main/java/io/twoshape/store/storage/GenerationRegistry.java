package io.twoshape.store.storage;

import io.twoshape.core.runtime.EventLoop;
import io.twoshape.lsm.SortedStore;
import io.twoshape.lsm.SortedStores;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Counts the references to one shard's generations, and deletes a generation when the last is
 * released.
 */
final class GenerationRegistry {
  private final String namePrefix;
  private final SortedStores stores;
  private final EventLoop loop;
  private final Map<String, Generation> generations = new HashMap<>();
  private final Map<String, Integer> referenceCounts = new HashMap<>();
  private Runnable onEmpty = () -> {};

  GenerationRegistry(int shard, SortedStores stores, EventLoop loop) {
    this.namePrefix = formatNamePrefix(shard);
    this.stores = stores;
    this.loop = loop;
  }

  static String formatNamePrefix(int shard) {
    return "shard-" + shard + "-";
  }

  String createName() {
    return namePrefix + HexFormat.of().toHexDigits(loop.getRandom().nextLong());
  }

  /** Returns a retained generation. */
  Generation get(String name) {
    return Objects.requireNonNull(generations.get(name));
  }

  /** Returns the number of generations whose files may still be on disk. */
  int getGenerationCount() {
    return generations.size();
  }

  /** Returns whether a recycled file still has records of a deleted generation. */
  boolean hasDeletedData() {
    return stores.hasDeletedData(namePrefix);
  }

  List<Generation> retain(List<String> names) {
    List<Generation> retained = new ArrayList<>();
    for (String name : names) {
      referenceCounts.merge(name, 1, Integer::sum);
      retained.add(generations.computeIfAbsent(name, _ -> new Generation(stores, name)));
    }
    return retained;
  }

  void release(List<String> names) {
    for (String name : names) {
      if (referenceCounts.merge(name, -1, Integer::sum) == 0) {
        referenceCounts.remove(name);
        Generation generation = get(name);
        loop.offload(
            EventLoop.Pool.STORAGE,
            () -> {
              generation.delete();
              return name;
            },
            this::onDeleted);
      }
    }
  }

  /** Runs {@code task} once every generation has been released and deleted. */
  void runWhenEmpty(Runnable task) {
    if (generations.isEmpty()) {
      onEmpty = () -> {};
      task.run();
    } else {
      onEmpty = task;
    }
  }

  private void onDeleted(String name) {
    generations.remove(name);
    runWhenEmpty(onEmpty);
  }

  /** Deletes what a crash left of unfinished rewrites and imports. */
  void deleteUnreferenced(List<String> storedNames) {
    List<String> unreferenced =
        storedNames.stream()
            .filter(name -> name.startsWith(namePrefix) && !generations.containsKey(name))
            .toList();
    retain(unreferenced);
    release(unreferenced);
  }

  /**
   * Opens the retained generations of {@code layouts}, which blocks. Returns false if one is
   * missing, corrupt, or does not continue its entry in {@code checkpointIds}.
   */
  boolean openTables(List<TableLayout> layouts, Map<String, Long> checkpointIds) {
    return layouts.stream().allMatch(layout -> openTable(layout, checkpointIds));
  }

  private boolean openTable(TableLayout layout, Map<String, Long> checkpointIds) {
    for (String name : layout.listGenerations()) {
      Generation generation = get(name);
      long checkpointId = checkpointIds.getOrDefault(name, SortedStore.NO_CHECKPOINT);
      if (!generation.openExisting() || !generation.getStore().resumeFromCheckpoint(checkpointId)) {
        return false;
      }
      if (name.equals(layout.nextGeneration())) {
        // The rewrite may have passed the recorded cursor. Rows there would hide later deletes.
        generation.getStore().deleteAfter(layout.cursor());
      }
    }
    return true;
  }
}
