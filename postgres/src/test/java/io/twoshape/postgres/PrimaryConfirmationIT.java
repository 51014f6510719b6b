package io.twoshape.postgres;

import static io.twoshape.postgres.access.PrimaryConfirmation.Evidence.OPERATOR;
import static io.twoshape.postgres.access.PrimaryConfirmation.Evidence.OTHER_DATABASE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.postgres.access.PrimaryConfirmation;
import io.twoshape.postgres.access.PrimaryConfirmation.Evidence;
import io.twoshape.postgres.access.PrimaryConfirmation.Outcome;
import io.twoshape.postgres.sql.SqlSession;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Which servers at a site's URL are confirmed as the primary, without a control leader. */
final class PrimaryConfirmationIT {
  @AutoClose private final TestServer serverA = TestServer.create();
  @AutoClose private final TestServer serverB = TestServer.create();
  private final DrivenShard shard = new DrivenShard(serverA, serverB);
  private final MoveFixture move = new MoveFixture(shard);

  PrimaryConfirmationIT() throws Exception {
    shard.createTables(MoveFixture.NOTES);
    move.prepareCutover();
  }

  @AfterEach
  void closeShard() {
    shard.close();
  }

  @Test
  void restartedPrimaryNeedsTheOtherDatabaseOrTheOperator() throws Exception {
    move.endTerm();
    assertThat(confirmSiteA(OTHER_DATABASE)).isEqualTo(Outcome.ALREADY_WRITABLE);
    restartServerA();
    assertThat(confirmSiteA(OTHER_DATABASE)).isEqualTo(Outcome.CONFIRMED);
    move.runSql(Site.A, "app", "INSERT INTO notes VALUES (1)");

    serverB.crash();
    try {
      restartServerA();
      assertRefused(OTHER_DATABASE, Epoch.INITIAL, "cluster confirm-primary --site a");
      assertThat(confirmSiteA(OPERATOR)).isEqualTo(Outcome.CONFIRMED);
      move.runSql(Site.A, "app", "INSERT INTO notes VALUES (2)");
    } finally {
      serverB.start();
    }

    shard.startNextTerm();
    shard.advanceTo(Phase.SITE_CUTOVER);
    assertThat(shard.queryAsAdmin(Site.B, "SELECT id FROM notes"))
        .containsExactlyInAnyOrder("1", "2");
    restartServerA();
    assertThat(confirmSiteA(OPERATOR)).as("the former primary").isEqualTo(Outcome.NOT_SERVING);
  }

  @Test
  void copiesFromBeforeACutoverAreRefused() throws Exception {
    TestReplica replica = new TestReplica(serverA);
    TestReplica fileCopy = new TestReplica(serverA);
    shard.advanceTo(Phase.SITE_CUTOVER);
    move.endTerm();
    serverA.crash();
    // Site B's subscription must not stream from the old copies.
    move.runSql(Site.B, "twoshape", "ALTER SUBSCRIPTION twoshape DISABLE");
    try (replica) {
      replica.promote(serverA.port);
      assertRefused(OTHER_DATABASE, Epoch.INITIAL, "the database at site b is open");
      assertRefused(OPERATOR, Epoch.INITIAL, "the database at site b is open");
    }

    try (fileCopy) {
      fileCopy.startWithoutPromotion(serverA.port);
      // This is the first step of a rollback's seal.
      move.runSql(Site.B, "twoshape", "SELECT twoshape.set_serving(false)");
      assertRefused(OPERATOR, Epoch.INITIAL, "the database at site b is at epoch");
      serverB.crash();
      assertRefused(OPERATOR, shard.getEpoch(), "lacks the handover");
      serverB.start();
    } finally {
      serverA.start();
    }
  }

  @Test
  void sealOfTheReplacedServerNeverArrivesAfterAConfirmation() throws Exception {
    try (TestReplica fileCopy = new TestReplica(serverA);
        SqlSession blocker = shard.connect(Site.B, "admin", "public")) {
      blocker.execute("BEGIN; LOCK twoshape.epochs IN SHARE MODE");
      shard.commitTransition(MoveFixture.CUTOVER);
      String waitingQuery =
          "SELECT pid FROM pg_locks WHERE relation = 'twoshape.epochs'::regclass AND NOT granted";
      shard.waitUntil(() -> !shard.queryAsAdmin(Site.B, waitingQuery).isEmpty());
      List<String> workerPids = shard.queryAsAdmin(Site.B, waitingQuery);
      move.endTerm();
      serverA.crash();
      fileCopy.startWithoutPromotion(serverA.port);

      assertThat(confirmSiteA(OTHER_DATABASE)).isEqualTo(Outcome.CONFIRMED);
      blocker.execute("COMMIT");
      move.awaitNoSession("pid = " + workerPids.getFirst());
      assertThat(shard.queryAsAdmin(Site.B, "SELECT number FROM twoshape.epochs"))
          .as("the epochs at site B, which the seal would let a leader open")
          .doesNotContain(Long.toString(shard.getEpoch().number()));
    } finally {
      serverA.start();
    }
  }

  private void restartServerA() throws InterruptedException {
    serverA.crash();
    serverA.start();
  }

  private Outcome confirmSiteA(Evidence evidence) {
    return confirmSiteA(evidence, Epoch.INITIAL);
  }

  private Outcome confirmSiteA(Evidence evidence, Epoch knownEpoch) {
    try (PrimaryConfirmation confirmation = new PrimaryConfirmation(shard.shard)) {
      return confirmation.confirmPrimary(Site.A, knownEpoch, evidence);
    }
  }

  private void assertRefused(Evidence evidence, Epoch knownEpoch, String reason) {
    assertThatThrownBy(() -> confirmSiteA(evidence, knownEpoch)).hasMessageContaining(reason);
    // Above READ COMMITTED, the fence does not wait for a confirmation.
    assertThatThrownBy(
            () ->
                move.runSql(
                    Site.A,
                    "app",
                    "BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO notes VALUES (0)"))
        .hasMessageContaining("has not confirmed that it is the primary");
  }
}
