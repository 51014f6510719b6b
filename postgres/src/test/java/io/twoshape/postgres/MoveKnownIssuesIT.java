package io.twoshape.postgres;

import static io.twoshape.postgres.MoveFixture.CUTOVER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.expectedfailure.ExpectedFailure;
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
    shard.createTables(
        MoveFixture.NOTES + "CREATE TABLE events (id int PRIMARY KEY) PARTITION BY LIST (id)");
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
  @Order(0)
  @ExpectedFailure("the subscriptions that store the driver's password")
  void noSubscriptionStoresTheDriversPassword() {
    String query = "SELECT subname FROM pg_subscription WHERE subconninfo ~ 'password=.secret'";
    assertThat(shard.queryAsAdmin(Site.B, query))
        .as("the subscriptions that store the driver's password")
        .isEmpty();
  }

  @Test
  @Order(0)
  @ExpectedFailure("the standby accepts a session")
  void newGrantNeverOpensTheStandby() {
    move.endTerm();
    try {
      move.runSql(Site.A, "admin", "GRANT CONNECT ON DATABASE $DATABASE TO app");
      assertThat(move.isOpen(Site.A)).as("the standby accepts a session").isFalse();
    } finally {
      shard.startNextTerm();
      shard.waitUntil(() -> !move.isOpen(Site.A));
    }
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
  @Order(2)
  @ExpectedFailure("an open site")
  void someSiteOpensIfTheOnlyControlNodeStopsAfterTheSeal() {
    shard.rollBackTo(Phase.READ_FLIP);
    shard.awaitGates(CUTOVER);
    shard.applyTransition(CUTOVER);
    move.endTerm();
    try {
      await("an open site")
          .atMost(Duration.ofSeconds(2))
          .until(() -> move.isOpen(Site.A) || move.isOpen(Site.B));
    } finally {
      shard.startNextTerm();
      shard.applyTransition(new Transition.Abort());
    }
  }

  @Test
  @Order(3)
  @ExpectedFailure("does not own public.events_1")
  void partitionOfASuperuserDoesNotBlockACutover() {
    shard.rollBackTo(Phase.READ_FLIP);
    assertSuperusersPartitionIsCopied(CUTOVER);
  }

  @Test
  @Order(4)
  void targetThatStopsAfterTheDrainOpensAtItsRestart() throws Exception {
    shard.rollBackTo(Phase.READ_FLIP);
    shard.awaitGates(CUTOVER);
    shard.applyTransition(CUTOVER);
    shard.awaitEpoch(Site.B);
    serverB.crash();
    try {
      shard.commitTransition(new Transition.HandOver());
      assertThat(move.isOpen(Site.A)).as("the source accepts a session").isFalse();
    } finally {
      serverB.start();
    }
    shard.waitUntil(() -> move.isOpen(Site.B));
    assertThat(move.isOpen(Site.A)).as("the source accepts a session").isFalse();
  }

  @Test
  @Order(5)
  @ExpectedFailure("does not own public.events_1")
  void partitionOfASuperuserDoesNotBlockTheRollbackOfACutover() {
    assertSuperusersPartitionIsCopied(new Transition.Rollback(true, false));
  }

  private void assertSuperusersPartitionIsCopied(Transition transition) {
    Site primary = shard.getEpoch().primarySite();
    for (Site site : Site.values()) {
      move.runSql(site, "admin", "CREATE TABLE events_1 PARTITION OF events DEFAULT");
    }
    try {
      move.runSql(primary, "app", "INSERT INTO events VALUES (1)");
      shard.waitUntil(
          () -> {
            assertThat(shard.describeBlockers(transition)).doesNotContain("does not own");
            return !shard.queryAsAdmin(primary.getOther(), "TABLE events").isEmpty();
          });
    } finally {
      for (Site site : Site.values()) {
        move.runSql(site, "admin", "DROP TABLE events_1");
      }
    }
  }
}
