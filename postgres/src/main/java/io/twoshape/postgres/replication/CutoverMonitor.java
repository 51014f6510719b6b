package io.twoshape.postgres.replication;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.postgres.check.Waivers;
import io.twoshape.postgres.term.GateRequest;
import io.twoshape.postgres.term.Inspector;
import io.twoshape.postgres.term.Orders;
import io.twoshape.postgres.term.ShardTerm;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Keeps the list of what would stop a cutover, so that the gates need no query. It records in the
 * primary which catalogs it has found equal, and a cutover drains only with those.
 */
public final class CutoverMonitor extends Inspector<CutoverMonitor.Inspection> {
  private static final Duration BLOCKED_INTERVAL = Duration.ofSeconds(1);

  /** The probe reports a change sooner, and an inspection takes about 0.1 s of the servers' CPU. */
  private static final Duration INTERVAL = Duration.ofSeconds(5);

  /** Each blocker names its database and its remedy. */
  public record Inspection(List<String> blockers, List<String> unverifiedTables) {}

  private final BooleanSupplier isStreaming;
  private final Predicate<Site> isHeartbeatConfirmed;
  private final AtomicLong comparisonRequestId = new AtomicLong();
  private List<String> comparedVersions = List.of();
  private List<String> differences = List.of();

  /** {@code isHeartbeatConfirmed} tests whether a site's heartbeat of this term has arrived. */
  public CutoverMonitor(
      ShardTerm term, BooleanSupplier isStreaming, Predicate<Site> isHeartbeatConfirmed) {
    super(term, Duration.ofSeconds(30), GateRequest.Kind.CUTOVER);
    this.isStreaming = isStreaming;
    this.isHeartbeatConfirmed = isHeartbeatConfirmed;
  }

  /** Returns whether a cutover or its rollback can be the next steps after {@code epoch}. */
  public static boolean isCutoverPossible(Epoch epoch) {
    return epoch.replicating()
        && Transitions.isMigrating(epoch)
        && epoch.phase().compareTo(Phase.BACKFILL) >= 0;
  }

  /** Returns a number that rises with each inspection that has found an unverified table. */
  public long getComparisonRequestId() {
    return comparisonRequestId.get();
  }

  @Override
  protected Duration computeDelay(Inspection inspection, boolean requested) {
    if (inspection.blockers().isEmpty() && inspection.unverifiedTables().isEmpty()) {
      return requested ? INTERVAL : IDLE_DELAY;
    }
    return requested ? BLOCKED_INTERVAL : INTERVAL;
  }

  @Override
  protected Optional<Inspection> inspectDatabases(Orders orders) throws InterruptedException {
    Epoch epoch = orders.epoch();
    if (!isCutoverPossible(epoch) || !isStreaming.getAsBoolean() || epoch.sealed()) {
      return Optional.empty();
    }
    Inspection inspection = compareDatabases(epoch, isHeartbeatConfirmed.test(epoch.primarySite()));
    if (!inspection.unverifiedTables().isEmpty()) {
      comparisonRequestId.incrementAndGet();
    }
    return Optional.of(inspection);
  }

  private Inspection compareDatabases(Epoch epoch, boolean followsHeartbeat)
      throws InterruptedException {
    Site primary = epoch.primarySite();
    // Until the epoch is installed, the primary lacks its grants.
    getSession(primary).execute(term.formatFence(epoch));
    MoveChecks checks = new MoveChecks(term.shard(), primary, this::getSession);
    Waivers waivers = Waivers.readEpoch(epoch);
    List<String> hashes = queryBothSites(primary, "SELECT twoshape.hash_catalog()");
    List<String> versions = new ArrayList<>(hashes);
    versions.addAll(queryBothSites(primary, "SELECT pg_conf_load_time()"));
    if (!versions.equals(comparedVersions)) {
      differences =
          waivers.listBlockers(checks.listDifferences(epoch.phase() == Phase.SITE_CUTOVER));
    }
    comparedVersions = List.of();
    List<String> blockers =
        new ArrayList<>(
            waivers.listBlockers(checks.listCommonBlockers(epoch.phase() == Phase.SITE_CUTOVER)));
    if (hashes.equals(queryBothSites(primary, "SELECT twoshape.hash_catalog()"))) {
      comparedVersions = versions;
    } else {
      blockers.add(term.shard().locateMessage(primary, "DDL ran during the last comparison"));
    }
    if (blockers.isEmpty() && differences.isEmpty()) {
      getSession(primary)
          .execute(
              "UPDATE twoshape.control SET compared_catalogs = ? WHERE compared_catalogs IS DISTINCT FROM ?::text[]",
              hashes,
              hashes);
    }
    blockers.addAll(waivers.listBlockers(checks.listSealBlockers()));
    blockers.addAll(differences);
    var _ =
        queryBothSites(
            primary,
            "SELECT twoshape.check_dropped_origins(), twoshape.erase_outdated_fingerprints()");
    // A table that a blocker keeps out of the streams is waiting for no comparison.
    String unverifiedTables =
        blockers.isEmpty()
            ? "SELECT twoshape.list_unverified_tables()"
            : "SELECT table_name FROM twoshape.list_fingerprints() WHERE NOT is_verified ORDER BY 1";
    // Only a heartbeat reveals a commit that the stream has missed while there was no leader.
    if (!followsHeartbeat) {
      blockers.add(term.shard().locateMessage(primary, "no heartbeat has reached the standby yet"));
    }
    return new Inspection(
        List.copyOf(blockers),
        queryBothSites(primary, unverifiedTables).stream().distinct().toList());
  }

  private List<String> queryBothSites(Site primary, String sql) {
    return Stream.of(primary, primary.getOther())
        .flatMap(site -> getSession(site).queryTexts(sql).stream())
        .toList();
  }
}
