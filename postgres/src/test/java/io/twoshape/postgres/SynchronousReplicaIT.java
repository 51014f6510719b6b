package io.twoshape.postgres;

import static io.twoshape.postgres.MoveFixture.NOTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A stream whose standby has a synchronous replica. */
final class SynchronousReplicaIT {
  /** A heartbeat's lag changes by the opposite of its shift, whatever the machine's speed. */
  private static final String LATER = "-1 hour";

  @AutoClose private final TestServer serverB = TestServer.create();
  private final DrivenShard shard = new DrivenShard(TestServer.getShared(Site.A), serverB);
  private final MoveFixture move = new MoveFixture(shard);
  private int noteCount;
  private boolean isReplicaRunning;

  SynchronousReplicaIT() throws Exception {}

  @BeforeEach
  void startStream() throws Exception {
    serverB.runProgram(
        "pg_basebackup", "-D", "replica", "-U", "admin", "-NRC", "-S", "replica", "-c", "fast");
    String options = "-F -p " + TestServer.findFreePort();
    serverB.runProgram("pg_ctl", "start", "-D", "replica", "-l", "replica.log", "-o", options);
    isReplicaRunning = true;
    selectSynchronousReplica("walreceiver");
    shard.createTables(NOTES);
    shard.startMigration(
        MoveFixture.PLAN.replace("{name", "{waive: [{check: unsynchronized-slots}], name"));
    shard.advanceTo(Phase.READ_FLIP);
    shard.waitUntil(
        () ->
            shard
                .queryAsAdmin(Site.B, "SELECT subsynccommit FROM pg_subscription")
                .equals(List.of("on")));
    move.endTerm();
    recordCommitModes();
  }

  @AfterEach
  void closeShard() throws Exception {
    try (shard) {
      selectSynchronousReplica("");
    } finally {
      stopReplica();
    }
  }

  @Test
  void slotStaysBehindTheReplicaWhileTheWorkerCatchesUp() throws Exception {
    assertThat(sendHeartbeats(LATER, LATER, LATER)).containsExactly("on", "on", "on");
    stopReplica();
    move.runSql(Site.A, "app", "INSERT INTO notes VALUES (0)");
    String slotQuery =
        "SELECT 1 FROM pg_replication_slots WHERE slot_name = '%s' AND confirmed_flush_lsn >= '%s'"
            .formatted(
                shard.shard.formatSlotName(Site.A),
                shard.queryAsAdmin(Site.A, "SELECT pg_current_wal_flush_lsn()").getFirst());
    String waitQuery =
        "SELECT 1 FROM pg_stat_activity WHERE pid = twoshape.find_apply_worker() AND wait_event = 'SyncRep'";
    shard.waitUntil(
        () ->
            !shard.queryAsAdmin(Site.A, slotQuery).isEmpty()
                || !shard.queryAsAdmin(Site.B, waitQuery).isEmpty());
    assertThat(shard.queryAsAdmin(Site.A, slotQuery))
        .as("the slot has passed a commit that the replica lacks")
        .isEmpty();
  }

  private void stopReplica() throws InterruptedException {
    if (isReplicaRunning) {
      isReplicaRunning = false;
      serverB.runProgram("pg_ctl", "stop", "-D", "replica", "-m", "immediate");
    }
  }

  private void selectSynchronousReplica(String name) throws Exception {
    serverB.appendSettings("synchronous_standby_names = '" + name + "'");
    move.runSql(Site.B, "admin", "SELECT pg_reload_conf()");
  }

  /** This trigger fires last, so it reads the setting with which its transaction commits. */
  private void recordCommitModes() {
    move.runSql(
        Site.B,
        "admin",
        """
        CREATE TABLE commit_modes (table_name text, id text, mode text);
        CREATE FUNCTION record_mode() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN
          INSERT INTO public.commit_modes VALUES (TG_TABLE_NAME, to_jsonb(NEW) ->> 'id', current_setting('synchronous_commit'));
          RETURN NULL;
        END $$;
        CREATE TRIGGER zz AFTER INSERT ON notes FOR EACH ROW EXECUTE FUNCTION record_mode();
        ALTER TABLE notes ENABLE REPLICA TRIGGER zz
        """);
    move.runSql(
        Site.A, "admin", "ALTER TABLE twoshape.heartbeats DISABLE TRIGGER carry_primary_state");
  }

  private static String formatHeartbeat(String timeShift) {
    return "UPDATE twoshape.heartbeats SET number = number + 1, write_time = coalesce(write_time, now()) + '%s' WHERE site = 'a'"
        .formatted(timeShift);
  }

  /** Returns the mode in which the standby commits a row after each heartbeat. */
  private List<String> sendHeartbeats(String... timeShifts) {
    int firstId = noteCount + 1;
    for (String shift : timeShifts) {
      move.runSql(Site.A, "admin", formatHeartbeat(shift));
      move.runSql(Site.A, "app", "INSERT INTO notes VALUES (" + ++noteCount + ")");
    }
    String query =
        "SELECT mode FROM commit_modes WHERE id::int >= " + firstId + " ORDER BY id::int";
    shard.waitUntil(() -> shard.queryAsAdmin(Site.B, query).size() == timeShifts.length);
    return shard.queryAsAdmin(Site.B, query);
  }
}
