package io.twoshape.postgres.replication;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.check.Finding;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.GateRequest;
import io.twoshape.postgres.term.Inspector;
import io.twoshape.postgres.term.Orders;
import io.twoshape.postgres.term.ShardTerm;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * Enables the primary's commit markers while a cutover is about to seal, and lists the open write
 * transactions that are older than those. See commit-markers.sql.
 */
public final class WriterMonitor extends Inspector<List<String>> {
  private static final Duration BLOCKED_INTERVAL = Duration.ofMillis(100);

  /** Each step deletes the markers of the ended transactions. */
  private static final Duration INTERVAL = Duration.ofSeconds(2);

  private static final String UNMARKED_WRITERS =
      """
      SELECT 'open-write-transaction',
        ARRAY[pid::text, quote_ident(usename), quote_literal(application_name), date_trunc('second', xact_start)::text]
      FROM twoshape.await_unmarked_writers() AS pids, pg_stat_activity
      WHERE pid = ANY (pids) AND xact_start IS NOT NULL AND usename IS NOT NULL ORDER BY xact_start
      """;

  private final BooleanSupplier isCutoverReady;

  /** The markers slow each write, so they start only once {@code isCutoverReady}. */
  public WriterMonitor(ShardTerm term, BooleanSupplier isCutoverReady) {
    super(term, Duration.ofSeconds(5), GateRequest.Kind.CUTOVER);
    this.isCutoverReady = isCutoverReady;
  }

  @Override
  protected Duration computeDelay(List<String> blockers, boolean requested) {
    if (!requested) {
      return IDLE_DELAY;
    }
    return blockers.isEmpty() ? INTERVAL : BLOCKED_INTERVAL;
  }

  @Override
  protected Optional<List<String>> inspectDatabases(Orders orders) {
    Epoch epoch = orders.epoch();
    Site site = epoch.primarySite();
    if (!epoch.replicating() || epoch.sealed()) {
      return Optional.empty();
    }
    SqlSession session = getSession(site);
    if (DriverSchema.readControlRow(session, term.shard().formatIdentity(site))
        .filter(control -> control.term() == term.term() && control.epoch() == epoch.number())
        .isEmpty()) {
      return Optional.empty();
    }
    // Unlike the fence, this takes its row lock at once, so it cannot deadlock with the update.
    String command = term.formatCommand(epoch);
    if (orders.gateRequest().kind() != GateRequest.Kind.CUTOVER) {
      if (session.queryBoolean("SELECT twoshape.has_commit_markers()")) {
        session.execute(command + "SELECT twoshape.disable_commit_markers()");
      }
      return Optional.of(List.of());
    }
    if (!isCutoverReady.getAsBoolean()) {
      return Optional.empty();
    }
    session.execute(
        command + "SELECT twoshape.enable_commit_markers(); DELETE FROM twoshape.commit_markers");
    List<Finding> writers = Finding.queryFindings(session, UNMARKED_WRITERS);
    if (!writers.isEmpty() && orders.gateRequest().force()) {
      session.execute(
          term.formatFence(epoch)
              + "SELECT twoshape.signal_sessions(twoshape.list_unmarked_writers())");
    }
    return Optional.of(
        writers.stream()
            .map(writer -> writer.addLocation(term.shard(), site).formatLine())
            .toList());
  }
}
