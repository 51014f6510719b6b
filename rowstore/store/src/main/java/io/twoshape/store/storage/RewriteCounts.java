package io.twoshape.store.storage;

/**
 * What rewrite steps did.
 *
 * @param lostRaceCount rows that a client wrote between their scan and their load
 * @param failure names the first row that could not be translated; empty if there is none
 */
public record RewriteCounts(
    long scannedCount, long rewrittenCount, long lostRaceCount, String failure) {
  public static final RewriteCounts ZERO = new RewriteCounts(0, 0, 0, "");

  /** Combines the counts of two replicas, which have rewritten some of the same rows. */
  RewriteCounts merge(RewriteCounts other) {
    return scannedCount >= other.scannedCount
        ? add(new RewriteCounts(0, 0, 0, other.failure))
        : other.merge(this);
  }

  public RewriteCounts add(RewriteCounts other) {
    return new RewriteCounts(
        scannedCount + other.scannedCount,
        rewrittenCount + other.rewrittenCount,
        lostRaceCount + other.lostRaceCount,
        failure.isEmpty() ? other.failure : failure);
  }
}
