package io.twoshape.postgres.replication;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Set;

/**
 * Starts the stream where the snapshot of the driver's copy ends. The subscription takes the loaded
 * tables as they are, and then copies those that were delegated to it.
 */
record CopyHandover(StreamEndpoint primary, StreamEndpoint standby) {
  void subscribe(Subscription subscription) {
    primary.unpublishTables(
        Sets.intersection(Set.copyOf(listDelegatedTables()), primary.listPublishedTables()));
    standby
        .session()
        .execute(
            standby.fence()
                + "SELECT twoshape.insert_copied_epochs(); "
                + subscription.stageCreation()
                + "UPDATE twoshape.site_copy SET stage = 'subscribed', subscription_lsn = ?::pg_lsn",
            primary.session().queryTexts("SELECT pg_current_wal_flush_lsn()").getFirst());
  }

  /** Returns whether the stream has carried the writes of the copy's duration. */
  boolean finishHandover() {
    List<String> delegatedTables = listDelegatedTables();
    // A table that the standby lacks is copied once it has been created there.
    List<String> tables =
        standby
            .session()
            .queryTexts(
                "SELECT name FROM unnest(?::text[]) AS name WHERE to_regclass(name) IS NOT NULL",
                delegatedTables);
    if (!standby.listSubscribedTables().containsAll(tables)) {
      primary.publishTables(Sets.difference(Set.copyOf(tables), primary.listPublishedTables()));
      new CopyThrottle(standby).addTriggers(tables);
      standby.refreshSubscription(true);
    }
    boolean caughtUp =
        standby
            .session()
            .queryBoolean(
                """
                SELECT EXISTS (
                  SELECT FROM twoshape.site_copy, pg_stat_subscription
                  WHERE subid IN (SELECT srsubid FROM pg_subscription_rel) AND relid IS NULL
                    AND received_lsn >= subscription_lsn)
                """);
    if (caughtUp) {
      standby
          .session()
          .execute(
              standby.fence() + "DELETE FROM twoshape.copy_tables; DELETE FROM twoshape.site_copy");
    }
    return caughtUp;
  }

  /** Returns their current names at the primary, which may have renamed or dropped some. */
  private List<String> listDelegatedTables() {
    return primary
        .session()
        .queryTexts(
            "SELECT oid::regclass FROM pg_class WHERE oid = ANY (?::oid[])",
            standby
                .session()
                .queryTexts("SELECT source_id FROM twoshape.copy_tables WHERE is_delegated"));
  }
}
