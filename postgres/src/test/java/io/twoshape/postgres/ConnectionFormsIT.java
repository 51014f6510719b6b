package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.sql.PostgresPrograms;
import io.twoshape.postgres.sql.SqlSession;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** pgJDBC and libpq reach the same server through each form of a URL. */
final class ConnectionFormsIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @AutoClose private final TestServer server = TestServer.create();

  ConnectionFormsIT() throws Exception {}

  @Test
  void unixSocketCarriesLargeValuesAndTimesOut() throws Exception {
    Files.writeString(server.directory.resolve("data/pg_hba.conf"), "local all app trust\n");
    restartServer("unix_socket_directories = '" + server.directory + "'");
    String url =
        "postgresql:///postgres?user=app&host=%s&port=%s".formatted(server.directory, server.port);
    try (SqlSession session = new SqlSession(DatabaseUrl.parse(url), "test", TIMEOUT)) {
      assertThat(session.queryBoolean("SELECT inet_server_addr() IS NULL")).isTrue();
      String text = "é".repeat(2_000_000);
      assertThat(session.queryTexts("SELECT ?", text).getFirst().equals(text)).isTrue();
      // This ends by the socket's timeout.
      session.awaitNotification(Duration.ofMillis(20));
      assertThat(session.queryLong("SELECT 7")).isEqualTo(7);
    }
  }

  @Test
  void severalHostsLeadToThePrimary() throws Exception {
    try (TestReplica replica = new TestReplica(server)) {
      int replicaPort = TestServer.findFreePort();
      replica.startServer(replicaPort);
      assertBothClientsRead(
          "postgresql://app@127.0.0.1:%s,127.0.0.1:%s,127.0.0.1:%s/postgres"
              .formatted(TestServer.findFreePort(), replicaPort, server.port),
          "SELECT inet_server_port()",
          Integer.toString(server.port));
      try (SqlSession admin = server.connect("postgres", "admin")) {
        admin.execute("ALTER ROLE app SET default_transaction_read_only = on");
      }
      assertBothClientsRead(
          "postgresql://app@127.0.0.1:%s,127.0.0.1:%s/postgres".formatted(replicaPort, server.port),
          "SELECT inet_server_port()",
          Integer.toString(server.port));
    }
  }

  @Test
  void frozenHostDoesNotHoldASessionWithoutATimeout() throws Exception {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        ServerSocket frozen = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
        SqlSession session =
            new SqlSession(
                DatabaseUrl.parse(
                    "postgresql://app@127.0.0.1:%s,127.0.0.1:%s/postgres?sslmode=disable"
                        .formatted(frozen.getLocalPort(), server.port)),
                "test",
                Duration.ZERO)) {
      // The statement outlasts the login's timeout.
      Future<Long> port =
          threads.submit(() -> session.queryLong("SELECT inet_server_port() FROM pg_sleep(3.5)"));

      assertThat(port).succeedsWithin(TIMEOUT).isEqualTo((long) server.port);
    }
  }

  @Test
  void pooledUrlIsRefusedBeforeAnySetting() throws Exception {
    try (TestPooler pooler =
            new TestPooler(
                server,
                "default_pool_size = 1\n[databases]\npostgres = host=127.0.0.1 port="
                    + server.port);
        SqlSession app =
            SqlSession.createWithoutSettings(pooler.createUrl("postgres", "app"), TIMEOUT);
        SqlSession driver = new SqlSession(app.getUrl(), "test", TIMEOUT)) {
      String query = "SELECT pg_backend_pid() || ' ' || current_setting('statement_timeout')";
      List<String> expected = app.queryTexts(query);
      assertThatThrownBy(driver::connect).hasMessageContaining("connection pooler");
      assertThat(app.queryTexts(query)).isEqualTo(expected);
    }
  }

  @Test
  void requiredTlsVerifiesANamedRootCertificate() throws Exception {
    server.requireTls("all all 127.0.0.1/32 password");
    Path ownCertificate =
        Files.copy(server.directory.resolve("app.crt"), server.directory.resolve("old.crt"));
    String url = "postgresql://app@127.0.0.1:%s/postgres?sslmode=require".formatted(server.port);
    assertBothClientsRead(url + "&sslrootcert=" + ownCertificate, "SELECT 1", "1");

    server.requireTls("all all 127.0.0.1/32 password");
    assertBothClientsRead(url, "SELECT 1", "1");
    DatabaseUrl verified = DatabaseUrl.parse(url + "&sslrootcert=" + ownCertificate);
    try (SqlSession session = new SqlSession(verified, "test", TIMEOUT)) {
      assertThatThrownBy(session::connect).hasMessageContaining("PKIX");
    }
    assertThatThrownBy(() -> PostgresPrograms.runClient(verified, "", TIMEOUT, "psql", "-Xl"))
        .hasMessageContaining("certificate verify failed");
  }

  @Test
  void optionsReachTheServer() throws Exception {
    assertBothClientsRead(
        "host=127.0.0.1 port=%s user=app dbname=postgres options='-c work_mem=7MB'"
            .formatted(server.port),
        "SHOW work_mem",
        "7MB");
  }

  @Test
  void clientCertificateAuthenticates() throws Exception {
    server.requireTls("all app 127.0.0.1/32 cert");
    String url =
        "postgresql://app@127.0.0.1:%s/postgres?sslmode=verify-full&sslrootcert=%s/app.crt"
            .formatted(server.port, server.directory);
    String query = "SELECT client_dn FROM pg_stat_ssl WHERE pid = pg_backend_pid()";
    String certificate = "&sslcert=%1$s/app.crt&sslkey=%1$s/app.key".formatted(server.directory);
    assertBothClientsRead(url + certificate, query, "/CN=app");
    assertThatThrownBy(() -> assertBothClientsRead(url, query, "/CN=app"))
        .hasMessageContaining("certificate");
    assertThatThrownBy(
            () ->
                assertBothClientsRead(url + certificate + "&sslrootcert=system", query, "/CN=app"))
        .hasMessageContaining("certification path");
  }

  @Test
  void clientCertificateWithAnEllipticCurveKeyAuthenticates() throws Exception {
    server.requireTls("all app 127.0.0.1/32 cert");
    server.runProgram(
        "openssl",
        "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout ec.key -out ec.crt -subj /O=shop/CN=app -CA app.crt -CAkey app.key"
            .split(" "));
    assertBothClientsRead(
        "postgresql://app@127.0.0.1:%s/postgres?sslmode=require&sslcert=%2$s/ec.crt&sslkey=%2$s/ec.key"
            .formatted(server.port, server.directory),
        "SELECT client_dn FROM pg_stat_ssl WHERE pid = pg_backend_pid()",
        "/O=shop/CN=app");
  }

  @Test
  void databaseMovesOverVerifiedTls(@TempDir Path controlDirectory) throws Exception {
    try (TestServer target = TestServer.create()) {
      server.requireTls("all all 127.0.0.1/32 scram-sha-256");
      target.requireTls("all all 127.0.0.1/32 scram-sha-256");
      Path sourceCertificate = server.directory.resolve("app.crt");
      Path targetCertificate = target.directory.resolve("app.crt");
      Path controlCopy = Files.copy(sourceCertificate, controlDirectory.resolve("ca.crt"));
      target.setUrlParameters(createTlsParameters(targetCertificate, targetCertificate));

      // The control nodes trust the source, but the target's server does not.
      server.setUrlParameters(createTlsParameters(controlCopy, targetCertificate));
      try (DrivenShard shard = new DrivenShard(server, target)) {
        shard.createTables(MoveRoundTrip.CUSTOMERS);
        assertThat(shard.inspectPlan(MoveRoundTrip.PLAN).blockers())
            .singleElement()
            .asString()
            .contains("[subscription-connection] shard 0 at site b", "certificate verify failed");
        assertThat(Files.readString(target.directory.resolve("log"))).doesNotContain("secret");
      }

      server.setUrlParameters(createTlsParameters(targetCertificate, targetCertificate));
      assertThatThrownBy(
              () ->
                  PostgresPrograms.runClient(
                      server.createUrl("postgres", "app"), "", TIMEOUT, "pg_dump"))
          .hasMessageContaining("certificate verify failed");

      server.setUrlParameters(createTlsParameters(controlCopy, sourceCertificate));
      try (DrivenShard shard = new DrivenShard(server, target)) {
        shard.createTables(MoveFixture.NOTES + MoveRoundTrip.CUSTOMERS);
        MoveRoundTrip.assertRoundTrip(shard, MoveRoundTrip.PLAN);
      }
    }
  }

  @Test
  void eventTriggerLogsNoPassword() throws Exception {
    try (TestServer target = TestServer.create();
        MoveFixture move = new MoveFixture(new DrivenShard(server, target))) {
      DrivenShard shard = move.shard();
      shard.createTables(MoveFixture.NOTES);
      move.runSql(
          Site.A,
          "admin",
          """
          CREATE FUNCTION log_ddl() RETURNS event_trigger LANGUAGE plpgsql AS $$BEGIN RAISE LOG 'saw %', tg_tag; END$$;
          ALTER FUNCTION log_ddl OWNER TO owner; CREATE EVENT TRIGGER log_ddl ON ddl_command_end EXECUTE FUNCTION log_ddl();
          REVOKE SET ON PARAMETER session_replication_role FROM twoshape
          """);
      String plan = "{name: move, target_site: b, waive: [{check: event-trigger-privilege}]}";
      String remedy = "GRANT SET ON PARAMETER session_replication_role TO \"twoshape\"";
      assertThat(shard.inspectPlan(plan).blockers()).singleElement().asString().contains(remedy);

      move.runSql(Site.A, "admin", remedy);

      assertThat(shard.inspectPlan(plan).blockers()).isEmpty();
      assertThat(Files.readString(server.directory.resolve("log")))
          .contains("saw CREATE SUBSCRIPTION")
          .doesNotContain("secret");
    }
  }

  @Test
  void addressThatLeadsASubscriberToItselfIsRefused() throws Exception {
    try (TestServer target = TestServer.create()) {
      server.setUrlParameters(Map.of("subscription_port", Integer.toString(target.port)));
      try (MoveFixture move = new MoveFixture(new DrivenShard(server, target))) {
        move.shard().createTables(MoveFixture.NOTES);
        move.runSql(Site.B, "admin", "CREATE DATABASE " + move.getDatabase(Site.A));

        assertThat(move.shard().inspectPlan(MoveFixture.PLAN).blockers())
            .singleElement()
            .asString()
            .contains("[subscription-connection] shard 0 at site b", "is that server itself");
      }
    }
  }

  @Test
  void subscriberThatHasReachedAnotherServerIsReported() throws Exception {
    try (TestServer target = TestServer.create()) {
      // The check does not recognize this spelling of the target's own address.
      Map<String, String> parameters =
          new ConcurrentHashMap<>(
              Map.of(
                  "subscription_host",
                  "127.1",
                  "subscription_port",
                  Integer.toString(target.port)));
      server.setUrlParameters(parameters);
      try (MoveFixture move = new MoveFixture(new DrivenShard(server, target))) {
        DrivenShard shard = move.shard();
        shard.createTables(MoveFixture.NOTES);
        move.runSql(Site.B, "admin", "CREATE DATABASE " + move.getDatabase(Site.A));
        shard.startMigration(MoveFixture.PLAN);
        move.awaitProblem("has reached another server");

        move.endTerm();
        parameters.clear();
        shard.startNextTerm();
        move.recopyStandby(false);

        shard.advanceTo(Phase.SITE_CUTOVER);
      }
    }
  }

  private static Map<String, String> createTlsParameters(Path clientFile, Path subscriberFile) {
    return Map.of(
        "sslmode",
        "verify-full",
        "sslrootcert",
        clientFile.toString(),
        "subscription_sslrootcert",
        subscriberFile.toString());
  }

  private void restartServer(String settings) throws Exception {
    server.crash();
    server.appendSettings(settings);
    server.start();
  }

  private static void assertBothClientsRead(String text, String query, String expected)
      throws InterruptedException {
    DatabaseUrl url = DatabaseUrl.parse(text);
    try (SqlSession session = new SqlSession(url, "test", TIMEOUT)) {
      assertThat(session.queryTexts(query)).containsExactly(expected);
    }
    assertThat(PostgresPrograms.runClient(url, "", TIMEOUT, "psql", "-XAtc", query).strip())
        .isEqualTo(expected);
  }
}
