package io.twoshape.postgres.replication;

import com.google.common.collect.Maps;
import io.twoshape.postgres.catalog.ServerVersion;
import io.twoshape.postgres.sql.SqlSession;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.postgresql.replication.LogSequenceNumber;

/**
 * A slot that retains the changes which the consumer of the other site's slot {@code name} lacks.
 * It has a name of its own, because a consumer that reconnected with the other site's LSN would
 * skip changes without an error. See twoshape.slot_mirrors.
 *
 * @param isCurrent whether this site's WAL since its position has had no copy of a table, and no
 *     change of a publication
 * @param isRetained whether the stream that it belongs to has ended
 * @param filtersOrigin whether its consumer did when it was last seen streaming, or null
 * @param hasSameSources false if the other site's slot may lack changes that this mirror has
 */
record SlotMirror(
    String name,
    String slotName,
    String plugin,
    boolean hasFailover,
    boolean isCurrent,
    boolean isRetained,
    LogSequenceNumber requiredLsn,
    LogSequenceNumber confirmedLsn,
    @Nullable Boolean filtersOrigin,
    boolean hasSameSources) {
  /** Returns the mirrors in {@code session}'s database that are not lost, by their names. */
  static Map<String, SlotMirror> readMirrors(SqlSession session) {
    return Maps.uniqueIndex(
        session.queryRows(
            """
            SELECT name, slot_name, plugin, has_failover, input_hash = twoshape.hash_mirror_inputs(),
              end_lsn IS NOT NULL, required_lsn, confirmed_lsn, filters_origin,
              twoshape.has_same_sources(input_hash)
            FROM twoshape.slot_mirrors JOIN pg_replication_slots ON slot_name = twoshape.format_mirror_name(name)
            WHERE wal_status IS DISTINCT FROM 'lost' ORDER BY name
            """,
            row ->
                new SlotMirror(
                    row.getString(1),
                    row.getString(2),
                    row.getString(3),
                    row.getBoolean(4),
                    row.getBoolean(5),
                    row.getBoolean(6),
                    LogSequenceNumber.valueOf(row.getString(7)),
                    LogSequenceNumber.valueOf(row.getString(8)),
                    row.getObject(9, Boolean.class),
                    row.getBoolean(10))),
        SlotMirror::name);
  }

  /** The mirror starts after the copied rows, so its consumer must first read up to there. */
  static void createMirror(UserSlot slot, SqlSession primary, SqlSession standby, String fence) {
    String inputHash = standby.queryTexts("SELECT twoshape.hash_mirror_inputs()").getFirst();
    standby.execute(
        "SELECT pg_create_logical_replication_slot(twoshape.format_mirror_name(?), ?%s)"
            .formatted(
                ServerVersion.readVersion(standby).hasFailoverSlots() ? ", failover => true" : ""),
        slot.name(),
        slot.plugin());
    standby.execute(
        fence + "INSERT INTO twoshape.slot_mirrors VALUES (?, ?, ?, ?::pg_lsn, ?::pg_lsn)",
        slot.name(),
        slot.hasFailover(),
        inputHash,
        primary.queryTexts("SELECT pg_current_wal_flush_lsn()").getFirst(),
        slot.confirmedLsn().asString());
  }

  /** A consumer can stop between two advances of its mirror, after a gate has seen it streaming. */
  static void recordOriginFilter(UserSlot slot, SqlSession standby) {
    if (slot.filtersOrigin() != null) {
      standby.execute(
          """
          UPDATE twoshape.slot_mirrors SET filters_origin = seen FROM CAST(? AS boolean) AS seen
          WHERE name = ? AND end_lsn IS NULL AND filters_origin IS DISTINCT FROM seen
          """,
          slot.filtersOrigin(),
          slot.name());
    }
  }

  /** Returns whether this mirror of the standby can replace the primary's {@code slot}. */
  boolean isUsableFor(@Nullable UserSlot slot) {
    return slot != null && slot.plugin().equals(plugin) && isCurrent && !isRetained;
  }

  /** Returns whether this mirror is known to have every change that its consumer lacks. */
  boolean isComplete() {
    return hasChangesAfter(confirmedLsn);
  }

  /** Returns whether this mirror has every change after {@code consumerLsn} of the other site. */
  boolean hasChangesAfter(LogSequenceNumber consumerLsn) {
    return consumerLsn.compareTo(requiredLsn) >= 0;
  }
}
