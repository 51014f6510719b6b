package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.postgres.check.Check;
import io.twoshape.postgres.check.Finding;
import io.twoshape.postgres.sql.SqlSession;
import org.junit.jupiter.api.Test;

/** A waived warning stops neither the start nor a later gate. */
final class WaiverIT extends ShapeFixture {
  WaiverIT() throws Exception {}

  @Test
  void waivedFunctionPassesContractButALaterOneHoldsIt() {
    String function =
        """
        CREATE FUNCTION %s() RETURNS SETOF labels LANGUAGE plpgsql AS $$
          DECLARE r record; BEGIN SELECT * INTO r FROM t; SELECT * INTO r FROM labels; RETURN NEXT r; END $$
        """;
    shard.createTables(
        WEIGHT_TABLE + "; CREATE TABLE labels (item_id int); " + function.formatted("list_labels"));
    assertThat(shard.inspectPlan(GRAMS_PLAN).findings())
        .singleElement()
        .returns(Check.POSITIONAL_FUNCTION, Finding::check)
        .returns("public.list_labels()", Finding::object);

    shard.startMigration(
        GRAMS_PLAN + "waive: [{check: positional-function, object: 'public.list_labels()'}]");
    owner.execute(function.formatted("list_more"));
    shard.advanceTo(Phase.SITE_CUTOVER);
    shard.waitUntil(() -> shard.describeBlockers().contains("list_more"));
    owner.execute("DROP FUNCTION list_more");
    shard.advanceTo(Phase.CONTRACT);
    assertThat(newApp.queryLong("SELECT grams FROM t")).isEqualTo(5000);
  }

  @Test
  void waivedServerSettingPassesTheCutover() throws Exception {
    try (TestServer target = TestServer.create();
        DrivenShard move = new DrivenShard(TestServer.getShared(Site.A), target);
        SqlSession admin = move.connect(Site.B, "admin", "public")) {
      admin.execute("ALTER SYSTEM SET max_slot_wal_keep_size = -1");
      admin.execute("SELECT pg_reload_conf()");
      move.createTables(WEIGHT_TABLE);
      String plan = "name: move\ntable: t\nfrom: v1\ntarget_site: b\n";
      move.waitUntil(
          () -> move.inspectPlan(plan).blockers().toString().contains("[unbounded-slot]"));

      move.startMigration(plan + "waive: [{check: unbounded-slot}]");
      move.advanceTo(Phase.SITE_CUTOVER);
      assertThat(move.connect(Site.B, "app", "public").queryLong("SELECT weight FROM t"))
          .isEqualTo(5);
    }
  }
}
