package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.postgres.catalog.ServerVersion;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.PostgresPrograms;
import io.twoshape.postgres.sql.SqlSession;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Until cleanup, an old-shape write fails, and every other statement has the result that it has
 * while both shapes are open. The trial can also make a read fail.
 */
final class StragglersIT extends ShapeFixture {
  private static final String CLOSED = "the old shape of this table is closed";
  private static final String NEW_PATH = "t_v2, labels_v2, public";
  private static final String OLD_ROWS =
      "SELECT (id, address, weight, note, fax) FROM t ORDER BY id";
  private static final Duration PROGRAM_TIMEOUT = Duration.ofMinutes(1);

  private final Map<String, SqlSession> stragglersByRole = new LinkedHashMap<>();
  private boolean usesView;
  private Site site = Site.A;

  @TempDir Path directory;

  StragglersIT() throws Exception {}

  @ParameterizedTest
  @CsvSource({"view, a", "table, a", "view, b", "table, b"})
  void oldShapeWriteFailsAndEveryOtherStatementKeepsItsResult(String access, String targetSite)
      throws Exception {
    usesView = access.equals("view");
    migrateTo(
        Phase.SITE_CUTOVER,
        StragglerProbes.TABLES,
        "%saccess: %s\ntarget_site: %s\n"
            .formatted(applyReusedName(StragglerProbes.PLAN), access, targetSite));
    site = shard.getEpoch().primarySite();
    for (String role : List.of("app", "owner", "admin")) {
      stragglersByRole.put(role, shard.connect(site, role, "public"));
      getStraggler(role).execute(StragglerProbes.PREPARATION);
    }
    getStraggler("admin").execute("SET session_replication_role = replica");
    Map<String, List<String>> expected = runProbes();
    assertThat(expected.get("app: " + StragglerProbes.OLD_READS.getFirst()))
        .containsExactly("1", "3");
    assertThat(expected).doesNotContainValue(List.of(CLOSED));

    shard.takeStep(new Transition.DisableOldShape());
    // Only this table is not partitioned, so only its reads can fail.
    boolean refusesLabelReads =
        usesView
            && site == Site.A
            && ServerVersion.readVersion(getStraggler("app")).hasVirtualColumns();
    assertThat(runProbes())
        .containsExactlyEntriesOf(
            Maps.transformEntries(
                expected,
                (sql, rows) ->
                    refusesLabelReads && sql.contains("FROM labels") ? List.of(CLOSED) : rows));
    assertOldWritesFail(refusesLabelReads ? "can only be updated to DEFAULT" : CLOSED);
    shard.takeStep(new Transition.EnableOldShape());
    assertThat(runProbes()).containsExactlyEntriesOf(expected);
    for (String sql : StragglerProbes.OLD_WRITES) {
      var _ = runProbe(getStraggler("app"), sql + "; SELECT 1");
    }

    shard.advanceTo(Phase.CONTRACT);
    assertThat(runProbes()).containsExactlyEntriesOf(expected);
    assertOldWritesFail(CLOSED);
    for (String sql : StragglerProbes.OLD_WRITES_WITHOUT_TRIGGERS) {
      assertRefused(getStraggler("owner"), "ALTER TABLE t_1 DISABLE TRIGGER USER; " + sql, CLOSED);
    }

    runNewWrites(StragglerProbes.NEW_WRITES);
    List<String> rows = getStraggler("app").queryTexts(OLD_ROWS);
    if (site == Site.B) {
      shard.waitUntil(() -> shard.queryAsAdmin(Site.A, OLD_ROWS).equals(rows));
    } else {
      assertOwnersDumpRestores(rows);
    }
    stragglersByRole.values().forEach(SqlSession::close);
    shard.cleanUp();
    assertThat(SchemaDumps.dumpSchema(shard, site))
        .noneMatch(statement -> statement.matches(".*(_retired|retired_|twoshape_stamp|_v2).*"));
  }

  private Map<String, List<String>> runProbes() throws InterruptedException {
    runNewWrites(StragglerProbes.NEW_WRITES);
    Map<String, List<String>> results = new LinkedHashMap<>();
    for (String role : stragglersByRole.keySet()) {
      for (String sql : StragglerProbes.OLD_READS) {
        results.put(
            role + ": " + sql,
            sql.startsWith("COPY")
                ? runProgram(getDatabase(), role, "psql", "-c", sql).lines().sorted().toList()
                : runOldRead(getStraggler(role), sql));
      }
    }
    List<String> newStatements = new ArrayList<>(StragglerProbes.NEW_STATEMENTS);
    newStatements.addAll(usesView ? List.of() : StragglerProbes.TABLE_ACCESS_STATEMENTS);
    Map.of("app", newStatements, "owner", StragglerProbes.OWNER_STATEMENTS)
        .forEach(
            (role, statements) -> {
              try (SqlSession session = shard.connect(site, role, NEW_PATH)) {
                statements.forEach(
                    sql -> results.put(sql, runProbe(session, applyReusedName(sql))));
              }
            });
    runNewWrites(StragglerProbes.NEW_WRITES_UNDO);
    return results;
  }

  private static List<String> runOldRead(SqlSession session, String sql) {
    try {
      return runProbe(session, sql);
    } catch (DatabaseException e) {
      assertThat(e).hasMessageContaining(CLOSED);
      return List.of(CLOSED);
    }
  }

  /** Returns the first two columns of each row. The second one of t is its old address. */
  private static List<String> runProbe(SqlSession session, String sql) {
    return session.callAndRollBack(
        () ->
            session
                .queryRows(
                    sql,
                    row ->
                        row.getString(1)
                            + (row.getMetaData().getColumnCount() > 1
                                ? " " + row.getString(2)
                                : ""))
                .stream()
                .sorted()
                .toList());
  }

  private void assertOldWritesFail(String labelError) {
    for (SqlSession straggler : stragglersByRole.values()) {
      StragglerProbes.OLD_WRITES.forEach(
          sql -> assertRefused(straggler, sql, sql.contains("labels") ? labelError : CLOSED));
    }
  }

  private void assertOwnersDumpRestores(List<String> expectedRows) throws InterruptedException {
    assertThat(runProgram(getDatabase(), "owner", "pg_dump", "--table=t_1")).contains("Denver");
    String dump = directory.resolve("dump.sql").toString();
    var _ = runProgram(getDatabase(), "owner", "pg_dump", "--file=" + dump);
    TestServer server = shard.getServer(site);
    String database = server.createDatabase();
    var _ = runProgram(database, "admin", "psql", "-v", "ON_ERROR_STOP=1", "-f", dump);
    try (SqlSession app = server.connect(database, "app")) {
      app.execute("SET search_path = " + NEW_PATH + "; RESET row_security");
      app.execute(
          applyReusedName(StragglerProbes.NEW_WRITES_UNDO + ";" + StragglerProbes.NEW_WRITES));
      app.execute("SET search_path = public");
      assertThat(app.queryTexts(OLD_ROWS)).isEqualTo(expectedRows);
      assertRefused(app, StragglerProbes.OLD_WRITES.getFirst(), CLOSED);
    }
    server.releaseDatabase(database);
  }

  /** The view's name is qualified, so no search_path shows the shape. */
  private void runNewWrites(String script) {
    getStraggler("app")
        .execute(
            usesView ? applyReusedName(script).replaceAll(" (t|labels) ", " $1_v2.$1 ") : script);
  }

  private String applyReusedName(String text) {
    return usesView ? text.replace("grams", "weight") : text;
  }

  private String runProgram(String database, String role, String name, String... options)
      throws InterruptedException {
    return PostgresPrograms.runClient(
        shard.getServer(site).createUrl(database, role), "", PROGRAM_TIMEOUT, name, options);
  }

  private String getDatabase() {
    return shard.shard.getUrl(site).database();
  }

  private SqlSession getStraggler(String role) {
    return Objects.requireNonNull(stragglersByRole.get(role));
  }
}
