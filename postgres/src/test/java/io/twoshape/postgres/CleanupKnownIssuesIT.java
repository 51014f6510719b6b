package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.expectedfailure.ExpectedFailure;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The open bugs of cleanup, and of the time from contract until cleanup. */
final class CleanupKnownIssuesIT extends Format3Fixture {
  CleanupKnownIssuesIT() throws Exception {}

  @Test
  void dependentViewAtTheStandbyBlocksCleanup() {
    migrateTo(Phase.CONTRACT, WEIGHT_TABLE, GRAMS_PLAN + "target_site: b\n");
    shard.awaitEpoch(Site.A);
    new MoveFixture(shard).runDdl("CREATE VIEW report AS SELECT grams FROM t_v2.t", Site.A);
    String gateReasons =
        await()
            .atMost(Duration.ofSeconds(90))
            .until(
                () -> shard.requestGates(new Transition.Cleanup(null)),
                reasons -> reasons.isEmpty() || reasons.contains("report"));
    assertThat(gateReasons)
        .as("cleanup's closed gates while the standby has a dependent view")
        .isNotEmpty();
  }

  @Test
  @ExpectedFailure("cached plan must not change result type")
  void preparedWholeRowQuerySucceedsAfterCleanup() {
    migrateTo(Phase.CONTRACT, WEIGHT_TABLE, GRAMS_PLAN);
    newApp.execute("PREPARE read_row AS SELECT t FROM t");
    assertThat(newApp.queryTexts("EXECUTE read_row")).containsExactly("(1,,5000)");
    shard.cleanUp();
    assertThat(newApp.queryTexts("EXECUTE read_row")).containsExactly("(1,,5000)");
  }

  @Test
  @ExpectedFailure("the rows that the straggler's statement has kept")
  void oldNameOfATableThatRelease040ContractedDoesNotBindToTheOuterQuery() throws Exception {
    restoreDatabase("contract");
    shard.startNextTerm();
    shard.awaitEpoch(Site.A);
    oldApp.execute("CREATE TEMP TABLE limits AS SELECT 9 AS weight");
    var _ =
        catchThrowable(
            () -> oldApp.execute("DELETE FROM limits WHERE weight IN (SELECT weight FROM t)"));
    assertThat(oldApp.queryTexts("TABLE limits"))
        .as("the rows that the straggler's statement has kept")
        .containsExactly("9");
  }
}
