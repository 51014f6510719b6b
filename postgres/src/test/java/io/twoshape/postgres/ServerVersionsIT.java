package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.postgres.catalog.ServerVersion;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.nio.charset.StandardCharsets;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The oldest supported versions of PostgreSQL. */
final class ServerVersionsIT {
  /** The definitions whose catalog rows differ between versions. */
  private static final String VERSIONED_OBJECTS =
      """
      ; CREATE DOMAIN required AS int NOT NULL;
      CREATE MATERIALIZED VIEW note_ids AS SELECT id FROM notes;
      ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO app;
      CREATE TABLE visits (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY) PARTITION BY RANGE (id);
      CREATE TABLE visits_other PARTITION OF visits DEFAULT; INSERT INTO visits DEFAULT VALUES;
      """;

  @ParameterizedTest
  @CsvSource({"16, 18", "18, 16"})
  void databaseMovesBetweenVersionsAndBack(int sourceVersion, int targetVersion) throws Exception {
    try (TestServer source = TestServer.create(sourceVersion);
        TestServer target = TestServer.create(targetVersion);
        DrivenShard shard = new DrivenShard(source, target)) {
      String schema =
          Resources.toString(
                  Resources.getResource(ServerVersionsIT.class, "varied-schema.sql"),
                  StandardCharsets.UTF_8)
              + VERSIONED_OBJECTS
              + MoveRoundTrip.CUSTOMERS;
      // pgJDBC cannot split a script that has BEGIN ATOMIC.
      shard.createTables("DO " + Sql.quoteText("BEGIN EXECUTE " + Sql.quoteText(schema) + "; END"));
      if (sourceVersion > targetVersion) {
        // Only version 18 has the syntax for this table's NOT NULL on an inherited column.
        assertThat(shard.inspectPlan(MoveRoundTrip.PLAN).blockers())
            .singleElement()
            .asString()
            .startsWith("[restore-fails]");
        shard.createTables("DROP TABLE heirs");
      }
      MoveRoundTrip.assertRoundTrip(shard, MoveRoundTrip.PLAN);
    }
  }

  @Test
  void eventTriggerOnVersion16NeedsAWaiverEvenForASuperuser() throws Exception {
    try (TestServer source = TestServer.create(16);
        TestServer target = TestServer.create(18);
        MoveFixture move = new MoveFixture(new DrivenShard(source, target))) {
      DrivenShard shard = move.shard();
      shard.createTables(MoveFixture.NOTES);
      Stream.of(Site.values())
          .forEach(site -> move.runSql(site, "admin", "ALTER ROLE twoshape SUPERUSER"));
      move.runSql(
          Site.A,
          "admin",
          """
          CREATE FUNCTION ignore_ddl() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END';
          CREATE EVENT TRIGGER ignore_ddl ON ddl_command_end EXECUTE FUNCTION ignore_ddl()
          """);
      String plan = "name: move\ntarget_site: b\n";
      assertThat(shard.inspectPlan(plan).blockers())
          .singleElement()
          .asString()
          .startsWith("[event-trigger-privilege] shard 0 at site a");
      shard.startMigration(plan + "waive: [{check: event-trigger-privilege}]");
      shard.advanceTo(Phase.SITE_CUTOVER);
      assertThat(shard.queryAsAdmin(Site.B, "SELECT evtname FROM pg_event_trigger"))
          .containsExactly("ignore_ddl");
      shard.rollBackTo(Phase.READ_FLIP);
    }
  }

  @Test
  void tableChangesOnTheOldestVersionWhichCannotMove() throws Exception {
    try (TestServer server = TestServer.create(ServerVersion.TABLE_CHANGE_MIN);
        DrivenShard shard = new DrivenShard(server, server)) {
      shard.createTables(MoveRoundTrip.CUSTOMERS);
      assertThat(shard.inspectPlan(MoveRoundTrip.PLAN).blockers())
          .isNotEmpty()
          .allMatch(blocker -> blocker.startsWith("[server-version]"));
      shard.startMigration(MoveRoundTrip.PLAN.replace("target_site: b\n", ""));
      shard.advanceTo(Phase.READ_FLIP);
      try (SqlSession oldApp = shard.connect(Site.A, "app", "public")) {
        oldApp.execute("UPDATE customers SET name = 'Old Write' WHERE id = 1");
        shard
            .connect(Site.A, "app", "customers_v2")
            .execute("UPDATE customers SET last = 'New' WHERE id = 2");
        assertThat(oldApp.queryTexts("SELECT name FROM customers WHERE id = 2"))
            .containsExactly("Ada New");
      }
      shard.advanceTo(Phase.CONTRACT);
      shard.cleanUp();
      assertThat(
              shard.queryAsAdmin(
                  Site.A,
                  "SELECT concat(first, last, update_count) FROM customers WHERE id <= 3 ORDER BY id"))
          .containsExactly("OldWrite1", "AdaNew1", "AdaKing0");
      shard.awaitNoProblem();
    }
  }
}
