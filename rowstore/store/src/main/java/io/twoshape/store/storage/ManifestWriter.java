package io.twoshape.store.storage;

import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.VersionedFile;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * Replaces a shard's manifest, one update at a time, and keeps the generations that it names from
 * being deleted.
 */
final class ManifestWriter {
  private record Update(UnaryOperator<Manifest> change, Runnable onDurable) {}

  private final VersionedFile<Manifest> file;
  private final GenerationRegistry registry;
  private final EventLoop loop;
  private final Deque<Update> updates = new ArrayDeque<>();
  private Manifest durable;

  /** Takes over the caller's references to the generations of {@code durable}. */
  ManifestWriter(
      VersionedFile<Manifest> file, Manifest durable, GenerationRegistry registry, EventLoop loop) {
    this.file = file;
    this.durable = durable;
    this.registry = registry;
    this.loop = loop;
  }

  Manifest getDurable() {
    return durable;
  }

  /** Queues {@code change}, which may add {@code layouts} to the manifest. */
  void update(List<TableLayout> layouts, UnaryOperator<Manifest> change, Runnable onDurable) {
    List<String> added = TableLayout.listGenerations(layouts);
    registry.retain(added);
    updates.add(
        new Update(
            change,
            () -> {
              onDurable.run();
              registry.release(added);
            }));
    if (updates.size() == 1) {
      writeNext();
    }
  }

  private void writeNext() {
    Manifest next = updates.getFirst().change.apply(durable);
    List<Generation> generations = registry.retain(next.listGenerations());
    loop.offload(
        EventLoop.Pool.STORAGE,
        () -> write(next, generations),
        written -> {
          registry.release(durable.listGenerations());
          durable = written;
          Update finished = updates.removeFirst();
          if (!updates.isEmpty()) {
            writeNext();
          }
          finished.onDurable.run();
        });
  }

  private Manifest write(Manifest manifest, List<Generation> generations) {
    // Data goes first, so that no position or cursor is ever ahead of it.
    Map<String, Long> checkpointIds = new TreeMap<>();
    for (Generation generation : generations) {
      checkpointIds.computeIfAbsent(generation.getName(), _ -> generation.getStore().checkpoint());
    }
    Manifest bound = manifest.withCheckpointIds(checkpointIds);
    file.write(bound);
    return bound;
  }
}
