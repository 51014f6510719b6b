package io.twoshape.lsm;

import io.twoshape.core.codec.ByteSlice;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A memtable's entries in the order of their writes, spread over slabs. One thread appends, and any
 * thread may read the entries that have been published to it.
 *
 * <pre>| key length: 4 | value length, or -1: 4 | key | value | padding to a multiple of 8 |</pre>
 */
final class EntryLog {
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private static final int CACHE_LINE_BYTES = 64;
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());

  private final SlabPool pool;
  private volatile int[] slabs = new int[1];
  private int slabCount;
  private int endAddress;

  /** Keeps the compiler from removing the loads of a prefetch. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchSum;

  EntryLog(SlabPool pool) {
    this.pool = pool;
  }

  /** Returns the address of the new entry. */
  int appendEntry(byte[] key, @Nullable ByteSlice value) {
    int address = endAddress;
    int valueLength = value == null ? -1 : value.getLength();
    endAddress += computeEntryBytes(key.length, valueLength);
    while (getCapacityBytes() < endAddress) {
      if (slabCount == slabs.length) {
        growSlabList();
      }
      slabs[slabCount++] = pool.allocateSlab();
    }
    int offset = getChunkOffset(address);
    INT.set(getChunk(address), offset, key.length);
    INT.set(getChunk(address), offset + Integer.BYTES, valueLength);
    writeBytes(address + HEADER_BYTES, key, 0, key.length);
    if (value != null) {
      writeBytes(
          address + HEADER_BYTES + key.length, value.getArray(), value.getOffset(), valueLength);
    }
    return address;
  }

  int getEndAddress() {
    return endAddress;
  }

  int getCapacityBytes() {
    return slabCount * SlabPool.SLAB_BYTES;
  }

  int getNextAddress(int address) {
    return address + computeEntryBytes(readInt(address), readInt(address + Integer.BYTES));
  }

  boolean hasKey(int address, byte[] key) {
    ByteSlice storedKey = new ByteSlice();
    wrapKey(address, storedKey);
    return storedKey.compareUnsigned(key) == 0;
  }

  /** Returns the entry's value, or {@link StoreVersion#TOMBSTONE}. */
  byte[] readValue(int address) {
    int length = readInt(address + Integer.BYTES);
    return length < 0
        ? StoreVersion.TOMBSTONE
        : readBytes(address + HEADER_BYTES + readInt(address), length);
  }

  /** Points {@code key} at the entry's key, which is valid until the slabs are freed. */
  void wrapKey(int address, ByteSlice key) {
    wrapBytes(address + HEADER_BYTES, readInt(address), key);
  }

  /** As {@link #wrapKey}. For a tombstone, {@code value} is empty and the result is false. */
  boolean wrapValue(int address, ByteSlice value) {
    int length = readInt(address + Integer.BYTES);
    wrapBytes(address + HEADER_BYTES + readInt(address), Math.max(0, length), value);
    return length >= 0;
  }

  /**
   * Loads the bytes from each of the first {@code count} addresses on into the CPU cache, unless
   * they pass {@code endAddress}. These loads are independent, so their cache misses overlap.
   */
  void prefetchEntries(int[] addresses, int count, int entryBytes, int endAddress) {
    int sum = 0;
    for (int offset = 0; offset < entryBytes + CACHE_LINE_BYTES; offset += CACHE_LINE_BYTES) {
      for (int index = 0; index < count; index++) {
        sum += readInt(Math.min(addresses[index] + offset, endAddress - HEADER_BYTES));
      }
    }
    prefetchSum += sum;
  }

  /** Loads the slab of {@code address} into the CPU cache. */
  void prefetchSlab(int address) {
    int sum = 0;
    for (int next = address; next < computeSlabEnd(address); next += CACHE_LINE_BYTES) {
      sum += readInt(next);
    }
    prefetchSum += sum;
  }

  void freeSlabs() {
    pool.freeSlabs(slabs, slabCount);
    // A later read must fail, and not return the entries of a slab's next owner.
    slabs = new int[0];
  }

  // The padding keeps each header within one slab.
  private static int computeEntryBytes(int keyLength, int valueLength) {
    return (2 * HEADER_BYTES - 1 + keyLength + Math.max(0, valueLength)) & -HEADER_BYTES;
  }

  private void growSlabList() {
    int[] grown = Arrays.copyOf(slabs, 2 * slabCount);
    slabs = grown;
  }

  private int readInt(int address) {
    return (int) INT.get(getChunk(address), getChunkOffset(address));
  }

  private void wrapBytes(int start, int length, ByteSlice target) {
    if (length > 0 && start + length <= computeSlabEnd(start)) {
      target.wrap(getChunk(start), getChunkOffset(start), length);
    } else {
      target.wrap(readBytes(start, length), 0, length);
    }
  }

  private byte[] readBytes(int start, int length) {
    byte[] target = new byte[length];
    for (int address = start; address < start + length; address = computeSlabEnd(address)) {
      int end = Math.min(start + length, computeSlabEnd(address));
      System.arraycopy(
          getChunk(address), getChunkOffset(address), target, address - start, end - address);
    }
    return target;
  }

  private void writeBytes(int start, byte[] source, int offset, int length) {
    for (int address = start; address < start + length; address = computeSlabEnd(address)) {
      int end = Math.min(start + length, computeSlabEnd(address));
      System.arraycopy(
          source,
          offset + address - start,
          getChunk(address),
          getChunkOffset(address),
          end - address);
    }
  }

  private static int computeSlabEnd(int address) {
    return (address | (SlabPool.SLAB_BYTES - 1)) + 1;
  }

  private byte[] getChunk(int address) {
    return pool.getChunk(slabs[address / SlabPool.SLAB_BYTES]);
  }

  private int getChunkOffset(int address) {
    return SlabPool.computeChunkOffset(slabs[address / SlabPool.SLAB_BYTES])
        + address % SlabPool.SLAB_BYTES;
  }
}
