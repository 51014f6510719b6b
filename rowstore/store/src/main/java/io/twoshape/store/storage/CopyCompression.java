package io.twoshape.store.storage;

/** How a chunk of a shard's export is encoded. */
public enum CopyCompression {
  /** Stored sections where they can move, and otherwise plain rows. */
  NONE,
  /** Stored sections where they can move, and otherwise Zstandard without entropy coding. */
  FAST,
  /**
   * Rows with Zstandard. It sends the fewest bytes, but the sender decodes each row and every
   * receiver encodes it again.
   */
  COMPACT
}
