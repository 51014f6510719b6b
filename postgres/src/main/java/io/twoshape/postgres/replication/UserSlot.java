package io.twoshape.postgres.replication;

import com.google.common.collect.Maps;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.postgresql.replication.LogSequenceNumber;

/**
 * A logical slot that a user's consumer reads. It is neither temporary nor lost.
 *
 * @param filtersOrigin null unless its consumer is streaming now
 */
record UserSlot(
    String name,
    String plugin,
    boolean isActive,
    boolean hasFailover,
    @Nullable Boolean filtersOrigin,
    LogSequenceNumber confirmedLsn) {
  private static final String SLOTS = Sql.loadScript("user-slots");

  /** Returns the slots of {@code session}'s database by their names. */
  static Map<String, UserSlot> readSlots(SqlSession session) {
    return Maps.uniqueIndex(
        session.queryRows(
            SLOTS,
            row ->
                new UserSlot(
                    row.getString("slot_name"),
                    row.getString("plugin"),
                    row.getString("active_pid") != null,
                    row.getBoolean("has_failover"),
                    row.getObject("filters_origin", Boolean.class),
                    LogSequenceNumber.valueOf(row.getString("confirmed_lsn")))),
        UserSlot::name);
  }
}
