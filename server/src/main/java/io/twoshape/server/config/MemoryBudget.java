package io.twoshape.server.config;

/**
 * The division of a node's memory cap.
 *
 * @param heapBytes the heap without {@code indexBytes} and {@code memtableBytes}
 */
public record MemoryBudget(long heapBytes, long directBytes, long indexBytes, long memtableBytes) {
  // Class metadata, compiled code, thread stacks and the collector's own tables.
  private static final long JVM_OVERHEAD_MIB = 192;

  /** Leaves a further tenth unassigned, for allocator fragmentation and native libraries. */
  public static MemoryBudget divideCap(NodeSettings settings) {
    long availableMib = settings.memoryMib() - JVM_OVERHEAD_MIB;
    return new MemoryBudget(
        (availableMib * 45 / 100) << 20,
        (availableMib * 15 / 100) << 20,
        (availableMib * 15 / 100) << 20,
        (availableMib * 15 / 100) << 20);
  }

  public long getTotalHeapBytes() {
    return heapBytes + indexBytes + memtableBytes;
  }

  /**
   * Returns the part of the heap's budget that this process has not taken, which mapped files may
   * use.
   */
  public long measureUncommittedHeapBytes() {
    return Math.max(0, getTotalHeapBytes() - Runtime.getRuntime().totalMemory());
  }
}
