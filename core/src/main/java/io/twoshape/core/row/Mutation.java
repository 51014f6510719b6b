package io.twoshape.core.row;

/**
 * A change to one row.
 *
 * @param expectedVersion {@link #ANY_VERSION}, {@link #ABSENT}, or the version that the row must
 *     have
 */
public record Mutation(Kind kind, String key, Row columns, long expectedVersion) {
  public static final long ANY_VERSION = -1;

  /** The version of a row that does not exist. */
  public static final long ABSENT = 0;

  /**
   * PUT replaces the shape's columns or inserts the row. PATCH and DELETE of a missing row end in
   * NOT_FOUND. UPSERT is a PATCH if the row exists, and otherwise a PUT.
   */
  public enum Kind {
    PUT,
    PATCH,
    DELETE,
    UPSERT
  }
}
