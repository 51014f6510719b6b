package io.twoshape.postgres;

import static io.twoshape.postgres.MoveFixture.CUTOVER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.twoshape.core.cluster.Site;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A trigger that changes a verified row at the standby, and that no inspection sees. */
final class TransientTriggerIT {
  @AutoClose private final DrivenShard shard = new DrivenShard();
  private final MoveFixture move = new MoveFixture(shard);

  TransientTriggerIT() throws Exception {}

  @Test
  void rowThatADroppedTriggerHasChangedBlocksTheCutover() {
    shard.createTables(
        MoveFixture.NOTES
            + "CREATE TABLE totals (id int PRIMARY KEY, total int); INSERT INTO totals VALUES (1, 1)");
    move.prepareCutover();
    move.endTerm();
    move.runDdl(
        """
        CREATE FUNCTION add_one() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN NEW.total := NEW.total + 1; RETURN NEW; END';
        CREATE TRIGGER add_one BEFORE UPDATE ON totals FOR EACH ROW EXECUTE FUNCTION add_one();
        ALTER TABLE totals ENABLE ALWAYS TRIGGER add_one
        """,
        Site.values());
    move.runSql(Site.A, "app", "UPDATE totals SET total = 100");
    shard.waitUntil(() -> !readTotal(Site.B).equals("1"));
    move.runDdl("DROP FUNCTION add_one CASCADE", Site.values());
    assertThat(readTotal(Site.A)).isEqualTo("101");
    assertThat(readTotal(Site.B)).isEqualTo("102");

    shard.startNextTerm();
    String gateReasons =
        await()
            .atMost(Duration.ofSeconds(90))
            .until(
                () -> shard.requestGates(CUTOVER),
                reasons -> reasons.isEmpty() || reasons.contains("differs"));
    assertThat(gateReasons).contains("totals", "differs");
  }

  @Test
  void dropOfATriggerThatAnInspectionHasSeenLeavesOtherTablesVerified() {
    shard.createTables(
        MoveFixture.NOTES
            + """
            CREATE TABLE totals (id int PRIMARY KEY, total int);
            CREATE TRIGGER own BEFORE UPDATE ON totals
            FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()
            """);
    move.prepareCutover();
    move.endTerm();
    move.runDdl("DROP TRIGGER own ON totals", Site.B);
    move.awaitNoSession("query ~ 'DROP TRIGGER own'");
    assertThat(
            shard.queryAsAdmin(
                Site.B,
                "SELECT twoshape.erase_outdated_fingerprints(); SELECT twoshape.list_unverified_tables()"))
        .containsExactly("public.totals");
  }

  private String readTotal(Site site) {
    return shard.queryAsAdmin(site, "SELECT total FROM totals").getFirst();
  }
}
