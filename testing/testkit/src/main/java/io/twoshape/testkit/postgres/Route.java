package io.twoshape.testkit.postgres;

import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.testkit.database.ManagedProcess;
import io.twoshape.testkit.scenario.Fault;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** How clients reach each shard's primary. */
public interface Route {
  /** Returns the pools through which {@code user} reaches {@code shard}. */
  List<DatabaseUrl> listUrls(int shard, String user);

  /** Returns the route's processes on this machine. */
  default List<ManagedProcess> listProcesses() {
    return List.of();
  }

  /** Returns the process of this machine that has the role {@code target} for {@code shard}. */
  default Optional<ManagedProcess> findProcess(Fault.Target target, int shard) {
    return Optional.empty();
  }

  /**
   * Returns a route that spreads the shards over PgBouncers which {@code twoshape route} steers.
   */
  static Route createForPgbouncers(List<DatabaseUrl> pgbouncers, int shardCount) {
    return (shard, user) ->
        IntStream.range(0, pgbouncers.size())
            .filter(index -> servesShard(index, pgbouncers.size(), shard, shardCount))
            .mapToObj(pgbouncers::get)
            .map(url -> new DatabaseUrl(url.addresses(), "shard" + shard, user, url.parameters()))
            .toList();
  }

  /** If there are more PgBouncers than shards, several serve each shard. */
  static boolean servesShard(int pgbouncerIndex, int pgbouncerCount, int shard, int shardCount) {
    int groupCount = Math.min(pgbouncerCount, shardCount);
    return pgbouncerIndex % groupCount == shard % groupCount;
  }
}
