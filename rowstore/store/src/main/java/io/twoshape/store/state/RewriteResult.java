package io.twoshape.store.state;

import io.twoshape.core.driver.ShardStatus;

/** The stored form of a {@link ShardStatus.Rewrite}. */
public record RewriteResult(
    long id,
    boolean done,
    long scannedCount,
    long rewrittenCount,
    long lostRaceCount,
    String failure) {
  static final RewriteResult NONE = new RewriteResult(0, false, 0, 0, 0, "");

  public ShardStatus.Rewrite toStatus() {
    return new ShardStatus.Rewrite(id, done, scannedCount, rewrittenCount, lostRaceCount, failure);
  }
}
