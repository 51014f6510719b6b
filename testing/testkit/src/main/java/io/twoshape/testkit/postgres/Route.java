package io.twoshape.testkit.postgres;

import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.testkit.database.ManagedProcess;
import io.twoshape.testkit.scenario.Fault;
import java.util.List;
import java.util.Optional;

/** How clients reach each shard's primary. */
public interface Route {
  /** Returns the pool through which {@code user} reaches {@code shard}. */
  DatabaseUrl getUrl(int shard, String user);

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
  static Route createForPgbouncers(List<DatabaseUrl> pgbouncers) {
    return (shard, user) -> {
      DatabaseUrl url = pgbouncers.get(shard % pgbouncers.size());
      return new DatabaseUrl(url.addresses(), "shard" + shard, user, url.parameters());
    };
  }
}
