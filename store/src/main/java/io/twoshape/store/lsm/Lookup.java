package io.twoshape.store.lsm;

/** What a point read is for. */
enum Lookup {
  WHOLE_VALUE,
  /** Skips the companion, unless the main part is empty. */
  MAIN_PART,
  /** Expects to wait for the disk, so it uses no mapping: a page fault would delay safepoints. */
  PREFETCH
}
