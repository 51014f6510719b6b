package io.twoshape.postgres;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Transition;
import io.twoshape.postgres.routing.PoolRouter;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Shard;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Faults of a PgBouncer's only router, before the gate and inside a seal. The cases share a move.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class RouterFaultsIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final String REFUSED = "refused";

  enum Fault {
    LOSES_SOURCE,
    LOSES_TARGET,
    RESTARTS_WITHOUT_SOURCE,
    RESTARTS_WITHOUT_TARGET,
    STOPS
  }

  enum Decision {
    HANDOVER,
    ABORT
  }

  private final DrivenShard shard = new DrivenShard();
  private final MoveFixture move = new MoveFixture(shard);
  private final TestPooler pooler = new TestPooler(shard.getServer(Site.A));
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Map<Site, TestProxy> proxies = new EnumMap<>(Site.class);
  private final Shard proxiedShard;
  private PoolRouter router;
  private Future<?> stopping = CompletableFuture.completedFuture(true);

  RouterFaultsIT() throws Exception {
    Map<Site, DatabaseUrl> urls = new EnumMap<>(Site.class);
    for (Site site : Site.values()) {
      TestProxy proxy = new TestProxy(shard.getServer(site).port);
      proxies.put(site, proxy);
      urls.put(
          site,
          new DatabaseUrl(
              "127.0.0.1", proxy.getPort(), move.getDatabase(site), "twoshape", Map.of()));
    }
    proxiedShard = new Shard(shard.shard.clusterId(), 0, urls);
    // No case is about a late acknowledgement.
    shard.drainTimeout = Duration.ofSeconds(4);
    shard.startNextTerm();
    shard.createTables(MoveFixture.NOTES);
    move.prepareCutover();
    router = pooler.startRouter(proxiedShard);
  }

  @AfterEach
  void repairRouter() throws Exception {
    if (shard.getEpoch().sealed()) {
      shard.applyTransition(new Transition.Abort());
    }
    proxies.values().forEach(proxy -> proxy.requestFilter = text -> text);
    restartRouter();
    awaitRoute();
    shard.awaitGates(getSwitch());
  }

  @AfterAll
  void stopServers() throws IOException {
    try (shard;
        pooler) {
      threads.shutdownNow();
      router.close();
      for (TestProxy proxy : proxies.values()) {
        proxy.close();
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"LOSES_TARGET", "RESTARTS_WITHOUT_TARGET", "RESTARTS_WITHOUT_SOURCE"})
  void gateNamesARouterThatCannotFollowBothSites(Fault fault) throws Exception {
    Site source = shard.getEpoch().primarySite();
    injectFault(fault);
    // Otherwise the source's entry of an earlier router would hold the gate.
    move.runSql(source, "admin", "DELETE FROM twoshape.poolers");
    String expected =
        "PgBouncer front: its router cannot follow the database at site "
            + (fault == Fault.RESTARTS_WITHOUT_SOURCE ? source : source.getOther());
    shard.waitUntil(() -> shard.requestGates(getSwitch(), true).contains(expected));
    if (fault != Fault.RESTARTS_WITHOUT_SOURCE) {
      move.awaitProblem(expected);
    }
  }

  @Test
  void routerThatCannotFollowASiteKeepsTheRecentReportOfAnother() throws Exception {
    injectFault(Fault.LOSES_TARGET);
    move.awaitProblem("its router cannot follow");
    // This stands for the report of a second router, and stays recent.
    move.runSql(
        getPrimary(),
        "admin",
        "UPDATE twoshape.poolers SET problem = '', report_time = now() + '1 h'");
    Set<String> pollTimes = new HashSet<>();
    shard.waitUntil(
        () -> {
          pollTimes.addAll(
              shard.queryAsAdmin(
                  getPrimary(),
                  "SELECT query_start FROM pg_stat_activity WHERE datname = current_database() AND application_name = 'twoshape route' AND query = 'EXECUTE read_defaults'"));
          return pollTimes.size() > 2;
        });
    assertThat(shard.queryAsAdmin(getPrimary(), "SELECT problem FROM twoshape.poolers"))
        .containsExactly("");
  }

  @ParameterizedTest
  @CsvSource({
    "LOSES_SOURCE, HANDOVER",
    "LOSES_SOURCE, ABORT",
    "LOSES_TARGET, HANDOVER",
    "LOSES_TARGET, ABORT",
    "RESTARTS_WITHOUT_SOURCE, HANDOVER",
    "RESTARTS_WITHOUT_TARGET, HANDOVER",
    "RESTARTS_WITHOUT_TARGET, ABORT",
    "STOPS, HANDOVER"
  })
  void clientOfAPausedPoolIsServedByTheOpenSiteOrRefused(Fault fault, Decision decision)
      throws Exception {
    awaitRoute();
    try (SqlSession client = createClient();
        SqlSession console = SqlSession.createForPooler(pooler.getConsoleUrl(), TIMEOUT)) {
      client.connect();
      shard.waitUntil(() -> !shard.queryAsAdmin(getPrimary(), "TABLE twoshape.poolers").isEmpty());
      shard.awaitGates(getSwitch());
      shard.commitTransition(getSwitch());
      shard.awaitEpoch(Site.A);
      shard.awaitEpoch(Site.B);
      Future<String> result = threads.submit(() -> queryDatabase(client));
      shard.waitUntil(
          () -> console.queryRows("SHOW POOLS", row -> row.getInt("cl_waiting")).contains(1));

      injectFault(fault);
      shard.applyTransition(
          decision == Decision.HANDOVER ? new Transition.HandOver() : new Transition.Abort());
      assertThat(result).succeedsWithin(TIMEOUT).isIn(move.getDatabase(getPrimary()), REFUSED);
    }
  }

  private void injectFault(Fault fault) throws Exception {
    if (fault == Fault.STOPS) {
      stopping =
          threads.submit(
              () -> {
                router.stopRouting();
                router.close();
              });
      return;
    }
    Site site =
        fault == Fault.LOSES_SOURCE || fault == Fault.RESTARTS_WITHOUT_SOURCE
            ? getPrimary()
            : getPrimary().getOther();
    Objects.requireNonNull(proxies.get(site)).requestFilter =
        text -> {
          checkState(!text.contains("twoshape route") && !text.contains("read_control"));
          return text;
        };
    move.runSql(
        site,
        "admin",
        "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE datname = '$DATABASE' AND application_name = 'twoshape route'");
    if (fault == Fault.RESTARTS_WITHOUT_SOURCE || fault == Fault.RESTARTS_WITHOUT_TARGET) {
      restartRouter();
    }
  }

  private void restartRouter() throws Exception {
    stopping.get();
    router.close();
    router = pooler.startRouter(proxiedShard);
  }

  private void awaitRoute() {
    shard.waitUntil(
        () -> {
          try (SqlSession client = createClient()) {
            return queryDatabase(client).equals(move.getDatabase(getPrimary()));
          }
        });
  }

  private SqlSession createClient() {
    return SqlSession.createWithoutSettings(pooler.createUrl("shard0", "app"), Duration.ZERO);
  }

  private static String queryDatabase(SqlSession client) {
    try {
      return client.queryTexts("SELECT current_database()").getFirst();
    } catch (DatabaseException _) {
      return REFUSED;
    }
  }

  private Site getPrimary() {
    return shard.getEpoch().primarySite();
  }

  private Transition getSwitch() {
    return getPrimary() == Site.A ? MoveFixture.CUTOVER : MoveFixture.ROLLBACK;
  }
}
