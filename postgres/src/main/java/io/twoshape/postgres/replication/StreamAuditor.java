package io.twoshape.postgres.replication;

import com.google.common.base.Stopwatch;
import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Orders;
import io.twoshape.postgres.term.Reconciler;
import io.twoshape.postgres.term.ShardTerm;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proves that a reconnect of the stream has missed no commit, or invalidates the verification. Each
 * site keeps the WAL for that in a second slot. See stream-audit.sql.
 *
 * <p>No statement needs the term's fence: an audit's result is a fact about the two logs, and a
 * slot that has advanced too far only makes an audit fail.
 */
public final class StreamAuditor extends Reconciler {
  private static final Logger LOG = LoggerFactory.getLogger(StreamAuditor.class);

  /** Each advance reads the WAL from the slot's restart position, which moves every 15 s. */
  private static final Duration ADVANCE_INTERVAL = Duration.ofSeconds(15);

  /** The drain waits for a pending audit, and no probe runs during a seal. */
  private static final Duration SEALED_INTERVAL = Duration.ofMillis(200);

  /** A transient error that lasts longer, such as a missing WAL segment, fails the audit. */
  private static final Duration RETRY_TIME_MAX = Duration.ofSeconds(30);

  /**
   * It merges all pending audits, so that recurring reconnects cannot outpace the auditor. Those
   * from before the handover, whose epoch is the parameter, end when that arrives.
   */
  private static final String PENDING_AUDIT =
      """
      SELECT last.id, first.first_source_xid, last.last_source_xid, first.first_local_xid, last.last_local_xid,
        twoshape.list_audited_tables(first.source_lsn)
      FROM (SELECT * FROM twoshape.pending_audits ORDER BY id LIMIT 1) AS first,
        (SELECT * FROM twoshape.pending_audits ORDER BY id DESC LIMIT 1) AS last
      WHERE EXISTS (SELECT FROM twoshape.epochs WHERE number >= ?)
      """;

  /** The oldest heartbeat from which an audit may still start. */
  private static final String HORIZON =
      """
      SELECT source_lsn, local_lsn FROM (
        SELECT id, source_lsn, local_lsn FROM twoshape.pending_audits
        UNION ALL SELECT NULL, source_lsn, local_lsn FROM twoshape.heartbeats WHERE site = ? AND source_lsn IS NOT NULL
      ) AS candidates ORDER BY id LIMIT 1
      """;

  /** The transactions of two heartbeats at one site. */
  private record Range(String firstXid, String lastXid) {}

  private record Audit(long lastId, Range primary, Range standby, List<String> tables) {}

  private record Horizon(String primaryLsn, String standbyLsn) {}

  private final Stopwatch advanceAge = Stopwatch.createStarted();
  private final Stopwatch retryTime = Stopwatch.createUnstarted();

  public StreamAuditor(ShardTerm term) {
    super(term, Duration.ofMinutes(2));
  }

  @Override
  protected Duration runStep(Orders orders) {
    Site primary = orders.epoch().primarySite();
    Site standby = primary.getOther();
    if (!orders.epoch().replicating() || !hasCopy(standby)) {
      return IDLE_DELAY;
    }
    for (Audit audit :
        getSession(standby)
            .queryRows(PENDING_AUDIT, StreamAuditor::readAudit, orders.epoch().primarySince())) {
      runAudit(primary, audit);
    }
    if (orders.epoch().sealed()) {
      return SEALED_INTERVAL;
    }
    if (advanceAge.elapsed().compareTo(ADVANCE_INTERVAL) >= 0) {
      advanceSlots(primary);
      advanceAge.reset().start();
    }
    return ADVANCE_INTERVAL.minus(advanceAge.elapsed());
  }

  private boolean hasCopy(Site site) {
    return DriverSchema.readControlRow(getSession(site), term.shard().formatIdentity(site))
        .filter(control -> !control.copyId().isEmpty())
        .isPresent();
  }

  private static Audit readAudit(ResultSet row) throws SQLException {
    return new Audit(
        row.getLong(1),
        new Range(row.getString(2), row.getString(3)),
        new Range(row.getString(4), row.getString(5)),
        SqlSession.readTexts(row, 6));
  }

  private void runAudit(Site primary, Audit audit) {
    Site standby = primary.getOther();
    Optional<String> sent = digestCommits(primary, audit.primary(), audit.tables(), false);
    Optional<String> applied = digestCommits(standby, audit.standby(), audit.tables(), true);
    retryTime.reset();
    boolean isProven = sent.isPresent() && sent.equals(applied);
    if (!isProven) {
      LOG.warn(
          "{}",
          term.shard()
              .locateMessage(
                  standby,
                  "the stream may have missed a commit, so every table is compared again; the count and hash of the commits are %s at the primary and %s here"
                      .formatted(sent.orElse("unknown"), applied.orElse("unknown"))));
    }
    getSession(standby)
        .execute(
            "SELECT twoshape.finish_audits(?, ?)",
            audit.lastId(),
            isProven ? audit.tables() : List.of());
  }

  /** Returns empty if the site's WAL cannot be decoded, for example because its slot is lost. */
  private Optional<String> digestCommits(
      Site site, Range range, List<String> tables, boolean isStandby) {
    // A server that is down is no reason to compare every table.
    getSession(site).connect();
    try {
      getSession(site).execute("SELECT twoshape.flush_wal()");
      return getSession(site)
          .queryTexts(
              "SELECT digest FROM twoshape.digest_commits(?, ?::xid, ?::xid, ?, ?) AS digest WHERE digest IS NOT NULL",
              term.shard().formatSlotName(site),
              range.firstXid(),
              range.lastXid(),
              tables,
              isStandby)
          .stream()
          .findFirst();
    } catch (DatabaseException e) {
      if (!retryTime.isRunning()) {
        retryTime.start();
      }
      if (e.isTransient() && retryTime.elapsed().compareTo(RETRY_TIME_MAX) < 0) {
        throw e;
      }
      LOG.warn("{}", term.shard().locateMessage(site, "the audit failed: " + e.getMessage()));
      return Optional.empty();
    }
  }

  private void advanceSlots(Site primary) {
    for (Horizon horizon :
        getSession(primary.getOther())
            .queryRows(
                HORIZON,
                row -> new Horizon(row.getString(1), row.getString(2)),
                primary.toString())) {
      advanceSlot(primary.getOther(), horizon.standbyLsn());
      advanceSlot(primary, horizon.primaryLsn());
    }
  }

  private void advanceSlot(Site site, String lsn) {
    getSession(site)
        .execute(
            "SELECT twoshape.advance_audit_slot(?, ?::pg_lsn)",
            term.shard().formatSlotName(site),
            lsn);
  }
}
