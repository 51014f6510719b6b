package io.twoshape.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.cli.support.CommandRun;
import io.twoshape.cli.support.PostgresCluster;
import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.TestServer;
import io.twoshape.postgres.sql.SqlSession;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands run the manual's plan of several tables. */
final class PostgresSeveralTablesIT {
  @TempDir Path root;

  @Test
  void everyCommandCoversBothTables() throws Exception {
    String page = Files.readString(Path.of("../docs/postgres/several-tables.md"));
    Path plan = Files.writeString(root.resolve("plan.yaml"), page.split("```(yaml)?", -1)[1]);
    TestServer server = TestServer.getShared(Site.A);
    String database = server.createDatabase();
    try (PostgresCluster cluster = new PostgresCluster(root);
        SqlSession owner = server.connect(database, "owner")) {
      owner.execute(
          """
          SET search_path = public;
          CREATE TABLE customers (id int PRIMARY KEY, code text UNIQUE);
          CREATE TABLE orders (id int PRIMARY KEY, customer_code text REFERENCES customers (code), placed_on date);
          INSERT INTO customers VALUES (1, md5('a')); INSERT INTO orders VALUES (2, md5('a'))
          """);
      cluster.runCommand(
          "cluster start --database postgresql://twoshape@"
              + server.createUrl(database, "twoshape"));
      assertThat(readOutput(cluster, "plan check " + plan))
          .contains(
              "valid for table customers",
              "valid for table orders",
              "orders_customer_code_fkey on public.orders gets an equal one");
      cluster.runCommand("migrate start " + plan);
      assertThat(readOutput(cluster, "migrate amend " + plan + " --dry-run"))
          .contains("amend tables customers, orders");
      cluster.runCommand("migrate advance --to site-cutover");
      assertThat(readOutput(cluster, "migrate status"))
          .contains("customers v1 -> v2, orders v1 -> v2");
      // The text of a uuid has hyphens, which these codes lack.
      assertThat(readOutput(cluster, "migrate rows --lossy").lines())
          .satisfiesExactly(
              line -> assertThat(line).startsWith("{\"table\":\"customers\""),
              line -> assertThat(line).startsWith("{\"table\":\"orders\""));
      cluster.runCommand("migrate advance --yes --force --accept-loss");
      cluster.runCommand("migrate cleanup --yes");
      assertThat(
              owner.queryTexts(
                  "SELECT jsonb_object_keys(to_jsonb(customers) || to_jsonb(orders)) FROM customers JOIN orders ON token = customer_token"))
          .containsExactlyInAnyOrder("id", "token", "customer_token", "placed_on");
    }
  }

  private static String readOutput(PostgresCluster cluster, String arguments) {
    return CommandRun.runProcess(cluster.buildCommand(arguments)).assertExitStatus(0).output();
  }
}
