package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.DatabaseProbe.Database;
import io.twoshape.postgres.access.PostgresProbe;
import io.twoshape.postgres.term.Shard;
import io.twoshape.rpc.loop.NettyEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class PostgresProbeIT {
  /** A login to the last database would fail, and so appear in the result. */
  @Test
  void probeStopsAtTheFirstDatabaseOfAServerThatAnswers() throws Exception {
    TestServer server = TestServer.getShared(Site.A);
    List<Shard> shards = new ArrayList<>();
    for (String name : List.of("missing_first", "postgres", "missing_last")) {
      shards.add(Shard.createNext("test", shards, Map.of(Site.A, server.createUrl(name, "admin"))));
    }
    List<Database> databases = shards.stream().map(s -> new Database(Site.A, s.index())).toList();
    CompletableFuture<List<Database>> unreachable = new CompletableFuture<>();

    try (NettyEventLoop loop = new NettyEventLoop("control", Throwable::printStackTrace)) {
      new PostgresProbe(loop, shards)
          .findUnreachable(databases, Duration.ofMinutes(1), unreachable::complete);

      assertThat(unreachable.get()).containsExactly(databases.getFirst());
    }
  }
}
