package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class PositionalFunctionsIT extends ShapeFixture {
  PositionalFunctionsIT() throws Exception {}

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
              DECLARE r t%ROWTYPE; d drafts; BEGIN SELECT * INTO r FROM t; d.id := r.id; INSERT INTO history VALUES (d.*); END $$;
            CREATE PROCEDURE harmless_cursor() LANGUAGE plpgsql AS $$
              DECLARE r record; v t%ROWTYPE; h history; c CURSOR FOR SELECT * FROM t; d CURSOR FOR SELECT * FROM drafts;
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
}
