package io.twoshape.postaladdress;

import com.google.common.math.IntMath;
import com.google.common.primitives.Chars;
import com.google.common.primitives.Longs;
import java.math.RoundingMode;
import java.util.stream.IntStream;

/**
 * Numbers a fixed set of 64-bit hashes from 1. It is a cuckoo hash table, so a lookup reads two
 * slots and takes no branch, which a CPU could not predict. As a record in a static field, its
 * components are constants to the JIT compiler.
 *
 * @param hashes by entry; entry 0 stands for an absent hash
 */
record HashIndex(long[] hashes, char[] slots, int slotBits, long multiplier) {
  private static final int SLOTS_PER_HASH_MIN = 3;
  private static final int EVICTION_COUNT_MAX = 100;

  /** {@code distinctHashes[i]} gets the entry {@code i + 1}. */
  static HashIndex create(long... distinctHashes) {
    long[] hashes = Longs.concat(new long[1], distinctHashes);
    int slotBits = IntMath.log2(SLOTS_PER_HASH_MIN * hashes.length, RoundingMode.CEILING);
    for (long seed = 1; ; seed++) {
      HashIndex index =
          new HashIndex(
              hashes, new char[1 << slotBits], slotBits, WordHash.extendHash(0, seed) | 1);
      if (IntStream.range(1, hashes.length).allMatch(index::tryInsert)) {
        return index;
      }
    }
  }

  /** Returns the entry of {@code hash}, or 0. */
  int findEntry(long hash) {
    return selectIfEqual(slots[getFirstSlot(hash)], hash)
        | selectIfEqual(slots[getSecondSlot(hash)], hash);
  }

  private int selectIfEqual(int entry, long hash) {
    long difference = hashes[entry] ^ hash;
    return entry & ~(int) ((difference | -difference) >> (Long.SIZE - 1));
  }

  private boolean tryInsert(int newEntry) {
    char entry = Chars.checkedCast(newEntry);
    int slot = getFirstSlot(hashes[entry]);
    for (int i = 0; i < EVICTION_COUNT_MAX && entry != 0; i++) {
      char evicted = slots[slot];
      slots[slot] = entry;
      entry = evicted;
      slot ^= getFirstSlot(hashes[entry]) ^ getSecondSlot(hashes[entry]);
    }
    return entry == 0;
  }

  private int getFirstSlot(long hash) {
    return (int) ((hash * multiplier) >>> (Long.SIZE - slotBits));
  }

  private int getSecondSlot(long hash) {
    return (int) (((hash * multiplier) << slotBits) >>> (Long.SIZE - slotBits));
  }
}
