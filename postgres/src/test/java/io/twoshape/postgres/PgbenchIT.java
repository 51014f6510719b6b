package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.postgres.routing.PoolRouter;
import io.twoshape.postgres.sql.SqlSession;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** Unmodified pgbench, through PgBouncer. */
@Isolated("A seal ends a transaction that other tests' load has delayed")
final class PgbenchIT {
  private static final String PLAN =
      """
      name: widen-balance
      table: pgbench_accounts
      from: v1
      to: v2
      target_site: b
      operations:
        - transform:
            columns: [abalance]
            into: [{name: abalance, sql_type: bigint}]
            sql_up: {abalance: abalance}
            sql_down: {abalance: abalance}
      """;

  @Test
  void balancesAddUpAfterAColumnChangeCutoversAndRollbacks() throws Exception {
    TestServer server = TestServer.getShared(Site.A);
    try (DrivenShard shard = new DrivenShard()) {
      server.runProgram("pgbench", "-i", "-U", "owner", shard.shard.getUrl(Site.A).database());
      shard.createTables("ALTER TABLE pgbench_history REPLICA IDENTITY FULL");
      Path output = server.directory.resolve("pgbench.log");
      try (TestPooler pooler = new TestPooler(server);
          PoolRouter _ = pooler.startRouter(shard.shard);
          SqlSession app =
              SqlSession.createWithoutSettings(
                  pooler.createUrl("shard0", "owner"), Duration.ofMinutes(1))) {
        await()
            .atMost(Duration.ofMinutes(1))
            .ignoreExceptions()
            .until(() -> app.queryBoolean("SELECT true"));
        Process pgbench =
            server
                .buildCommand(
                    "pgbench",
                    "-n",
                    "-c8",
                    "-R300",
                    "-T600",
                    "-U",
                    "app",
                    "-p",
                    Integer.toString(pooler.getConsoleUrl().port()),
                    "shard0")
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        try {
          shard.startMigration(PLAN);
          for (int round = 0; round < 3; round++) {
            shard.advanceTo(Phase.SITE_CUTOVER);
            awaitTransactions(shard);
            shard.rollBackTo(Phase.READ_FLIP);
            awaitTransactions(shard);
          }
          assertThat(shard.verifyRows().mismatch()).isEmpty();
          // pgbench's own timer ends a run with this signal.
          new ProcessBuilder("kill", "-ALRM", Long.toString(pgbench.pid())).start().waitFor();
          assertThat(pgbench.waitFor(Duration.ofMinutes(1))).isTrue();
        } finally {
          pgbench.destroyForcibly();
        }
        assertThat(pgbench.exitValue()).as(Files.readString(output)).isZero();
      }
      assertThat(Files.readString(output))
          .contains("actually processed: " + countTransactions(shard) + "\n");
      assertThat(
              shard.queryAsAdmin(
                  Site.A,
                  """
              SELECT sum(abalance) FROM pgbench_accounts UNION SELECT sum(abalance) FROM pgbench_accounts_v2.pgbench_accounts
              UNION SELECT sum(bbalance) FROM pgbench_branches UNION SELECT sum(tbalance) FROM pgbench_tellers UNION SELECT sum(delta) FROM pgbench_history
              """))
          .hasSize(1);
    }
  }

  private static void awaitTransactions(DrivenShard shard) {
    long earlierCount = countTransactions(shard);
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> countTransactions(shard) > earlierCount + 100);
  }

  private static long countTransactions(DrivenShard shard) {
    try (SqlSession session = shard.connect(shard.getEpoch().primarySite(), "owner", "public")) {
      return session.queryLong("SELECT count(*) FROM pgbench_history");
    }
  }
}
