package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.epoch.Phase;
import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.catalog.CatalogTable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The owner changes the primary key, by which the queue names rows, during a migration. */
final class KeyChangeIT extends ShapeFixture {
  KeyChangeIT() throws Exception {}

  @Test
  void writesBeforeAndRightAfterARenameOfTheKeyAreRefined() {
    migrateTo(Phase.DUAL_SHAPE, PARTITIONED_TABLE, readAddressPlan());
    stopDriver();
    owner.execute(
        "INSERT INTO t VALUES (2, 0, '2 Oak Ave, Salem, OR 97301'), (3, 0, '3 Oak Ave, Denver, CO 80202')");
    owner.execute(
        """
        ALTER TABLE t RENAME id TO shipment_id; UPDATE t SET shipment_id = 103 WHERE shipment_id = 3;
        INSERT INTO t VALUES (4, 0, '4 Oak Ave, Austin, TX 78701')
        """);
    shard.startNextTerm();
    shard.advanceTo(Phase.CONTRACT);
    assertThat(newApp.queryTexts("SELECT city FROM t ORDER BY shipment_id"))
        .containsExactly("Boston", "Salem", "Austin", "Denver");
  }

  @Test
  void rowWhoseKeyHasTheJsonValueNullIsRefined() {
    migrateTo(
        Phase.DUAL_SHAPE,
        """
        CREATE DOMAIN document AS jsonb NOT NULL; CREATE TABLE t (id int, tag jsonb, label document, address text, PRIMARY KEY (id, tag, label));
        INSERT INTO t VALUES (1, 'null', '"null"', '1 Elm St, Boston, MA 02108')
        """,
        readAddressPlan());
    oldApp.execute("INSERT INTO t VALUES (2, 'null', 'null', '2 Oak Ave, Salem, OR 97301')");
    awaitRefinement();
    assertThat(newApp.queryTexts("SELECT city FROM t ORDER BY id"))
        .containsExactly("Boston", "Salem");
  }

  @Test
  void rowWhoseKeyHasAnArrayOfTheJsonValueNullIsRefined() {
    migrateTo(
        Phase.DUAL_SHAPE,
        "CREATE TABLE t (tags jsonb[] PRIMARY KEY, address text)",
        readAddressPlan());
    oldApp.execute("INSERT INTO t VALUES (ARRAY['null'::jsonb], '2 Oak Ave, Salem, OR 97301')");
    awaitRefinement();
    assertThat(newApp.queryTexts("SELECT city FROM t"))
        .as("the refined city")
        .containsExactly("Salem");
  }

  /** The two keys of each case have the same JSON. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "jsonb[] | {\"null\"} | {NULL}",
        "jsonb[] | {\"[1]\"} | {{1}}",
        "int[] | [0:0]={7} | {7}",
        "documents | {\"null\"} | {NULL}",
        "pair | (1,null) | (1,)"
      })
  void rowsWhoseKeysHaveTheSameJsonAreBothRefined(
      String type, String insertedKey, String storedKey) {
    migrateTo(
        Phase.DUAL_SHAPE,
        """
        CREATE DOMAIN documents AS jsonb[]; CREATE TYPE pair AS (id int, document jsonb);
        CREATE TABLE t (key %s PRIMARY KEY, address text); INSERT INTO t VALUES ('%s', '1 Elm St, Boston, MA 02108')
        """
            .formatted(type, storedKey),
        readAddressPlan());
    oldApp.execute(
        "INSERT INTO t VALUES ('%s', '2 Oak Ave, Salem, OR 97301')".formatted(insertedKey));
    awaitRefinement();
    assertThat(newApp.queryTexts("SELECT city FROM t")).containsOnly("Boston", "Salem");
  }

  @Test
  void keyIsReadCorrectlyWhileTwoColumnsSwapTheirNames() {
    shard.createTables("CREATE TABLE t (id int PRIMARY KEY, other text)");
    runUnderWriter(
        () ->
            owner.execute(
                "ALTER TABLE t RENAME id TO old; ALTER TABLE t RENAME other TO id; ALTER TABLE t RENAME old TO other"),
        () -> {
          for (int attempt = 0; attempt < 300; attempt++) {
            assertThat(CatalogTable.readTable(oldApp, "public.t").key())
                .extracting(CatalogColumn::type)
                .containsExactly("integer");
          }
        });
  }

  @Test
  void failedRowHoldsBackDualShapeAfterTheKeyIsRenamedOrReplaced() {
    migrateTo(
        Phase.EXPAND,
        WEIGHT_TABLE + "; UPDATE t SET note = 'a', weight = " + Long.MAX_VALUE,
        GRAMS_PLAN);
    shard.waitUntil(() -> shard.describeBlockers().contains("cannot translate"));
    owner.execute("ALTER TABLE t RENAME id TO shipment_id");
    shard.startNextTerm();
    shard.waitUntil(() -> shard.describeBlockers().contains("cannot translate"));
    owner.execute("ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (note)");
    shard.waitUntil(() -> shard.describeBlockers().contains("{\"note\": \"a\"}"));
  }
}
