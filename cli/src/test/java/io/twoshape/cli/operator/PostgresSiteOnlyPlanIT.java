package io.twoshape.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.cli.Installation;
import io.twoshape.cli.support.CommandRun;
import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.TestServer;
import io.twoshape.postgres.sql.SqlSession;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A plan that names no table, from its check without a cluster to the end of its move. */
final class PostgresSiteOnlyPlanIT {
  @TempDir Path directory;
  private final TestServer serverA = TestServer.getShared(Site.A);
  private final TestServer serverB = TestServer.getShared(Site.B);

  PostgresSiteOnlyPlanIT() throws Exception {}

  @AfterEach
  void stopCluster() {
    var _ = runCommand("cluster stop");
  }

  @Test
  void databaseIsCheckedWithoutAClusterAndMoves() throws IOException {
    String source = serverA.createDatabase();
    String target = serverB.createDatabase();
    String urls =
        " --database postgresql://twoshape@%s --target-database postgresql://twoshape@%s"
            .formatted(
                serverA.createUrl(source, "twoshape"), serverB.createUrl(target, "twoshape"));
    Path plan = Files.writeString(directory.resolve("plan.yaml"), "name: move\ntarget_site: b\n");
    try (SqlSession owner = serverA.connect(source, "owner")) {
      owner.execute(
          "CREATE UNLOGGED TABLE public.orders (id bigint PRIMARY KEY, total numeric(12, 2) NOT NULL); INSERT INTO public.orders VALUES (1, 7)");
      assertThat(runCommand("plan check " + plan + urls).assertExitStatus(1).output())
          .contains("error [unlogged-table]", "Remedy: run ALTER TABLE public.orders SET LOGGED");
      owner.execute("ALTER TABLE public.orders SET LOGGED");
      assertThat(assertDone("plan check " + plan + urls)).contains("valid for the database");
      assertThat(owner.queryBoolean("SELECT to_regnamespace('twoshape') IS NULL")).isTrue();
    }
    assertThat(directory.resolve("cluster")).doesNotExist();

    assertDone("cluster start" + urls);
    assertDone("migrate start " + plan);
    assertDone("migrate advance --to contract --yes");
    assertDone("migrate detach --yes");
    try (SqlSession owner = serverB.connect(target, "owner")) {
      assertThat(owner.queryLong("UPDATE public.orders SET total = total + 1 RETURNING total::int"))
          .isEqualTo(8);
    }
    assertDone("migrate start " + Installation.resolvePath("examples/postgres/cents.yaml"));
  }

  private String assertDone(String arguments) {
    return runCommand(arguments).assertExitStatus(0).output();
  }

  private CommandRun runCommand(String arguments) {
    ProcessBuilder builder =
        new ProcessBuilder(CommandRun.createCommandLine(directory.resolve("cluster"), arguments));
    builder.environment().put("PGPASSWORD", TestServer.PASSWORD);
    return CommandRun.runProcess(builder);
  }
}
