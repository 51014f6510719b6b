package io.twoshape.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.twoshape.cli.Installation;
import io.twoshape.cli.support.CommandRun;
import io.twoshape.cli.support.PartitionProxy;
import io.twoshape.cli.support.PostgresCluster;
import io.twoshape.cli.support.TestCluster;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.TestServer;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.server.launcher.PortAllocator;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** What twoshape's processes take from their environment, and where their password can be read. */
final class PostgresConnectionsIT {
  /** The start of {@link TestServer#PASSWORD}, which no quoting changes. */
  private static final String PASSWORD_START = "secret ";

  private static final String CONNECTING_SESSIONS =
      "FROM pg_stat_activity WHERE backend_type = 'client backend' AND wait_event = 'LibpqwalreceiverConnect'";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path root;

  @AutoClose private final TestServer serverA = TestServer.create();
  @AutoClose private final TestServer serverB = TestServer.create();
  @AutoClose private final PartitionProxy proxy = new PartitionProxy();
  private final List<TestServer> servers = List.of(serverA, serverB);
  private final List<Process> nodes = new CopyOnWriteArrayList<>();
  private final Set<String> texts = ConcurrentHashMap.newKeySet();
  private Path plan;

  PostgresConnectionsIT() throws Exception {}

  @BeforeEach
  void createDatabases() throws IOException {
    servers.forEach(server -> runAsAdmin(server, "CREATE DATABASE shop OWNER owner"));
    try (SqlSession owner = serverA.connect("shop", "owner")) {
      owner.execute("CREATE TABLE public.notes (id int PRIMARY KEY)");
    }
    plan = Files.writeString(root.resolve("plan.yaml"), "name: move\ntarget_site: b\n");
  }

  @AfterEach
  void stopNodes() {
    nodes.forEach(node -> node.destroyForcibly().onExit().join());
  }

  @Test
  void clientSettingsHideNoDefaultAndWeakenNoConnection() {
    runAsAdmin(serverA, "ALTER SYSTEM SET TimeZone = 'America/Chicago'");
    runAsAdmin(serverB, "ALTER SYSTEM SET TimeZone = 'UTC'");
    servers.forEach(server -> runAsAdmin(server, "SELECT pg_reload_conf()"));
    assertThat(checkPlan("", Map.of("PGTZ", "UTC"), 1)).contains("[default-differs]");
    assertThat(checkPlan("?options=-cTimeZone%3DUTC", Map.of(), 1)).contains("[default-differs]");
    assertThat(checkPlan("", Map.of("PGSSLMODE", "require"), 2)).contains("does not support SSL");
    assertThat(checkPlan("", Map.of("PGHOSTADDR", "127.0.0.2"), 2)).contains("PGHOSTADDR");
  }

  @Test
  void nameAndPasswordThatAreNotAsciiWorkInLocaleC() throws IOException {
    runAsAdmin(serverA, "CREATE DATABASE bücher OWNER owner");
    runAsAdmin(serverB, "CREATE DATABASE bücher OWNER owner");
    servers.forEach(server -> runAsAdmin(server, "ALTER ROLE twoshape PASSWORD 'pässwort'"));
    Path passwordFile = writeSecretFile("pgpass", "*:*:*:twoshape:pässwort");
    ProcessBuilder launcher =
        new ProcessBuilder(
            Installation.resolvePath("cli/src/dist/bin/twoshape").toString(),
            "plan",
            "check",
            plan.toString(),
            "--database=" + formatUrl(serverA).replace("/shop", "/b%C3%BCcher"),
            "--target-database=" + formatUrl(serverB).replace("/shop", "/b%C3%BCcher"));
    launcher
        .environment()
        .putAll(
            Map.of(
                "LC_ALL", "C",
                "PGPASSWORD", "",
                "PGPASSFILE", passwordFile.toString(),
                "JAVA_HOME", System.getProperty("java.home"),
                "TWOSHAPE_LIB", root.toString(),
                "TWOSHAPE_CLASSPATH", System.getProperty("java.class.path")));

    CommandRun.runProcess(launcher).assertExitStatus(0);
  }

  @Test
  void cutoverWaitsUntilTheTargetsControlNodeCanLogIn() throws IOException {
    Path passwordFile = writeSecretFile("pgpass", "*:*:*:twoshape:outdated");
    startCluster("", Map.of("PGPASSWORD", "", "PGPASSFILE", passwordFile.toString()));
    runCommand("migrate start " + plan, Map.of(), 0);
    runCommand("migrate advance --to read-flip", Map.of(), 0);
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() -> runCommand("migrate status", Map.of(), 0).contains("node 2 cannot log in"));

    var _ =
        writeSecretFile("pgpass", "*:*:*:twoshape:" + TestServer.PASSWORD.replace("\\", "\\\\"));

    runCommand("migrate advance --to site-cutover", Map.of(), 0);
  }

  @Test
  void cutoverNoticesAPasswordThatHasJustBecomeWrong() throws IOException {
    String entry = "*:*:*:twoshape:" + TestServer.PASSWORD.replace("\\", "\\\\");
    Path passwordFile = writeSecretFile("pgpass", entry);
    startCluster("", Map.of("PGPASSWORD", "", "PGPASSFILE", passwordFile.toString()));
    runCommand("migrate start " + plan, Map.of(), 0);
    runCommand("migrate advance --to read-flip", Map.of(), 0);
    var _ = writeSecretFile("pgpass", "*:*:*:twoshape:outdated");

    CompletableFuture<String> cutover =
        CompletableFuture.supplyAsync(
            () -> runCommand("migrate advance --to site-cutover", Map.of(), 0),
            Thread::startVirtualThread);
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() -> runCommand("migrate status", Map.of(), 0).contains("cannot log in"));
    assertThat(cutover).isNotDone();

    var _ = writeSecretFile("pgpass", entry);
    assertThat(cutover).succeedsWithin(TestCluster.TIMEOUT);
  }

  private Path writeSecretFile(String name, String text) throws IOException {
    return Files.setPosixFilePermissions(
        Files.writeString(root.resolve(name), text), PosixFilePermissions.fromString("rw-------"));
  }

  @Test
  void moveWithFailingConnectionsRevealsNoPassword() throws Exception {
    for (TestServer server : servers) {
      runAsAdmin(server, "ALTER SYSTEM SET shared_preload_libraries = pg_stat_statements");
      server.crash();
      server.start();
      runAsAdmin(server, "CREATE EXTENSION pg_stat_statements");
      Stream.of(
              "pg_stat_statements.track = 'all'",
              "log_statement = 'all'",
              "log_parameter_max_length_on_error = -1")
          .forEach(setting -> runAsAdmin(server, "ALTER SYSTEM SET " + setting));
      runAsAdmin(server, "SELECT pg_reload_conf()");
    }
    assertThat(checkPlan("", Map.of(), 1)).contains("[statement-tracking-privilege]");
    servers.forEach(
        server ->
            runAsAdmin(server, "GRANT SET ON PARAMETER pg_stat_statements.track TO twoshape"));
    assertThat(checkPlan("?subscription_sslmode=require", Map.of(), 1))
        .contains("[subscription-connection]");

    try (ScheduledExecutorService sampler = Executors.newSingleThreadScheduledExecutor()) {
      Future<?> sampling =
          sampler.scheduleWithFixedDelay(this::sampleArguments, 0, 5, TimeUnit.MILLISECONDS);
      moveDatabase();
      assertThat(sampling).isNotDone();
    }

    for (TestServer server : servers) {
      texts.addAll(queryAsAdmin(server, "SELECT query FROM pg_stat_statements"));
      texts.addAll(
          queryAsAdmin(
              server, "SELECT pg_read_file(current_setting('data_directory') || '/../log')"));
    }
    try (Stream<Path> files = Files.walk(root)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        texts.add(Files.readString(file, StandardCharsets.ISO_8859_1));
      }
    }
    List<String> lines = texts.stream().flatMap(String::lines).toList();
    assertThat(TestServer.PASSWORD).startsWith(PASSWORD_START);
    assertThat(lines.stream().filter(line -> line.contains(PASSWORD_START))).isEmpty();
    for (String expected : List.of("due to administrator command", "fastpath", "node run --id")) {
      assertThat(lines.stream().anyMatch(line -> line.contains(expected))).as(expected).isTrue();
    }
  }

  /** The creation of the first subscription hangs, is cancelled, and is terminated. */
  private void moveDatabase() throws IOException {
    int sourcePort = serverA.createUrl("shop", "twoshape").port();
    startCluster("?subscription_port=" + proxy.addProxy(sourcePort), Map.of());
    try (SqlSession blocker =
        SqlSession.createWithoutSettings(serverA.createUrl("shop", "app"), Duration.ZERO)) {
      // The copy's slot waits for this transaction.
      blocker.execute("BEGIN; SELECT pg_current_xact_id()");
      runCommand("migrate start " + plan, Map.of(), 0);
      proxy.cutOffProcess(nodes.getFirst().toHandle(), sourcePort);
    }
    for (String function : List.of("pg_cancel_backend", "pg_terminate_backend")) {
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(
              () ->
                  texts.addAll(
                      queryAsAdmin(serverB, "SELECT query_start || query " + CONNECTING_SESSIONS)));
      texts.addAll(queryAsAdmin(serverB, "SELECT query FROM pg_stat_activity WHERE query <> ''"));
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(
              () ->
                  queryAsAdmin(serverB, "SELECT " + function + "(pid) " + CONNECTING_SESSIONS)
                      .contains("t"));
      runCommand("migrate status", Map.of(), 0);
    }
    proxy.healPartition();
    runCommand("migrate advance --to contract --yes", Map.of(), 0);
    runCommand("migrate detach --yes", Map.of(), 0);
    stopNodes();
  }

  private void startCluster(String sourceQuery, Map<String, String> targetVariables)
      throws IOException {
    String topology =
        """
        database: postgres
        first_port: %s
        settings: {memory_mib: 512}
        sites:
          a: {control: [127.0.0.1], databases: ["%s"]}
          b: {control: [127.0.0.1], databases: ["%s"]}
        """
            .formatted(
                new PortAllocator(root).allocateNode(1, NodeInfo.Role.CONTROL, Site.A).port(),
                formatUrl(serverA) + sourceQuery,
                formatUrl(serverB));
    runCommand(
        "cluster init " + Files.writeString(root.resolve("topology.yaml"), topology), Map.of(), 0);
    PostgresCluster cluster = new PostgresCluster(root);
    for (int nodeId = 1; nodeId <= 2; nodeId++) {
      ProcessBuilder builder = cluster.buildCommand("node run --id " + nodeId);
      builder.environment().putAll(nodeId == 2 ? targetVariables : Map.of());
      nodes.add(
          builder
              .redirectErrorStream(true)
              .redirectOutput(root.resolve("node-" + nodeId + ".log").toFile())
              .start());
    }
    TestCluster attached = cluster.attachNodes();
    await()
        .atMost(TestCluster.TIMEOUT)
        .ignoreExceptions()
        .until(() -> attached.getStatus().active());
  }

  private void sampleArguments() {
    nodes.stream()
        .flatMap(node -> Stream.concat(Stream.of(node.toHandle()), node.descendants()))
        .forEach(process -> texts.add(readArguments(process)));
  }

  /** ProcessHandle would truncate them. */
  private static String readArguments(ProcessHandle process) {
    try {
      return Files.readString(Path.of("/proc/" + process.pid() + "/cmdline")).replace('\0', ' ');
    } catch (IOException _) {
      // The process has ended.
      return "";
    }
  }

  private String checkPlan(String query, Map<String, String> variables, int exitStatus) {
    return runCommand(
        "plan check %s --database %s --target-database %s"
            .formatted(plan, formatUrl(serverA) + query, formatUrl(serverB) + query),
        variables,
        exitStatus);
  }

  private String runCommand(String arguments, Map<String, String> variables, int exitStatus) {
    ProcessBuilder builder = new PostgresCluster(root).buildCommand(arguments);
    builder.environment().putAll(variables);
    CommandRun run = CommandRun.runProcess(builder).assertExitStatus(exitStatus);
    texts.add(run.output() + run.errors());
    return run.output() + run.errors();
  }

  private static String formatUrl(TestServer server) {
    return "postgresql://twoshape@" + server.createUrl("shop", "twoshape");
  }

  private static void runAsAdmin(TestServer server, String sql) {
    var _ = queryAsAdmin(server, sql);
  }

  private static List<String> queryAsAdmin(TestServer server, String sql) {
    try (SqlSession admin = server.connect("postgres", "admin")) {
      admin.execute("SET search_path = public");
      return admin.queryTexts(sql);
    }
  }
}
