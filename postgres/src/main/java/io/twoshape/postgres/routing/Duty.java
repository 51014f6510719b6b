package io.twoshape.postgres.routing;

import java.util.Locale;

/** What a PgBouncer does in a cutover away from one database: twoshape.poolers.duty. */
enum Duty {
  /** It serves applications, and holds their requests. */
  FRONT,

  /** It is beside that database. It never pauses, because requests in flight would stay in it. */
  SOURCE,

  /** It is beside the other database, and holds the requests that arrive before that opens. */
  TARGET;

  static Duty parse(String text) {
    return valueOf(text.toUpperCase(Locale.ROOT));
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
