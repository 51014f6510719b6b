package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.postgres.sql.SqlSession;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A database that is not in UTF8 can hold bytes that the driver's session cannot receive. */
final class DatabaseEncodingIT {
  private static final String UNREADABLE = "convert_from('\\x9d', 'WIN1252')";

  @AutoClose private final DrivenShard shard = new DrivenShard();

  DatabaseEncodingIT() throws Exception {}

  @Test
  void textWithoutAUtf8FormStaysUnparsedAndStopsNoOtherRow() {
    recreateDatabase(Site.A, "WIN1252");
    shard.startNextTerm();
    shard.createTables(ShapeFixture.ADDRESS_TABLE + ", (2, %s), (3, NULL)".formatted(UNREADABLE));
    shard.startMigration(ShapeFixture.readAddressPlan());
    shard.advanceTo(Phase.DUAL_SHAPE);
    SqlSession app = shard.connect(Site.A, "app", "public");
    app.execute(
        """
        UPDATE t_v2.t SET street = %1$s, city = 'Salem' WHERE id = 3;
        UPDATE t SET address = '3 Oak Ave, Salem, OR 97301' WHERE id = 3;
        INSERT INTO t VALUES (4, %1$s), (5, 'Hauptstraße 5, 10115 Berlin, Germany')
        """
            .formatted(UNREADABLE));
    shard.advanceTo(Phase.CONTRACT);
    assertThat(
            app.queryTexts(
                "SELECT coalesce(city, (address_unparsed = %s)::text) FROM t ORDER BY id"
                    .formatted(UNREADABLE)))
        .containsExactly("Boston", "true", "Salem", "true", "Berlin");
  }

  @Test
  void rowWhoseKeyHasNoUtf8FormIsRefined() {
    recreateDatabase(Site.A, "WIN1252");
    shard.startNextTerm();
    shard.createTables(
        "CREATE TABLE t (name text PRIMARY KEY, address text); INSERT INTO t VALUES (%s, '1 Elm St, Boston, MA 02108')"
            .formatted(UNREADABLE));
    shard.startMigration(ShapeFixture.readAddressPlan());
    shard.advanceTo(Phase.DUAL_SHAPE);
    SqlSession app = shard.connect(Site.A, "app", "public");
    app.execute(
        "INSERT INTO t SELECT unnest(ARRAY[%s || '\\\"', 'a']), '2 Oak Ave, Salem, OR 97301'"
            .formatted(UNREADABLE));
    shard.advanceTo(Phase.CONTRACT);
    assertThat(app.queryTexts("SELECT city FROM t ORDER BY 1"))
        .containsExactly("Boston", "Salem", "Salem");
  }

  @Test
  void keyWithoutAUtf8FormStopsNoVerification() {
    recreateDatabase(Site.A, "SQL_ASCII");
    recreateDatabase(Site.B, "SQL_ASCII");
    shard.startNextTerm();
    shard.createTables(
        "CREATE TABLE t (name text PRIMARY KEY); INSERT INTO t SELECT id || convert_from(CASE WHEN id % 999 = 0 THEN 'e' ELSE '\\xe9' END::bytea, 'SQL_ASCII') FROM generate_series(1, 60000) AS id");
    shard.startMigration("name: move\ntarget_site: b\n");
    shard.advanceTo(Phase.SITE_CUTOVER);
    assertThat(shard.queryAsAdmin(Site.B, "SELECT count(*) FROM t")).containsExactly("60000");
  }

  private void recreateDatabase(Site site, String encoding) {
    shard.endTerm();
    String name = shard.shard.getUrl(site).database();
    try (SqlSession admin = shard.getServer(site).connect("postgres", "admin")) {
      admin.execute("DROP DATABASE " + name + " (FORCE)");
      admin.execute(
          "CREATE DATABASE %s OWNER owner TEMPLATE template0 ENCODING '%s' LOCALE 'C'"
              .formatted(name, encoding));
    }
  }
}
