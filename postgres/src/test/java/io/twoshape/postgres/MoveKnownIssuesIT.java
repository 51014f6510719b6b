package io.twoshape.postgres;

import static io.twoshape.postgres.MoveFixture.CUTOVER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.expectedfailure.ExpectedFailure;
import io.twoshape.postgres.sql.SqlSession;
import java.time.Duration;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;

/** The open bugs of a site move. The tests share one, which has cut over to site B. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class MoveKnownIssuesIT {
  private final TestServer serverB = TestServer.create();
  private final DrivenShard shard = new DrivenShard(TestServer.getShared(Site.A), serverB);
  private final MoveFixture move = new MoveFixture(shard);

  MoveKnownIssuesIT() throws Exception {
    shard.createTables(MoveFixture.NOTES);
    move.prepareCutover();
    shard.advanceTo(Phase.SITE_CUTOVER);
  }

  @AfterAll
  void stopServer() {
    try (serverB) {
      shard.close();
    }
  }

  @Test
  @Order(1)
  @ExpectedFailure("a superuser's read at the standby")
  void standbyRefusesASuperusersReads() {
    assertThat(catchThrowable(() -> shard.queryAsAdmin(Site.A, "TABLE notes")))
        .as("the error of a superuser's read at the standby")
        .isNotNull();
  }

  @Test
  @Order(1)
  @ExpectedFailure("permission denied for database")
  void libpqWithBothHostsFindsThePrimary() throws InterruptedException {
    // libpq uses one name at every host.
    move.runSql(Site.B, "admin", "CREATE DATABASE " + move.getDatabase(Site.A));
    serverB.runProgram(
        "psql",
        "-Xc",
        "SELECT",
        "postgresql://app@127.0.0.1:%s,127.0.0.1:%s/%s?target_session_attrs=read-write"
            .formatted(shard.getServer(Site.A).port, serverB.port, move.getDatabase(Site.A)));
  }

  @Test
  @Order(1)
  @ExpectedFailure("the subscriptions that store a password")
  void noSubscriptionStoresAPassword() {
    assertThat(
            shard.queryAsAdmin(
                Site.B, "SELECT subname FROM pg_subscription WHERE subconninfo ~ 'password='"))
        .as("the subscriptions that store a password")
        .isEmpty();
  }

  @Test
  @Order(2)
  @ExpectedFailure("the standby accepts a session")
  void newGrantNeverOpensTheStandby() {
    move.endTerm();
    try {
      move.runSql(Site.A, "admin", "GRANT CONNECT ON DATABASE $DATABASE TO app");
      assertThat(move.isOpen(Site.A)).as("the standby accepts a session").isFalse();
    } finally {
      shard.startNextTerm();
    }
  }

  @Test
  @Order(3)
  @ExpectedFailure("the rows at the promoted replica")
  void asynchronousFailoverKeepsEveryCommit() throws Exception {
    try (TestReplica replica = new TestReplica(serverB)) {
      move.runSql(Site.B, "app", "INSERT INTO notes VALUES (1)");
      replica.promote(TestServer.findFreePort());
      try (SqlSession app = replica.connect(move.getDatabase(Site.B), "app")) {
        assertThat(app.queryTexts("SELECT id FROM public.notes"))
            .as("the rows at the promoted replica")
            .containsExactly("1");
      }
    }
  }

  @Test
  @Order(4)
  @ExpectedFailure("an open site")
  void someSiteOpensIfTheTargetStopsAfterTheDrain() throws Exception {
    shard.rollBackTo(Phase.READ_FLIP);
    shard.awaitGates(CUTOVER);
    shard.applyTransition(CUTOVER);
    shard.awaitEpoch(Site.B);
    serverB.crash();
    try {
      shard.commitTransition(new Transition.HandOver());
      await("an open site").atMost(Duration.ofSeconds(2)).until(() -> move.isOpen(Site.A));
    } finally {
      serverB.start();
      shard.waitUntil(() -> move.isOpen(Site.B));
    }
  }
}
