package io.twoshape.postgres;

import static io.twoshape.postgres.MoveFixture.NOTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.postgres.sql.SqlSession;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The driver's parallel copy of the slot's snapshot. */
final class SiteCopyIT {
  private static final String PLAN = "{name: move, table: notes, from: v1, target_site: b}";

  /** It has over 1 MB, so its indexes are built after its rows. */
  private static final String ORDERS =
      NOTES
          + """
          CREATE TABLE orders (id int PRIMARY KEY, code text UNIQUE, note text); CREATE INDEX ON orders (note);
          INSERT INTO orders SELECT id, id, repeat('x', 200) FROM generate_series(1, 6000) AS id;
          """;

  /** The subscription records a position only for a table that it has copied itself. */
  private static final String DELEGATED_TABLES =
      "SELECT srrelid::regclass::text FROM pg_subscription_rel WHERE srsublsn IS NOT NULL ORDER BY 1";

  private static final String END_HOLDER =
      "SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE application_name = 'twoshape snapshot' AND datname = current_database()";

  private final DrivenShard shard = new DrivenShard();
  @AutoClose private final MoveFixture move = new MoveFixture(shard);

  SiteCopyIT() throws Exception {}

  @Test
  void everyTypeIndexAndConstraintArrivesWhileClientsWrite() throws InterruptedException {
    shard.createTables(
        ORDERS
            + """
            CREATE EXTENSION hstore; CREATE TYPE mood AS ENUM ('sad', 'it''s ok'); CREATE DOMAIN moods AS mood[];
            CREATE TYPE pair AS (mood mood, owner regrole);
            CREATE TABLE "Portable ?" (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, gone int, "a b" moods, ratio float8,
              amount numeric, span interval, data jsonb, raw bytea, twice int GENERATED ALWAYS AS (id * 2) STORED);
            ALTER TABLE "Portable ?" DROP gone;
            INSERT INTO "Portable ?" ("a b", ratio, amount, span, data, raw) VALUES
              ('[0:2]={sad,NULL,"it''s ok"}', '-0', 1.500, '1 month -3 days', '{"ü": 1.0}', '\\x00ff'),
              (NULL, 'NaN', 'Infinity', '-1 s', 'null', '');
            CREATE TABLE local (id int PRIMARY KEY, relation regclass, pairs pair[], grant_item aclitem, tags hstore,
              price money, days daterange, ratio float8, note text);
            INSERT INTO local VALUES (1, 'orders', ARRAY[('sad', 'app')::pair, NULL], 'app=r/owner', 'a=>NULL', 1.5,
              '[2020-02-01,)', 0.1 + 0.2::float8, E'\\\\.\\n\\t\\\\N');
            CREATE TABLE parts (id int, day int, order_id int REFERENCES orders, body text, PRIMARY KEY (id, day), UNIQUE (day, id))
              PARTITION BY LIST (day);
            CREATE TABLE parts_0 PARTITION OF parts FOR VALUES IN (0) PARTITION BY HASH (id);
            CREATE TABLE parts_00 PARTITION OF parts_0 FOR VALUES WITH (MODULUS 1, REMAINDER 0);
            CREATE TABLE parts_1 PARTITION OF parts FOR VALUES IN (1);
            CREATE INDEX by_body ON parts (lower(body)) WHERE id > 5; ALTER INDEX parts_1_lower_idx RENAME TO renamed;
            INSERT INTO parts SELECT id, id % 2, id, repeat('y', 200) FROM generate_series(1, 6000) AS id;
            ALTER TABLE orders ADD CONSTRAINT late UNIQUE NULLS NOT DISTINCT (id, code) INCLUDE (note) INITIALLY DEFERRED;
            CREATE INDEX clustered ON orders (code DESC) WITH (fillfactor = 70); ALTER TABLE orders CLUSTER ON clustered;
            COMMENT ON INDEX by_body IS 'partitioned'; COMMENT ON CONSTRAINT late ON orders IS 'deferred';
            CREATE FUNCTION mark() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.body := NEW.body || ''!''; RETURN NEW; END';
            CREATE TRIGGER mark BEFORE INSERT ON parts FOR EACH ROW EXECUTE FUNCTION mark()
            """);
    startSlowCopy();
    assertThat(
            shard.queryAsAdmin(
                Site.B, "SELECT indexname FROM pg_indexes WHERE tablename = 'orders'"))
        .containsExactlyInAnyOrder("orders_pkey", "clustered");
    move.runSql(
        Site.A,
        "app",
        """
        DELETE FROM parts WHERE id % 7 = 0; DELETE FROM orders WHERE id % 7 = 0; UPDATE orders SET note = 'new' WHERE id % 5 = 0;
        INSERT INTO orders VALUES (7, '14'); INSERT INTO parts VALUES (7, 1, 7, 'streamed')
        """);
    finishMove("orders", "parts", "local", "\"Portable ?\"");
    assertThat(shard.queryAsAdmin(Site.B, DELEGATED_TABLES)).isEmpty();
    assertThat(SchemaDumps.dumpSchema(shard, Site.B))
        .isEqualTo(SchemaDumps.dumpSchema(shard, Site.A));
  }

  @Test
  void onlyALargeTableIsVacuumedDuringItsCopy() {
    // Each row fills a page, so the table has 70 MB. A lock of autovacuum would skip the vacuum.
    shard.createTables(
        ORDERS
            + """
            CREATE TABLE "Large ?" (id int PRIMARY KEY, body text) WITH (autovacuum_enabled = off);
            ALTER TABLE "Large ?" ALTER body SET STORAGE PLAIN;
            INSERT INTO "Large ?" SELECT id, repeat('x', 4100) FROM generate_series(1, 8600) AS id;
            """);
    shard.startMigration(PLAN);
    finishMove("orders");
    shard.waitUntil(
        () ->
            shard
                .queryAsAdmin(
                    Site.B,
                    "SELECT relname FROM pg_stat_user_tables WHERE schemaname = 'public' AND vacuum_count > 0")
                .equals(List.of("Large ?")));
  }

  @Test
  void nextTermKeepsTheCopiedRangesAndAStaleCopierChangesNothing() {
    shard.createTables(ORDERS);
    startSlowCopy();
    long staleTerm = shard.getTerm();
    move.endTerm();
    List<String> versions = listRowVersions("orders");
    move.runSql(Site.A, "app", "UPDATE orders SET note = 'new'");
    shard.startNextTerm();
    shard.waitUntil(() -> listRowVersions("orders").size() > versions.size());
    assertThat(listRowVersions("orders")).containsAll(versions);
    try (SqlSession stale = shard.connect(Site.B, "twoshape", "public")) {
      assertThatThrownBy(
              () ->
                  stale.execute(
                      "SELECT twoshape.check_copier(?, snapshot_name) FROM twoshape.site_copy",
                      staleTerm))
          .hasMessageContaining("not current");
      assertThatThrownBy(
              () -> stale.execute("SELECT twoshape.check_copier(?, 'earlier')", shard.getTerm()))
          .hasMessageContaining("not current");
      assertThatThrownBy(
              () ->
                  stale.execute(
                      "SELECT twoshape.record_pages(source_id, '[0,1)') FROM twoshape.copy_tables WHERE name = 'public.orders'"))
          .hasMessageContaining("not pending");
    }
    finishMove("orders");
    assertThat(shard.queryAsAdmin(Site.B, DELEGATED_TABLES)).isEmpty();
    move.awaitNoSession("application_name = 'twoshape snapshot'");
  }

  @Test
  void copyThatLosesItsSnapshotEarlyStartsAgainAfterAChangeOfPhase() {
    shard.createTables(ORDERS + "INSERT INTO notes VALUES (1, 'one')");
    shard.setRateLimit(1000);
    shard.startMigration(MoveFixture.PLAN);
    awaitFirstRange();
    shard.setRateLimit(0.001);
    shard.advanceTo(Phase.DUAL_SHAPE);
    move.runSql(Site.A, "app", "DELETE FROM orders WHERE id < 10");
    assertThat(shard.queryAsAdmin(Site.A, END_HOLDER)).containsExactly("t");
    finishMove("orders", "notes_v2.notes");
    assertThat(shard.queryAsAdmin(Site.B, DELEGATED_TABLES)).isEmpty();
  }

  @Test
  void copyThatLosesItsSnapshotLateKeepsTheFinishedTables() {
    shard.createTables(ORDERS + "INSERT INTO notes SELECT generate_series(1, 1000)");
    startSlowCopy();
    try (SqlSession locker = shard.connect(Site.A, "admin", "public")) {
      // The smaller table comes last.
      locker.execute("BEGIN; LOCK notes");
      shard.setRateLimit(0);
      shard.waitUntil(() -> listRowVersions("orders").size() == 6000);
      shard.endTerm();
    }
    move.endTerm();
    List<String> versions = listRowVersions("orders");
    assertThat(shard.queryAsAdmin(Site.A, END_HOLDER)).containsExactly("t");
    move.runSql(Site.A, "app", "DELETE FROM notes WHERE id < 10; INSERT INTO orders VALUES (0)");
    shard.startNextTerm();
    finishMove("orders", "notes");
    assertThat(listRowVersions("orders")).containsAll(versions);
    assertThat(shard.queryAsAdmin(Site.B, DELEGATED_TABLES)).containsExactly("notes");
  }

  @Test
  void subscriptionCopiesRewrittenTablesOrphansAndLargeRows() {
    shard.createTables(
        ORDERS
            + """
            CREATE TABLE items (id int PRIMARY KEY, order_id int REFERENCES orders); INSERT INTO items VALUES (1, 6000);
            CREATE TABLE orphans (id int PRIMARY KEY REFERENCES notes); CREATE TABLE scans (id int PRIMARY KEY, image jsonb);
            CREATE TABLE replies (id int PRIMARY KEY REFERENCES orphans);
            INSERT INTO scans VALUES (1, to_jsonb(repeat('x', 17000000))); DELETE FROM orders WHERE id < 3000
            """);
    move.runSql(
        Site.A,
        "admin",
        "SET session_replication_role = replica; INSERT INTO orphans VALUES (1); INSERT INTO replies VALUES (1), (2)");
    startSlowCopy();
    move.runDdl("ALTER TABLE orders ADD extra int DEFAULT 1 + floor(random())", Site.values());
    finishMove("orders", "items", "orphans", "replies");
    assertThat(shard.queryAsAdmin(Site.B, DELEGATED_TABLES))
        .containsExactly("items", "orders", "orphans", "replies", "scans");
    assertThatThrownBy(() -> move.runSql(Site.B, "app", "INSERT INTO items VALUES (2, 2)"))
        .hasMessageContaining("foreign key");
  }

  @Test
  void columnAndTableThatAreDroppedDuringTheCopyDoNotStopTheStream() {
    shard.createTables(ORDERS + "CREATE TABLE drafts (id int PRIMARY KEY)");
    startSlowCopy();
    move.runSql(Site.A, "app", "INSERT INTO drafts VALUES (1); INSERT INTO orders VALUES (0)");
    move.runDdl("DROP TABLE drafts; ALTER TABLE orders DROP note", Site.values());
    finishMove("orders");
  }

  @Test
  void indexesOnWhichFunctionsDependAreKeptDuringTheCopy() {
    shard.createTables(
        ORDERS
            + "CREATE FUNCTION get_index_size() RETURNS bigint RETURN pg_relation_size('orders_note_idx')");
    move.runSql(
        Site.A,
        "owner",
        """
        CREATE FUNCTION add_order(id int) RETURNS void BEGIN ATOMIC
          INSERT INTO orders VALUES (id, id::text) ON CONFLICT ON CONSTRAINT orders_code_key DO NOTHING; END
        """);
    shard.startMigration(PLAN);
    finishMove("orders");
  }

  @Test
  void subscriptionCopiesTablesThatDdlMakesRefuseTheirEarlierWrites() {
    shard.createTables(
        ORDERS
            + """
            CREATE TYPE mood AS ENUM ('sad'); CREATE TABLE labeled (id int PRIMARY KEY, moods mood[]);
            CREATE TABLE keyed (id int NOT NULL, amount int); CREATE UNIQUE INDEX by_id ON keyed (id);
            CREATE TABLE required (id int PRIMARY KEY, amount int); CREATE TABLE checked (LIKE required INCLUDING ALL);
            CREATE TABLE deduplicated (LIKE required INCLUDING ALL); CREATE TABLE extended (LIKE required INCLUDING ALL);
            CREATE TYPE size AS ENUM ('small'); CREATE TABLE relaxed (id int PRIMARY KEY, size size NOT NULL)
            """);
    startSlowCopy();
    move.runSql(
        Site.A,
        "app",
        """
        INSERT INTO labeled VALUES (1, '{sad}'); INSERT INTO keyed VALUES (1); UPDATE keyed SET amount = 1;
        INSERT INTO required VALUES (1); UPDATE required SET amount = 1; INSERT INTO relaxed VALUES (1, 'small');
        INSERT INTO checked VALUES (1, 0); UPDATE checked SET amount = 1; INSERT INTO extended VALUES (1);
        INSERT INTO deduplicated VALUES (1, 0), (2, 0); UPDATE deduplicated SET amount = id
        """);
    move.runDdl(
        """
        ALTER TYPE mood RENAME VALUE 'sad' TO 'unhappy'; DROP INDEX by_id; ALTER TABLE required ALTER amount SET NOT NULL;
        ALTER TABLE checked ADD CHECK (amount > 0); CREATE UNIQUE INDEX ON deduplicated (amount);
        ALTER TABLE extended ADD rank int NOT NULL DEFAULT 1; ALTER TABLE extended ALTER rank DROP DEFAULT;
        ALTER TYPE size ADD VALUE 'large'; ALTER TABLE relaxed ALTER size DROP NOT NULL, ADD note text
        """,
        Site.values());
    String[] tables = {"checked", "deduplicated", "extended", "keyed", "labeled", "required"};
    finishMove(tables);
    assertThat(shard.queryAsAdmin(Site.B, DELEGATED_TABLES)).containsExactly(tables);
  }

  private void startSlowCopy() {
    shard.setRateLimit(0.001);
    shard.startMigration(PLAN);
    awaitFirstRange();
  }

  private void awaitFirstRange() {
    shard.waitUntil(
        () ->
            !shard
                .queryAsAdmin(
                    Site.B,
                    "SELECT name FROM twoshape.copy_tables WHERE name = 'public.orders' AND copied_pages <> '{}'")
                .isEmpty());
  }

  private List<String> listRowVersions(String table) {
    return shard.queryAsAdmin(Site.B, "SELECT id || ' ' || xmin FROM " + table);
  }

  private void finishMove(String... tables) {
    shard.setRateLimit(0);
    shard.advanceTo(Phase.SITE_CUTOVER);
    for (String table : tables) {
      String query = "SELECT t::text FROM " + table + " AS t ORDER BY 1";
      assertThat(shard.queryAsAdmin(Site.B, query))
          .isNotEmpty()
          .isEqualTo(shard.queryAsAdmin(Site.A, query));
    }
  }
}
