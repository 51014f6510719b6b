package io.twoshape.postgres;

import static io.twoshape.postgres.MoveFixture.CUTOVER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.twoshape.core.cluster.Site;
import io.twoshape.expectedfailure.ExpectedFailure;
import io.twoshape.postgres.replication.HeartbeatWriter;
import io.twoshape.postgres.sql.SqlSession;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * A seal restarts the source's apply worker. If the new one ends, its server starts no other for
 * wal_retrieve_retry_interval, which is 5 s by default.
 */
final class StreamRestartIT {
  private static final String WORKER_QUERY = "SELECT twoshape.find_apply_worker()";

  private final DrivenShard shard = new DrivenShard();
  @AutoClose private final MoveFixture move = new MoveFixture(shard);

  StreamRestartIT() throws Exception {
    shard.createTables(MoveFixture.NOTES);
    move.prepareCutover();
  }

  @Test
  void repeatedSealKeepsTheNewWorker() throws Exception {
    List<String> oldPids = shard.queryAsAdmin(Site.A, WORKER_QUERY);
    SqlSession holder = shard.connect(Site.A, "admin", "public");
    holder.execute("BEGIN; TABLE twoshape.fence");
    shard.commitTransition(CUTOVER);
    String laterAttempt =
        """
        SELECT worker.pid FROM pg_stat_activity AS worker, pg_stat_activity AS seal
        WHERE worker.pid = twoshape.find_apply_worker() AND worker.pid <> %s AND seal.datname = current_database()
          AND seal.query ^@ 'CALL twoshape.seal_database' AND seal.query_start > worker.backend_start
          AND EXISTS (SELECT FROM pg_stat_subscription WHERE pid = worker.pid AND received_lsn IS NOT NULL)
        """
            .formatted(oldPids.getFirst());
    shard.waitUntil(() -> !shard.queryAsAdmin(Site.A, laterAttempt).isEmpty());
    List<String> newPids = shard.queryAsAdmin(Site.A, WORKER_QUERY);
    holder.execute("COMMIT");
    shard.waitUntil(() -> shard.hasEpoch(Site.A) || shard.findSealRefusal().isPresent());

    // A worker that had been signalled could not apply a later heartbeat.
    HeartbeatWriter.awaitReplication(
        Site.B, shard.connect(Site.B, "twoshape", "public"), holder, Duration.ofSeconds(90));
    assertThat(shard.queryAsAdmin(Site.A, WORKER_QUERY)).isEqualTo(newPids);
  }

  @Test
  @ExpectedFailure("a new worker has failed")
  void newWorkerWaitsForAStalledSender() throws Exception {
    String slotName = shard.shard.formatSlotName(Site.B);
    List<String> senderPids =
        shard.queryAsAdmin(
            Site.B,
            "SELECT active_pid FROM pg_replication_slots WHERE slot_name = '" + slotName + "'");
    String error = "slot \"%s\" is active for PID %s".formatted(slotName, senderPids.getFirst());
    TestServer.sendSignal("-STOP", senderPids);
    try {
      shard.commitTransition(CUTOVER);
      await()
          .during(Duration.ofSeconds(60))
          .atMost(Duration.ofSeconds(90))
          .failFast("a new worker has failed", () -> readSourceLog().contains(error))
          .until(() -> true);
    } finally {
      TestServer.sendSignal("-CONT", senderPids);
    }
  }

  private String readSourceLog() throws Exception {
    return Files.readString(
        shard.getServer(Site.A).directory.resolve("log"), StandardCharsets.ISO_8859_1);
  }
}
