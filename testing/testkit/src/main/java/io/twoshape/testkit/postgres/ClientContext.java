package io.twoshape.testkit.postgres;

import io.twoshape.checker.history.Outcome;
import io.twoshape.core.cluster.Site;
import io.twoshape.plan.Plan;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.term.Shard;
import io.twoshape.protocol.ShardMap;
import io.twoshape.server.operator.OperatorClient;
import io.twoshape.testkit.scenario.PostgresSetup;
import io.twoshape.testkit.scenario.Scenario;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** What all clients of one generator share. It is thread-safe. */
final class ClientContext {

  /** A pause of this length finds enough threads, so the load's loops need not create them then. */
  private static final double PRESTARTED_LOAD_SECONDS = 0.15;

  private static final int PRESTARTED_THREAD_COUNT_MAX = 3000;

  /** Platform threads take half the CPU time of virtual ones. See journal/postgres-bench.md. */
  final ThreadPoolExecutor requestThreads;

  final PostgresSetup setup;
  final List<Shard> shards;
  final OperatorClient operator;
  final Refinement refinement;

  private final Route route;
  private final Logins logins;
  private final Set<String> serverNamesOfSiteB;

  private final AtomicInteger clientCount = new AtomicInteger();

  private volatile Site lastSite = Site.A;

  ClientContext(
      Scenario scenario,
      List<Shard> shards,
      OperatorClient operator,
      Route route,
      Logins logins,
      Set<String> serverNamesOfSiteB,
      Plan plan) {
    setup = Objects.requireNonNull(scenario.postgres());
    int threadCount =
        (int)
            Math.min(
                scenario.load().getRequestsPerSecond() * PRESTARTED_LOAD_SECONDS,
                PRESTARTED_THREAD_COUNT_MAX);
    requestThreads =
        new ThreadPoolExecutor(
            threadCount,
            Integer.MAX_VALUE,
            1,
            TimeUnit.MINUTES,
            new SynchronousQueue<>(),
            Thread.ofPlatform().daemon().name("sql").factory());
    requestThreads.prestartAllCoreThreads();
    this.shards = shards;
    this.operator = operator;
    this.route = route;
    this.logins = logins;
    this.serverNamesOfSiteB = serverNamesOfSiteB;
    refinement = new Refinement(plan.operations().getFirst());
  }

  int computeShard(String key) {
    return ShardMap.computeShard(key, shards.size());
  }

  /** Returns the index of a new client, which selects one of each shard's PgBouncers. */
  int allocateClientIndex() {
    return clientCount.getAndIncrement();
  }

  ClientSession createRoutedSession(int clientIndex, int shard, String role) {
    List<DatabaseUrl> urls = route.listUrls(shard, role);
    return new ClientSession(logins, urls.get(clientIndex % urls.size()), setup.jdbcSettings());
  }

  /** Returns a session of the new version that bypasses the route. */
  ClientSession createDirectSession(int shard, Site site) {
    DatabaseUrl url = shards.get(shard).getUrl(site);
    return new ClientSession(
        logins,
        new DatabaseUrl(url.addresses(), url.database(), Logins.NEW_VERSION_ROLE, url.parameters()),
        Map.of());
  }

  Outcome.Acknowledged convertReply(Statements.Reply reply) {
    return new Outcome.Acknowledged(
        reply.version(), Outcome.Acknowledged.UNKNOWN_EPOCH, recordSite(reply));
  }

  /** Returns the site that gave {@code reply}, and keeps it for {@link #getLastSite}. */
  Site recordSite(Statements.Reply reply) {
    Site site = serverNamesOfSiteB.contains(reply.serverName()) ? Site.B : Site.A;
    if (site != lastSite) {
      lastSite = site;
    }
    return site;
  }

  Site getLastSite() {
    return lastSite;
  }
}
