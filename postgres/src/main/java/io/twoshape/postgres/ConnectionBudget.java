package io.twoshape.postgres;

import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.check.Finding;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Shard;
import java.util.List;

/** Checks that the driver's connections would not displace the application's. */
final class ConnectionBudget {
  /** The connections of a busy shard at the default priority, including one for a command. */
  static final int SHAPE_CONNECTION_COUNT = 9;

  /** This applies to both sites, because each is the primary in turn. */
  static final int MOVE_CONNECTION_COUNT = 15;

  private ConnectionBudget() {}

  static List<Finding> listFindings(
      SqlSession session, Shard shard, Site site, List<Shard> shards, boolean movesSite) {
    return Finding.queryFindings(
            session,
            Sql.loadScript("connection-blockers"),
            movesSite ? MOVE_CONNECTION_COUNT : SHAPE_CONNECTION_COUNT,
            shard.countShardsOnServer(site, shards))
        .stream()
        .map(finding -> finding.addLocation(shard, site))
        .toList();
  }
}
