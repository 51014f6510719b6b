package io.twoshape.postgres.routing;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.promotion.SiteFence;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.PipelinedSession;
import io.twoshape.postgres.sql.QueryResult;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Shard;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows one database through one session. It polls and reports in one round trip a second. The
 * session is pipelined, so that no poll delays a cutover's event or its acknowledgement.
 */
final class DatabaseWatcher {
  /** What the watchers of one router share. */
  record Context(
      String poolerName,
      Pooler pooler,
      Tier tier,
      Map<Integer, PoolRoute> routesByShard,
      Map<Site, ConnectionTimes> timesBySite) {}

  private static final Logger LOG = LoggerFactory.getLogger(DatabaseWatcher.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration RETRY_DELAY = Duration.ofMillis(250);
  private static final Duration STATEMENT_TIMEOUT = Duration.ofSeconds(2);

  /** The server's own timeout comes first, because its error keeps the connection. */
  private static final Duration ANSWER_TIMEOUT = STATEMENT_TIMEOUT.plusSeconds(1);

  /** A seal ends a transaction that is still open after this time and the round trips below. */
  private static final Duration TRANSACTION_TIME = Duration.ofMillis(100);

  private static final int TRANSACTION_ROUND_TRIP_COUNT = 4;

  /** The seal waits 600 ms for the acknowledgement, which includes a {@link PauseBatch}. */
  private static final Duration TRANSACTION_TIME_MAX = Duration.ofMillis(250);

  /** The first three columns are constant while the session's checks and channel are valid. */
  private static final String CONTROL_QUERY =
      "SELECT router_channel, identity, format_version, epoch, is_serving, promotion_epoch, peer_promotion_epoch FROM twoshape.control";

  /** 'cluster readdress' extends a cluster's id. */
  private static final String IS_FOREIGN =
      "SELECT EXISTS (SELECT FROM twoshape.control, CAST(? AS text) AS expected WHERE NOT (identity ^@ expected OR expected ^@ identity))";

  private static final int CONSTANT_COLUMN_COUNT = 3;
  private static final String POLL_DEFAULTS = "EXECUTE read_defaults";

  private final Context context;
  private final Shard shard;
  private final Site site;
  private final Tier tier;
  private final PoolRoute route;
  private final SiteFence fence;
  private volatile @Nullable PipelinedSession currentSession;
  private String lastFailure = "";

  DatabaseWatcher(Context context, Shard shard, Site site, SiteFence fence) {
    this.fence = fence;
    this.context = context;
    this.shard = shard;
    this.site = site;
    tier = context.tier();
    route = Objects.requireNonNull(context.routesByShard().get(shard.index()));
  }

  /** Runs until the thread is interrupted. */
  void repeatSessions() {
    try {
      while (true) {
        // A lost report or acknowledgement is repeated, so neither waits for a disk or a replica.
        try (SqlSession session =
            SqlSession.createWithScript(
                shard.getUrl(site),
                PoolerRegistry.APPLICATION_NAME,
                STATEMENT_TIMEOUT,
                "SET synchronous_commit = off; PREPARE read_defaults AS "
                    + SessionDefaults.QUERY)) {
          awaitSchema(session);
          followDatabase(session);
        } catch (DatabaseException e) {
          route.setFailure(site, Optional.of(e.getMessage()));
          logFailure(e.getMessage());
        }
        Thread.sleep(RETRY_DELAY);
      }
    } catch (InterruptedException _) {
      // The router is closed.
    }
  }

  private void awaitSchema(SqlSession session) throws InterruptedException {
    if (site == Site.B
        && DriverSchema.isCreated(session)
        && session.queryBoolean(IS_FOREIGN, shard.formatIdentity(site))) {
      route.followUnusedDatabase(site);
    }
    while (DriverSchema.readControlRow(session, shard.formatIdentity(site))
        .map(control -> fence.exchangePromotions(site, session, control))
        .isEmpty()) {
      route.setFailure(site, Optional.empty());
      route.followUnusedDatabase(site);
      prepareCutover(
          session
              .queryRows(
                  POLL_DEFAULTS,
                  row ->
                      List.of(
                          row.getString(1),
                          Objects.toString(row.getString(2), ""),
                          row.getString(3)))
              .getFirst());
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /**
   * Returns if the schema has been replaced, upgraded or adopted by another cluster, or if the
   * other site has been promoted.
   */
  private void followDatabase(SqlSession connection) throws InterruptedException {
    List<String> constants =
        connection
            .queryRows(
                CONTROL_QUERY,
                row -> List.of(row.getString(1), shard.formatIdentity(site), row.getString(3)))
            .stream()
            .findFirst()
            .orElseThrow(() -> new DatabaseException("twoshape.control has no row"));
    PipelinedSession session = new PipelinedSession(connection, this::followEvent, _ -> {});
    currentSession = session;
    // The acknowledgement of epoch 0 loads the session's caches before the first seal.
    session
        .executeQueries(
            List.of(
                PoolerRegistry.PREPARATION,
                PoolerRegistry.formatReplacement(context.poolerName()),
                "PREPARE read_control AS " + CONTROL_QUERY,
                PoolerRegistry.formatAcknowledgement(context.poolerName(), 0),
                "LISTEN " + Sql.quoteName(constants.getFirst())),
            ANSWER_TIMEOUT)
        .forEach(QueryResult::requireRows);
    while (pollDatabase(session, constants)) {
      session.sleepWhileConnected(POLL_INTERVAL);
    }
  }

  private boolean pollDatabase(PipelinedSession session, List<String> constants)
      throws InterruptedException {
    double waitMillis =
        context.pooler().listLoads(tier.getPoolName(shard)).stream()
            .mapToDouble(PoolLoad::waitMillis)
            .max()
            .orElse(0);
    // A PgBouncer registers before it gets a route, so that no cutover can overlook it.
    List<String> queries =
        List.of(
            PoolerRegistry.formatReport(createReport(), waitMillis),
            "EXECUTE read_control",
            POLL_DEFAULTS);
    Stopwatch stopwatch = Stopwatch.createStarted();
    List<QueryResult> results = session.executeQueries(queries, ANSWER_TIMEOUT);
    getTimes(site).addRoundTrip(stopwatch.elapsed());
    // A database that refuses the report, such as one with a full disk, may still serve.
    results.get(0).error().ifPresent(this::logFailure);
    List<List<String>> rows = results.get(1).requireRows();
    if (rows.size() != 1 || !rows.getFirst().subList(0, CONSTANT_COLUMN_COUNT).equals(constants)) {
      return false;
    }
    List<String> control = rows.getFirst();
    if (fence.needsExchange(site, Long.parseLong(control.get(5)), Long.parseLong(control.get(6)))) {
      return false;
    }
    route.setFailure(site, Optional.empty());
    route.followDatabase(site, Long.parseLong(control.get(3)), control.get(4).equals("t"));
    prepareCutover(results.get(2).requireRows().getFirst());
    return true;
  }

  private void prepareCutover(List<String> defaultsRow) {
    SessionDefaults defaults = SessionDefaults.parseRow(defaultsRow);
    Site primary = route.findPrimary().orElse(null);
    try {
      if (primary == site) {
        tier.observePrimary(shard, site, defaults);
      } else if (primary != null) {
        tier.prepareStandby(shard, site, defaults, getTimes(site));
      }
    } catch (DatabaseException e) {
      // It stems from another connection, so this session keeps listening.
      logFailure(e.getMessage());
    }
  }

  private PoolerRegistry.Report createReport() {
    Site target = site.getOther();
    Optional<String> problem =
        route
            .findFailure(target)
            .map(failure -> PoolerRegistry.describeUnobservedSite(target, failure))
            .or(() -> context.pooler().findProblem(tier.getPoolName(shard)))
            .or(() -> tier.findProblem(shard, target));
    return new PoolerRegistry.Report(
        context.poolerName(),
        tier.getDuty(site),
        tier.usesLink(target),
        problem.orElse(""),
        tier.findDelay(shard, target, getTimes(target)).orElse(""));
  }

  /** {@code payload} is that of twoshape.notify_routers. This does not block. */
  private void followEvent(String payload) {
    int index = payload.indexOf(' ');
    String event = payload.substring(0, index);
    long epoch = Long.parseLong(payload.substring(index + 1));
    Duty duty = tier.getDuty(site);
    if (event.equals("open")) {
      followOpening(site, epoch);
    } else if (event.equals("handover") && tier.usesLink(site.getOther())) {
      followOpening(site.getOther(), epoch);
    } else if (event.equals(duty == Duty.TARGET ? "prepare" : "seal")) {
      Stopwatch eventAge = Stopwatch.createStarted();
      route.followSeal(site, epoch);
      if (duty != Duty.SOURCE) {
        Thread.startVirtualThread(() -> acknowledgeSeal(epoch, eventAge));
      }
    }
  }

  private void followOpening(Site primary, long epoch) {
    route.followDatabase(primary, epoch, true);
    if (tier.usesLink(primary)) {
      // A handover applies to all shards, and each PgBouncer beside the target holds the requests
      // until its database opens. So the first event switches every pool, with one RELOAD.
      context.routesByShard().values().forEach(each -> each.followHandover(primary, epoch));
    }
  }

  private void acknowledgeSeal(long epoch, Stopwatch eventAge) {
    try {
      if (route.awaitPause(computeTransactionTime())) {
        Duration idleTime = eventAge.elapsed();
        Objects.requireNonNull(currentSession)
            .executeQueries(
                List.of(PoolerRegistry.formatAcknowledgement(context.poolerName(), epoch)),
                ANSWER_TIMEOUT)
            .forEach(QueryResult::requireRows);
        LOG.info(
            "epoch {}: acknowledged the seal of shard {}, {} ms after its event",
            epoch,
            shard.index(),
            idleTime.toMillis());
      }
    } catch (DatabaseException | InterruptedException e) {
      LOG.warn(
          "epoch {}: cannot acknowledge the seal of shard {}: {}",
          epoch,
          shard.index(),
          e.getMessage());
    }
  }

  private Duration computeTransactionTime() {
    return Comparators.min(
        TRANSACTION_TIME_MAX,
        TRANSACTION_TIME.plus(
            getTimes(site).getRoundTrip().multipliedBy(TRANSACTION_ROUND_TRIP_COUNT)));
  }

  private ConnectionTimes getTimes(Site measuredSite) {
    return Objects.requireNonNull(context.timesBySite().get(measuredSite));
  }

  private void logFailure(String message) {
    if (!message.equals(lastFailure) && !Thread.currentThread().isInterrupted()) {
      LOG.warn("{}", shard.locateMessage(site, message));
    }
    lastFailure = message;
  }
}
