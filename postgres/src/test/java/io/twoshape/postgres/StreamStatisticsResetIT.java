package io.twoshape.postgres;

import static io.twoshape.postgres.MoveFixture.NOTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.sql.SqlSession;
import org.junit.jupiter.api.Test;

/** A verification relies on the server's counts of dropped origins and of conflicts. */
final class StreamStatisticsResetIT {
  private static final String UNVERIFIED_TABLES = "SELECT twoshape.list_unverified_tables()";

  @Test
  void backendCrashInvalidatesTheVerification() throws Exception {
    try (TestServer server = TestServer.create();
        DrivenShard shard = new DrivenShard(server, TestServer.getShared(Site.B))) {
      prepareIdleCutover(shard, Site.A);
      SqlSession session = shard.connect(Site.A, "admin", "public");
      long pid = session.queryLong("SELECT pg_backend_pid()");
      assertThat(ProcessHandle.of(pid).orElseThrow().destroyForcibly()).isTrue();
      // The postmaster begins its recovery when it reaps the process.
      shard.waitUntil(() -> ProcessHandle.of(pid).isEmpty());
      shard.waitUntil(() -> catchThrowable(() -> session.execute("SELECT")) == null);
      assertThat(session.queryTexts(UNVERIFIED_TABLES)).containsExactly("public.notes");
    }
  }

  @Test
  void resetOfTheConflictCountsInvalidatesTheVerification() throws Exception {
    try (DrivenShard shard = new DrivenShard()) {
      prepareIdleCutover(shard, Site.B);
      var _ =
          shard.queryAsAdmin(
              Site.B,
              "SELECT pg_stat_reset_subscription_stats(min(srsubid)) FROM pg_subscription_rel");
      assertThat(shard.queryAsAdmin(Site.B, UNVERIFIED_TABLES)).containsExactly("public.notes");
    }
  }

  @Test
  void copyErrorsAreCountedUnderTheColumnNameOfEachVersion() throws Exception {
    try (DrivenShard shard = new DrivenShard()) {
      shard.createTables(NOTES);
      shard.startMigration(MoveFixture.PLAN);
      assertThat(
              shard.queryAsAdmin(
                  Site.A,
                  """
                  SELECT twoshape.get_copy_error_count(stats::jsonb) FROM (VALUES
                    ('{"sync_error_count": 3}'), ('{"sync_seq_error_count": 1, "sync_table_error_count": 4}')) AS t (stats)
                  """))
          .containsExactly("3", "4");
    }
  }

  private static void prepareIdleCutover(DrivenShard shard, Site site) {
    shard.createTables(NOTES);
    MoveFixture move = new MoveFixture(shard);
    move.prepareCutover();
    move.endTerm();
    assertThat(shard.queryAsAdmin(site, UNVERIFIED_TABLES)).isEmpty();
  }
}
