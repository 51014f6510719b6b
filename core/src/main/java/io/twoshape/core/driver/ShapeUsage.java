package io.twoshape.core.driver;

/** One app server's use of one shape. {@code idleMillis} is the time since its last request. */
public record ShapeUsage(
    String clientName,
    String table,
    String shape,
    long idleMillis,
    long readCount,
    long writeCount,
    long refusedCount) {
  /**
   * The number of (app server, shape) pairs that are kept; the least recently updated are dropped.
   */
  public static final int ENTRY_COUNT_MAX = 10_000;

  /** Identifies an entry. */
  public record Key(String clientName, String table, String shape) {}

  public Key createKey() {
    return new Key(clientName, table, shape);
  }

  public long countRequests() {
    return readCount + writeCount + refusedCount;
  }

  public ShapeUsage addIdleTime(long elapsedMillis) {
    return new ShapeUsage(
        clientName, table, shape, idleMillis + elapsedMillis, readCount, writeCount, refusedCount);
  }
}
