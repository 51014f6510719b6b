package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.ShardStatus;
import io.twoshape.expectedfailure.ExpectedFailure;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The orchestrator refuses a detach while the driver reports that the primary has diverged. */
final class RestoredPrimaryIT {
  @Test
  @ExpectedFailure("a diverged primary, which blocks a detach")
  void primaryThatLacksCommitsOfItsStandbyIsReportedAsDiverged() throws Exception {
    try (TestServer server = TestServer.create();
        DrivenShard shard = new DrivenShard(server, TestServer.getShared(Site.B))) {
      MoveFixture move = new MoveFixture(shard);
      shard.createTables(MoveFixture.NOTES);
      move.prepareCutover();
      try (TestReplica backup = new TestReplica(server)) {
        move.runSql(Site.A, "app", "INSERT INTO notes VALUES (1)");
        shard.waitUntil(() -> !shard.queryAsAdmin(Site.B, "TABLE notes").isEmpty());
        move.endTerm();
        server.crash();
        backup.startWithoutPromotion(server.port);
        shard.startNextTerm();
        shard.awaitEpoch(Site.A);
        assertThat(shard.queryAsAdmin(Site.A, "TABLE notes")).isEmpty();
        await("a diverged primary, which blocks a detach")
            .atMost(Duration.ofSeconds(3))
            .until(
                () -> shard.getStatus(Site.A).replication().state(),
                ShardStatus.Replication.State.DIVERGED::equals);
      } finally {
        server.start();
      }
    }
  }
}
