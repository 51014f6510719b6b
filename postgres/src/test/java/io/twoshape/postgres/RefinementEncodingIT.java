package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.postgres.sql.SqlSession;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A database that is not in UTF8 can hold bytes that the driver's session cannot receive. */
final class RefinementEncodingIT {
  private static final String UNREADABLE = "convert_from('\\x9d', 'WIN1252')";

  @AutoClose private final DrivenShard shard = new DrivenShard();

  RefinementEncodingIT() throws Exception {}

  @Test
  void textWithoutAUtf8FormStaysUnparsedAndStopsNoOtherRow() {
    recreateDatabase(Site.A, "WIN1252");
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

  private void recreateDatabase(Site site, String encoding) {
    shard.endTerm();
    String name = shard.shard.getUrl(site).database();
    try (SqlSession admin = shard.getServer(site).connect("postgres", "admin")) {
      admin.execute("DROP DATABASE " + name + " (FORCE)");
      admin.execute(
          "CREATE DATABASE %s OWNER owner TEMPLATE template0 ENCODING '%s' LOCALE 'C'"
              .formatted(name, encoding));
    }
    shard.startNextTerm();
  }
}
