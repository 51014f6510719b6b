package io.twoshape.lsm;

/**
 * The hash table of a section's keys, with linear probing. One cache miss yields an entry's offset
 * or shows that there is none, so a run needs no Bloom filter. A slot is 0, or:
 *
 * <pre>| fingerprint, not 0: 14 bits | offset in the section: 18 bits |</pre>
 */
final class SectionIndex {
  static final int OFFSET_LIMIT = 1 << 18;

  private SectionIndex() {}

  static int computeSlotCount(int entryCount) {
    return entryCount * 4 / 3 + 1;
  }

  static int[] buildSlots(long[] hashes, int[] offsets, int entryCount) {
    int[] slots = new int[computeSlotCount(entryCount)];
    for (int entry = 0; entry < entryCount; entry++) {
      int index = Keys.computeSlotIndex(hashes[entry], slots.length);
      while (slots[index] != 0) {
        index = computeNextIndex(index, slots.length);
      }
      slots[index] = computeFingerprint(hashes[entry]) | offsets[entry];
    }
    return slots;
  }

  static int computeNextIndex(int index, int slotCount) {
    return index + 1 == slotCount ? 0 : index + 1;
  }

  /** Returns the offset in {@code slot} if its fingerprint is that of {@code hash}, or else -1. */
  static int matchSlot(int slot, long hash) {
    return (slot & -OFFSET_LIMIT) == computeFingerprint(hash) ? slot & (OFFSET_LIMIT - 1) : -1;
  }

  private static int computeFingerprint(long hash) {
    int fingerprint = (int) hash & -OFFSET_LIMIT;
    return fingerprint == 0 ? OFFSET_LIMIT : fingerprint;
  }
}
