package io.twoshape.raft;

import java.util.List;
import java.util.function.Consumer;

/** A replica's applied commands, for a state machine that reads them again. */
public interface CommittedLog {
  /**
   * Keeps the entries after {@code index}, within the disk budget. While this replica leads, all
   * members keep them. {@link Long#MAX_VALUE} keeps none.
   */
  void retainAfter(long index);

  /**
   * Says whether the reader for which entries are retained is making progress. At the disk budget,
   * its entries then outlast those of absent readers.
   */
  void setReaderActive(boolean active);

  /** Returns the index up to which the leader has no use for entries. */
  long getReleasedIndex();

  /** Returns whether the entry at {@code index} is neither stored nor being fetched from a peer. */
  boolean isLost(long index);

  /**
   * Reads a batch of consecutive commands, which may extend past the applied ones. An entry without
   * a command reads as empty. The batch is empty if {@code firstIndex} is not stored. For cached
   * entries, {@code onRead} runs before this returns.
   */
  void readCommands(long firstIndex, Consumer<List<byte[]>> onRead);
}
