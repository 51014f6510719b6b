package io.twoshape.postgres.routing;

import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.server.config.ConfigurationException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * The options of a PgBouncer that serves applications.
 *
 * @param poolNamesByShard the database names that applications use, where not shard0, shard1, ...
 * @param clientSettings what every client sends when it logs in; only links use them
 * @param linkAddresses the PgBouncers beside a site's databases; shard i uses address i modulo n
 * @param roles those whose connections across a link are opened in advance
 * @param linkPoolSize their number for each shard and role, if not default_pool_size
 * @param linkPooler a second PgBouncer that keeps those connections
 */
public record FrontOptions(
    Map<Integer, String> poolNamesByShard,
    Map<String, String> clientSettings,
    Map<Site, List<DatabaseUrl.Address>> linkAddresses,
    List<String> roles,
    Optional<Integer> linkPoolSize,
    Optional<PoolerAccess> linkPooler) {
  public static final FrontOptions ONE_TIER =
      new FrontOptions(Map.of(), Map.of(), Map.of(), List.of(), Optional.empty(), Optional.empty());

  private static final Set<String> SETTING_NAMES =
      Set.of("application_name", "client_encoding", "datestyle", "timezone");

  private static final String FULL_DATE_STYLE = "(?i)(ISO|SQL|Postgres|German), ?(DMY|MDY|YMD)";

  public FrontOptions {
    // PgBouncer's console accepts 63 bytes, including the quotes.
    for (String name : poolNamesByShard.values()) {
      require(
          name.matches("[\\w.-]{1,61}") && !name.matches("pgbouncer|twoshape_.*"),
          "pool name '%s' is reserved, or is not 1 to 61 letters, digits, '_', '.' or '-'"
              .formatted(name));
    }
    clientSettings.forEach(
        (name, value) ->
            require(
                SETTING_NAMES.contains(name) && value.matches("\\P{Cntrl}+"),
                "client setting '%s' must be one of %s, with a value of one line"
                    .formatted(name, new TreeSet<>(SETTING_NAMES))));
    // With only a style, a client would keep the field order that another has left in a backend.
    require(
        clientSettings.getOrDefault("datestyle", "ISO, MDY").matches(FULL_DATE_STYLE),
        "client setting 'datestyle' needs a style and a field order, such as 'ISO, MDY'");
    require(linkAddresses.isEmpty() == roles.isEmpty(), "--via and --role must be given together");
    require(
        !linkAddresses.isEmpty()
            || (linkPooler.isEmpty() && linkPoolSize.isEmpty() && clientSettings.isEmpty()),
        "--link-pgbouncer, --link-pool-size and --client-setting need --via");
    require(linkPoolSize.orElse(1) > 0, "--link-pool-size must be at least 1");
  }

  String getPoolName(int shardIndex) {
    return poolNamesByShard.getOrDefault(shardIndex, "shard" + shardIndex);
  }

  static void require(boolean condition, String message) {
    if (!condition) {
      throw new ConfigurationException(message);
    }
  }
}
