package io.twoshape.lsm;

import java.util.Arrays;

/**
 * The memory of a node's memtables. Slabs are small because a node may have thousands of memtables,
 * and reused because touching fresh memory is slow. They are on the heap because that has huge
 * pages, in chunks so large that the collector does not copy them.
 */
final class SlabPool {
  static final int SLAB_BYTES = 4096;

  /** A slab's id is its chunk's index times this, plus its index in the chunk. */
  private static final int IDS_PER_CHUNK = 1024;

  private final int slabsPerChunk;
  private volatile byte[][] chunks = new byte[0][];
  private int[] freeSlabs = new int[0];
  private int freeCount;

  SlabPool(long bytesMax) {
    // The array's header takes the place of one slab, so that a chunk fits a heap region of 4 MiB.
    slabsPerChunk = Math.clamp(bytesMax / 8 / SLAB_BYTES, 1, IDS_PER_CHUNK - 1);
  }

  /** Returns the id of an unused slab. */
  synchronized int allocateSlab() {
    if (freeCount == 0) {
      addChunk();
    }
    return freeSlabs[--freeCount];
  }

  synchronized void freeSlabs(int[] slabs, int count) {
    // In reverse, so that they are allocated again in ascending order.
    for (int index = count - 1; index >= 0; index--) {
      freeSlabs[freeCount++] = slabs[index];
    }
  }

  synchronized long getUsedBytes() {
    return (long) (freeSlabs.length - freeCount) * SLAB_BYTES;
  }

  byte[] getChunk(int slab) {
    return chunks[slab / IDS_PER_CHUNK];
  }

  static int computeChunkOffset(int slab) {
    return slab % IDS_PER_CHUNK * SLAB_BYTES;
  }

  private void addChunk() {
    int chunkIndex = chunks.length;
    byte[][] grown = Arrays.copyOf(chunks, chunkIndex + 1);
    grown[chunkIndex] = new byte[slabsPerChunk * SLAB_BYTES];
    chunks = grown;
    freeSlabs = new int[grown.length * slabsPerChunk];
    for (int index = slabsPerChunk - 1; index >= 0; index--) {
      freeSlabs[freeCount++] = chunkIndex * IDS_PER_CHUNK + index;
    }
  }
}
