package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.core.row.RowProblem;
import io.twoshape.expectedfailure.ExpectedFailure;
import io.twoshape.postgres.sql.SqlSession;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The old columns keep their indexes and constraints until contract, and the new ones get theirs.
 */
final class NewObjectsIT extends ShapeFixture {
  private static final String VIEW_ACCESS = "access: view\n";
  private static final String PLAN = GRAMS_PLAN + TABLE_ACCESS;
  private static final String UNIQUE_GRAMS =
      "constraints: [{name: one_weight, definition: UNIQUE (grams)}]\n";
  private static final String PARENTS =
      "CREATE TABLE parents (id bigint PRIMARY KEY); INSERT INTO parents VALUES (1), (2);";
  private static final String PARTITIONS =
      """
      PARTITION BY RANGE (id); CREATE TABLE t_low PARTITION OF t FOR VALUES FROM (0) TO (100);
      CREATE TABLE t_high PARTITION OF t DEFAULT PARTITION BY HASH (id);
      CREATE TABLE t_leaf PARTITION OF t_high FOR VALUES WITH (MODULUS 1, REMAINDER 0)
      """;

  /** $OLD is the column that the plan replaces. */
  private static final String DEPENDENTS =
      """
      CREATE INDEX by_owner ON t ($OLD DESC NULLS LAST) INCLUDE (note) WITH (fillfactor = 70) WHERE note ? 'a';
      COMMENT ON INDEX by_owner IS 'for lookups';
      CREATE UNIQUE INDEX by_expression ON t (id, abs($OLD)) WHERE $OLD > 1;
      ALTER TABLE t ADD CONSTRAINT one_owner UNIQUE (id, $OLD) DEFERRABLE,
        ADD CONSTRAINT positive CHECK ($OLD > 0),
        ADD CONSTRAINT has_parent FOREIGN KEY ($OLD) REFERENCES parents ON DELETE SET NULL;
      ALTER TABLE t ADD CONSTRAINT small CHECK ($OLD < 9) NOT VALID;
      """;

  private static final String WIDENING_PLAN =
      HEADER
          + """
            - transform:
                columns: [owner_id]
                into: [{name: parent_id, sql_type: bigint}]
                sql_up: {parent_id: owner_id}
                sql_down: {owner_id: parent_id}
          """;

  private static final String LIST_OBJECTS =
      """
      SELECT concat_ws(' ', conname, pg_get_constraintdef(oid)) FROM pg_constraint
      WHERE conrelid = 't'::regclass AND contype NOT IN ('n', 'p')
      UNION ALL
      SELECT concat_ws(' ', pg_get_indexdef(indexrelid), indisvalid, obj_description(indexrelid)) FROM pg_index
      WHERE indrelid = 't'::regclass AND NOT indisprimary ORDER BY 1
      """;

  NewObjectsIT() throws Exception {}

  @ParameterizedTest
  @CsvSource({"table, false", "view, false", "table, true", "view, true"})
  void columnThatKeepsItsValuesKeepsItsIndexesAndConstraints(String access, boolean partitioned)
      throws Exception {
    String table =
        PARENTS
            + "CREATE TABLE t (id int PRIMARY KEY, note jsonb, %s) "
            + (partitioned ? PARTITIONS : "");
    owner.executeVerbatim(
        table.formatted("owner_id int") + ";" + DEPENDENTS.replace("$OLD", "owner_id"));
    migrateTo(
        Phase.DUAL_SHAPE,
        "INSERT INTO t VALUES (1, NULL, 1), (101, NULL, 2)",
        WIDENING_PLAN + "waive: [{check: deferrable-constraint}]\naccess: " + access);
    assertThat(listObjects(Site.A))
        .filteredOn(text -> text.contains("_twoshape_"))
        .hasSize(7)
        .noneMatch(text -> text.endsWith(" f"));
    assertRefused(newApp, "UPDATE t SET parent_id = 7", "has_parent");
    shard.advanceTo(Phase.SITE_CUTOVER);
    shard.takeStep(new Transition.DisableOldShape());
    oldApp.execute("DELETE FROM parents WHERE id = 2");
    assertThat(newApp.queryTexts("SELECT parent_id FROM t ORDER BY id")).containsExactly("1", null);

    shard.advanceTo(Phase.CONTRACT);
    shard.cleanUp();
    List<String> objects = listObjects(Site.A);
    assertThat(SchemaDumps.dumpSchema(shard, Site.A)).noneMatch(line -> line.contains("twoshape"));
    owner.executeVerbatim(
        "DROP TABLE t, parents;"
            + table.formatted("parent_id bigint")
            + ";"
            + DEPENDENTS.replace("$OLD", "parent_id"));
    assertThat(objects).isEqualTo(listObjects(Site.A));
  }

  @Test
  void contractDropsNothingThatHasNoReplacementAndIsNotNamed() {
    migrateTo(
        Phase.SITE_CUTOVER,
        WEIGHT_TABLE
            + """
            ; ALTER TABLE t ADD tag int UNIQUE, ADD CONSTRAINT light CHECK (weight < 100),
              ADD CONSTRAINT named CHECK (weight > 0);
            CREATE INDEX by_weight ON t (weight); CREATE INDEX heavy ON t (id) WHERE weight > 50;
            CREATE INDEX by_tag_and_note ON t (tag, note)
            """,
        GRAMS_PLAN + "  - drop_column: {column: tag}\ndrop_dependents: [named]\n" + TABLE_ACCESS);
    assertRefused(oldApp, "UPDATE t SET grams = 200000", "light");
    for (String removal :
        List.of(
            "DROP INDEX by_tag_and_note",
            "DROP INDEX heavy",
            "ALTER TABLE t DROP CONSTRAINT light")) {
      String name = removal.substring(removal.lastIndexOf(' '));
      shard.waitUntil(() -> shard.describeBlockers().contains(name + " on public.t, which has no"));
      owner.execute(removal);
    }
    // The replacement outlasts its original.
    owner.execute("DROP INDEX by_weight");
    shard.advanceTo(Phase.CONTRACT);
    assertThat(listObjects(Site.A))
        .filteredOn(text -> !text.contains("twoshape"))
        .containsExactly("CREATE INDEX by_weight ON public.t USING btree (grams) t");
  }

  @Test
  void committedContractWaitsForTheReplacementOfALateIndex() {
    migrateTo(Phase.SITE_CUTOVER, WEIGHT_TABLE, PLAN);
    shard.awaitGates(new Transition.Advance(false));
    stopDriver();
    owner.execute("CREATE INDEX late ON t (weight)");
    shard.commitTransition(new Transition.Advance(false));
    shard.startNextTerm();
    shard.awaitEpoch(Site.A);
    assertThat(listObjects(Site.A)).contains("CREATE INDEX late ON public.t USING btree (grams) t");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "target_site: b\n"})
  void replacementsFollowRedefinedOriginals(String move) {
    migrateTo(
        Phase.SITE_CUTOVER,
        """
        CREATE TABLE t (id int PRIMARY KEY, state varchar(9), owner_id int CONSTRAINT small CHECK (owner_id < 100));
        ALTER TABLE t ADD CONSTRAINT positive CHECK (owner_id > 0) NOT VALID;
        CREATE INDEX by_owner ON t (owner_id); CREATE INDEX first_name ON t (owner_id, id);
        CREATE INDEX unchanged ON t (owner_id) WHERE state IN ('a', 'b')
        """,
        WIDENING_PLAN + TABLE_ACCESS + move);
    List<Site> sites = move.isEmpty() ? List.of(Site.A) : List.of(Site.A, Site.B);
    shard.awaitGates(new Transition.Advance(false));
    shard.endTerm();
    for (Site site : sites) {
      shard.queryAsAdmin(
          site,
          """
          ALTER TABLE t DROP CONSTRAINT small, ADD CONSTRAINT small CHECK (owner_id < 10), VALIDATE CONSTRAINT positive;
          DROP INDEX by_owner; CREATE UNIQUE INDEX by_owner ON t (owner_id);
          ALTER INDEX first_name RENAME TO second_name; SELECT 1
          """);
    }
    shard.commitTransition(new Transition.Advance(false));
    shard.startNextTerm();
    sites.forEach(shard::awaitEpoch);
    assertThat(listObjects(sites.getLast()))
        .filteredOn(text -> !text.contains("twoshape_uses") && !text.contains("INDEX unchanged "))
        .containsExactlyInAnyOrder(
            "CREATE INDEX second_name ON public.t USING btree (parent_id, id) t",
            "CREATE UNIQUE INDEX by_owner ON public.t USING btree (parent_id) t",
            "positive CHECK ((parent_id > 0))",
            "small CHECK ((parent_id < 10))");
  }

  @Test
  void widenedCheckReplacesOnlyItsOwnReplacement() {
    migrateTo(
        Phase.SITE_CUTOVER,
        """
        CREATE TABLE t (id int PRIMARY KEY, "order" int CONSTRAINT small CHECK ("order" < 10));
        CREATE INDEX unchanged ON t ("order")
        """,
        HEADER + "  - rename_column: {from: order, to: rank}\n" + TABLE_ACCESS);
    String indexIds = "SELECT oid FROM pg_class WHERE relname ^@ 'unchanged_twoshape'";
    String indexId = owner.queryTexts(indexIds).getFirst();
    shard.takeStep(new Transition.DisableOldShape());
    owner.execute(
        "ALTER TABLE t DROP CONSTRAINT small, ADD CONSTRAINT small CHECK (\"order\" < 99)");
    shard.waitUntil(() -> listObjects(Site.A).stream().noneMatch(text -> text.contains("< 10")));
    newApp.execute("INSERT INTO t (id, rank) VALUES (1, 50)");
    assertThat(owner.queryTexts(indexIds)).containsExactly(indexId);
  }

  @Test
  void droppedColumnEndsTheReplacementOfItsIndex() {
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE + "; CREATE INDEX pair ON t (note, weight)", PLAN);
    owner.execute("ALTER TABLE t DROP note");
    shard.advanceTo(Phase.CONTRACT);
    assertThat(listObjects(Site.A)).noneMatch(text -> text.contains("pair"));
  }

  @ParameterizedTest
  @ValueSource(strings = {TABLE_ACCESS, VIEW_ACCESS})
  void declarationsGiveTheSchemaOfTheOfflineChange(String access) throws Exception {
    String table =
        PARENTS
            + """
            CREATE TABLE t (id int PRIMARY KEY, weight bigint NOT NULL CONSTRAINT light CHECK (weight < 100), name text);
            CREATE INDEX by_name ON t (lower(name)); INSERT INTO t VALUES (1, 5, 'Ada King');
            """;
    migrateTo(
        Phase.DUAL_SHAPE,
        table,
        GRAMS_PLAN.replace("integer}", "integer, nullable: false}")
            + """
              - split_column: {column: name, into: [first, last], separator: ' '}
              - add_column: {column: parent_id, type: integer}
              - add_column: {column: made, sql_type: date}
            new_columns:
              - {name: grams, sql_type: integer, sql_default: 2000 + 400}
              - {name: first, sql_type: varchar(9)}
              - {name: made, sql_default: CURRENT_DATE}
            indexes:
              - {name: by_last, unique: true, definition: "(lower(last), first)", replaces: [by_name]}
            constraints:
              - {name: light, definition: CHECK (grams < 100000)}
              - {name: has_parent, definition: FOREIGN KEY (parent_id) REFERENCES parents ON DELETE CASCADE}
            """
            + access);
    assertRefused(newApp, "INSERT INTO t (id, first, last) VALUES (2, 'Ada', 'KING')", "by_last");
    assertRefused(newApp, "UPDATE t SET parent_id = 3", "has_parent");
    assertRefused(oldApp, "UPDATE t SET name = 'Bartholomew King'", "too long");
    assertThat(newApp.queryTexts("INSERT INTO t (id) VALUES (2) RETURNING (grams, made IS NULL)"))
        .containsExactly("(2400,f)");
    shard.advanceTo(Phase.CONTRACT);
    shard.cleanUp();
    assertThat(SchemaDumps.dumpSchema(shard, Site.A))
        .containsExactlyElementsOf(
            SchemaDumps.dumpOfflineSchema(
                table
                    + """
                    ALTER TABLE t DROP weight, DROP name, ADD grams integer NOT NULL DEFAULT 2000 + 400,
                      ADD first varchar(9), ADD last text, ADD made date DEFAULT CURRENT_DATE,
                      ADD parent_id bigint CONSTRAINT has_parent REFERENCES parents ON DELETE CASCADE,
                      ADD CONSTRAINT light CHECK (grams < 100000);
                    CREATE UNIQUE INDEX by_last ON t (lower(last), first)
                    """));
  }

  @Test
  void declaredNotNullListsARowWithoutAValue() {
    migrateTo(
        Phase.EXPAND,
        WEIGHT_TABLE + ", (2, NULL)",
        HEADER
            + "  - rename_column: {from: weight, to: mass}\nnew_columns: [{name: mass, nullable: false}]\n"
            + TABLE_ACCESS);
    assertThat(listProblemKeys(RowProblem.FAILED)).containsExactly("{\"id\": 2}");
    oldApp.execute("UPDATE t SET weight = 0 WHERE id = 2");
    shard.advanceTo(Phase.CONTRACT);
    assertRefused(oldApp, "UPDATE t SET mass = NULL", "not");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "UNIQUE (grams) | 2,3",
        "CHECK (grams < 5000) | 2,3",
        "FOREIGN KEY (grams) REFERENCES parents | 2,3"
      })
  void violatingRowsAreListedAndStayWritable(String definition, String expectedIds) {
    migrateTo(
        Phase.EXPAND,
        PARENTS
            + "INSERT INTO parents VALUES (1000), (2000), (3000);"
            + WEIGHT_TABLE.replace("(1, 5)", "(1, 1), (2, 5), (3, 5), (4, NULL), (5, NULL)"),
        PLAN + "constraints: [{name: rule, definition: " + definition + "}]");
    shard.waitUntil(() -> shard.describeBlockers().contains("cannot build rule: row {\"id\": "));
    assertThat(listProblemKeys(RowProblem.FAILED))
        .map(key -> key.toString().replaceAll("\\D", ""))
        .containsExactlyInAnyOrder(expectedIds.split(",", -1));
    oldApp.execute(
        "UPDATE t SET note = 'still writable'; UPDATE t SET weight = id WHERE id IN (2, 3)");
    shard.advanceTo(Phase.DUAL_SHAPE);
    assertRefused(oldApp, "UPDATE t SET weight = 5", "rule");
  }

  @Test
  void duplicateNullsAreListedIfTheyAreNotDistinct() {
    migrateTo(
        Phase.EXPAND,
        WEIGHT_TABLE + ", (2, NULL), (3, NULL)",
        PLAN + UNIQUE_GRAMS.replace("UNIQUE", "UNIQUE NULLS NOT DISTINCT"));
    shard.waitUntil(() -> shard.describeBlockers().contains("cannot build one_weight"));
    assertThat(listProblemKeys(RowProblem.FAILED))
        .containsExactlyInAnyOrder("{\"id\": 2}", "{\"id\": 3}");
  }

  @ParameterizedTest
  @ValueSource(strings = {TABLE_ACCESS, VIEW_ACCESS})
  void derivedIndexKeepsACollationThatDiffersFromItsColumns(String access) {
    migrateTo(
        Phase.CONTRACT,
        """
        CREATE TABLE t (id int PRIMARY KEY, code varchar(9) COLLATE "C", note text COLLATE "C");
        CREATE INDEX by_code ON t (code COLLATE "default", note COLLATE "default", code)
        """,
        HEADER
            + """
              - transform:
                  columns: [code]
                  into: [{name: label, sql_type: text}]
                  sql_up: {label: code}
                  sql_down: {code: label}
            """
            + access);
    assertThat(listObjects(Site.A))
        .anyMatch(
            text -> text.contains("(label COLLATE \"default\", note COLLATE \"default\", label)"));
  }

  @Test
  void buildBlocksNoWriteAndSurvivesALostSession() {
    shard.setPaused(true);
    migrateTo(Phase.EXPAND, WEIGHT_TABLE, PLAN + UNIQUE_GRAMS);
    SqlSession writer = shard.connect(Site.A, "app", "public");
    writer.execute("BEGIN; INSERT INTO t VALUES (2, 6)");
    shard.setPaused(false);
    awaitLockWait("CONCURRENTLY");
    oldApp.execute("SET lock_timeout = '1ms'; INSERT INTO t VALUES (3, 7)");
    executeAsAdmin(
        """
        SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity
        WHERE datname = current_database() AND query ^@ 'CREATE UNIQUE'
        """);
    writer.execute("COMMIT");
    shard.advanceTo(Phase.DUAL_SHAPE);
    assertRefused(oldApp, "UPDATE t SET grams = 5000", "one_weight");
  }

  @Test
  void amendmentAndRollbackRemoveTheNewConstraints() {
    migrateTo(
        Phase.DUAL_SHAPE, WEIGHT_TABLE + ", (2, 50)", PLAN.replace("1000", "100") + UNIQUE_GRAMS);
    shard.rollBackTo(Phase.EXPAND);
    // Row 1 gets the value that row 2 has until its own conversion.
    shard.amendPlan(PLAN + UNIQUE_GRAMS);
    shard.advanceTo(Phase.DUAL_SHAPE);
    assertRefused(oldApp, "UPDATE t SET weight = 5", "one_weight");
    shard.rollBackTo(Phase.BASELINE);
    shard.waitUntil(() -> listObjects(Site.A).isEmpty());
    oldApp.execute("UPDATE t SET weight = 5");
  }

  /**
   * The first attempt's objects reach the standby with the copy, and the second one's are built.
   */
  @ParameterizedTest
  @ValueSource(strings = {WEIGHT_TABLE, PARTITIONED_TABLE})
  void bothSitesOfAMoveGetTheObjects(String table) {
    String plan =
        PLAN + "constraints: [{name: light, definition: CHECK (grams < 100000)}]\ntarget_site: b\n";
    migrateTo(
        Phase.READ_FLIP, table + "; ALTER TABLE t ADD CONSTRAINT once UNIQUE (id, weight)", plan);
    shard.awaitGates(new Transition.Advance(true));
    shard.rollBackTo(Phase.EXPAND);
    shard.amendPlan(plan.replace("100000", "200000"));
    shard.advanceTo(Phase.CONTRACT);
    shard.cleanUp();
    for (Site site : Site.values()) {
      shard.awaitEpoch(site);
      assertThat(listObjects(site))
          .hasSize(3)
          .contains("light CHECK ((grams < 200000))", "once UNIQUE (id, grams)");
    }
  }

  /** The index by_note stops the first upsert between its check and its entries of the others. */
  @Test
  @ExpectedFailure("the result of a concurrent upsert")
  void concurrentUpsertsSucceed() {
    migrateTo(
        Phase.DUAL_SHAPE,
        WEIGHT_TABLE
            + """
            ; CREATE FUNCTION pass_barrier(text) RETURNS text LANGUAGE plpgsql IMMUTABLE STRICT
            AS 'BEGIN PERFORM pg_advisory_xact_lock_shared(1); RETURN $1; END';
            CREATE INDEX by_note ON t (pass_barrier(note)); ALTER TABLE t ADD UNIQUE (weight)
            """,
        PLAN);
    String upsert = "INSERT INTO t VALUES (?, 7, ?) ON CONFLICT (weight) DO NOTHING";
    owner.execute("SELECT pg_advisory_lock(1)");
    CompletableFuture<Void> first =
        CompletableFuture.runAsync(() -> oldApp.execute(upsert, 2, "a"));
    awaitLockWait("INSERT INTO t");
    newApp.execute(upsert, 3, null);
    owner.execute("SELECT pg_advisory_unlock(1)");
    assertThat(first.handle((_, error) -> String.valueOf(error)).join())
        .as("the result of a concurrent upsert")
        .isEqualTo("null");
  }

  @Test
  void checkRefusesWhatCannotBeBuilt() {
    shard.createTables(WEIGHT_TABLE + "; CREATE INDEX taken ON t (note)");
    assertRejected(
        "indexes: [{name: i, definition: (weight)}]", "column \"weight\" does not exist");
    assertRejected("indexes: [{name: taken, definition: (grams)}]", "is taken");
    assertRejected("constraints: [{name: c, definition: PRIMARY KEY (grams)}]", "only an index");
    assertRejected("constraints: [{name: c, definition: extra int}]", "only an index");
    assertRejected("new_columns: [{name: note, nullable: false}]", "no operation produces");
    assertThatThrownBy(
            () ->
                shard.inspectPlan(
                    GRAMS_PLAN + "new_columns: [{name: grams, sql_default: unknown()}]"))
        .hasMessageContaining("function unknown() does not exist");
    owner.execute(
        "ALTER TABLE t ADD UNIQUE (weight); CREATE TABLE u (id bigint REFERENCES t (weight))");
    assertThat(describePlanBlockers(PLAN)).contains("[column-dependent]", "constraint u_id_fkey");
  }

  private void assertRejected(String declaration, String expectedMessage) {
    assertThatThrownBy(() -> shard.inspectPlan(GRAMS_PLAN + declaration))
        .hasMessageContainingAll(":7: ", expectedMessage);
  }

  private List<String> listObjects(Site site) {
    return shard.queryAsAdmin(site, LIST_OBJECTS);
  }
}
