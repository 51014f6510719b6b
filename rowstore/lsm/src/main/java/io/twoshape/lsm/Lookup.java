package io.twoshape.lsm;

/** What a point read needs, and whether it may wait for the disk. */
enum Lookup {
  WHOLE_VALUE(false, false),
  MAIN_PART(true, false),
  CACHED_WHOLE_VALUE(false, true),
  CACHED_MAIN_PART(true, true);

  /** Skips the column group, unless the main part is empty. */
  final boolean mainPartOnly;

  /** Throws {@link NotCachedException} instead of waiting for the disk. */
  final boolean cachedOnly;

  Lookup(boolean mainPartOnly, boolean cachedOnly) {
    this.mainPartOnly = mainPartOnly;
    this.cachedOnly = cachedOnly;
  }

  /** Precedes a disk access. */
  void requireBlocking() {
    if (cachedOnly) {
      throw new NotCachedException();
    }
  }
}
