package io.twoshape.server.config;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twoshape.core.cluster.ClusterMembership;
import io.twoshape.server.Json;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The database of a new cluster.
 *
 * @param name the name of its {@code DriverProvider}
 * @param replicationFactor a shard's replicas at each site; 0 if there are no store nodes
 * @param schemaFile the first tables; null if the database has a catalog
 * @param driverConfig stored in cluster.json, as {@code driver}
 */
public record DatabaseConfig(
    String name,
    int shardCount,
    int replicationFactor,
    @Nullable Path schemaFile,
    ObjectNode driverConfig) {
  /** The database of a topology or cluster.json that names none. */
  public static final String DEFAULT_NAME = "rowstore";

  public DatabaseConfig {
    ConfigurationException.requireRange(
        "the shard count", shardCount, 1, ClusterMembership.SHARD_COUNT_MAX);
  }

  /** Describes the default database, which runs on store nodes. */
  public static DatabaseConfig createDefault(
      int shardCount, int replicationFactor, Path schemaFile) {
    return new DatabaseConfig(
        DEFAULT_NAME, shardCount, replicationFactor, schemaFile, Json.MAPPER.createObjectNode());
  }

  /**
   * Describes a database with its own servers and catalog. {@code driverConfig} is a record or a
   * map.
   */
  public static DatabaseConfig createExternal(String name, int shardCount, Object driverConfig) {
    return new DatabaseConfig(name, shardCount, 0, null, Json.MAPPER.valueToTree(driverConfig));
  }

  public boolean hasStoreNodes() {
    return replicationFactor > 0;
  }
}
