package io.twoshape.lsm;

import java.util.Locale;

/**
 * Which new sections compress their values. Any store reads both kinds. Compression saves a quarter
 * to a third of the bytes, but is off by default, because it lengthened migrations and request
 * latency on busy cores. Turn it on where the disk is scarcer (journal/compressed-sections.md).
 */
public enum RowCompression {
  NONE,
  /** Those of rewrites and copies. Later compactions write the rows uncompressed again. */
  BULK,
  /** Those of flushes and compactions too. */
  ALL;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }

  boolean appliesTo(boolean bulkLoad) {
    return this == ALL || (this == BULK && bulkLoad);
  }
}
