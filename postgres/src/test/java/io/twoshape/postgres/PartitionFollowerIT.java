package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.expectedfailure.ExpectedFailure;
import io.twoshape.postgres.sql.DatabaseException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The standby follows a job that changes partitions at the primary only. */
final class PartitionFollowerIT {
  private static final String TABLES =
      """
      CREATE SCHEMA archive;
      CREATE TABLE events (id int, day int CHECK (day >= 0), note_id int REFERENCES notes, PRIMARY KEY (id, day))
      PARTITION BY RANGE (day);
      CREATE INDEX ON events (note_id); CREATE TABLE events_other PARTITION OF events DEFAULT;
      CREATE TABLE logs (day int) PARTITION BY LIST (day)
      """;

  /** Each # becomes the number of the run, which is also the tens of the days. */
  private static final String FIRST_DAY =
      """
      CREATE TABLE events_#0 (LIKE events INCLUDING ALL);
      LOCK events;
      WITH moved AS (DELETE FROM events WHERE day = #0 RETURNING *) INSERT INTO events_#0 TABLE moved;
      ALTER TABLE events ATTACH PARTITION events_#0 FOR VALUES FROM (#0) TO (#1);
      CREATE INDEX ON events_#0 (day); GRANT SELECT ON events_#0 TO app;
      CREATE TABLE "Events #1" PARTITION OF events FOR VALUES FROM (#1) TO (#2) PARTITION BY HASH (id);
      CREATE TABLE "Events #1.*" PARTITION OF "Events #1" FOR VALUES WITH (MODULUS 1, REMAINDER 0);
      CREATE TABLE events_#2 PARTITION OF events FOR VALUES FROM (#2) TO (#3);
      CREATE TABLE events_#3 PARTITION OF events FOR VALUES FROM (#3) TO (#4);
      CREATE TABLE events_#4 PARTITION OF events FOR VALUES FROM (#4) TO (#5);
      CREATE TABLE events_#5 PARTITION OF events FOR VALUES FROM (#5) TO (#6);
      CREATE TABLE logs_# PARTITION OF logs FOR VALUES IN (#); INSERT INTO logs VALUES (#);
      INSERT INTO events SELECT -day, day FROM generate_series(#1, #5) AS day
      """;

  private static final String SECOND_DAY =
      """
      LOCK events; INSERT INTO events VALUES (0, #2); DROP TABLE events_#2;
      ALTER TABLE events DETACH PARTITION events_#3; INSERT INTO events_#3 VALUES (0, 99);
      ALTER TABLE events DETACH PARTITION events_#4; ALTER TABLE events_#4 SET SCHEMA archive;
      INSERT INTO archive.events_#4 VALUES (0, 99);
      DROP TABLE events_#5; CREATE TABLE events_#5 PARTITION OF events FOR VALUES FROM (#5) TO (#6);
      INSERT INTO events VALUES (0, #5)
      """;

  private static final String UNPUBLISHED_TABLES =
      "SELECT name FROM twoshape.user_relations WHERE relkind = 'r' AND NOT twoshape.is_published(oid)";

  @Test
  void partitionsFollowWithTheirRowsInEachDirectionUnderWrites() throws Exception {
    try (DrivenShard shard = new DrivenShard()) {
      MoveFixture move = new MoveFixture(shard);
      shard.createTables(MoveFixture.NOTES + TABLES);
      try (MoveWriter writer =
          new MoveWriter(shard, "INSERT INTO events VALUES ($ID, 10 * ($ID % 3))")) {
        move.prepareCutover();
        runJob(move, "1");
        move.switchSite(MoveFixture.CUTOVER);
        writer.awaitWrites();
        runJob(move, "2");
        move.runDdl("DROP TABLE events_13", Site.B);
        move.switchSite(MoveFixture.ROLLBACK);
        writer.assertNoWriteIsLost("SELECT id FROM events");
      }
      move.assertSitesAreEqual();
      assertThat(shard.queryAsAdmin(Site.A, "SELECT id FROM archive.events_24 ORDER BY id"))
          .containsExactly("-24", "0");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        // It was detached before the copy.
        "DROP TABLE logs_3",
        // Each name passes to another table.
        "ALTER TABLE logs_2 RENAME TO logs_4; ALTER TABLE logs_1 RENAME TO logs_2; INSERT INTO logs VALUES (1)",
        // One transaction writes both names.
        "INSERT INTO logs VALUES (1); ALTER TABLE logs_1 RENAME TO logs_4; INSERT INTO logs VALUES (1)",
        // The renamed table has other indexes.
        "ALTER TABLE logs_1 RENAME TO logs_4; CREATE INDEX ON logs_4 (day)",
        // It has a new constraint.
        "ALTER TABLE logs_1 RENAME TO logs_4; ALTER TABLE logs_4 ADD UNIQUE (day)",
        // Only the stream has the second of three names.
        "ALTER TABLE logs_1 RENAME TO logs_4; INSERT INTO logs VALUES (1); ALTER TABLE logs_4 SET SCHEMA archive",
        // Only the stream has the last name.
        "ALTER TABLE logs_1 SET SCHEMA archive; UPDATE logs SET day = 2 WHERE day = 1; DROP TABLE archive.logs_1"
      })
  void standbyFollowsAJobAfterANewCopy(String job) throws Exception {
    try (DrivenShard shard = new DrivenShard()) {
      MoveFixture move = new MoveFixture(shard);
      shard.createTables(
          MoveFixture.NOTES
              + """
              CREATE SCHEMA archive; CREATE TABLE logs (day int) PARTITION BY LIST (day);
              CREATE TABLE logs_1 PARTITION OF logs FOR VALUES IN (1); CREATE TABLE logs_2 PARTITION OF logs FOR VALUES IN (2);
              CREATE TABLE logs_3 PARTITION OF logs FOR VALUES IN (3); INSERT INTO logs VALUES (1), (2), (3)
              """);
      move.prepareCutover();
      move.runDdl("ALTER TABLE logs DETACH PARTITION logs_3", Site.A);
      awaitEqualTables(shard);
      move.recopyStandby(false);
      assertThat(shard.verifyRows().mismatch()).isEmpty();
      move.runDdl(job, Site.A);
      move.switchSite(MoveFixture.CUTOVER);
      move.assertSitesAreEqual();
      shard.waitUntil(() -> shard.queryAsAdmin(Site.B, "TABLE twoshape.retained_rows").isEmpty());
    }
  }

  @Test
  void standbyKeepsTheRowsOfARenamedPartition() throws Exception {
    assertStandbyKeepsTable(
        "ALTER TABLE parcels_current RENAME TO parcels_old",
        "ALTER TABLE parcels_old RENAME TO parcels_current; INSERT INTO parcels VALUES (2)",
        """
        ALTER TABLE parcels_current RENAME TO "Parcels 1"; ALTER INDEX parcels_current_pkey RENAME TO parcels_1_pkey;
        CREATE TABLE parcels_current PARTITION OF parcels FOR VALUES FROM (100) TO (200); INSERT INTO parcels VALUES (3), (100)
        """,
        """
        ALTER TABLE parcels DETACH PARTITION "Parcels 1"; ALTER TABLE "Parcels 1" SET SCHEMA archive;
        INSERT INTO archive."Parcels 1" VALUES (-1)
        """);
  }

  @Test
  void standbyKeepsTheRowsOfARenamedPartitionWithOtherIndexes() throws Exception {
    assertStandbyKeepsTable(
        "ALTER TABLE parcels_current RENAME TO parcels_old; CREATE INDEX by_id ON parcels_old (id DESC)",
        """
        ALTER TABLE parcels_old SET SCHEMA archive; DROP INDEX archive.by_id;
        CREATE INDEX by_id ON archive.parcels_old ((id % 2)); INSERT INTO parcels VALUES (2)
        """);
  }

  @Test
  @ExpectedFailure("the standby's copy of the renamed table")
  void standbyKeepsTheRowsOfAPartitionThatOneTransactionWritesUnderBothNames() throws Exception {
    assertStandbyKeepsTable(
        "INSERT INTO parcels VALUES (2); ALTER TABLE parcels_current RENAME TO parcels_old; INSERT INTO parcels VALUES (3)");
  }

  /**
   * A promotion loses a table's later writes from the drop of its copy until the end of the next.
   */
  private static void assertStandbyKeepsTable(String... jobs) throws Exception {
    try (DrivenShard shard = new DrivenShard()) {
      MoveFixture move = new MoveFixture(shard);
      shard.createTables(
          MoveFixture.NOTES
              + """
              CREATE SCHEMA archive; CREATE TABLE parcels (id int PRIMARY KEY) PARTITION BY RANGE (id);
              CREATE TABLE parcels_current PARTITION OF parcels FOR VALUES FROM (0) TO (100); INSERT INTO parcels VALUES (1)
              """);
      move.prepareCutover();
      List<String> tableIds = shard.queryAsAdmin(Site.B, "SELECT 'parcels_current'::regclass::oid");
      for (String job : jobs) {
        move.runDdl(job, Site.A);
        awaitEqualTables(shard);
        assertThat(shard.queryAsAdmin(Site.B, "SELECT oid FROM twoshape.user_relations"))
            .as("the standby's copy of the renamed table")
            .containsAll(tableIds);
        shard.waitUntil(() -> shard.queryAsAdmin(Site.B, UNPUBLISHED_TABLES).isEmpty());
        move.assertSitesAreEqual();
      }
      move.switchSite(MoveFixture.CUTOVER);
    }
  }

  private static void runJob(MoveFixture move, String number) {
    DrivenShard shard = move.shard();
    Site primary = shard.getEpoch().primarySite();
    move.runDdl("BEGIN; " + FIRST_DAY.replace("#", number) + "; COMMIT", primary);
    awaitEqualTables(shard);
    // The first run changes the partitions again while they are being copied.
    if (primary == Site.B) {
      shard.waitUntil(() -> shard.queryAsAdmin(Site.A, UNPUBLISHED_TABLES).isEmpty());
    }
    move.runDdl("BEGIN; " + SECOND_DAY.replace("#", number) + "; COMMIT", primary);
    shard
        .connect(primary, "owner", "public")
        .execute("ALTER TABLE logs DETACH PARTITION logs_" + number + " CONCURRENTLY");
    awaitEqualTables(shard);
  }

  private static void awaitEqualTables(DrivenShard shard) {
    String query =
        """
        SELECT concat_ws(' ', table_name, placement, check_names, is_published, (
          SELECT min(former_name) FROM twoshape.followed_tables)) FROM twoshape.list_partition_states()
        """;
    shard.waitUntil(
        () -> {
          try {
            List<String> expected = shard.queryAsAdmin(Site.A, query);
            // The function's snapshot is newer, so one read can show an unconfirmed rename without
            // its former_name.
            return Stream.generate(() -> shard.queryAsAdmin(Site.B, query))
                .limit(2)
                .allMatch(expected::equals);
          } catch (DatabaseException e) {
            // The standby has dropped a table during the query.
            assertThat(e).hasMessageContaining("could not open relation");
            return false;
          }
        });
  }
}
