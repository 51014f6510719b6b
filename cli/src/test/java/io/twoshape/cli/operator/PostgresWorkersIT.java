package io.twoshape.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.twoshape.cli.support.PostgresCluster;
import io.twoshape.cli.support.TestCluster;
import io.twoshape.postgres.TestServer;
import io.twoshape.postgres.sql.SqlSession;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A shard's conversion on control nodes that are frozen, resumed and killed. */
final class PostgresWorkersIT {
  private static final int ROW_COUNT = 200_000;
  private static final Pattern PLACEMENT = Pattern.compile("node (\\d+) runs job");
  private static final String SCANNED_COUNT = "SELECT scanned_count FROM twoshape.progress";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path root;

  @AutoClose private final TestServer server = TestServer.create();

  PostgresWorkersIT() throws Exception {}

  @Test
  void conversionContinuesOnAnotherNodeAndEndsWithEveryRow() throws Exception {
    try (SqlSession admin = server.connect("postgres", "admin")) {
      admin.execute("CREATE DATABASE shop OWNER owner");
      admin.execute("CREATE DATABASE shop_copy OWNER owner");
    }
    try (SqlSession session = server.connect("shop", "admin");
        PostgresCluster cluster = new PostgresCluster(root)) {
      session.execute("SET ROLE owner");
      session.execute("CREATE TABLE public.orders (id bigint PRIMARY KEY, total numeric NOT NULL)");
      session.execute(
          "INSERT INTO public.orders SELECT id, id % 977 FROM generate_series(1, ?) AS id",
          ROW_COUNT);
      session.execute("RESET ROLE");
      cluster.startNodes(
          server.createUrl("shop", "twoshape"), server.createUrl("shop_copy", "twoshape"));
      TestCluster nodes = cluster.attachNodes();
      cluster.runCommand("migrate throttle 100");
      cluster.runCommand(
          "migrate start " + Path.of("../examples/postgres/cents.yaml").toRealPath());
      awaitProgress(session);

      // The leader takes a job if no other node answers its first ping, and passes it on later.
      int frozenId =
          await()
              .atMost(TestCluster.TIMEOUT)
              .ignoreExceptions()
              .until(() -> findWorkerId(nodes), id -> id != nodes.getStatus().controlLeaderId());
      assertThat(frozenId).isBetween(1, 3).isNotEqualTo(nodes.getStatus().controlLeaderId());
      nodes.getFaults().freezeNode(frozenId);
      try {
        awaitOtherWorker(nodes, frozenId);
        awaitProgress(session);
      } finally {
        nodes.getFaults().resumeNode(frozenId);
      }

      int killedId = findWorkerId(nodes);
      nodes.nodes().killNode(killedId);
      awaitOtherWorker(nodes, killedId);
      awaitProgress(session);
      assertThat(session.queryLong(SCANNED_COUNT)).isLessThan(ROW_COUNT);

      cluster.runCommand("migrate throttle 0");
      cluster.runCommand("migrate advance --to read-flip");
      assertThat(
              session.queryLong(
                  "SELECT count(*) FROM public.orders WHERE total_cents = id % 977 * 100"))
          .isEqualTo(ROW_COUNT);
    }
  }

  private static void awaitProgress(SqlSession session) {
    long count = session.queryLong(SCANNED_COUNT);
    await().atMost(TestCluster.TIMEOUT).until(() -> session.queryLong(SCANNED_COUNT) > count);
  }

  private static void awaitOtherWorker(TestCluster nodes, int workerId) {
    await()
        .atMost(TestCluster.TIMEOUT)
        .ignoreExceptions()
        .until(() -> findWorkerId(nodes) != workerId);
  }

  private static int findWorkerId(TestCluster nodes) throws IOException {
    Path log = nodes.getDirectory().getLogFile(nodes.getStatus().controlLeaderId());
    List<Integer> workerIds =
        PLACEMENT
            .matcher(Files.readString(log))
            .results()
            .map(match -> Integer.valueOf(match.group(1)))
            .toList();
    return workerIds.getLast();
  }
}
