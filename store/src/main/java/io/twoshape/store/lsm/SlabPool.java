package io.twoshape.store.lsm;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The direct memory of a node's memtables, which the collector never copies. Slabs are small
 * because a node may have thousands of memtables, and reused because touching fresh memory is slow.
 */
final class SlabPool {
  static final int SLAB_BYTES = 4096;
  private static final int SLABS_PER_CHUNK = 16;

  private volatile ByteBuffer[] chunks = new ByteBuffer[1];
  private int[] freeSlabs = new int[SLABS_PER_CHUNK];
  private int freeCount;
  private int slabCount;

  /** Returns the id of an unused slab. */
  synchronized int allocateSlab() {
    if (freeCount > 0) {
      return freeSlabs[--freeCount];
    }
    if (slabCount == freeSlabs.length) {
      freeSlabs = new int[2 * slabCount];
      chunks = Arrays.copyOf(chunks, freeSlabs.length / SLABS_PER_CHUNK);
    }
    if (slabCount % SLABS_PER_CHUNK == 0) {
      chunks[slabCount / SLABS_PER_CHUNK] = ByteBuffer.allocateDirect(SLABS_PER_CHUNK * SLAB_BYTES);
    }
    return slabCount++;
  }

  synchronized void freeSlabs(int[] slabs, int count) {
    // In reverse, so that they are allocated again in ascending order.
    for (int index = count - 1; index >= 0; index--) {
      freeSlabs[freeCount++] = slabs[index];
    }
  }

  synchronized long getUsedBytes() {
    return (long) (slabCount - freeCount) * SLAB_BYTES;
  }

  ByteBuffer getChunk(int slab) {
    return chunks[slab / SLABS_PER_CHUNK];
  }

  static int computeChunkOffset(int slab) {
    return slab % SLABS_PER_CHUNK * SLAB_BYTES;
  }
}
