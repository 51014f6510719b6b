package io.twoshape.testkit.scenario;

import io.twoshape.plan.input.YamlNode;
import java.util.Map;
import java.util.TreeMap;

/**
 * The {@code postgres} section of a scenario.
 *
 * @param tierCount 2 if each PgBouncer has a partner beside the databases of site B
 * @param linkPoolSize with two tiers, replaces {@code poolSize} across the link
 * @param connectionsPerShard the pool of each client, for each shard and application version
 * @param transactionShare the share of the writes that are transactions over two tables
 * @param readsInTransactions whether each read is a transaction of three round trips
 * @param handwritten whether a script of SQL migrates the databases, in place of the cluster
 */
public record PostgresSetup(
    int serversPerSite,
    Map<String, String> serverSettings,
    int pgbouncerCount,
    int tierCount,
    int poolSize,
    int linkPoolSize,
    Map<String, String> pgbouncerSettings,
    int connectionsPerShard,
    Map<String, String> jdbcSettings,
    double transactionShare,
    boolean readsInTransactions,
    boolean handwritten) {
  public static final String DATABASE_NAME = "postgres";

  private static final int PGBOUNCERS_PER_SHARD_MAX = 8;

  static PostgresSetup parse(YamlNode node, int shardCount) {
    node.allowKeys(
        "servers_per_site",
        "server_settings",
        "pgbouncers",
        "tiers",
        "pool_size",
        "link_pool_size",
        "pgbouncer_settings",
        "connections_per_shard",
        "jdbc_settings",
        "transaction_share",
        "reads_in_transactions",
        "handwritten");
    boolean handwritten = node.getBoolean("handwritten", false);
    int tierCountMax = handwritten ? 1 : 2;
    int poolSize = node.getInt("pool_size", 20, 1, 10_000);
    return new PostgresSetup(
        node.getInt("servers_per_site", 1, 1, shardCount),
        parseSettings(node, "server_settings"),
        node.getInt("pgbouncers", 1, 1, PGBOUNCERS_PER_SHARD_MAX * shardCount),
        node.getInt("tiers", tierCountMax, 1, tierCountMax),
        poolSize,
        node.getInt("link_pool_size", poolSize, 1, 10_000),
        parseSettings(node, "pgbouncer_settings"),
        node.getInt("connections_per_shard", 4, 1, 1000),
        parseSettings(node, "jdbc_settings"),
        node.getDouble("transaction_share", 0.2, 0, 1),
        node.getBoolean("reads_in_transactions", false),
        handwritten);
  }

  /** Returns the largest number of PgBouncers at site A that serve one shard. */
  public int countPgbouncersPerShard(int shardCount) {
    return Math.ceilDiv(pgbouncerCount, shardCount);
  }

  private static Map<String, String> parseSettings(YamlNode parent, String key) {
    Map<String, String> settings = new TreeMap<>();
    parent
        .find(key)
        .ifPresent(
            node -> node.getKeys().forEach(name -> settings.put(name, node.get(name).asText())));
    return settings;
  }
}
