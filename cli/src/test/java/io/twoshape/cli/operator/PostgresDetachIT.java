package io.twoshape.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.cli.Installation;
import io.twoshape.cli.support.CommandRun;
import io.twoshape.cli.support.PostgresCluster;
import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.TestServer;
import io.twoshape.postgres.sql.SqlSession;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class PostgresDetachIT {
  @TempDir Path root;

  @Test
  void detachIsRefusedFromTheMomentThatThePrimaryDies() throws Exception {
    TestServer serverA = TestServer.getShared(Site.A);
    try (TestServer serverB = TestServer.create();
        PostgresCluster cluster = new PostgresCluster(root)) {
      String source = serverA.createDatabase();
      try (SqlSession owner = serverA.connect(source, "owner")) {
        owner.execute(
            """
            CREATE TABLE public.orders (id bigserial PRIMARY KEY, total numeric(12, 2) NOT NULL);
            INSERT INTO public.orders (total) VALUES (19.99)
            """);
      }
      cluster.runCommand(
          "cluster start --database postgresql://twoshape@%s --target-database postgresql://twoshape@%s"
              .formatted(
                  serverA.createUrl(source, "twoshape"),
                  serverB.createUrl(serverB.createDatabase(), "twoshape")));
      String plan =
          Files.readString(Installation.resolvePath("examples/postgres/cents.yaml"))
              .replace("access: table", "access: view");
      cluster.runCommand(
          "migrate start "
              + Files.writeString(root.resolve("plan.yaml"), "target_site: b\n" + plan));
      cluster.runCommand("migrate advance --to site-cutover");
      assertThat(CommandRun.runProcess(cluster.buildCommand("migrate status")).output())
          .contains("shape-quiet", "only sampled from pg_stat_activity");

      serverB.crash();
      CommandRun detach = CommandRun.runProcess(cluster.buildCommand("migrate detach --yes"));
      assertThat(detach.assertExitStatus(1).errors()).contains("site a may have its only copy");

      serverB.start();
      cluster.runCommand("migrate rollback");
      cluster.runCommand("migrate detach --yes");
      try (SqlSession owner = serverA.connect(source, "owner")) {
        assertThat(owner.queryLong("SELECT total_cents FROM orders_v2.orders")).isEqualTo(1999);
      }
    }
  }
}
