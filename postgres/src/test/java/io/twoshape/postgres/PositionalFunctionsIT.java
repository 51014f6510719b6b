package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import io.twoshape.expectedfailure.ExpectedFailure;
import io.twoshape.postgres.sql.Sql;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

final class PositionalFunctionsIT extends ShapeFixture {
  PositionalFunctionsIT() throws Exception {}

  @Test
  void eachBodyGetsItsVerdict() throws IOException {
    List<String> cases =
        Resources.readLines(
                Resources.getResource(PositionalFunctionsIT.class, "function-bodies.txt"),
                StandardCharsets.UTF_8)
            .stream()
            .filter(line -> !line.isEmpty() && !line.startsWith("#"))
            .toList();
    shard.createTables(
        WEIGHT_TABLE + "; CREATE TABLE history (LIKE t); CREATE TABLE totals (id int, t int)");
    owner.execute("SET check_function_bodies = off");
    for (String line : cases) {
      List<String> fields = Splitter.on('|').limit(3).splitToList(line);
      String name = "case_" + cases.indexOf(line);
      owner.execute(
          "CREATE FUNCTION %s() RETURNS %s LANGUAGE %s AS %s"
              .formatted(
                  name,
                  fields.get(1),
                  line.endsWith("END") ? "plpgsql" : "sql",
                  Sql.quoteText(fields.get(2))));
      if (fields.get(1).equals("trigger")) {
        owner.execute(
            "CREATE TRIGGER %1$s AFTER UPDATE ON t FOR EACH ROW EXECUTE FUNCTION %1$s()"
                .formatted(name));
      }
    }
    String blockers = describePlanBlockers(GRAMS_PLAN);
    assertThat(cases)
        .isNotEmpty()
        .filteredOn(
            line ->
                line.startsWith("harmless")
                    == blockers.contains("case_" + cases.indexOf(line) + "()"))
        .as("the bodies with a wrong verdict")
        .isEmpty();
    String tableBlockers = describePlanBlockers(TABLE_ACCESS + GRAMS_PLAN);
    assertThat(cases)
        .filteredOn(line -> line.startsWith("table-only"))
        .isNotEmpty()
        .noneMatch(line -> tableBlockers.contains("case_" + cases.indexOf(line) + "()"));
  }

  @Test
  void nameThatWouldBindToAnotherColumnOrAParameterIsRefused() {
    shard.createTables(
        WEIGHT_TABLE
            + """
            ; CREATE TABLE labels (item_id int, note text, remark text);
            CREATE PROCEDURE unsafe_removed() LANGUAGE sql AS 'UPDATE labels SET note = (SELECT upper(note) FROM t WHERE id = item_id)';
            CREATE PROCEDURE unsafe_added() LANGUAGE sql AS 'DELETE FROM labels WHERE EXISTS (SELECT FROM t WHERE remark IS NULL)';
            CREATE PROCEDURE unsafe_parameter(remark text) LANGUAGE sql AS 'DELETE FROM t WHERE id::text = remark';
            CREATE PROCEDURE unsafe_like(remark text) LANGUAGE sql AS 'DELETE FROM t WHERE id::text ILIKE remark';
            CREATE PROCEDURE unsafe_order(remark text) LANGUAGE sql AS 'SELECT id FROM t ORDER BY id::text = remark DESC';
            CREATE PROCEDURE unsafe_natural() LANGUAGE sql AS 'SELECT id FROM t NATURAL JOIN labels';
            CREATE PROCEDURE unsafe_with() LANGUAGE sql AS 'WITH a AS (SELECT l.note FROM labels l) SELECT FROM a WHERE a.note IN (SELECT note FROM t)';
            CREATE PROCEDURE unsafe_alias(a text[]) LANGUAGE sql AS 'SELECT FROM unnest(a) WITH ORDINALITY AS b (note) WHERE b.note IN (SELECT note FROM t)';
            CREATE PROCEDURE valid_conflict() LANGUAGE sql AS 'INSERT INTO labels (note) SELECT l.note FROM t, labels l ON CONFLICT (note) DO NOTHING';
            CREATE PROCEDURE valid_assignment() LANGUAGE sql AS 'UPDATE labels SET (note, remark) = (NULL, NULL) FROM t';
            CREATE PROCEDURE valid_order() LANGUAGE sql AS 'SELECT l.note FROM t, labels l ORDER BY note DESC';
            CREATE PROCEDURE valid_qualified() LANGUAGE sql AS 'UPDATE labels SET note = note || (SELECT t.note FROM t WHERE id = item_id)';
            CREATE PROCEDURE valid_inner() LANGUAGE sql AS 'DELETE FROM t WHERE id IN (SELECT item_id FROM labels WHERE note = remark)';
            CREATE PROCEDURE valid_insert(note text) LANGUAGE sql AS 'INSERT INTO t (id, note) VALUES (1, note)';
            CREATE FUNCTION valid_output() RETURNS TABLE (note text) LANGUAGE sql AS 'INSERT INTO labels (note) SELECT note FROM t RETURNING note'
            """);
    assertThat(describePlanBlockers(HEADER + "  - rename_column: {from: note, to: remark}"))
        .contains(
            "unsafe_removed",
            "unsafe_added",
            "unsafe_parameter",
            "unsafe_like",
            "unsafe_order",
            "unsafe_natural",
            "unsafe_with",
            "unsafe_alias")
        .doesNotContain("valid_");
  }

  @Test
  @ExpectedFailure("(?s)(?=.*valid_subquery)(?=.*valid_record)")
  void subqueryWithoutLateralAndReusedRecordAreAccepted() {
    shard.createTables(
        WEIGHT_TABLE
            + """
            ; CREATE TABLE labels (item_id int, weight bigint);
            CREATE PROCEDURE valid_subquery() LANGUAGE sql AS 'SELECT FROM labels l JOIN (SELECT max(weight) FROM t) s ON true';
            CREATE FUNCTION valid_record() RETURNS SETOF labels LANGUAGE plpgsql AS $$
              DECLARE r record; BEGIN SELECT * INTO r FROM t; SELECT * INTO r FROM labels; RETURN NEXT r; END $$
            """);
    assertThat(describePlanBlockers(GRAMS_PLAN)).isEmpty();
  }

  @Test
  void blockerNamesTheLinesOfAFunctionThatIsPinnedToTheNewShape() {
    shard.createTables(
        WEIGHT_TABLE
            + """
            ; CREATE TABLE history (LIKE t);
            CREATE FUNCTION get_note() RETURNS text LANGUAGE plpgsql SET search_path = t_v2, public AS $$
              DECLARE h history; -- it's unused
              BEGIN
                SELECT o.* INTO h
                FROM history JOIN t o USING (id);
                INSERT INTO t VALUES (2, 5);
              END $$
            """);
    assertThat(describePlanBlockers(GRAMS_PLAN)).contains("get_note", "in line 4, 6,");
  }

  @Test
  void onlyFunctionsThatCopyTheTablesRowsByPositionAreRefused() {
    shard.createTables(
        WEIGHT_TABLE
            + """
            ; CREATE TABLE history (LIKE t); CREATE TABLE drafts (LIKE t);
            CREATE PROCEDURE positional_move() LANGUAGE sql AS $$
              WITH moved AS (DELETE FROM t WHERE id IN (1, 2) RETURNING *) INSERT INTO history SELECT * FROM moved $$;
            CREATE PROCEDURE positional_variable() LANGUAGE plpgsql AS $$
              DECLARE r t%ROWTYPE; BEGIN SELECT * INTO r FROM t; INSERT INTO history VALUES (r.*); END $$;
            CREATE PROCEDURE positional_cursor() LANGUAGE plpgsql AS $$
              DECLARE h history; c CURSOR FOR SELECT * FROM t; BEGIN OPEN c; FETCH NEXT FROM c INTO h; END $$;
            CREATE FUNCTION positional_distinct() RETURNS SETOF history LANGUAGE sql AS $$ SELECT DISTINCT ON (id) * FROM t $$;
            CREATE FUNCTION positional_quoted() RETURNS SETOF history LANGUAGE sql AS $$ SELECT "t".* FROM "t" $$;
            CREATE PROCEDURE harmless_move() LANGUAGE sql AS $$
              WITH moved AS (DELETE FROM t RETURNING *) INSERT INTO history (id, note) SELECT id, note FROM moved $$;
            CREATE PROCEDURE harmless_other_query() LANGUAGE sql AS $$
              WITH deleted AS (DELETE FROM t RETURNING id), moved AS (DELETE FROM drafts RETURNING *) INSERT INTO history SELECT * FROM deleted $$;
            CREATE PROCEDURE harmless_variable() LANGUAGE plpgsql AS $$
              DECLARE r record; d drafts; BEGIN SELECT * INTO r FROM t; d.id := r.id; INSERT INTO history VALUES (d.*); END $$;
            CREATE PROCEDURE harmless_cursor() LANGUAGE plpgsql AS $$
              DECLARE r record; v record; h history; c CURSOR FOR SELECT * FROM t; d CURSOR FOR SELECT * FROM drafts;
              BEGIN OPEN c; OPEN d; FETCH c INTO r; FETCH c INTO v; FETCH d INTO h; END $$;
            CREATE FUNCTION harmless_quoted() RETURNS SETOF drafts LANGUAGE sql AS $$ SELECT DISTINCT "drafts".* FROM "t" JOIN "drafts" USING (id) $$
            """);
    assertThat(describePlanBlockers(GRAMS_PLAN))
        .contains(
            "positional_move",
            "positional_variable",
            "positional_cursor",
            "positional_distinct",
            "positional_quoted")
        .doesNotContain("harmless_");
  }

  @Test
  void functionThatReturnsRowsIsRefusedIfARenameReusesAName() {
    shard.createTables(
        """
        CREATE TABLE t (id int PRIMARY KEY, address text, corrected text);
        CREATE FUNCTION list_rows() RETURNS SETOF t LANGUAGE sql AS 'SELECT * FROM t';
        CREATE DOMAIN valid_row AS t; CREATE FUNCTION get_valid_rows() RETURNS valid_row[] LANGUAGE sql AS 'SELECT array_agg(t::valid_row) FROM public.t';
        CREATE FUNCTION get_rows(OUT row_count int, OUT items t[]) LANGUAGE sql AS 'SELECT 0, array_agg(t) FROM public.t'
        """);
    String plan = HEADER + "  - rename_column: {from: address, to: entered}\n";
    assertThat(describePlanBlockers(plan)).isEmpty();
    assertThat(describePlanBlockers(plan + "  - rename_column: {from: corrected, to: address}"))
        .contains(
            "list_rows() returns rows", "get_rows() returns rows", "get_valid_rows() returns rows");
  }
}
