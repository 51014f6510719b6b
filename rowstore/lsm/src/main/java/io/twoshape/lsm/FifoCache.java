package io.twoshape.lsm;

import java.util.LinkedHashSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the total weight of values that can be loaded again. Each value is in a slot that its user
 * holds, so a hit takes no lock and no lookup.
 */
final class FifoCache<V> {
  /** Holds one value until it is evicted. */
  static class Slot<V> {
    private volatile @Nullable V value;
    private int weight;

    final @Nullable V getCachedValue() {
      return value;
    }
  }

  private final LinkedHashSet<Slot<V>> slots = new LinkedHashSet<>();
  private final long weightMax;
  private final Consumer<V> onEvicted;
  private long totalWeight;

  FifoCache(long weightMax, Consumer<V> onEvicted) {
    this.weightMax = weightMax;
    this.onEvicted = onEvicted;
  }

  synchronized void put(Slot<V> slot, V value, int weight) {
    evict(slot);
    slot.value = value;
    slot.weight = weight;
    slots.add(slot);
    totalWeight += weight;
    while (totalWeight > weightMax) {
      evict(slots.getFirst());
    }
  }

  synchronized void evict(Slot<V> slot) {
    V value = slot.value;
    if (value != null) {
      slot.value = null;
      slots.remove(slot);
      totalWeight -= slot.weight;
      onEvicted.accept(value);
    }
  }
}
