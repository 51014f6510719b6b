package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

final class MovedClusterIT {
  private static final String TABLE =
      "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)";

  @Test
  void movedClusterOwnsBothDatabasesAndItsOldNodesCannotTakeThemBack() throws Exception {
    try (DrivenShard shard = new DrivenShard()) {
      shard.createTables(TABLE);
      shard.startMigration("{name: move, table: t, from: v1, target_site: b}");
      shard.advanceTo(Phase.READ_FLIP);
      String movedId = shard.shard.clusterId() + "-m0a1b2c";

      shard.startNextTerm(movedId);
      shard.advanceTo(Phase.SITE_CUTOVER);
      long movedTerm = shard.getTerm();
      shard.startNextTerm();
      shard.waitUntil(() -> shard.listProblems().toString().contains(movedId));

      for (Site site : Site.values()) {
        assertThat(shard.queryAsAdmin(site, "SELECT term FROM twoshape.control"))
            .containsExactly(Long.toString(movedTerm));
      }
    }
  }

  @Test
  void clusterThatAnEarlierReleaseMovedGetsTheStatementThatAdoptsItsDatabase() throws Exception {
    try (DrivenShard shard = new DrivenShard()) {
      shard.createTables(TABLE);
      shard.startMigration(
          "{name: add, table: t, from: v1, to: v2, operations: [{add_column: {column: b, type: text}}]}");

      shard.startNextTerm(shard.shard.clusterId() + "-0a1b2c");
      shard.waitUntil(() -> findRemedy(shard).isPresent());
      shard.connect(Site.A, "twoshape", "public").execute(findRemedy(shard).orElseThrow());

      shard.advanceTo(Phase.READ_FLIP);
      assertThat(shard.getStatus(Site.A).epoch()).isEqualTo(shard.getEpoch().number());
    }
  }

  private static Optional<String> findRemedy(DrivenShard shard) {
    return Pattern.compile("UPDATE [^']+'[^']+'")
        .matcher(shard.listProblems().toString())
        .results()
        .map(MatchResult::group)
        .findFirst();
  }
}
