package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The owner's DDL from contract until cleanup. The view follows it, or statements fail. */
final class ContractedDdlIT extends ShapeFixture {
  private static final String RENAME = "  - rename_column: {from: note, to: remark}\n";

  ContractedDdlIT() throws Exception {}

  @Test
  void viewFollowsAReplacedAndAnAddedColumnAtBothSites() {
    migrateTo(Phase.CONTRACT, WEIGHT_TABLE, GRAMS_PLAN + "target_site: b\n");
    shard.awaitEpoch(Site.A);
    new MoveFixture(shard)
        .runDdl(
            "ALTER TABLE t RENAME note TO legacy_note; ALTER TABLE t ADD note text, ADD rank int DEFAULT 3",
            Site.values());
    for (Site site : Site.values()) {
      shard.waitUntil(
          () -> shard.queryAsAdmin(site, "SELECT t FROM t_v2.t").equals(List.of("(1,,5000,,3)")));
    }
    var app = shard.connect(Site.B, "app", "t_v2, public");
    app.execute("UPDATE t SET note = 'second', rank = 4; UPDATE t SET rank = DEFAULT");
    shard.cleanUp();
    assertThat(app.queryTexts("SELECT (legacy_note, note, rank) FROM t"))
        .containsExactly("(,second,3)");
  }

  @Test
  void droppedViewFailsTheNewVersionUntilItIsCreatedAgain() {
    migrateTo(Phase.CONTRACT, WEIGHT_TABLE, SAME_NAME_PLAN);
    stopDriver();
    owner.execute("ALTER TABLE t DROP note CASCADE");
    assertRefused(newApp, "SELECT weight FROM t", "the view of the new shape was dropped");
    assertRefused(
        newApp, "INSERT INTO t VALUES (2, 1500)", "the old shape of this table is closed");
    shard.startNextTerm();
    awaitCondition("to_regclass('t_v2.t') IS NOT NULL");
    newApp.execute("INSERT INTO t VALUES (2, 1500)");
    assertThat(oldApp.queryTexts("SELECT weight FROM t ORDER BY id")).containsExactly("5", "1");
    shard.cleanUp();
    assertThat(newApp.queryTexts("SELECT weight FROM t ORDER BY id"))
        .containsExactly("5000", "1500");
  }

  @Test
  void viewFailsOnceAnotherTableHasTheName() {
    migrateTo(Phase.CONTRACT, WEIGHT_TABLE, GRAMS_PLAN);
    newApp.execute("PREPARE read_rows AS TABLE t; EXECUTE read_rows");
    owner.execute(
        """
        CREATE TABLE t_copy AS SELECT id, note, grams FROM t; GRANT ALL ON t_copy TO app;
        ALTER TABLE t RENAME TO t_backup; ALTER TABLE t_copy RENAME TO t
        """);
    String insert = "INSERT INTO t (id, grams) VALUES (2, 7000)";
    assertRefused(newApp, insert, "another table has replaced");
    assertRefused(newApp, "EXECUTE read_rows", "another table has replaced");
    awaitProblem("another table has replaced");
    shard.cleanUp();
    newApp.execute(insert);
    assertThat(owner.queryTexts("SELECT id FROM t ORDER BY id")).containsExactly("1", "2");
  }

  @Test
  void cleanupFollowsATableThatLosesItsNameDuringTheLockWait() {
    migrateTo(Phase.CONTRACT, WEIGHT_TABLE, GRAMS_PLAN);
    owner.execute("BEGIN; ALTER TABLE t RENAME TO t_backup; CREATE TABLE t (id int)");
    shard.commitTransition(new Transition.Cleanup(null));
    awaitLockWait("install_epoch");
    owner.execute("COMMIT");
    shard.awaitEpoch(Site.A);
    assertThat(oldApp.queryTexts("SELECT t_backup FROM t_backup")).containsExactly("(1,,5000)");
  }

  @Test
  void cleanupSparesAColumnThatHasTakenAnOldName() {
    migrateTo(Phase.CONTRACT, WEIGHT_TABLE, GRAMS_PLAN + RENAME);
    newApp.execute("UPDATE t SET remark = 'first'");
    assertRefused(owner, "ALTER TABLE t DROP weight", "other objects depend on it");
    owner.execute(
        """
        ALTER TABLE t RENAME weight TO kilograms; ALTER TABLE t RENAME note TO legacy_note;
        ALTER TABLE t ADD weight bigint DEFAULT 9, ADD note text DEFAULT 'second'
        """);
    awaitProblem("column weight of table public.t was renamed or dropped");
    shard.cleanUp();
    assertThat(newApp.queryTexts("SELECT (kilograms, grams, weight, remark, note) FROM t"))
        .containsExactly("(5,5000,9,first,second)");
  }

  @Test
  void renamedEnumLabelStopsNoWrite() {
    migrateTo(
        Phase.CONTRACT,
        """
        CREATE TYPE mood AS ENUM ('sad', 'glad');
        CREATE TABLE t (id int PRIMARY KEY, mood text, note text); INSERT INTO t VALUES (1, 'sad')
        """,
        HEADER + "  - change_type: {column: mood, sql_type: public.mood}\n");
    owner.execute("ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'");
    newApp.execute("UPDATE t SET note = 'a'; UPDATE t SET mood = 'glad'");
    assertThat(oldApp.queryTexts("SELECT mood FROM t")).containsExactly("glad");
  }

  @Test
  void droppedColumnsKeepTheirGeneratorsUntilCleanup() {
    migrateTo(
        Phase.CONTRACT,
        """
        CREATE TABLE t (
          id int PRIMARY KEY, number serial, ticket int GENERATED ALWAYS AS IDENTITY, author text DEFAULT current_user,
          rank int NOT NULL, doubled int GENERATED ALWAYS AS (id * 2) STORED)
        """,
        HEADER
            + """
              - drop_column: {column: number, keep_default: true}
              - drop_column: {column: ticket, keep_default: true}
              - drop_column: {column: author}
              - drop_column: {column: rank, default: 3}
              - drop_column: {column: doubled}
            """);
    newApp.execute("INSERT INTO t VALUES (4); UPDATE t SET id = 5");
    assertThat(oldApp.queryTexts("SELECT (number, ticket, author, rank, doubled) FROM t"))
        .containsExactly("(1,1,app,3,10)");
    shard.cleanUp();
    assertThat(oldApp.queryTexts("SELECT t FROM t")).containsExactly("(5)");
  }
}
