package io.twoshape.postgres;

import java.util.List;

/** The statements of {@link StragglersIT}. Each one runs in a transaction that is rolled back. */
final class StragglerProbes {
  static final String TABLES =
      """
      CREATE TABLE t (id int PRIMARY KEY, address text, weight bigint, status text, note text, fax text DEFAULT 'none')
      PARTITION BY RANGE (id);
      CREATE TABLE t_1 PARTITION OF t FOR VALUES FROM (0) TO (100);
      CREATE TABLE t_3 PARTITION OF t FOR VALUES FROM (200) TO (300);
      CREATE TABLE labels (id int PRIMARY KEY, code text);
      CREATE TABLE pickups (id int PRIMARY KEY, address text, note text, fax text, code text);
      CREATE TABLE parcels (id int PRIMARY KEY, t_id int REFERENCES t ON DELETE CASCADE);
      CREATE TABLE audit (id serial PRIMARY KEY, entry text);
      CREATE FUNCTION record_change() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN INSERT INTO public.audit (entry) VALUES (TG_TABLE_NAME); RETURN NULL; END $$;
      CREATE TRIGGER audit AFTER UPDATE ON t EXECUTE FUNCTION record_change();
      CREATE VIEW status_report AS SELECT id, status FROM t;
      INSERT INTO t VALUES (1, '1 Elm St, Boston', 1, 'new', 'a'), (2, '2 Oak Ave, Denver', 2, 'new', 'b');
      INSERT INTO labels VALUES (1, '7');
      INSERT INTO pickups VALUES (1, '2 Oak Ave, Denver', 'b', 'none', '8'), (2, '7 Pine St, Reno', 'x', 'x', 'x'),
        (3, '9 Fir Rd, Boston', 'y', 'y', 'y');
      INSERT INTO parcels VALUES (1, 2)
      """;

  /** The new shape's name of the weight is {@code grams}, which the test may replace. */
  static final String PLAN =
      """
      name: change
      from: v1
      to: v2
      tables:
        - table: t
          operations:
            - split_column: {column: address, into: [street, city], separator: ', '}
            - transform: {columns: [weight], into: [{name: grams, type: integer}], up: {grams: weight * 1000}, down: {weight: grams / 1000}}
            - rename_column: {from: note, to: remark}
            - drop_column: {column: fax}
        - table: labels
          operations:
            - change_type: {column: code, to: number, sql_type: integer}
      """;

  /** Runs in each session before the old shape is closed, so its plans are cached. */
  static final String PREPARATION =
      """
      PREPARE count_matches AS SELECT count(*) FROM pickups WHERE address IN (SELECT address FROM t);
      CREATE FUNCTION pg_temp.count_pickups() RETURNS bigint LANGUAGE plpgsql AS $$
        BEGIN RETURN (SELECT count(*) FROM pickups WHERE address IN (SELECT address FROM t)); END $$;
      EXECUTE count_matches; SELECT pg_temp.count_pickups()
      """;

  /** The new version's writes that precede the probes. Row 4 has changed its partition. */
  static final String NEW_WRITES =
      """
      UPDATE t SET street = '9 Fir Rd', grams = 9000, remark = 'c' WHERE id = 1;
      INSERT INTO t (id, street, city, grams, remark) VALUES (3, '3 Ash St', 'Mesa', 3000, 'd'), (204, 'a', 'b', 0, 'e');
      UPDATE t SET id = 4, city = 'Salem' WHERE id = 204;
      UPDATE labels SET number = 8
      """;

  static final String NEW_WRITES_UNDO =
      """
      UPDATE t SET street = '1 Elm St', grams = 1000, remark = 'a' WHERE id = 1; DELETE FROM t WHERE id > 2;
      UPDATE labels SET number = 7
      """;

  static final List<String> OLD_READS =
      List.of(
          "DELETE FROM pickups WHERE address IN (SELECT address FROM t) RETURNING id",
          "DELETE FROM pickups WHERE address IN (SELECT address::text FROM t) RETURNING id",
          "DELETE FROM pickups WHERE address IN (SELECT address FROM t_1) RETURNING id",
          "DELETE FROM pickups WHERE note IN (SELECT note FROM t) RETURNING id",
          "DELETE FROM pickups WHERE fax IN (SELECT fax FROM t) RETURNING id",
          "DELETE FROM pickups WHERE code IN (SELECT code FROM labels) RETURNING id",
          "EXECUTE count_matches",
          "SELECT pg_temp.count_pickups()",
          "SELECT count(*) FROM (SELECT address FROM pickups) AS p NATURAL JOIN t",
          "SELECT address FROM t",
          "SELECT id, (note, fax) FROM t",
          "SELECT * FROM t",
          "SELECT * FROM t_1",
          "UPDATE t SET status = 'sent' WHERE id = 1 RETURNING *",
          "SELECT id, jsonb_path_query_array(to_jsonb(t), '$.address') || (to_jsonb(t) -> 'note') FROM t",
          "CREATE TEMP VIEW report AS SELECT id, to_jsonb(t) ->> 'address' AS text FROM t; TABLE report",
          "SELECT sum(weight) FROM t",
          "COPY t_1 (address) TO STDOUT");

  static final List<String> OLD_WRITES =
      List.of(
          "UPDATE t SET address = 'x' WHERE id = 2",
          "UPDATE t SET weight = 7 WHERE id = 2",
          "UPDATE t SET note = 'x' WHERE id = 2",
          "UPDATE t_1 SET note = 'x' WHERE id = 2",
          "UPDATE t SET fax = 'x' WHERE id = 2",
          "UPDATE labels SET code = '9'",
          "UPDATE t SET address = DEFAULT WHERE id = 2",
          "INSERT INTO t (id, address) VALUES (5, 'x')",
          "INSERT INTO t_1 VALUES (5, 'x', 7, 'new')",
          "INSERT INTO t SELECT * FROM json_populate_record(NULL::t, '{\"id\": 5, \"note\": \"x\"}')",
          "INSERT INTO t (id, address) VALUES (2, 'x') ON CONFLICT (id) DO UPDATE SET address = excluded.address",
          "MERGE INTO t USING (SELECT 2 AS key) AS s ON id = key WHEN MATCHED THEN UPDATE SET address = 'x'",
          "INSERT INTO t SELECT (jsonb_populate_record(t, '{\"id\": 5, \"address\": \"x\"}')).* FROM t WHERE id = 2");

  static final List<String> OLD_WRITES_WITHOUT_TRIGGERS =
      List.of(
          "UPDATE t_1 SET address = 'x'",
          "INSERT INTO t_1 (id, address) VALUES (5, 'x')",
          "INSERT INTO t_1 SELECT (jsonb_populate_record(t, '{\"id\": 5, \"address\": \"x\"}')).* FROM t WHERE id = 2");

  static final List<String> NEW_STATEMENTS =
      List.of(
          "SELECT * FROM t FOR UPDATE",
          "SELECT to_jsonb(t) ->> 'remark', to_jsonb(t) ->> 'grams' FROM t",
          """
          INSERT INTO t (id, street, city) VALUES (2, 'b', 'c'), (5, 'b', 'c')
          ON CONFLICT (id) DO UPDATE SET street = excluded.street RETURNING *""",
          """
          MERGE INTO t USING (SELECT 2 AS key) AS s ON id = key WHEN MATCHED THEN UPDATE SET city = 'Reno';
          SELECT id, address FROM public.t""",
          "INSERT INTO parcels VALUES (2, 1); DELETE FROM t WHERE id = 2; TABLE parcels",
          "DELETE FROM audit; UPDATE t SET status = 'sent'; SELECT entry FROM audit");

  /** The owner runs these with the new version's search_path. */
  static final List<String> OWNER_STATEMENTS =
      List.of(
          "SELECT status, count(*) FROM public.t GROUP BY 1",
          "TABLE status_report",
          """
          CREATE TRIGGER probe AFTER UPDATE ON t_1 FOR EACH ROW WHEN (OLD.* IS DISTINCT FROM NEW.*)
          EXECUTE FUNCTION record_change(); UPDATE t SET status = 'sent' WHERE id = 2 RETURNING id""",
          """
          CREATE FUNCTION public.probe() RETURNS trigger LANGUAGE plpgsql AS $$
            BEGIN INSERT INTO audit (entry) SELECT to_jsonb(NEW) ->> 'address'; RETURN NULL; END $$;
          CREATE TRIGGER probe AFTER UPDATE ON t_1 FOR EACH ROW EXECUTE FUNCTION probe();
          DELETE FROM audit; UPDATE t SET city = 'Reno' WHERE id = 2; SELECT entry FROM audit""",
          """
          CREATE FUNCTION public.is_visible(t_1) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN RETURN $1.id > 0; END $$;
          ALTER TABLE t_1 ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
          CREATE POLICY probe ON t_1 USING (is_visible(t_1)); SELECT id FROM t_1""",
          "CREATE INDEX ON public.t (status); SELECT 1",
          "ALTER TABLE public.t ADD rank int; SELECT rank FROM public.t",
          "ALTER TABLE public.t ADD token uuid DEFAULT gen_random_uuid(); SELECT 1",
          "ALTER TABLE pickups ADD t_id int REFERENCES public.t; SELECT 1",
          "CREATE TABLE public.t_2 PARTITION OF public.t FOR VALUES FROM (100) TO (200); SELECT 1",
          formatAttachment("ALL"),
          formatAttachment("DEFAULTS INCLUDING CONSTRAINTS"),
          "REVOKE ALL ON public.t FROM app; SELECT has_column_privilege('app', 'public.t', 'id', 'SELECT')",
          "ANALYZE t_1; SELECT 1",
          """
          ALTER TABLE t_1 REPLICA IDENTITY FULL; CREATE PUBLICATION probe FOR TABLE t_1;
          UPDATE t SET status = 'sent' WHERE id = 2 RETURNING id""");

  /** With 'access: table', a client may save back every column that it has read. */
  static final List<String> TABLE_ACCESS_STATEMENTS =
      List.of(
          "UPDATE t SET city = 'Reno' WHERE id = 2 RETURNING id, address",
          """
          UPDATE t SET address = address, weight = 2, status = 'new', street = '2 Oak Ave', city = 'Reno', grams = 2000,
            twoshape_stamp = twoshape_stamp WHERE id = 2 RETURNING id, address""",
          """
          INSERT INTO t SELECT (jsonb_populate_record(t, '{"id": 5, "city": "Reno"}')).* FROM t WHERE id = 3
          RETURNING id, address""");

  private StragglerProbes() {}

  private static String formatAttachment(String copiedProperties) {
    return """
        CREATE TABLE public.t_2 (LIKE public.t INCLUDING %s);
        ALTER TABLE public.t ATTACH PARTITION t_2 FOR VALUES FROM (100) TO (200);
        INSERT INTO t (id, street, city) VALUES (100, 'a', 'b'); SELECT address FROM t_2"""
        .formatted(copiedProperties);
  }
}
