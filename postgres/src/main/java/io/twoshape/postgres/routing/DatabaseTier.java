package io.twoshape.postgres.routing;

import com.google.common.base.Stopwatch;
import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Shard;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A PgBouncer beside one site's databases. PgBouncer accepts a client only after one login to its
 * server, which a closed database refuses. So a standby's pool leads to an empty priming database.
 */
final class DatabaseTier implements Tier {
  static final String PRIMING_DATABASE = "twoshape_priming";

  /**
   * Leaves a priming session unable to run a client's query. PgBouncer first sends SET for the
   * client's application_name, which fails in the aborted transaction, and it then disconnects
   * both.
   */
  private static final String DISABLE_SESSION = "SET application_name=priming;END;BEGIN;SELECT 1/0";

  private static final String DUPLICATE_DATABASE = "42P04";
  private static final Duration CREATION_TIMEOUT = Duration.ofSeconds(30);

  private final Site site;
  private final Optional<String> databaseHost;
  private final Pooler pooler;
  private final Map<Integer, SessionDefaults> defaultsByShard = new ConcurrentHashMap<>();
  private final Map<Integer, Stopwatch> changeAgesByShard = new ConcurrentHashMap<>();
  private final Map<Integer, String> failuresByShard = new ConcurrentHashMap<>();

  DatabaseTier(Site site, Optional<String> databaseHost, Pooler pooler) {
    this.databaseHost = databaseHost;
    this.site = site;
    this.pooler = pooler;
    new PoolerChecks(pooler.getConsoleUrl()).checkDatabaseSide();
  }

  @Override
  public String getPoolName(Shard shard) {
    return Tier.formatLinkName(shard, site);
  }

  @Override
  public PoolLine createLine(Shard shard, Site primary) {
    DatabaseUrl url = shard.getUrl(site);
    DatabaseUrl.Address address =
        new DatabaseUrl.Address(databaseHost.orElse(url.host()), url.port());
    if (primary == site) {
      return new PoolLine(address, url.database(), Map.of("pool_mode", "transaction"));
    }
    String script = "BEGIN;" + SessionDefaults.formatCopy(url.database()) + DISABLE_SESSION;
    // In statement mode, PgBouncer also closes a server that answers inside a transaction.
    return new PoolLine(
        address,
        PRIMING_DATABASE,
        Map.of(
            "pool_mode", "statement",
            "min_pool_size", "0",
            "connect_query", script));
  }

  @Override
  public Duty getDuty(Site source) {
    return source == site ? Duty.SOURCE : Duty.TARGET;
  }

  @Override
  public boolean usesLink(Site target) {
    return false;
  }

  @Override
  public void prepareStandby(
      Shard shard, Site standby, SessionDefaults defaults, ConnectionTimes times) {
    if (standby != site) {
      return;
    }
    checkPrimingDatabase(shard, defaults)
        .ifPresentOrElse(
            failure -> failuresByShard.put(shard.index(), failure),
            () -> failuresByShard.remove(shard.index()));
    SessionDefaults previous = defaultsByShard.put(shard.index(), defaults);
    if (!defaults.equals(previous)) {
      pooler.reconnectPool(getPoolName(shard));
      if (previous != null) {
        changeAgesByShard.put(shard.index(), Stopwatch.createStarted());
      }
    }
  }

  @Override
  public void observePrimary(Shard shard, Site primary, SessionDefaults defaults) {}

  @Override
  public Optional<String> findDelay(Shard shard, Site target, ConnectionTimes times) {
    return pooler.findBacklog(getPoolName(shard)).filter(_ -> target != site);
  }

  @Override
  public Optional<String> findProblem(Shard shard, Site target) {
    return Optional.ofNullable(failuresByShard.get(shard.index()))
        // The applications' routers hold the gate once they have seen the change too.
        .or(
            () ->
                Optional.ofNullable(changeAgesByShard.get(shard.index()))
                    .filter(age -> age.elapsed().compareTo(LinkPool.SETTLING_TIME) < 0)
                    .map(_ -> "the standby's settings have just changed"))
        .filter(_ -> target == site);
  }

  @Override
  public void close() {}

  /** Clients are told that database's server_encoding, which no session can set. */
  private synchronized Optional<String> checkPrimingDatabase(
      Shard shard, SessionDefaults defaults) {
    String expectedEncoding = defaults.encoding();
    String statement =
        "CREATE DATABASE %s TEMPLATE template0 ENCODING %s LOCALE_PROVIDER libc LOCALE 'C'"
            .formatted(PRIMING_DATABASE, Sql.quoteText(expectedEncoding));
    if (!defaults.primingEncoding().isEmpty()) {
      return Optional.of(defaults.primingEncoding())
          .filter(encoding -> !encoding.equals(expectedEncoding))
          .map(
              encoding ->
                  "its priming database has encoding %s; at site %s, drop it and run %s"
                      .formatted(encoding, site, statement));
    }
    try (SqlSession creator =
        new SqlSession(shard.getUrl(site), PoolerRegistry.APPLICATION_NAME, CREATION_TIMEOUT)) {
      creator.execute(statement);
      return Optional.empty();
    } catch (DatabaseException e) {
      if (e.getSqlState().equals(DUPLICATE_DATABASE)) {
        // Another shard of that server has created it since these defaults were read.
        return Optional.empty();
      }
      return Optional.of(
          "it has no priming database (%s); at site %s, run %s"
              .formatted(e.getMessage(), site, statement));
    }
  }
}
