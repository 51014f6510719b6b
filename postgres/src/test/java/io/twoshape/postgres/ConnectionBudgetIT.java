package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.fail;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Shard;
import io.twoshape.postgres.term.ShardTerm;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ConnectionBudgetIT extends ShapeFixture {
  ConnectionBudgetIT() throws Exception {}

  @Test
  void planIsRefusedIfTheDriverWouldExhaustAConnectionLimit() {
    shard.createTables(WEIGHT_TABLE);
    executeAsAdmin(
        "ALTER DATABASE %s CONNECTION LIMIT 14".formatted(shard.shard.getUrl(Site.A).database()));
    assertThat(describePlanBlockers(GRAMS_PLAN)).isEmpty();
    assertThat(describePlanBlockers("target_site: b\n" + GRAMS_PLAN))
        .contains("at site a", "CONNECTION LIMIT of database", "is 14")
        .doesNotContain("at site b");
    for (int index = 0; index < 6; index++) {
      var _ = shard.connect(Site.A, "app", "public");
    }
    assertThat(describePlanBlockers(GRAMS_PLAN)).contains("CONNECTION LIMIT of database");
  }

  @Test
  void lastFreeConnectionEndsTheSessionsOfAnEarlierTerm() {
    shard.createTables(WEIGHT_TABLE);
    shard.startMigration(GRAMS_PLAN);
    MoveFixture move = new MoveFixture(shard);
    move.endTerm();
    // The fixture's three sessions, and 15 for the driver.
    executeAsAdmin("ALTER DATABASE %s CONNECTION LIMIT 18".formatted(move.getDatabase(Site.A)));
    List<SqlSession> sessions = new ArrayList<>();
    try {
      // A frozen leader has 14, and the last goes to a thread of its successor.
      for (int index = 0; index < 15; index++) {
        long term = shard.getTerm() + (index == 14 ? 1 : 0);
        SqlSession session =
            new ShardTerm(shard.shard, term, () -> fail("no orders"), () -> {})
                .createSession(Site.A, Duration.ZERO);
        sessions.add(session);
        shard.waitUntil(() -> catchThrowable(() -> session.execute("SELECT")) == null);
      }
      shard.startNextTerm();
      shard.advanceTo(Phase.READ_FLIP);
      assertThatThrownBy(() -> sessions.getFirst().execute("SELECT"))
          .isInstanceOf(DatabaseException.class);
      sessions.getLast().execute("SELECT");
    } finally {
      sessions.forEach(SqlSession::close);
    }
  }

  @Test
  void everyShardOfAServerIsCounted() {
    List<Shard> shards = Collections.nCopies(21, shard.shard);
    SqlSession session = shard.connect(Site.B, "twoshape", "pg_catalog");
    assertThat(ConnectionBudget.listFindings(session, shard.shard, Site.B, shards, true))
        .singleElement()
        .asString()
        .contains("max_connections is 300");
  }
}
