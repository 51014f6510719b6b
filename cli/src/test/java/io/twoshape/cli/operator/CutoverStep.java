package io.twoshape.cli.operator;

import io.twoshape.postgres.sql.SqlSession;

/**
 * The steps of a PostgreSQL cutover. A trigger at each waits for an advisory lock, so a test can
 * stop a cutover there without a hook in the product.
 */
enum CutoverStep {
  /** The PgBouncer beside the target has paused, and the source is about to announce its seal. */
  PREPARED("control", "OLD.is_serving AND NOT NEW.is_serving"),

  /** The applications' PgBouncer has paused, and its acknowledgement is not stored yet. */
  PAUSED("poolers", "NEW.duty = 'front' AND NEW.acknowledged_epoch > OLD.acknowledged_epoch"),

  /** The source has every acknowledgement, and is closing. */
  CLOSING("control", "OLD.connect_roles IS NULL AND NEW.connect_roles IS NOT NULL"),

  /** The target has the last write, and has not reported that. */
  DRAINED("control", "NEW.drained_epoch > OLD.drained_epoch AND twoshape.is_test_seal(NEW.epoch)"),

  /** The handover is committed, and the target is opening. */
  DECIDED("control", "NEW.is_serving AND NOT OLD.is_serving AND OLD.drained_epoch = NEW.epoch - 1");

  private final String table;
  private final String condition;

  CutoverStep(String table, String condition) {
    this.table = table;
    this.condition = condition;
  }

  /** The catalog's comparison ignores schema twoshape, so these objects hold no gate. */
  static void createTriggers(SqlSession session) {
    session.execute(
        """
        CREATE FUNCTION twoshape.is_test_seal(bigint) RETURNS boolean LANGUAGE sql
          AS 'SELECT EXISTS (SELECT FROM twoshape.epochs WHERE number = $1 AND catalog_hash IS NOT NULL)';
        CREATE FUNCTION twoshape.await_test() RETURNS trigger LANGUAGE plpgsql SET lock_timeout = 0
          AS 'BEGIN PERFORM pg_advisory_xact_lock_shared(TG_ARGV[0]::bigint); RETURN NULL; END'
        """);
    for (CutoverStep step : values()) {
      session.execute(
          "CREATE TRIGGER %s AFTER UPDATE ON twoshape.%s FOR EACH ROW WHEN (%s) EXECUTE FUNCTION twoshape.await_test(%s)"
              .formatted(step, step.table, step.condition, step.getLockKey()));
    }
  }

  boolean isAtSource() {
    return compareTo(DRAINED) < 0;
  }

  void holdStep(SqlSession session) {
    session.execute("SELECT pg_advisory_lock(?)", getLockKey());
  }

  boolean isReached(SqlSession session) {
    return session.queryBoolean(
        "SELECT EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND objid = ? AND NOT granted)",
        getLockKey());
  }

  void releaseStep(SqlSession session) {
    session.execute("SELECT pg_advisory_unlock(?)", getLockKey());
  }

  private long getLockKey() {
    return Integer.toUnsignedLong(name().hashCode());
  }
}
