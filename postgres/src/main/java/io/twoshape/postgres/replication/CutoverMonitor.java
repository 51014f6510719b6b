package io.twoshape.postgres.replication;

import com.google.common.base.Stopwatch;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.check.Check;
import io.twoshape.postgres.check.Waivers;
import io.twoshape.postgres.routing.PoolerRegistry;
import io.twoshape.postgres.shape.RepairRunner;
import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.shape.ShapeRepairs;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.GateRequest;
import io.twoshape.postgres.term.Inspector;
import io.twoshape.postgres.term.Orders;
import io.twoshape.postgres.term.Shard;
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
 * databases which catalogs it has found equal, and a cutover drains only with those.
 */
public final class CutoverMonitor extends Inspector<CutoverMonitor.Inspection> {
  private static final Duration BLOCKED_INTERVAL = Duration.ofSeconds(1);

  /** The probe reports a change sooner, and an inspection takes about 0.1 s of the servers' CPU. */
  private static final Duration INTERVAL = Duration.ofSeconds(5);

  private static final Duration HEARTBEAT_WAIT_TIME = Duration.ofSeconds(1);
  private static final Duration HEARTBEAT_POLL_INTERVAL = Duration.ofMillis(20);

  /** Each blocker names its database and its remedy. */
  public record Inspection(List<String> blockers, List<String> unverifiedTables) {
    public boolean isClear() {
      return blockers.isEmpty() && unverifiedTables.isEmpty();
    }
  }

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

  public static String describePendingAudit(Shard shard, Site standby) {
    return Check.STREAM_CHECK_PENDING
        .createFinding("stream")
        .addLocation(shard, standby)
        .formatLine();
  }

  /** Returns a number that rises with each inspection that has found an unverified table. */
  public long getComparisonRequestId() {
    return comparisonRequestId.get();
  }

  @Override
  protected Duration computeDelay(Inspection inspection, boolean requested) {
    if (inspection.isClear()) {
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
    List<String> timelines = queryBothSites(epoch.primarySite(), "SELECT twoshape.get_timeline()");
    Inspection inspection = compareDatabases(epoch, awaitHeartbeat(epoch.primarySite()));
    if (inspection.isClear()) {
      StandbyReset.recordTimeline(getSession(epoch.primarySite()), timelines.getFirst());
      StandbyReset.recordTimeline(getSession(epoch.primarySite().getOther()), timelines.getLast());
    }
    if (!inspection.unverifiedTables().isEmpty()) {
      comparisonRequestId.incrementAndGet();
    }
    return Optional.of(inspection);
  }

  /** An inspection that precedes a term's first heartbeat must be repeated, so it waits briefly. */
  private boolean awaitHeartbeat(Site primary) throws InterruptedException {
    Stopwatch waitTime = Stopwatch.createStarted();
    while (!isHeartbeatConfirmed.test(primary)) {
      if (waitTime.elapsed().compareTo(HEARTBEAT_WAIT_TIME) > 0) {
        return false;
      }
      Thread.sleep(HEARTBEAT_POLL_INTERVAL);
    }
    return true;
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
    boolean hasChanged = !versions.equals(comparedVersions);
    if (hasChanged) {
      boolean hasEqualCatalogs =
          getSession(primary)
              .queryBoolean("SELECT compared_catalogs = ?::text[] FROM twoshape.control", hashes);
      differences =
          waivers.listBlockers(
              checks.listDifferences(epoch.phase() == Phase.SITE_CUTOVER, hasEqualCatalogs));
    }
    comparedVersions = List.of();
    List<String> blockers =
        new ArrayList<>(
            waivers.listBlockers(checks.listCommonBlockers(epoch.phase() == Phase.SITE_CUTOVER)));
    if (hasChanged) {
      Stream.of(Site.values()).forEach(site -> repairShapes(epoch, site));
    }
    blockers.addAll(waivers.listBlockers(checks.createConsumerChecks().listCutoverBlockers()));
    if (hashes.equals(queryBothSites(primary, "SELECT twoshape.hash_catalog()"))) {
      comparedVersions = versions;
    } else {
      blockers.add(term.shard().locateMessage(primary, "DDL ran during the last comparison"));
    }
    if (blockers.isEmpty() && differences.isEmpty()) {
      recordEqualCatalogs(primary, hashes);
      // The term that follows a cutover then need not compare them again before a rollback.
      recordEqualCatalogs(primary.getOther(), hashes.reversed());
    }
    blockers.addAll(waivers.listBlockers(checks.listSealBlockers()));
    blockers.addAll(PoolerRegistry.listUnobservingRouters(getSession(primary.getOther())));
    blockers.addAll(differences);
    // An audit that ends after this query may still invalidate a table.
    if (getSession(primary.getOther()).queryBoolean("SELECT twoshape.has_pending_audit()")) {
      blockers.add(describePendingAudit(term.shard(), primary.getOther()));
    }
    var _ =
        queryBothSites(
            primary,
            "SELECT twoshape.check_dropped_origins(), twoshape.erase_outdated_fingerprints()");
    // A table that a blocker keeps out of the streams is waiting for no comparison.
    String unverifiedTables =
        blockers.isEmpty()
            ? "SELECT twoshape.list_unverified_tables()"
            : "SELECT table_name FROM twoshape.list_fingerprints() WHERE NOT is_verified ORDER BY 1";
    // An upgrade adds such tables to a running move, and no verification covers them.
    for (Site site : Site.values()) {
      if (!getSession(site)
          .queryTexts("SELECT srrelid::regclass FROM pg_subscription_rel WHERE srsubstate = 'r'")
          .containsAll(DriverSchema.PUBLISHED_TABLES)) {
        blockers.add(
            term.shard()
                .locateMessage(site, "the stream does not carry all of twoshape's tables yet"));
      }
    }
    // Only a heartbeat reveals a commit that the stream has missed while there was no leader.
    if (!followsHeartbeat) {
      blockers.add(term.shard().locateMessage(primary, "no heartbeat has reached the standby yet"));
    }
    return new Inspection(
        List.copyOf(blockers),
        queryBothSites(primary, unverifiedTables).stream().distinct().toList());
  }

  /**
   * The maintainer may not have run yet. Whatever calls for a later repair changes the catalog's
   * hash, which the seal checks.
   */
  private void repairShapes(Epoch epoch, Site site) {
    SqlSession session = getSession(site);
    RepairRunner runner =
        new RepairRunner(
            session,
            term.formatFence(epoch),
            DriverSchema.readControlRow(session, term.shard().formatIdentity(site)).orElseThrow(),
            site == epoch.primarySite());
    for (ShapeLayout layout : ShapeLayout.listInstalled(session, epoch)) {
      runner.prepareCutover(new ShapeRepairs(session, layout));
    }
  }

  private void recordEqualCatalogs(Site site, List<String> hashes) {
    getSession(site)
        .execute(
            "UPDATE twoshape.control SET compared_catalogs = ? WHERE compared_catalogs IS DISTINCT FROM ?::text[]",
            hashes,
            hashes);
  }

  private List<String> queryBothSites(Site primary, String sql) {
    return Stream.of(primary, primary.getOther())
        .flatMap(site -> getSession(site).queryTexts(sql).stream())
        .toList();
  }
}
