package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.sql.SqlSession;
import java.util.List;

/** Moves a database with a table change: cutover, rollback, cutover and detach, under writers. */
final class MoveRoundTrip {
  /** Conversion must not fire the trigger. */
  static final String CUSTOMERS =
      """
      CREATE TABLE customers (id serial PRIMARY KEY, name text NOT NULL, update_count int NOT NULL DEFAULT 0);
      INSERT INTO customers (name) SELECT 'Ada King' FROM generate_series(1, 300);
      CREATE FUNCTION count_update() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.update_count := OLD.update_count + 1; RETURN NEW; END';
      CREATE TRIGGER count_update BEFORE UPDATE ON customers FOR EACH ROW EXECUTE FUNCTION count_update();
      """;

  static final String PLAN = SiteMoveIT.PLAN;

  private MoveRoundTrip() {}

  /** The shard has {@link #CUSTOMERS} and {@link MoveFixture#NOTES}. */
  static void assertRoundTrip(DrivenShard shard, String plan) {
    // Each client writes to whichever site accepts it.
    DatabaseUrl source = shard.shard.getUrl(Site.A);
    DatabaseUrl target = shard.shard.getUrl(Site.B);
    shard.startMigration(plan);
    shard.advanceTo(Phase.DUAL_SHAPE);
    try (RecordedWriters writers =
        new RecordedWriters(
            List.of(
                shard.getServer(Site.A).createUrl(source.database(), "app"),
                shard.getServer(Site.B).createUrl(target.database(), "app")))) {
      for (Site site : List.of(Site.B, Site.A, Site.B)) {
        writers.awaitWrites();
        if (site == Site.B) {
          shard.advanceTo(Phase.SITE_CUTOVER);
        } else {
          shard.rollBackTo(Phase.READ_FLIP);
        }
        assertThatThrownBy(() -> shard.connect(site.getOther(), "app", "public"))
            .hasMessageContaining("permission denied");
        shard
            .connect(site, "app", "customers_v2")
            .execute("INSERT INTO customers (first, last) VALUES ('At', ?)", site.name());
        writers.awaitWrites();
        writers.assertHistory(shard.connect(site, "app", "public"));
      }
    }
    assertThat(shard.verifyRows().mismatch()).isEmpty();
    for (String table : List.of("notes", "customers")) {
      String query = "SELECT t::text FROM " + table + " AS t ORDER BY id";
      shard.waitUntil(
          () -> shard.queryAsAdmin(Site.A, query).equals(shard.queryAsAdmin(Site.B, query)));
    }
    shard.applyTransition(new Transition.Detach());
    shard.advanceTo(Phase.CONTRACT);
    SqlSession app = shard.connect(Site.B, "app", "customers_v2");
    assertThat(app.queryTexts("SELECT concat(id, last) FROM customers WHERE id >= 300 ORDER BY id"))
        .containsExactly("300King", "301B", "302A", "303B");
    assertThat(app.queryLong("SELECT max(update_count) FROM customers")).isZero();
    String slots = "SELECT slot_name FROM pg_replication_slots WHERE database = current_database()";
    for (Site site : Site.values()) {
      shard.waitUntil(() -> shard.queryAsAdmin(site, slots).isEmpty());
    }
  }
}
