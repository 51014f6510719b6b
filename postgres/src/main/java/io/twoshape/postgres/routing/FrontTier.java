package io.twoshape.postgres.routing;

import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.term.Shard;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/**
 * A PgBouncer that serves applications. A shard's pool leads to a near site's database, or to the
 * {@link LinkPool} of a remote one.
 */
final class FrontTier implements Tier {
  /** PgBouncer stops at pool_size. Its global limits, which a pause changes, must not apply. */
  private static final String UNLIMITED = "1000000";

  private final FrontOptions options;
  private final Pooler pooler;
  private final Pooler linkPooler;
  private final Map<String, LinkPool> linksByName = new HashMap<>();
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  /** {@code linkPooler} may be {@code pooler}. */
  FrontTier(List<Shard> shards, FrontOptions options, Pooler pooler, Pooler linkPooler)
      throws InterruptedException {
    this.options = options;
    this.pooler = pooler;
    this.linkPooler = linkPooler;
    FrontOptions.require(
        shards.stream().map(this::getPoolName).distinct().count() == shards.size(),
        "two shards have the same pool name");
    if (options.linkAddresses().isEmpty()) {
      return;
    }
    new PoolerChecks(pooler.getConsoleUrl()).checkFront(options);
    new PoolerChecks(linkPooler.getConsoleUrl()).checkLink(options, shards.size());

    Map<String, PoolLine> lines = new HashMap<>();
    for (Shard shard : shards) {
      options
          .linkAddresses()
          .forEach(
              (site, addresses) -> {
                String name = Tier.formatLinkName(shard, site);
                lines.put(
                    name, createLinkLine(name, addresses.get(shard.index() % addresses.size())));
                linksByName.put(name, new LinkPool(name, linkPooler));
              });
    }
    linkPooler.addFixedPools(lines);
    pooler.setLinkPooler(linkPooler);
    linksByName.values().forEach(link -> link.startClients(options.roles(), threads));
  }

  @Override
  public String getPoolName(Shard shard) {
    return options.getPoolName(shard.index());
  }

  @Override
  public PoolLine createLine(Shard shard, Site primary) {
    if (!usesLink(primary)) {
      return PoolLine.createForDatabase(shard.getUrl(primary));
    }
    return new PoolLine(
            linkPooler.getConsoleUrl().getSingleAddress(),
            Tier.formatLinkName(shard, primary),
            getLinkSizeOption())
        .withOptions(options.clientSettings());
  }

  @Override
  public Duty getDuty(Site source) {
    return Duty.FRONT;
  }

  @Override
  public boolean usesLink(Site site) {
    return options.linkAddresses().containsKey(site);
  }

  @Override
  public void prepareStandby(
      Shard shard, Site standby, SessionDefaults defaults, ConnectionTimes times) {
    times.sampleLogin(shard.getUrl(standby));
    if (usesLink(standby)) {
      getLink(shard, standby).followDefaults(defaults);
    }
  }

  @Override
  public void observePrimary(Shard shard, Site primary, SessionDefaults defaults) {
    if (usesLink(primary)) {
      getLink(shard, primary).assumeDefaults(defaults);
    }
  }

  @Override
  public Optional<String> findProblem(Shard shard, Site target) {
    return usesLink(target)
        ? getLink(shard, target).findProblem(options.roles())
        : Optional.empty();
  }

  @Override
  public Optional<String> findDelay(Shard shard, Site target, ConnectionTimes times) {
    return pooler.listLoads(getPoolName(shard)).stream()
        .map(load -> new PauseEstimate(load, times.getRoundTrip(), times.getLoginTime()))
        .flatMap(
            estimate ->
                Stream.concat(
                    usesLink(target)
                        ? findLinkDelay(getLink(shard, target), estimate).stream()
                        : Stream.empty(),
                    estimate.load().connectionCountByRole().keySet().stream()
                        .sorted()
                        .flatMap(role -> findRoleDelay(shard, role, target, estimate).stream())))
        .findFirst()
        .or(() -> pooler.findBacklog(getPoolName(shard)))
        .or(() -> linkPooler.findBacklog(Tier.formatLinkName(shard, target.getOther())));
  }

  @Override
  public void close() {
    threads.shutdownNow();
    threads.close();
  }

  private PoolLine createLinkLine(String name, DatabaseUrl.Address address) {
    // DatabaseTier needs an application_name to keep queries out of the priming database.
    return new PoolLine(
            address,
            name,
            Map.of(
                "application_name",
                "pgbouncer",
                "pool_mode",
                "transaction",
                "min_pool_size",
                UNLIMITED,
                "max_db_connections",
                UNLIMITED))
        .withOptions(getLinkSizeOption())
        .withOptions(options.clientSettings());
  }

  private Map<String, String> getLinkSizeOption() {
    return options
        .linkPoolSize()
        .map(size -> Map.of("pool_size", size.toString()))
        .orElse(Map.of());
  }

  private Optional<String> findLinkDelay(LinkPool link, PauseEstimate estimate) {
    return estimate
        .findUnfilledLink(link.getLoad(), options.roles())
        .map(delay -> delay + "; PgBouncer opens 3 a second");
  }

  private Optional<String> findRoleDelay(
      Shard shard, String role, Site target, PauseEstimate estimate) {
    String remedy =
        usesLink(target)
            ? "; add --role %s to 'twoshape route'".formatted(role)
            : "; run a PgBouncer beside the databases of site %s, and add --via to 'twoshape route'"
                .formatted(target);
    return estimate
        .findLoginDelay(role)
        .filter(_ -> !usesLink(target) || !options.roles().contains(role))
        .map(delay -> delay + remedy)
        .or(
            () ->
                usesLink(target)
                    ? estimate.findOverload(
                        role, getLink(shard, target).getLoad().poolSize(), "--link-pool-size")
                    : estimate.findOverload(role, estimate.load().poolSize(), "default_pool_size"));
  }

  private LinkPool getLink(Shard shard, Site site) {
    return Objects.requireNonNull(linksByName.get(Tier.formatLinkName(shard, site)));
  }
}
