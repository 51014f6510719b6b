package io.twoshape.postgres;

import static org.awaitility.Awaitility.await;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.postgres.sql.SqlSession;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A standby that is ahead of its primary would keep that from being confirmed after a restart. */
final class StandbyRetirementIT {
  @AutoClose private final DrivenShard shard = new DrivenShard();
  private final MoveFixture move = new MoveFixture(shard);

  StandbyRetirementIT() throws Exception {}

  @Test
  void standbyIsRetiredOnlyAfterThePrimaryHasTheDetach() {
    shard.createTables(MoveFixture.NOTES);
    move.prepareCutover();
    shard.advanceTo(Phase.SITE_CUTOVER);
    SqlSession blocker = shard.connect(Site.B, "admin", "public");
    blocker.execute("BEGIN; SELECT FROM twoshape.control FOR UPDATE");

    shard.commitTransition(new Transition.Detach());

    await()
        .during(Duration.ofSeconds(2))
        .atMost(Duration.ofMinutes(1))
        .until(() -> !hasStandbyTheEpoch());
    blocker.execute("ROLLBACK");
    shard.waitUntil(this::hasStandbyTheEpoch);
  }

  private boolean hasStandbyTheEpoch() {
    return shard
        .queryAsAdmin(Site.A, "SELECT epoch FROM twoshape.control")
        .contains(Long.toString(shard.getEpoch().number()));
  }
}
