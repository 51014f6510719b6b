package io.twoshape.postgres.replication;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.term.Orders;
import io.twoshape.postgres.term.Reconciler;
import io.twoshape.postgres.term.ShardTerm;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reports why one site's subscription makes no progress. Only the server's log has the error. */
public final class StreamMonitor extends Reconciler {
  private static final Logger LOG = LoggerFactory.getLogger(StreamMonitor.class);
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  /** By default, a server starts a missing worker every 5 s. */
  private static final Duration WORKER_TIMEOUT = Duration.ofSeconds(12);

  /** A lost connection counts as one error. */
  private static final int ERROR_COUNT_MIN = 2;

  /** {@code position} changes with each heartbeat that arrives, and each table that is copied. */
  private record Sample(
      String position,
      boolean enabled,
      boolean hasWorkers,
      long applyErrorCount,
      long copyErrorCount,
      @Nullable String copyingTable) {}

  private final Site site;
  private @Nullable Sample lastProgress;
  private long workersSeenNanos;

  public StreamMonitor(ShardTerm term, Site site) {
    super(term, Duration.ofSeconds(5));
    this.site = site;
  }

  @Override
  protected Duration runStep(Orders orders) {
    if (!orders.epoch().replicating()) {
      lastProgress = null;
      return IDLE_DELAY;
    }
    if (DriverSchema.isCreated(getSession(site))) {
      readSample()
          .ifPresentOrElse(sample -> checkProgress(sample, orders.epoch()), this::requireTables);
    }
    return INTERVAL;
  }

  /** A publisher always has the driver's own tables. A dump's subscription is disabled. */
  private void requireTables() {
    if (getSession(site)
        .queryBoolean(
            """
            SELECT EXISTS (
              SELECT FROM pg_subscription AS own JOIN pg_database ON pg_database.oid = subdbid
              WHERE subname = 'twoshape' AND datname = current_database() AND subenabled
                AND NOT EXISTS (SELECT FROM pg_subscription_rel WHERE srsubid = own.oid))
            """)) {
      throw new DatabaseException(
          "the stream from site %s has no table, because this server has reached another server under that site's address; add the right subscription_host to that site's URL and restart the control nodes; then, %s"
              .formatted(site.getOther(), MoveChecks.NEW_COPY));
    }
  }

  private void checkProgress(Sample sample, Epoch epoch) {
    if (lastProgress == null || !sample.position().equals(lastProgress.position())) {
      lastProgress = sample;
      workersSeenNanos = System.nanoTime();
    } else if (sample.hasWorkers()) {
      workersSeenNanos = System.nanoTime();
    }
    String stream = "the stream from site " + site.getOther();
    if (!sample.enabled()) {
      throw new DatabaseException(stream + " is disabled; run ALTER SUBSCRIPTION twoshape ENABLE");
    }
    if (sample.applyErrorCount() - lastProgress.applyErrorCount() >= ERROR_COUNT_MIN) {
      // The operator's repair may skip a transaction or edit rows.
      getSession(site)
          .execute(
              "SELECT twoshape.invalidate_verification(oid) FROM twoshape.user_relations WHERE relkind = 'r'");
      tryExemption(epoch, CheckExemptions::exemptAllChecks);
      throw new DatabaseException(
          StandbyObserver.findFailedStep(getSession(site))
                  .orElse(
                      stream
                          + " keeps failing to apply a change; correct the error that this server's log shows: run any DDL that this site lacks, undo DDL that ran here too early until the earlier writes have arrived, or, after an 'invalid memory alloc request size', delete that value and run ALTER SUBSCRIPTION twoshape SET (binary = true) here until the stream has caught up")
              + ", or, "
              + MoveChecks.NEW_COPY);
    }
    if (sample.copyingTable() != null
        && sample.copyErrorCount() - lastProgress.copyErrorCount() >= ERROR_COUNT_MIN) {
      tryExemption(epoch, CheckExemptions::exemptDomainChecks);
      throw new DatabaseException(
          "the copy keeps failing, and lacks table %s; correct the error that this server's log shows, and it continues"
              .formatted(sample.copyingTable()));
    }
    if (System.nanoTime() - workersSeenNanos > WORKER_TIMEOUT.toNanos()) {
      throw new DatabaseException(
          stream
              + " lacks a worker; this server's log shows whether it cannot connect there, or needs a higher max_logical_replication_workers or max_worker_processes");
    }
  }

  /** The stream's error may have another cause, so a failure here must not replace its report. */
  private void tryExemption(Epoch epoch, Consumer<CheckExemptions> exemption) {
    try {
      if (site != epoch.primarySite() && !epoch.sealed()) {
        exemption.accept(
            new CheckExemptions(StreamEndpoint.createStandby(getSession(site), term, epoch)));
      }
    } catch (DatabaseException e) {
      LOG.debug("a time-dependent check at site {} is unchanged: {}", site, e.getMessage());
    }
  }

  /** Returns empty if there is no stream, or if a promotion has stopped it. */
  private Optional<Sample> readSample() {
    return getSession(site)
        .queryRows(
            """
            SELECT concat_ws(' ', oid, ready_count, (SELECT number FROM twoshape.heartbeats WHERE site = ?)), subenabled,
              EXISTS (SELECT FROM pg_stat_subscription WHERE subid = oid AND CASE WHEN copying_table IS NULL THEN received_lsn IS NOT NULL ELSE relid IS NOT NULL END),
              apply_error_count, twoshape.get_copy_error_count(to_jsonb(stats)), copying_table
            FROM pg_subscription JOIN pg_stat_subscription_stats AS stats ON subid = oid, LATERAL (
              SELECT count(*) FILTER (WHERE srsubstate = 'r'), (array_agg(srrelid::regclass ORDER BY srsubstate) FILTER (WHERE srsubstate <> 'r'))[1]
              FROM pg_subscription_rel WHERE srsubid = oid HAVING count(*) > 0) AS tables (ready_count, copying_table)
            WHERE pg_subscription.subname = 'twoshape' AND (SELECT preparation = 'NONE' FROM twoshape.control)
            """,
            row ->
                new Sample(
                    row.getString(1),
                    row.getBoolean(2),
                    row.getBoolean(3),
                    row.getLong(4),
                    row.getLong(5),
                    row.getString(6)),
            site.getOther().toString())
        .stream()
        .findFirst();
  }
}
