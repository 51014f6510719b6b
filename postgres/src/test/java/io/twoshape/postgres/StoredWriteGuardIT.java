package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.epoch.Phase;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A save by a client that does not know the stamp must not replace the new version's value. */
final class StoredWriteGuardIT extends ShapeFixture {
  private static final String PLAN =
      GRAMS_PLAN + "  - add_column: {column: tag, type: integer, default: 0}\n";
  private static final String SAVE = "UPDATE t SET address = 'a', twoshape_4_grams = 5000";
  private static final String REFUSAL = "write them through the view";
  private static final String READ = "SELECT (id, grams, tag) FROM t ORDER BY id";

  StoredWriteGuardIT() throws Exception {
    migrateTo(Phase.DUAL_SHAPE, PARTITIONED_TABLE + ", (2, 5, NULL)", PLAN);
    newApp.execute("UPDATE t SET grams = 5400, tag = 7");
  }

  @Test
  void saveOfAStoredColumnWithoutTheStampKeepsTheNewVersionsValue() {
    for (String statement :
        List.of(
            SAVE,
            SAVE.replace("UPDATE t", "UPDATE t_low"),
            SAVE + ", id = id + 10",
            SAVE + ", id = id + 100",
            "DO $$ BEGIN " + SAVE + ", id = id + 100; END $$",
            "UPDATE t SET address = 'a', twoshape_5_tag = 0 WHERE id = 1",
            "PREPARE save_row AS " + SAVE + "; EXECUTE save_row",
            "DO $$ BEGIN " + SAVE + "; END $$",
            "SET LOCAL search_path = t_v2, public; " + SAVE.replace("UPDATE t", "UPDATE public.t"),
            "UPDATE t_v2.t SET grams = 5500; SELECT FROM t_v2.t; " + SAVE,
            "INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET twoshape_4_grams = 5000",
            "MERGE INTO t USING (SELECT) AS saved ON id = 1 WHEN MATCHED THEN UPDATE SET twoshape_5_tag = 0")) {
      assertRefused(oldApp, statement, REFUSAL);
    }
    oldApp.execute("UPDATE t SET address = 'a', twoshape_4_grams = 5400, twoshape_5_tag = 7");
    shard.rollBackTo(Phase.EXPAND);
    assertRefused(oldApp, SAVE, REFUSAL);

    assertThat(newApp.queryTexts(READ)).containsExactly("(1,5400,7)", "(2,5400,7)");
  }

  @Test
  void everyUpdateOfTheViewPasses() {
    owner.execute(
        """
        CREATE TABLE child (id int REFERENCES t ON UPDATE CASCADE); CREATE VIEW tags AS SELECT id, tag FROM t_v2.t;
        CREATE FUNCTION count_change() RETURNS trigger LANGUAGE plpgsql AS '
          BEGIN UPDATE t_v2.t SET tag = tag + 1 WHERE id = 2; RETURN CASE WHEN NEW.address <> ''skipped'' THEN NEW END; END';
        CREATE TRIGGER count_change BEFORE UPDATE OF address ON t FOR EACH ROW EXECUTE FUNCTION count_change()
        """);

    newApp.execute(
        """
        UPDATE t SET grams = grams + 1, address = 'a' WHERE id = 1;
        UPDATE t SET grams = 0, address = 'skipped' WHERE id = 1;
        UPDATE t SET grams = grams + 1, id = CASE id WHEN 2 THEN 102 ELSE id END;
        INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET grams = t.grams + 1;
        MERGE INTO t USING (SELECT) AS saved ON id = 1 WHEN MATCHED THEN UPDATE SET grams = grams + 1
        """);
    owner.execute("UPDATE tags SET tag = tag + 1");

    assertThat(newApp.queryTexts(READ)).containsExactly("(1,5404,8)", "(102,5401,10)");
  }

  @Test
  void actionOfAForeignKeyPasses() {
    owner.execute(
        """
        CREATE TABLE tags (id bigint PRIMARY KEY); INSERT INTO tags VALUES (7);
        ALTER TABLE t ADD FOREIGN KEY (twoshape_5_tag) REFERENCES tags ON UPDATE CASCADE;
        UPDATE tags SET id = 8
        """);

    assertThat(newApp.queryTexts(READ)).containsExactly("(1,5400,8)", "(2,5400,8)");
    assertRefused(oldApp, SAVE, REFUSAL);
    assertRefused(oldApp, "UPDATE t SET twoshape_5_tag = NULL", REFUSAL);
  }

  @Test
  void insertPassesAfterAKeyChangeThatATriggerSkips() {
    owner.execute(
        """
        CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE TRIGGER skip_row BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION skip_row()
        """);

    oldApp.execute(
        "DO $$ BEGIN UPDATE t_v2.t SET id = 3, grams = 0 WHERE id = 1; INSERT INTO t VALUES (4, 7); END $$");

    assertThat(newApp.queryTexts(READ)).containsExactly("(1,5400,7)", "(2,5400,7)", "(4,7000,0)");
  }

  @Test
  void oldShapeWritesPassAfterAKeyChangeThroughTheView() {
    oldApp.execute(
        """
        UPDATE t_v2.t SET grams = 6400, id = CASE id WHEN 1 THEN 101 ELSE 3 END; INSERT INTO t VALUES (4, 7);
        UPDATE t SET id = 104, weight = 8, twoshape_4_grams = 0 WHERE id = 4
        """);

    assertThat(newApp.queryTexts(READ))
        .containsExactly("(3,6400,7)", "(101,6400,7)", "(104,8000,0)");
  }
}
