package io.twoshape.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.twoshape.cli.support.CommandRun;
import io.twoshape.cli.support.PostgresCluster;
import io.twoshape.postgres.TestPooler;
import io.twoshape.postgres.TestServer;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.server.Json;
import io.twoshape.testkit.task.TaskGroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The benchmark on servers, control nodes and a route that it has not started itself. */
final class PostgresRunningClusterIT {
  /** The run's tables, with triggers that lose rows, invent rows, and store other values. */
  private static final String FAULTY_TABLES =
      """
      CREATE TABLE public.shipments (
        id text COLLATE "C" PRIMARY KEY, version bigint NOT NULL,
        address text, status text, recipient text, weight_grams bigint, notes text);
      CREATE TABLE public.shipment_events (
        id text COLLATE "C" PRIMARY KEY, version bigint NOT NULL, shipment_id text, shipment_key text);
      CREATE FUNCTION public.damage_row() RETURNS trigger LANGUAGE plpgsql AS $$
      BEGIN
        IF TG_TABLE_NAME = 'shipment_events' THEN
          DELETE FROM public.shipment_events WHERE id = NEW.id;
        ELSIF NEW.id LIKE '%001_' THEN
          DELETE FROM public.shipments WHERE id = NEW.id;
        ELSIF NEW.id LIKE '%002_' THEN
          UPDATE public.shipments SET recipient = 'another' WHERE id = NEW.id;
        ELSIF NEW.id LIKE '%0030' THEN
          INSERT INTO public.shipments (id, version) VALUES (NEW.id || '-copy', 1) ON CONFLICT DO NOTHING;
        END IF;
        RETURN NULL;
      END $$;
      CREATE TRIGGER damage_row AFTER INSERT ON public.shipments FOR EACH ROW EXECUTE FUNCTION public.damage_row();
      CREATE TRIGGER damage_row AFTER INSERT ON public.shipment_events FOR EACH ROW EXECUTE FUNCTION public.damage_row()
      """;

  @TempDir Path directory;

  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private TestServer source;
  private String database;
  private PostgresCluster cluster;
  private String pgbouncerUrl;

  @BeforeEach
  void startDeployment() throws Exception {
    source = startServer("a");
    TestServer target = startServer("b");
    database = source.createDatabase();
    cluster = new PostgresCluster(directory);
    resources.push(cluster);
    cluster.startNodes(
        source.createUrl(database, "twoshape"),
        target.createUrl(target.createDatabase(), "twoshape"));
    TestPooler pooler = new TestPooler(source);
    resources.push(pooler);
    Files.writeString(
        pooler.getPoolFile().resolveSibling("users.txt"),
        "\"app_v1\" \"%1$s\"\n\"app_v2\" \"%1$s\"\n".formatted(TestServer.PASSWORD),
        StandardOpenOption.APPEND);
    pooler.restart();
    pgbouncerUrl = "postgresql://twoshape@" + pooler.getConsoleUrl();
    Process router =
        cluster
            .buildCommand("route --pgbouncer " + pgbouncerUrl + " --file " + pooler.getPoolFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("router.log").toFile())
            .start();
    resources.push(() -> router.destroyForcibly().waitFor());
  }

  @AfterEach
  void stopDeployment() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  @Test
  void twoGeneratorsMoveTheDatabase() throws Exception {
    Path scenario =
        writeScenario(
            40, "3m", "advance: dual-shape, roll_out: 0.5, advance: site-cutover, wait: 1s");
    try (TaskGroup generators = new TaskGroup()) {
      for (int number : List.of(1, 2)) {
        generators.startTask(
            () ->
                runBench(
                        "%s --generator %d/2 --clock-error 1ms --report %3$s/%2$d.json --history %3$s/%2$d.bin"
                            .formatted(scenario, number, directory))
                    .assertExitStatus(0));
      }
    }
    cluster.runCommand(
        "bench merge --parts %1$s/1.json %1$s/2.json --histories %1$s/1.bin %1$s/2.bin --report %1$s/report.json"
            .formatted(directory));

    JsonNode report = readReport();
    assertThat(report.required("switch_count").asLong()).isEqualTo(1);
    assertThat(report.at("/check/counts/audited_rows").asLong()).isGreaterThan(2 * 500);
    assertThat(runBench(scenario.toString()).assertExitStatus(1).errors())
        .contains("a scenario needs phase baseline");
  }

  @Test
  void runThatTimesOutIsStillAuditedAndShowsEachPlantedViolation() throws Exception {
    try (SqlSession owner = source.connect(database, "twoshape")) {
      owner.execute(FAULTY_TABLES);
    }
    // A paused migration never copies. A command that needs the copy would suspend the pause.
    Path scenario =
        writeScenario(100, "1s", "wait: 5s, command: pause, advance: expand, await: copy");

    runBench(scenario + " --report " + directory + "/report.json").assertExitStatus(1);

    JsonNode report = readReport();
    assertThat(report.required("failure").asText()).contains("timed out");
    assertThat(report.at("/check/violations").findValuesAsText("kind"))
        .contains("missing row", "extra row", "wrong value");
    assertThat(report.at("/check/violations").findValuesAsText("explanation"))
        .anyMatch(explanation -> explanation.startsWith("row shipment_events/"));
  }

  private TestServer startServer(String name) throws Exception {
    TestServer server = TestServer.create();
    resources.push(server);
    try (SqlSession admin = server.connect("postgres", "admin")) {
      admin.execute("ALTER SYSTEM SET cluster_name = " + name);
      admin.execute(
          """
          CREATE ROLE app_v1 LOGIN PASSWORD %1$s; CREATE ROLE app_v2 LOGIN PASSWORD %1$s;
          ALTER ROLE app_v2 SET search_path = shipments_v2, public
          """
              .formatted(Sql.quoteText(TestServer.PASSWORD)));
    }
    server.crash();
    server.start();
    return server;
  }

  private Path writeScenario(int writesPerSecond, String stepTimeout, String steps)
      throws IOException {
    return Files.writeString(
        directory.resolve("scenario.yaml"),
        """
      name: test
      postgres: {connections_per_shard: 1, reads_in_transactions: true}
      rows: {count: 500}
      clients: {count: 4, timeout: 2m}
      load: {writes_per_second: %d, reads_per_second: 20}
      pause_limit: 2m
      step_timeout: %s
      steps: [%s]
      """
            .formatted(writesPerSecond, stepTimeout, steps));
  }

  private CommandRun runBench(String arguments) {
    return CommandRun.runProcess(
        cluster.buildCommand("bench " + arguments + " --pgbouncer " + pgbouncerUrl));
  }

  private JsonNode readReport() throws IOException {
    return Json.MAPPER.readTree(directory.resolve("report.json").toFile());
  }
}
