package io.twoshape.postgres.promotion;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.ShardCopy;
import io.twoshape.core.driver.SiteCopy;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Promotions;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.catalog.DriverSchema.ControlRow;
import io.twoshape.postgres.catalog.EpochRecord;
import io.twoshape.postgres.catalog.PromotionState;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Shard;
import java.util.List;

/**
 * Reads what one database holds. A position is the time of the other site's last heartbeat, in
 * microseconds since 1970, because the stream delivers that after every earlier commit.
 */
record ShardCopyReader(Shard shard, Site site, SqlSession session) {
  private record Heartbeat(long writeMicros, long ageMillis) {}

  private static final String LAST_EPOCH =
      """
      SELECT record, EXISTS (
        SELECT FROM twoshape.epochs AS seal WHERE seal.number = epochs.number + 1 AND seal.sequences IS NOT NULL)
      FROM twoshape.epochs WHERE record IS NOT NULL ORDER BY number DESC LIMIT 1
      """;

  private static final String HEARTBEAT =
      """
      SELECT coalesce(extract(epoch FROM max(write_time)) * 1000000, 0)::bigint,
        coalesce(extract(epoch FROM clock_timestamp() - max(store_time)) * 1000, ?)::bigint
      FROM twoshape.heartbeats WHERE site = ?
      """;

  SiteCopy readCopy() {
    ControlRow control =
        DriverSchema.readControlRow(session, shard.formatIdentity(site)).orElse(null);
    if (control == null) {
      return new SiteCopy(List.of(createEmptyCopy()), List.of(Epoch.INITIAL), Promotions.NONE);
    }

    Epoch epoch = readEpoch();
    PromotionState promotion = control.promotion();
    boolean standby = epoch.primarySite() != site;
    // Even if epoch names this site as the primary, the other may have opened since.
    Heartbeat heartbeat = readHeartbeat(site.getOther());
    long position = heartbeat.writeMicros();
    ShardCopy copy =
        new ShardCopy(
            shard.index(),
            control.term(),
            epoch.number(),
            position,
            position,
            List.of(),
            List.of(),
            promotion.attemptId(),
            promotion.preparation(),
            standby && control.copyId().isEmpty() && !hasCopyFailure(),
            control.serving() && !promotion.isPrepared(),
            standby ? readIncompleteReason(epoch) : "",
            standby ? readMismatch() : "",
            heartbeat.ageMillis());
    return new SiteCopy(
        List.of(copy),
        List.of(epoch),
        epoch.promotions().addId(Promotions.computeId(promotion.peerEpoch())));
  }

  /** A seal's row has no record, because a seal is a function of the epoch before it. */
  private Epoch readEpoch() {
    return session
        .queryRows(
            LAST_EPOCH,
            row -> {
              Epoch last = EpochRecord.decodeEpoch(row.getString(1));
              return row.getBoolean(2) ? Transitions.findNextSeal(last).orElse(last) : last;
            })
        .stream()
        .findFirst()
        .orElse(Epoch.INITIAL);
  }

  private Heartbeat readHeartbeat(Site sender) {
    return session
        .queryRows(
            HEARTBEAT,
            row -> new Heartbeat(row.getLong(1), row.getLong(2)),
            ShardCopy.AGE_UNKNOWN,
            sender.toString())
        .getFirst();
  }

  private boolean hasCopyFailure() {
    return session.queryBoolean("SELECT copy_failure IS NOT NULL FROM twoshape.control");
  }

  private String readIncompleteReason(Epoch epoch) {
    return session
        .queryTexts("SELECT coalesce(twoshape.find_incomplete_reason(?), '')", epoch.copyId())
        .getFirst();
  }

  private String readMismatch() {
    return session
        .queryTexts(
            "SELECT coalesce(format('shard %s: table ', ?::int) || min(name), '') FROM twoshape.verified_tables JOIN twoshape.user_relations ON oid = table_id WHERE has_mismatch",
            shard.index())
        .getFirst();
  }

  private ShardCopy createEmptyCopy() {
    return new ShardCopy(
        shard.index(),
        0,
        Epoch.INITIAL.number(),
        0,
        0,
        List.of(),
        List.of(),
        Promotions.NO_ID,
        ShardCopy.Preparation.NONE,
        false,
        false,
        "",
        "",
        ShardCopy.AGE_UNKNOWN);
  }
}
