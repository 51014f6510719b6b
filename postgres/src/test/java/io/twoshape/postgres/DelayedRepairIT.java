package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.postgres.shape.ConversionChecks;
import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No step loses a value because ShapeMaintainer has not seen the owner's last DDL yet. */
final class DelayedRepairIT extends ShapeFixture {
  private static final String NEW_PARTITIONS = "SELECT twoshape.list_new_partitions('t')";

  DelayedRepairIT() throws Exception {}

  @Test
  void attachedRowsAreQueuedBeforeACutover() {
    migrateTo(Phase.READ_FLIP, PARTITIONED_TABLE, GRAMS_PLAN + "target_site: b\n");
    MoveFixture move = new MoveFixture(shard);
    shard.awaitGates(MoveFixture.CUTOVER);
    // The maintainer's steps at the primary fail before they reach the partitions.
    executeAsAdmin("ALTER FUNCTION twoshape.format_default_record RENAME TO hidden");
    awaitProblem("format_default_record");
    String detachment = "ALTER TABLE t DETACH PARTITION t_low; ";
    String attachment = "ALTER TABLE t ATTACH PARTITION t_low FOR VALUES FROM (0) TO (100)";
    move.runDdl(detachment + "UPDATE t_low SET weight = 7; " + attachment, Site.A);
    move.runDdl(detachment + attachment, Site.B);
    shard.waitUntil(() -> shard.queryAsAdmin(Site.B, NEW_PARTITIONS).isEmpty());
    move.switchSite(MoveFixture.CUTOVER);
    executeAsAdmin("ALTER FUNCTION twoshape.hidden RENAME TO format_default_record");
    shard.advanceTo(Phase.CONTRACT);
    assertThat(shard.queryAsAdmin(Site.B, "SELECT grams FROM t_v2.t")).containsExactly("7000");
  }

  @Test
  void standbyMarksItsPartitionsBeforeTheGatesOpen() {
    migrateTo(Phase.READ_FLIP, PARTITIONED_TABLE, GRAMS_PLAN + "target_site: b\n");
    shard.awaitEpoch(Site.B);
    var _ =
        shard.queryAsAdmin(
            Site.B,
            """
            ALTER FUNCTION twoshape.format_default_record RENAME TO hidden;
            COMMENT ON TRIGGER "~twoshape_translate" ON t_low IS NULL
            """);
    shard.awaitGates(MoveFixture.CUTOVER);
    assertThat(shard.queryAsAdmin(Site.B, NEW_PARTITIONS)).isEmpty();
  }

  @Test
  void failedRowCountsAfterItsKeyIsReplaced() {
    migrateTo(
        Phase.EXPAND,
        WEIGHT_TABLE + "; UPDATE t SET note = 'a', weight = " + Long.MAX_VALUE,
        GRAMS_PLAN);
    shard.waitUntil(() -> shard.describeBlockers().contains("cannot translate"));
    awaitCondition("is_scanned FROM twoshape.progress");
    stopDriver();
    owner.execute("ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (note)");
    assertThat(listContractBlockers()).singleElement().asString().contains("not converted");
  }

  @Test
  void subscriptionOfTheApplicationHoldsBackContract() {
    migrateTo(Phase.DUAL_SHAPE, WEIGHT_TABLE, GRAMS_PLAN);
    assertThat(shard.verifyRows().mismatch()).isEmpty();
    stopDriver();
    assertThat(listContractBlockers()).isEmpty();
    shard
        .connect(Site.B, "owner", "public")
        .execute(WEIGHT_TABLE + "; CREATE PUBLICATION feed FOR TABLE t");
    String connection =
        shard.shard.getUrl(Site.B).formatConnectionString()
            + " "
            + DatabaseUrl.formatSetting("password", TestServer.PASSWORD);
    executeAsAdmin(
        "CREATE SUBSCRIPTION feed CONNECTION %s PUBLICATION feed WITH (create_slot = false, slot_name = NONE, enabled = false, copy_data = false)"
            .formatted(Sql.quoteText(connection)));
    try {
      assertThat(listContractBlockers()).singleElement().asString().contains("subscription");
    } finally {
      // Its replication origin would affect the later tests of this server.
      executeAsAdmin("DROP SUBSCRIPTION feed");
    }
  }

  private List<String> listContractBlockers() {
    try (SqlSession session = shard.connect(Site.A, "twoshape", "pg_catalog")) {
      return new ConversionChecks(ShapeLayout.listInstalled(session, shard.getEpoch()).getFirst())
          .listContractBlockers(session);
    }
  }
}
