package io.twoshape.postgres.shape;

import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.SqlSession;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Collectors;

/**
 * Runs the contract of a plan with {@link OperationSteps} and undoes it. Those steps name objects
 * that the owner may have changed, and a contract that fails once it is committed cannot be rolled
 * back. A trial takes the tables' locks, so its result is kept until the catalog changes.
 */
public final class ContractTrial {
  private static final String TIMEOUT = "2s";
  private static final String QUERY_CANCELED = "57014";

  /** A failure can also end without DDL, as a lock timeout does. */
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(5);

  /**
   * The plan's SQL can name any object. Temporary ones are left out, because applications create
   * them all the time, and each change of this version takes the tables' locks again.
   */
  private static final String CATALOG_VERSION_QUERY =
      """
      WITH relations AS (SELECT oid, xmin FROM pg_class WHERE oid >= 16384 AND relpersistence <> 't'),
        schemas AS (SELECT oid, xmin FROM pg_namespace WHERE NOT nspname ^@ 'pg_')
      SELECT coalesce(sum(hashtextextended(version, 0)), 0) FROM (
        SELECT xmin::text FROM relations
        UNION ALL SELECT xmin::text FROM schemas
        UNION ALL SELECT xmin::text FROM pg_attribute WHERE attrelid IN (SELECT oid FROM relations) AND attnum > 0
        UNION ALL SELECT xmin::text FROM pg_constraint WHERE connamespace IN (SELECT oid FROM schemas)
        UNION ALL SELECT xmin::text FROM pg_type WHERE typnamespace IN (SELECT oid FROM schemas)
        UNION ALL SELECT xmin::text FROM pg_enum
        UNION ALL SELECT xmin::text FROM pg_proc WHERE oid >= 16384
        UNION ALL SELECT xmin::text FROM pg_rewrite WHERE oid >= 16384
        UNION ALL SELECT xmin::text FROM pg_trigger
        UNION ALL SELECT xmin::text FROM pg_policy
        UNION ALL SELECT rolname::text FROM pg_roles) AS versions (version)
      """;

  /** The epoch and the catalog that {@link #failure} belongs to. */
  private String triedVersion = "";

  private long triedRequestId;
  private long retryNanos;
  private Optional<String> failure = Optional.empty();

  /**
   * Returns why the contract that follows {@code epoch} would fail. Without the {@code requestId}
   * of a waiting command, this takes no lock, and returns only the result of an earlier trial.
   */
  public Optional<String> findBlocker(
      SqlSession session, Epoch epoch, List<ShapeLayout> layouts, OptionalLong requestId) {
    if (epoch.phase() != Phase.SITE_CUTOVER
        || layouts.stream()
            .flatMap(layout -> OperationSteps.listSteps(layout).stream())
            .noneMatch(OperationSteps::needsContractTrial)) {
      return Optional.empty();
    }
    String version = epoch.number() + " " + session.queryTexts(CATALOG_VERSION_QUERY);
    if (requestId.isPresent()
        && (!version.equals(triedVersion)
            || requestId.getAsLong() != triedRequestId
            || (failure.isPresent() && System.nanoTime() - retryNanos > 0))) {
      if (layouts.stream()
          .anyMatch(layout -> TableLock.findHolder(session, layout.stored()).isPresent())) {
        return Optional.of("the trial of contract waits for the table's lock");
      }
      String script = formatScript(session, epoch, layouts);
      // Contract itself may take longer than a trial, as it does with many partitions.
      failure =
          session
              .callAndRollBack(() -> tryScript(session, script))
              .filter(error -> !error.getSqlState().equals(QUERY_CANCELED))
              .map(ContractTrial::describeFailure);
      triedVersion = version;
      triedRequestId = requestId.getAsLong();
      retryNanos = System.nanoTime() + RETRY_INTERVAL.toNanos();
    }
    return failure
        .filter(_ -> version.equals(triedVersion))
        .map(
            text ->
                text
                    + "; if that lasts, restore what the plan needs, or roll back to baseline and run 'migrate discard'");
  }

  /** The checks of the rows are left out, because they pass only once the old shape is closed. */
  private static String formatScript(SqlSession session, Epoch epoch, List<ShapeLayout> layouts) {
    ShapeScripts.Script contract =
        ContractScript.planContract(
            session, Transitions.applyTransition(epoch, new Transition.Advance(false)));
    return layouts.stream()
            .map(layout -> OperationSteps.formatAll(layout, OperationSteps::formatContractLock))
            .collect(Collectors.joining())
        + TableLock.formatTargetLocks(contract.locks())
        + contract.changes();
  }

  /** Returns why {@code script} has failed. The caller rolls the session's transaction back. */
  static Optional<DatabaseException> tryScript(SqlSession session, String script) {
    try {
      String timeout = session.queryTexts("SHOW statement_timeout").getFirst();
      session.execute("SELECT set_config('statement_timeout', ?, true)", TIMEOUT);
      session.execute("SELECT twoshape.try_script(?)", script);
      session.execute("SELECT set_config('statement_timeout', ?, true)", timeout);
      return Optional.empty();
    } catch (DatabaseException e) {
      return Optional.of(e);
    }
  }

  static String describeFailure(DatabaseException error) {
    return error.getSqlState().equals(QUERY_CANCELED)
        ? "the trial of contract took over %s; retry, or make 'sql' faster, as with a materialized view WITH NO DATA"
            .formatted(TIMEOUT)
        : "the trial of contract has failed: " + error.getMessage();
  }
}
