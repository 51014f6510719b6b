package io.twoshape.postgres.catalog;

import io.twoshape.postgres.sql.SqlSession;

/**
 * The differences between PostgreSQL's major versions that the driver's commands depend on. Its SQL
 * scripts run unchanged on every supported version.
 */
public record ServerVersion(int major) {
  public static final int TABLE_CHANGE_MIN = 15;

  /** Older versions lack origin = none, so each site would send the other's writes back. */
  public static final int MOVE_MIN = 16;

  public static ServerVersion readVersion(SqlSession session) {
    return new ServerVersion(session.getMajorVersion());
  }

  /** Returns the version whose features both servers have. */
  public static ServerVersion readOlderVersion(SqlSession first, SqlSession second) {
    return new ServerVersion(Math.min(first.getMajorVersion(), second.getMajorVersion()));
  }

  /** Returns whether a physical replica can keep a copy of a logical slot. */
  public boolean hasFailoverSlots() {
    return major >= 17;
  }

  public boolean hasTransactionTimeout() {
    return major >= 17;
  }

  public boolean hasVirtualColumns() {
    return major >= 18;
  }

  public boolean hasMaintainPrivilege() {
    return major >= 17;
  }

  /** Returns whether the setting event_triggers exists. */
  public boolean hasEventTriggerSetting() {
    return major >= 17;
  }
}
