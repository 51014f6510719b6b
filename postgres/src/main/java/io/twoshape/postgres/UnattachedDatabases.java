package io.twoshape.postgres;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.catalog.EpochRecord;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Shard;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Opens databases that a command names by their URLs, to read them without a running cluster. */
final class UnattachedDatabases {
  private UnattachedDatabases() {}

  /** Databases that a cluster has migrated are read as that cluster would, at their last epoch. */
  static PostgresRowSource openRowSource(List<Shard> shards) {
    Shard first = shards.getFirst();
    try (SqlSession session =
        new SqlSession(first.getUrl(Site.A), "twoshape check", Duration.ofSeconds(30))) {
      if (!DriverSchema.isCreated(session)) {
        return new PostgresRowSource(shards, Epoch.INITIAL);
      }
      String identity = session.queryTexts("SELECT max(identity) FROM twoshape.control").getFirst();
      String clusterId = String.valueOf(identity).replaceFirst(".* of cluster ", "");
      Epoch epoch = EpochRecord.readEpoch(session);
      return new PostgresRowSource(
          shards.stream()
              .map(shard -> relabelShard(shard, clusterId, epoch.primarySite()))
              .toList(),
          epoch);
    } catch (DatabaseException e) {
      // The check meets the same error, and reports it at the plan's table.
      return new PostgresRowSource(shards, Epoch.INITIAL);
    }
  }

  /** The command's first URL is that of the primary, which is at site b after a move. */
  private static Shard relabelShard(Shard shard, String clusterId, Site primary) {
    Map<Site, DatabaseUrl> urls = new EnumMap<>(Site.class);
    shard
        .urls()
        .forEach((site, url) -> urls.put(site == Site.A ? primary : primary.getOther(), url));
    return new Shard(clusterId, shard.index(), urls, shard.hostIndex());
  }
}
