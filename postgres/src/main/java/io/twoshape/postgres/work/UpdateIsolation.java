package io.twoshape.postgres.work;

import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.SqlSession;
import java.util.List;

/**
 * Runs the driver's updates as SERIALIZABLE once any client uses that level, which protects only
 * against writers that use it too. See journal/postgres-conversion-hides-write-skew.md.
 */
final class UpdateIsolation {
  private static final String HAS_SERIALIZABLE_CLIENTS = "TS005";

  /** It is the last statement, so that little time passes between it and the commit. */
  private static final String CLIENT_CHECK = "; CALL twoshape.refuse_serializable_clients()";

  private volatile boolean isSerializable;

  /** Runs {@code sql}, whose last statement updates {@code table} and has a result. */
  <T> List<T> runUpdate(
      SqlSession session,
      String table,
      String sql,
      SqlSession.RowMapper<T> mapper,
      Object... parameters) {
    if (!isSerializable) {
      try {
        return session.queryAndCommit("BEGIN; " + sql + CLIENT_CHECK, mapper, parameters);
      } catch (DatabaseException e) {
        if (!e.getSqlState().equals(HAS_SERIALIZABLE_CLIENTS)) {
          throw e;
        }
        isSerializable = true;
      }
    }
    return session.queryAndCommit(formatSerializableStart(table) + sql, mapper, parameters);
  }

  /**
   * Two such updates would make each other fail, so the first lock orders them. The second precedes
   * the snapshot, because an update reads the table's catalog. An epoch's DDL takes the control
   * row's lock before the table's, so the fence must not wait for long.
   */
  private static String formatSerializableStart(String table) {
    return """
        BEGIN ISOLATION LEVEL SERIALIZABLE; LOCK twoshape.source_writes IN SHARE UPDATE EXCLUSIVE MODE;
        LOCK %s IN ROW EXCLUSIVE MODE; SELECT twoshape.require_free_predicate_locks();
        SET LOCAL lock_timeout = '10ms';
        """
        .formatted(table);
  }
}
