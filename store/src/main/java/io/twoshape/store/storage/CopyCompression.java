package io.twoshape.store.storage;

/** How a chunk of a shard's export is encoded. */
public enum CopyCompression {
  NONE,
  /** Without entropy coding: less CPU time on every replica, for about a quarter more bytes. */
  FAST,
  COMPACT
}
