package io.twoshape.postgres.replication;

import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.sql.DatabaseException;
import java.time.Duration;

/** Subscribes an open primary to the standby's heartbeats only. The next seal undoes that. */
record HeartbeatSubscription(StreamEndpoint primary, StreamEndpoint standby, Site standbySite) {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** False while the slot has WAL from before an upgrade added the publication. */
  private static final String IS_DECODABLE =
      """
      SELECT EXISTS (SELECT FROM pg_publication AS added, pg_publication AS original, pg_replication_slots
        WHERE added.pubname = 'twoshape_heartbeats' AND original.pubname = 'twoshape' AND slot_name = ?
          AND (added.xmin = original.xmin OR age(catalog_xmin) < age(added.xmin)))
      """;

  /** The stream decodes no change that the apply worker or autovacuum makes. */
  private static final String WRITE_TRANSACTIONS =
      """
      SELECT format('transaction %s of process %s', backend_xid, pid) FROM pg_stat_activity
      WHERE datname = current_database() AND backend_xid IS NOT NULL AND backend_type !~ '^(logical replication|autovacuum)'
      UNION ALL SELECT format('the prepared transaction %L', gid) FROM pg_prepared_xacts WHERE database = current_database()
      """;

  void selectHeartbeats() throws InterruptedException {
    if (!primary
        .session()
        .queryBoolean(
            "SELECT EXISTS (SELECT FROM pg_subscription WHERE oid IN (SELECT srsubid FROM pg_subscription_rel) AND subpublications = '{twoshape}')")) {
      return;
    }
    if (!standby.session().queryBoolean(IS_DECODABLE, standby.slotName())) {
      // Version 17 cannot send a change that is older than its publication. A stream resumes after
      // the last commit that it has applied, so a later heartbeat excludes that.
      awaitWriteTransactions();
      try {
        HeartbeatWriter.awaitReplication(
            standbySite, standby.session(), primary.session(), TIMEOUT);
      } catch (DatabaseException e) {
        throw new DatabaseException(
            "the upgrade waits for the stream from site " + standbySite + ": " + e.getMessage());
      }
    }
    primary
        .session()
        .execute(primary.fence() + "SELECT twoshape.select_publication('twoshape_heartbeats')");
  }

  private void awaitWriteTransactions() throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    for (String transaction : standby.session().queryTexts(WRITE_TRANSACTIONS)) {
      while (standby.session().queryTexts(WRITE_TRANSACTIONS).contains(transaction)) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new DatabaseException("the upgrade waits for " + transaction + "; end it");
        }
        Thread.sleep(10);
      }
    }
  }
}
