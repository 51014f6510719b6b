package io.twoshape.postgres.work;

/** What a verification has found in some rows. {@code mismatch} is the first, or empty. */
record Findings(long checkedCount, long unparsedCount, long lossyCount, String mismatch) {
  static final Findings NONE = new Findings(0, 0, 0, "");

  Findings withoutMismatch() {
    return new Findings(checkedCount, unparsedCount, lossyCount, "");
  }

  Findings add(Findings other) {
    return new Findings(
        checkedCount + other.checkedCount,
        unparsedCount + other.unparsedCount,
        lossyCount + other.lossyCount,
        mismatch.isEmpty() ? other.mismatch : mismatch);
  }
}
