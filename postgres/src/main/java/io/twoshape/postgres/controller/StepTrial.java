package io.twoshape.postgres.controller;

import com.google.common.collect.Maps;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.core.schema.Table;
import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.shape.ShapeScripts;
import io.twoshape.postgres.shape.TableLock;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.ShardTerm;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Runs the DDL of contract, cleanup or discard and undoes it, because such an epoch cannot be
 * rolled back once it is committed. A trial blocks the tables' clients, so its result is kept until
 * the command or a catalog changes.
 */
final class StepTrial {
  /** It is half of the time that {@link InstallBackoff} gives the step itself. */
  static final Duration TIMEOUT = InstallBackoff.TIMEOUT_MAX.dividedBy(2);

  /**
   * A failure can also end without DDL, and an application may run DDL all the time. So both repeat
   * the trial, after this delay. It doubles while the outcome stays the same.
   */
  private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

  private static final int RETRY_DOUBLINGS_MAX = 6;

  /** This many equal trials of one command may follow a change of a catalog at once. */
  private static final int UNDELAYED_SUCCESS_COUNT = 3;

  /**
   * The plan's SQL can name any object. Temporary ones are left out, because applications create
   * them all the time, and so are the generated functions, which the loss fence replaces.
   */
  private static final String CATALOG_VERSION_QUERY =
      """
      WITH relations AS (SELECT oid, xmin FROM pg_class WHERE oid >= 16384 AND relpersistence <> 't'),
        schemas AS (SELECT oid, xmin FROM pg_namespace WHERE NOT nspname ^@ 'pg_' AND NOT nspname ^@ 'twoshape_table_')
      SELECT coalesce(sum(hashtext(version)), 0) FROM (
        SELECT xmin::text FROM relations
        UNION ALL SELECT xmin::text FROM schemas
        UNION ALL SELECT xmin::text FROM pg_attribute WHERE attrelid IN (SELECT oid FROM relations) AND attnum > 0
        UNION ALL SELECT xmin::text FROM pg_constraint WHERE connamespace IN (SELECT oid FROM schemas)
        UNION ALL SELECT xmin::text FROM pg_type WHERE typnamespace IN (SELECT oid FROM schemas)
        UNION ALL SELECT xmin::text FROM pg_enum
        UNION ALL SELECT xmin::text FROM pg_proc WHERE oid >= 16384 AND pronamespace IN (SELECT oid FROM schemas)
        UNION ALL SELECT xmin::text FROM pg_rewrite WHERE ev_class IN (SELECT oid FROM relations)
        UNION ALL SELECT xmin::text FROM pg_trigger WHERE tgrelid IN (SELECT oid FROM relations)
        UNION ALL SELECT xmin::text FROM pg_event_trigger
        UNION ALL SELECT xmin::text FROM pg_policy
        UNION ALL SELECT pg_postmaster_start_time()::text
        UNION ALL SELECT rolname::text FROM pg_roles) AS versions (version)
      """;

  /** Cleanup drops more of the domains of release 0.3.0 in several transactions. */
  private static final String HAS_MANY_RESERVED_NAMES =
      "SELECT count(*) > 500 FROM pg_constraint WHERE conname = 'reserved_by_twoshape'";

  /** The standby's apply worker fires no ordinary event trigger. */
  private static final String APPLY_WORKER_ROLE =
      "SELECT twoshape.try_setting('session_replication_role', 'replica'); ";

  /** Why the epoch {@code next} must not commit. {@code message} names the database. */
  record Blocker(Epoch next, String message) {}

  private record Failure(Site site, String sqlState, String message) {
    boolean isLockTimeout() {
      return sqlState.equals(DatabaseException.LOCK_NOT_AVAILABLE);
    }
  }

  private record Result(
      Epoch next, long requestId, Map<Site, Long> catalogVersions, @Nullable Failure failure) {}

  private final ShardTerm term;
  private @Nullable Result last;
  private int repeatCount;
  private long breakEndNanos = System.nanoTime();
  private long retryNanos;

  StepTrial(ShardTerm term) {
    this.term = term;
  }

  /** Returns the failure of the last trial, if that still applies. It takes no lock. */
  Optional<Blocker> findEarlierBlocker(Epoch current, SqlSession primary) {
    Result result = last;
    return result != null
            && result.failure() != null
            && result.next().number() == current.number() + 1
            && !result.failure().isLockTimeout()
            // Only a command's inspection reads the standby, which may be unreachable.
            && result.failure().site() == current.primarySite()
            && Long.valueOf(primary.queryLong(CATALOG_VERSION_QUERY))
                .equals(result.catalogVersions().get(current.primarySite()))
        ? describeResult(result)
        : Optional.empty();
  }

  /**
   * Returns why {@code next} would fail in one of {@code sessions}. {@code layouts} are those of
   * the running migration.
   */
  Optional<Blocker> findBlocker(
      Epoch current,
      Epoch next,
      long requestId,
      Map<Site, SqlSession> sessions,
      List<ShapeLayout> layouts) {
    Site primarySite = current.primarySite();
    SqlSession primary = Objects.requireNonNull(sessions.get(primarySite));
    Map<Site, Long> versions =
        Map.copyOf(
            Maps.transformValues(sessions, session -> session.queryLong(CATALOG_VERSION_QUERY)));
    Result result = last != null && last.requestId() == requestId ? last : null;
    if (result != null && !isDue(result, versions)) {
      return describeResult(result);
    }
    if (System.nanoTime() - breakEndNanos < 0
        || TableLockMonitor.readTables(primary, current).entrySet().stream()
            .filter(entry -> listChangedTableIds(current, next).contains(entry.getKey()))
            .anyMatch(entry -> TableLock.findHolder(primary, entry.getValue()).isPresent())) {
      return Optional.of(
          new Blocker(
              next,
              term.shard()
                  .locateMessage(
                      primarySite,
                      "the trial of %s waits for the table's lock".formatted(getStepName(next)))));
    }
    if (!Transitions.isPurging(next) && primary.queryBoolean(HAS_MANY_RESERVED_NAMES)) {
      return Optional.empty();
    }
    String script = term.formatCommand(current) + ShapeScripts.planTrial(primary, next, layouts);
    long startNanos = System.nanoTime();
    Optional<Failure> failure = tryScript(primarySite, primary, script);
    breakEndNanos =
        System.nanoTime() + InstallBackoff.computeBreak(System.nanoTime() - startNanos).toNanos();
    SqlSession standby = sessions.get(primarySite.getOther());
    if (failure.isEmpty() && standby != null) {
      failure = tryScript(primarySite.getOther(), standby, APPLY_WORKER_ROLE + script);
    }
    boolean isRepeated =
        result != null
            && Objects.equals(result.failure(), failure.orElse(null))
            && failure.filter(Failure::isLockTimeout).isEmpty();
    repeatCount = isRepeated ? repeatCount + 1 : 0;
    retryNanos =
        breakEndNanos + (RETRY_DELAY.toNanos() << Math.min(repeatCount, RETRY_DOUBLINGS_MAX));
    last = new Result(next, requestId, versions, failure.orElse(null));
    return describeResult(last);
  }

  private boolean isDue(Result result, Map<Site, Long> catalogVersions) {
    boolean hasChanged = !result.catalogVersions().equals(catalogVersions);
    boolean hasDelayEnded = System.nanoTime() - retryNanos >= 0;
    // Filling the lock table takes seconds, and its remedy is a restart, which changes the version.
    boolean needsChange =
        result.failure() == null
            || result.failure().sqlState().equals(DatabaseException.OUT_OF_MEMORY);
    return needsChange
        ? hasChanged && (repeatCount < UNDELAYED_SUCCESS_COUNT || hasDelayEnded)
        : hasChanged || hasDelayEnded;
  }

  /** Returns the ids of the tables that the step from {@code current} to {@code next} changes. */
  static List<Integer> listChangedTableIds(Epoch current, Epoch next) {
    return next.tables().stream()
        .filter(table -> !current.tables().contains(table))
        .map(Table::id)
        .toList();
  }

  private static Optional<Failure> tryScript(Site site, SqlSession session, String script) {
    return session
        .queryRows(
            "SELECT * FROM twoshape.try_step(?) WHERE state IS NOT NULL",
            row -> new Failure(site, row.getString(1), row.getString(2)),
            script)
        .stream()
        .findFirst();
  }

  private Optional<Blocker> describeResult(Result result) {
    Failure failure = result.failure();
    if (failure == null) {
      return Optional.empty();
    }
    String stepName = getStepName(result.next());
    String remedy =
        switch (failure.sqlState()) {
          case DatabaseException.LOCK_NOT_AVAILABLE -> "";
          case DatabaseException.OUT_OF_MEMORY ->
              "; double max_locks_per_transaction on that server, and restart it";
          case DatabaseException.QUERY_CANCELED ->
              "; it may take %s s, so detach the partitions that you no longer need, or make the plan's SQL faster"
                  .formatted(TIMEOUT.toSeconds());
          default ->
              stepName.equals("contract")
                  ? "; correct that in this database, or roll back to baseline and run 'migrate discard'"
                  : "; correct that in this database";
        };
    return Optional.of(
        new Blocker(
            result.next(),
            term.shard()
                .locateMessage(
                    failure.site(),
                    "the trial of %s has failed: %s%s"
                        .formatted(stepName, failure.message(), remedy))));
  }

  private static String getStepName(Epoch next) {
    return Transitions.findChangingTable(next)
        .map(table -> table.isContracted() ? "contract" : "discard")
        .orElse("cleanup");
  }
}
