package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.postgres.replication.StandbyReset;
import io.twoshape.postgres.sql.SqlSession;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** A standby is emptied in place, and copied again. */
final class RecopyIT {
  private static final String OBJECTS =
      """
      CREATE SCHEMA archive; CREATE TYPE mood AS ENUM ('calm'); CREATE TYPE pair AS (x int, y int);
      CREATE DOMAIN positive AS int CHECK (VALUE > 0); CREATE TYPE span AS RANGE (subtype = float8);
      CREATE TABLE events (id serial PRIMARY KEY, mood mood, size positive) PARTITION BY RANGE (id);
      CREATE TABLE archive.events_1 PARTITION OF events DEFAULT; INSERT INTO events (size) VALUES (1);
      CREATE TABLE counters (id int GENERATED ALWAYS AS IDENTITY, value int);
      CREATE STATISTICS counter_statistics ON id, value FROM counters;
      CREATE VIEW event_ids AS SELECT id FROM events; CREATE AGGREGATE total(int) (sfunc = int4pl, stype = int);
      CREATE FUNCTION is_calm(mood) RETURNS boolean RETURN true; CREATE CAST (mood AS boolean) WITH FUNCTION is_calm;
      CREATE EXTENSION hstore; CREATE TABLE ungranted (id int);
      """;

  @Test
  void lostSlotIsReplacedInEachDirectionUnderWrites() throws Exception {
    try (DrivenShard shard = new DrivenShard()) {
      MoveFixture move = new MoveFixture(shard);
      shard.createTables(MoveFixture.NOTES + OBJECTS);
      move.runDdl(
          """
          REVOKE ALL ON ungranted FROM app; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO app;
          ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT INSERT ON TABLES TO app
          """,
          Site.A);
      for (Site site : Site.values()) {
        move.runSql(site, "admin", "CREATE EXTENSION pg_buffercache");
      }
      try (MoveWriter writer = new MoveWriter(shard, "INSERT INTO notes (id) VALUES ($ID)")) {
        move.prepareCutover();
        try (StandbyReset reset = new StandbyReset(shard.shard, Site.A)) {
          assertThatThrownBy(() -> reset.resetDatabase(shard.getEpoch(), true))
              .hasMessageContaining("is not open");
        }
        loseSlotAndRecopy(move);
        shard.advanceTo(Phase.SITE_CUTOVER);
        writer.awaitWrites();
        loseSlotAndRecopy(move);
        shard.rollBackTo(Phase.READ_FLIP);
        writer.assertNoWriteIsLost("SELECT id FROM notes");
      }
      move.assertSitesAreEqual();
    }
  }

  @Test
  void oldPrimaryWhoseStreamStoppedInTheCutoverIsCopiedAgain() throws Exception {
    try (DrivenShard shard = new DrivenShard()) {
      MoveFixture move = new MoveFixture(shard);
      shard.createTables(MoveFixture.NOTES);
      move.prepareCutover();
      shard.commitTransition(MoveFixture.CUTOVER);
      shard.waitUntil(move::isDrained);
      assertThatThrownBy(
              () ->
                  move.runSql(
                      Site.B,
                      "twoshape",
                      "SELECT twoshape.abandon_copy(%d)".formatted(shard.getEpoch().number() - 1)))
          .hasMessageContaining("a cutover is in progress");
      move.runSql(
          Site.B,
          "admin",
          "SELECT twoshape.drop_slot('%s')".formatted(shard.shard.formatSlotName(Site.B)));
      shard.applyTransition(new Transition.HandOver());
      move.awaitProblem("migrate recopy");
      move.recopyStandby(true);
      assertThat(shard.verifyRows().mismatch()).isEmpty();
      shard.rollBackTo(Phase.READ_FLIP);
    }
  }

  @Test
  void standbyIsNotEmptiedWhileATableWouldBlockTheNewCopy() throws Exception {
    try (DrivenShard shard = new DrivenShard()) {
      MoveFixture move = new MoveFixture(shard);
      shard.createTables(MoveFixture.NOTES + "; CREATE TABLE kept AS SELECT 7 AS id");
      move.prepareCutover();
      move.runDdl("CREATE TABLE documents (id int NOT NULL, body json)", Site.B, Site.A);
      String copyIdQuery = "SELECT copy_id FROM twoshape.control WHERE copy_id IS NOT NULL";
      String copyId = shard.queryAsAdmin(Site.B, copyIdQuery).getFirst();

      assertThatThrownBy(() -> move.recopyStandby(true))
          .hasMessageContainingAll("would block the new copy", "[inexact-equality]", "documents");
      assertThat(shard.queryAsAdmin(Site.B, copyIdQuery)).containsExactly(copyId);
      assertThat(shard.queryAsAdmin(Site.B, "TABLE kept")).containsExactly("7");

      move.runDdl("ALTER TABLE documents ADD PRIMARY KEY (id)", Site.B, Site.A);
      move.recopyStandby(true);
      shard.waitUntil(() -> !shard.queryAsAdmin(Site.B, copyIdQuery).isEmpty());
      assertThat(shard.queryAsAdmin(Site.B, copyIdQuery)).doesNotContain(copyId);
      assertThat(shard.verifyRows().mismatch()).isEmpty();
    }
  }

  /** The open transaction stands for the driver's refresh of the subscription. */
  @Test
  void recopyWaitsForAChangeOfTheSubscription() throws Exception {
    try (DrivenShard shard = new DrivenShard();
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      MoveFixture move = new MoveFixture(shard);
      shard.createTables(MoveFixture.NOTES + "INSERT INTO notes VALUES (1, 'text')");
      move.prepareCutover();
      move.endTerm();
      Future<?> recopy;
      try (SqlSession other = shard.connect(Site.B, "admin", "public")) {
        other.execute("BEGIN; ALTER SUBSCRIPTION twoshape SET (synchronous_commit = off)");
        recopy = threads.submit(() -> move.recopyStandby(true));
        move.awaitLockWait(Site.B, "twoshape recopy", recopy);
        other.execute("COMMIT");
      }
      recopy.get();
      assertThat(shard.queryAsAdmin(Site.B, "TABLE twoshape.user_relations")).isEmpty();
    }
  }

  private static void loseSlotAndRecopy(MoveFixture move) {
    DrivenShard shard = move.shard();
    Site primary = shard.getEpoch().primarySite();
    try (StandbyReset reset = new StandbyReset(shard.shard, primary.getOther())) {
      assertThat(reset.isAbandoned()).isFalse();
      move.runSql(
          primary,
          "admin",
          "SELECT twoshape.drop_slot('%s')".formatted(shard.shard.formatSlotName(primary)));
      move.awaitProblem("migrate recopy");
      shard.waitUntil(reset::isAbandoned);
      String fence = "UPDATE twoshape.control SET is_fenced = ";
      move.runSql(primary.getOther(), "admin", fence + true);
      assertThatThrownBy(() -> reset.resetDatabase(shard.getEpoch(), false))
          .hasMessageContaining("only copy");
      move.runSql(primary.getOther(), "admin", fence + false);
      reset.resetDatabase(shard.getEpoch(), false);
    }
    assertThat(move.isOpen(primary.getOther())).isFalse();
    assertThat(shard.verifyRows().mismatch()).isEmpty();
  }
}
