package io.twoshape.postgres.routing;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.promotion.SiteFence;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.term.Shard;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a PgBouncer pointed at each shard's primary, and holds its clients during a cutover. It
 * listens to the databases themselves. A router that is late or stopped causes an abort or errors,
 * never a wrong answer, because a sealed database refuses its connections.
 */
public final class PoolRouter implements AutoCloseable {
  private interface TierFactory {
    Tier createTier(PoolRouter router, Pooler pooler) throws IOException, InterruptedException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(PoolRouter.class);
  private static final Duration STOP_POLL_INTERVAL = Duration.ofMillis(10);

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final List<Runnable> closeActions = new ArrayList<>();
  private final List<Pooler> poolers = new ArrayList<>();

  private PoolRouter() {}

  /** Starts routing for a PgBouncer of applications, which registers as {@code name}. */
  public static PoolRouter startAtFront(
      List<Shard> shards, String name, PoolerAccess access, FrontOptions options)
      throws IOException, InterruptedException {
    for (Shard shard : shards) {
      for (Site site : shard.listSites()) {
        // Refuses a list of hosts now, and not inside a cutover.
        var _ = shard.getUrl(site).getSingleAddress();
      }
      options.linkAddresses().keySet().forEach(site -> requireSite(shard, site));
    }
    return startRouter(
        shards,
        name,
        access,
        (router, pooler) ->
            new FrontTier(
                shards,
                options,
                pooler,
                options.linkPooler().isPresent()
                    ? router.openPooler(options.linkPooler().get())
                    : pooler));
  }

  /**
   * Starts routing for a PgBouncer beside the databases of {@code site}.
   *
   * @param databaseHost how it reaches them, if not by the hosts of their URLs
   */
  public static PoolRouter startBesideDatabases(
      List<Shard> shards,
      String name,
      PoolerAccess access,
      Site site,
      Optional<String> databaseHost)
      throws IOException, InterruptedException {
    shards.forEach(shard -> requireSite(shard, site));
    return startRouter(
        shards, name, access, (_, pooler) -> new DatabaseTier(site, databaseHost, pooler));
  }

  /** Follows a running cutover to its end, and then stops with no pool paused. */
  public void stopRouting() {
    try {
      Stopwatch waitTime = Stopwatch.createStarted();
      while (poolers.stream().anyMatch(Pooler::hasPausedTarget)
          && waitTime.elapsed().compareTo(PoolRoute.UNOBSERVED_PAUSE_TIMEOUT) < 0) {
        Thread.sleep(STOP_POLL_INTERVAL);
      }
      threads.shutdownNow();
      threads.close();
      for (Pooler pooler : poolers) {
        pooler.expirePauses();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
    threads.close();
    closeActions.reversed().forEach(Runnable::run);
  }

  private static void requireSite(Shard shard, Site site) {
    FrontOptions.require(
        shard.listSites().contains(site), "the topology names no database at site " + site);
    DatabaseUrl.Address _ = shard.getUrl(site).getSingleAddress();
  }

  private static PoolRouter startRouter(
      List<Shard> shards, String name, PoolerAccess access, TierFactory factory)
      throws IOException, InterruptedException {
    PoolRouter router = new PoolRouter();
    try {
      Pooler pooler = router.openPooler(access);
      Tier tier = factory.createTier(router, pooler);
      router.closeActions.add(tier::close);
      disableForeignPools(shards, pooler, tier);
      pooler.warmUp();
      Map<Integer, PoolRoute> routes = new HashMap<>();
      shards.forEach(shard -> routes.put(shard.index(), createRoute(shard, pooler, tier)));
      DatabaseWatcher.Context context =
          new DatabaseWatcher.Context(
              name,
              pooler,
              tier,
              routes,
              Maps.toMap(List.of(Site.values()), _ -> new ConnectionTimes(shards.size())));
      for (Shard shard : shards) {
        SiteFence fence = new SiteFence(shard);
        for (Site site : shard.listSites()) {
          router.threads.execute(new DatabaseWatcher(context, shard, site, fence)::repeatSessions);
        }
      }
      return router;
    } catch (IOException | InterruptedException | RuntimeException e) {
      router.close();
      throw e;
    }
  }

  /** The file may be left from another cluster, or from a topology with a wrong URL. */
  private static void disableForeignPools(List<Shard> shards, Pooler pooler, Tier tier)
      throws InterruptedException {
    List<String> pools =
        shards.stream()
            .filter(
                shard ->
                    shard.listSites().stream()
                        .noneMatch(site -> ledToSite(shard, site, pooler, tier)))
            .map(tier::getPoolName)
            .filter(pooler::hadPool)
            .toList();
    if (!pools.isEmpty()) {
      LOG.warn("pools {} lead to none of their shards' databases; replacing their lines", pools);
      pooler.disablePools(pools);
    }
  }

  /** Returns whether the file routed {@code shard} to {@code site}, with or without a link. */
  private static boolean ledToSite(Shard shard, Site site, Pooler pooler, Tier tier) {
    String pool = tier.getPoolName(shard);
    return pooler.hadDestination(pool, tier.createLine(shard, site))
        || (tier.usesLink(site)
            && pooler.hadDestination(pool, PoolLine.createForDatabase(shard.getUrl(site))));
  }

  private static PoolRoute createRoute(Shard shard, Pooler pooler, Tier tier) {
    return new PoolRoute(
        tier.getPoolName(shard),
        pooler,
        Maps.toMap(shard.listSites(), site -> tier.createLine(shard, site)),
        tier::getDuty,
        shard.listSites().contains(Site.B) && ledToSite(shard, Site.B, pooler, tier));
  }

  private Pooler openPooler(PoolerAccess access) throws IOException {
    Pooler pooler = new Pooler(access.consoleUrl(), new PoolFile(access.file()));
    poolers.add(pooler);
    closeActions.add(pooler::close);
    return pooler;
  }
}
