package io.twoshape.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.twoshape.cli.Installation;
import io.twoshape.cli.support.CommandRun;
import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.TestServer;
import io.twoshape.postgres.sql.SqlSession;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands of docs/postgres.md, on real control nodes and servers. */
final class PostgresIT {
  private static final String PLAN =
      Installation.resolvePath("examples/postgres/cents.yaml").toString();

  @TempDir Path directory;
  private final TestServer serverA = TestServer.getShared(Site.A);
  private final TestServer serverB = TestServer.getShared(Site.B);

  PostgresIT() throws Exception {}

  @AfterEach
  void stopCluster() {
    var _ = runCommand("cluster stop");
  }

  @Test
  void ownerChangesATableWithOneUrl() {
    String database = createShop();
    runCommand("cluster start --database postgresql://owner:secret@localhost/shop")
        .assertExitStatus(2);
    assertDone("cluster start --database " + formatUrl(serverA, database, "owner"));
    try (SqlSession app = serverA.connect(database, "owner")) {
      app.execute("SET search_path = public; CREATE INDEX by_total ON orders (total)");
      assertThat(runCommand("plan check " + PLAN).assertExitStatus(1).output())
          .contains("by_total", "Remedy: drop it first");
      assertThat(runCommand("migrate start " + PLAN).assertExitStatus(1).errors())
          .contains("by_total");
      app.execute("DROP INDEX by_total");
      assertThat(assertDone("plan check " + PLAN))
          .contains("v2: id, total_cents", "all 1,000 rows");
      assertDone("migrate start " + PLAN);
      app.execute("UPDATE orders SET total = 'NaN' WHERE id = 5");
      assertThat(assertDone("migrate rows --failed")).contains("5}");
      assertThat(runCommand("migrate advance --timeout 5s").assertExitStatus(1).errors())
          .contains("conversion");
      app.execute("UPDATE orders SET total = 19.99 WHERE id = 5");
      assertDone("cluster stop");
      assertDone("cluster start");
      assertDone("migrate advance --to contract --force");
      assertThat(app.queryLong("SELECT sum(total_cents) FROM orders_v2.orders"))
          .isEqualTo(1_999_000);
      assertThat(runCommand("export --shape v2").assertExitStatus(1).errors()).contains("pg_dump");
    }
  }

  @Test
  void twoShardsMoveRollBackAndMoveAgain() throws IOException {
    List<String> sources = List.of(createShop(), createShop());
    List<String> targets = List.of(serverB.createDatabase(), serverB.createDatabase());
    assertDone(
        "cluster start"
            + sources.stream()
                .map(name -> " --database " + formatUrl(serverA, name, "twoshape"))
                .collect(Collectors.joining())
            + targets.stream()
                .map(name -> " --target-database " + formatUrl(serverB, name, "twoshape"))
                .collect(Collectors.joining()));
    assertDone(
        "migrate start "
            + Files.writeString(
                directory.resolve("plan.yaml"),
                "target_site: b\n" + Files.readString(Path.of(PLAN))));
    assertDone("migrate advance --to site-cutover");
    assertThat(insertOrder(serverB, targets.getLast())).isEqualTo(1001);
    assertThatThrownBy(() -> insertOrder(serverA, sources.getFirst()))
        .hasMessageContaining("permission denied");
    assertDone("migrate rollback");
    assertThat(insertOrder(serverA, sources.getLast())).isEqualTo(1002);
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> assertDone("migrate clients").contains("all writers"));
    assertDone("migrate advance --to site-cutover");
    assertDone("migrate disable-old-shape --force");
    for (String target : targets) {
      assertThatThrownBy(() -> insertOrder(serverB, target)).hasMessageContaining("does not exist");
    }
    assertDone("migrate enable-old-shape");
    assertThat(insertOrder(serverB, targets.getFirst())).isEqualTo(1001);
    assertThat(runCommand("migrate advance --to contract --force").assertExitStatus(0).errors())
        .contains("migrate cleanup --table orders");
    assertDone("migrate cleanup --yes");
    for (String target : targets) {
      try (SqlSession app = serverB.connect(target, "app")) {
        assertThat(
                app.queryTexts("SELECT DISTINCT json_object_keys(to_json(o)) FROM public.orders o"))
            .containsExactlyInAnyOrder("id", "total_cents");
      }
    }
    assertDone("migrate detach");
    assertThat(assertDone("migrate status")).contains("contract");
    try (SqlSession app = serverB.connect(targets.getLast(), "app");
        Stream<Path> files = Files.walk(directory)) {
      assertThat(app.queryLong("SELECT sum(total_cents) FROM public.orders")).isEqualTo(1_999_200);
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        assertThat(
                Files.readString(file, StandardCharsets.ISO_8859_1).contains(TestServer.PASSWORD))
            .as("the password in %s", file)
            .isFalse();
      }
    }
  }

  @Test
  void planWithoutATableIsCheckedWithoutAClusterAndMoves() throws IOException {
    String source = serverA.createDatabase();
    String target = serverB.createDatabase();
    String urls =
        " --database "
            + formatUrl(serverA, source, "twoshape")
            + " --target-database "
            + formatUrl(serverB, target, "twoshape");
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
    assertDone("migrate start " + PLAN);
  }

  private String createShop() {
    String database = serverA.createDatabase();
    try (SqlSession owner = serverA.connect(database, "owner")) {
      owner.execute(
          """
          SET search_path = public;
          CREATE TABLE orders (id bigserial PRIMARY KEY, total numeric(12, 2) NOT NULL);
          INSERT INTO orders (total) SELECT 19.99 FROM generate_series(1, 1000);
          GRANT ALL ON orders, orders_id_seq TO app
          """);
    }
    return database;
  }

  private static long insertOrder(TestServer server, String database) {
    try (SqlSession app = server.connect(database, "app")) {
      return app.queryLong("INSERT INTO public.orders (total) VALUES (1) RETURNING id");
    }
  }

  private static String formatUrl(TestServer server, String database, String user) {
    return "postgresql://" + user + "@" + server.createUrl(database, user);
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
