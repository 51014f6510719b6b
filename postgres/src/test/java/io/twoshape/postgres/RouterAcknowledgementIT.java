package io.twoshape.postgres;

import static io.twoshape.postgres.MoveFixture.CUTOVER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.postgres.routing.PoolRouter;
import io.twoshape.postgres.routing.PoolerRegistry;
import io.twoshape.postgres.sql.SqlSession;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A seal closes its source only after every registered PgBouncer has paused. */
final class RouterAcknowledgementIT {
  @AutoClose private final DrivenShard shard = new DrivenShard();
  @AutoClose private final TestPooler pooler = new TestPooler(shard.getServer(Site.A));
  private final MoveFixture move = new MoveFixture(shard);

  RouterAcknowledgementIT() throws Exception {
    shard.createTables(MoveFixture.NOTES);
  }

  @Test
  void sealAbortsWithoutAnErrorUntilTheOperatorDeregistersAStoppedRouter() throws Exception {
    try (PoolRouter _ = pooler.startRouter(shard.shard)) {
      move.prepareCutover();
      shard.waitUntil(() -> countPoolers(Site.A) + countPoolers(Site.B) == 2);
      shard.awaitGates(CUTOVER);
    }
    try (RecordedWriters writers = new RecordedWriters(pooler.createUrl("shard0", "app"))) {
      shard.commitTransition(CUTOVER);
      move.awaitProblem("PgBouncer front has not acknowledged the seal");
      assertThat(move.isOpen(Site.A)).isTrue();
      writers.awaitWrites();
      shard.applyTransition(new Transition.Abort());
      move.awaitProblem("no router of PgBouncer front has reported");
      move.awaitBlocker("twoshape route --deregister front");
      assertThat(writers.listErrors()).isEmpty();

      for (Site site : Site.values()) {
        assertThat(PoolerRegistry.deregisterPooler(shard.shard, site, "front")).isTrue();
      }
      shard.advanceTo(Phase.SITE_CUTOVER);
      try (PoolRouter _ = pooler.startRouter(shard.shard)) {
        writers.awaitWrites();
      }
      writers.assertHistory(shard.connect(Site.B, "admin", "public"));
    }
  }

  @Test
  void longerDrainTimeoutGivesARouterMoreTime() throws Exception {
    shard.drainTimeout = Duration.ofSeconds(3);
    shard.startNextTerm();
    try (PoolRouter _ = pooler.startRouter(shard.shard)) {
      move.prepareCutover();
      shard.waitUntil(() -> countPoolers(Site.A) + countPoolers(Site.B) == 2);
      shard.awaitGates(CUTOVER);
    }
    long startNanos = System.nanoTime();
    shard.commitTransition(CUTOVER);
    move.awaitProblem("within 1500 ms");
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofMillis(1500));
  }

  @Test
  void applicationCannotSendTheRouterAnEvent() throws Exception {
    try (PoolRouter _ = pooler.startRouter(shard.shard);
        RecordedWriters writers = new RecordedWriters(pooler.createUrl("shard0", "app"))) {
      move.prepareCutover();
      move.runSql(Site.A, "app", "NOTIFY twoshape, 'seal 1000'");
      assertThatThrownBy(
              () -> move.runSql(Site.A, "app", "SELECT twoshape.notify_routers('seal', 1000)"))
          .hasMessageContaining("permission denied");
      writers.awaitWrites();
      shard.advanceTo(Phase.SITE_CUTOVER);
      writers.awaitWrites();
    }
  }

  @Test
  void gateHoldsACutoverWhileClientsQueue() throws Exception {
    try (TestPooler small = new TestPooler(shard.getServer(Site.A), "default_pool_size = 1");
        PoolRouter _ = small.startRouter(shard.shard);
        SqlSession holder =
            SqlSession.createWithoutSettings(
                small.createUrl("shard0", "app"), Duration.ofMinutes(1))) {
      move.prepareCutover();
      try (RecordedWriters writers = new RecordedWriters(small.createUrl("shard0", "app"))) {
        holder.execute("BEGIN");
        move.awaitBlocker("clients of pool shard0 have queued");
        holder.execute("COMMIT");
        writers.awaitWrites();
      }
      shard.awaitGates(CUTOVER);
    }
  }

  @Test
  void routerOfAnEarlierReleaseHoldsTheGateUntilItIsReplaced() throws Exception {
    try (SqlSession outdated =
        new SqlSession(shard.shard.getUrl(Site.A), "twoshape router", Duration.ofMinutes(1))) {
      outdated.execute("LISTEN twoshape");
      // The creation of schema twoshape runs the same script as its upgrade.
      shard.startMigration(MoveFixture.PLAN);
    }
    shard.advanceTo(Phase.READ_FLIP);
    shard.waitUntil(
        () -> shard.requestGates(CUTOVER).contains("PgBouncer outdated-router-127.0.0.1-"));
    try (PoolRouter _ = pooler.startRouter(shard.shard)) {
      shard.awaitGates(CUTOVER);
    }
  }

  private int countPoolers(Site site) {
    return shard.queryAsAdmin(site, "SELECT name FROM twoshape.poolers").size();
  }
}
