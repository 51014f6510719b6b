package io.twoshape.lsm;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's named key-value stores. Calls block and may come from any thread. A disk failure throws.
 */
public interface SortedStores {
  /** Returns the names of all stores in sorted order. */
  List<String> listNames();

  SortedStore create(String name);

  /** Opens an existing store, or returns null if it is missing or corrupt. */
  @Nullable SortedStore open(String name);

  /**
   * Deletes a store that is not open, if it exists. One of its files may stay as a spare, for a
   * bulk load to overwrite.
   */
  void delete(String name);

  /** Starts to delete the spare files, without blocking. Call it when no bulk load is expected. */
  void deleteSpareFiles();

  /**
   * Returns, without blocking, whether a file has entries of a deleted store or a dropped column
   * group with this name prefix.
   */
  boolean hasDeletedData(String namePrefix);

  /** Completes a small write to the device of the stores. */
  void probeDisk();

  /** Returns, without blocking, whether unflushed writes exceed their bound. */
  boolean isOverloaded();

  /** Returns, without blocking, whether even committed writes must wait for a flush. */
  boolean isFull();
}
