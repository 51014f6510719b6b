package io.twoshape.postgres;

import static io.twoshape.postgres.MoveFixture.CUTOVER;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.postgres.replication.HeartbeatWriter;
import io.twoshape.postgres.sql.PostgresPrograms;
import io.twoshape.postgres.sql.SqlSession;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * The proof from both sites' WAL that the stream has missed no commit. MoveSealIT has more gaps.
 */
final class StreamAuditIT {
  private static final String UNVERIFIED_TABLES = "SELECT twoshape.list_unverified_tables()";
  private static final String HAS_PENDING_AUDIT = "SELECT twoshape.has_pending_audit()";

  @AutoClose private final TestServer serverA = TestServer.create();
  @AutoClose private final TestServer serverB = TestServer.create();
  private final DrivenShard shard = new DrivenShard(serverA, serverB);
  private final MoveFixture move = new MoveFixture(shard);
  private final String slotName = shard.shard.formatSlotName(Site.A);

  StreamAuditIT() throws Exception {
    shard.createTables(MoveFixture.NOTES);
    move.prepareCutover();
  }

  @AfterEach
  void closeShard() {
    shard.close();
  }

  @Test
  void cleanRestartOfEitherServerNeedsNoComparisonButACrashDoes() throws InterruptedException {
    shard.advanceTo(Phase.SITE_CUTOVER);
    // No comparison can run from here on.
    shard.setPaused(true);
    for (Site site : Site.values()) {
      move.runSql(Site.B, "app", "INSERT INTO notes SELECT count(*) FROM notes");
      shard.getServer(site).runProgram("pg_ctl", "stop", "-D", "data", "-m", "fast");
      shard.getServer(site).start();
      shard.startNextTerm();
      shard.awaitGates(new Transition.Rollback(true, false));
    }
    shard.rollBackTo(Phase.READ_FLIP);
    assertThat(shard.queryAsAdmin(Site.A, "SELECT id FROM notes")).containsExactly("0", "1");
    serverB.crash();
    serverB.start();
    assertThat(shard.queryAsAdmin(Site.B, UNVERIFIED_TABLES)).containsExactly("public.notes");
  }

  @Test
  void handoverNeedsNoAudit() throws InterruptedException {
    shard.applyTransition(CUTOVER);
    shard.awaitEpoch(Site.B);
    move.endTerm();
    shard.commitTransition(new Transition.HandOver());
    move.runSql(
        Site.B,
        "twoshape",
        "SELECT twoshape.install_epoch(%s, %s, %2$s, '', '')"
            .formatted(shard.getTerm(), shard.getEpoch().number()));
    move.runSql(Site.B, "app", "INSERT INTO notes VALUES (1)");
    awaitReplication(Site.B);
    assertThat(shard.queryAsAdmin(Site.A, HAS_PENDING_AUDIT)).containsExactly("f");
  }

  @Test
  void newTermAltersNoRunningSubscription() throws InterruptedException {
    String version = "SELECT xmin FROM pg_subscription";
    awaitReplication(Site.A);
    List<String> oldVersion = shard.queryAsAdmin(Site.B, version);
    shard.startNextTerm();
    shard.awaitGates(CUTOVER);
    assertThat(shard.queryAsAdmin(Site.B, version)).isEqualTo(oldVersion);
  }

  @Test
  void reconnectOfTheReverseStreamBeforeAHandoverInvalidatesNothing() throws InterruptedException {
    List<String> expectedCounts = move.listInvalidationCounts();
    shard.applyTransition(CUTOVER);
    shard.awaitEpoch(Site.B);
    awaitReplication(Site.B);
    assertThat(shard.queryAsAdmin(Site.A, HAS_PENDING_AUDIT)).containsExactly("t");
    move.runSql(
        Site.B,
        "twoshape",
        "SELECT twoshape.drop_slot(slot_name) FROM pg_replication_slots WHERE slot_name ~ '_audit$'");
    try (SqlSession locker = shard.connect(Site.A, "admin", "public")) {
      locker.execute("BEGIN; SELECT FROM twoshape.heartbeats WHERE site = 'b' FOR UPDATE");
      shard.applyTransition(new Transition.HandOver());
      shard.startNextTerm();
      // The new term's first steps run while the handover's heartbeat is held back.
      Thread.sleep(1500);
    }
    awaitReplication(Site.B);
    assertThat(move.listInvalidationCounts()).isEqualTo(expectedCounts);
  }

  @Test
  void reconnectWithoutTheAuditSlotInvalidatesTheVerification() throws InterruptedException {
    move.endTerm();
    move.runSql(Site.A, "twoshape", "SELECT twoshape.drop_slot('" + slotName + "_audit')");
    reconnectStream();
    finishAudits();
    assertThat(shard.queryAsAdmin(Site.B, UNVERIFIED_TABLES)).containsExactly("public.notes");

    shard.setPaused(false);
    shard.awaitGates(CUTOVER);
    List<String> expectedCounts = move.listInvalidationCounts();
    move.endTerm();
    reconnectStream();
    finishAudits();
    assertThat(move.listInvalidationCounts())
        .as("the invalidations with the new slot")
        .isEqualTo(expectedCounts);
  }

  @Test
  void commitThatARunningWorkerSkipsInvalidatesTheVerification() throws InterruptedException {
    move.endTerm();
    awaitReplication(Site.A);
    String workerQuery = "SELECT twoshape.find_apply_worker()";
    List<String> expectedWorker = shard.queryAsAdmin(Site.B, workerQuery);
    String senderPid = readSlot("active_pid", slotName);
    signalProcess("-STOP", senderPid);
    try {
      move.runSql(Site.A, "app", "INSERT INTO notes VALUES (1)");
      String commitLsn =
          shard
              .queryAsAdmin(
                  Site.A,
                  """
                  SELECT '0/0'::pg_lsn + ('x' || encode(substr(data, 3, 8), 'hex'))::bit(64)::bigint
                  FROM pg_logical_slot_peek_binary_changes(
                    '%s_audit', NULL, NULL, 'proto_version', '1', 'publication_names', 'twoshape', 'origin', 'none')
                  WHERE get_byte(data, 0) = ascii('C') ORDER BY lsn
                  """
                      .formatted(slotName))
              .getLast();
      move.runSql(Site.B, "admin", "ALTER SUBSCRIPTION twoshape SKIP (lsn = '" + commitLsn + "')");
      // An idle worker reads its subscription again within a second.
      Thread.sleep(1500);
    } finally {
      signalProcess("-CONT", senderPid);
    }
    awaitReplication(Site.A);
    assertThat(shard.queryAsAdmin(Site.B, workerQuery)).isEqualTo(expectedWorker);
    assertThat(shard.queryAsAdmin(Site.B, "TABLE notes")).isEmpty();
    assertThat(shard.queryAsAdmin(Site.B, HAS_PENDING_AUDIT)).containsExactly("t");
    finishAudits();
    assertThat(shard.queryAsAdmin(Site.B, UNVERIFIED_TABLES)).containsExactly("public.notes");
  }

  @Test
  void writesToATableThatIsBeingCopiedInvalidateNoOtherTable() {
    String countQuery =
        "SELECT invalidation_count FROM twoshape.verified_tables WHERE table_id = 'notes'::regclass";
    List<String> expectedCount = shard.queryAsAdmin(Site.B, countQuery);
    shard.setRateLimit(0.001);
    move.runDdl("CREATE TABLE events (id int PRIMARY KEY); INSERT INTO events VALUES (1)", Site.A);
    move.runDdl("CREATE TABLE events (id int PRIMARY KEY)", Site.B);
    String stateQuery = "SELECT 1 FROM pg_subscription_rel WHERE srrelid = 'events'::regclass";
    shard.waitUntil(() -> !shard.queryAsAdmin(Site.B, stateQuery).isEmpty());
    move.runDdl("INSERT INTO events VALUES (2)", Site.A);
    move.runSql(Site.A, "app", "INSERT INTO notes VALUES (1)");
    shard.setRateLimit(0);
    move.switchSite(MoveFixture.CUTOVER);
    assertThat(shard.queryAsAdmin(Site.B, "TABLE events")).containsExactly("1", "2");
    assertThat(shard.queryAsAdmin(Site.B, countQuery)).isEqualTo(expectedCount);
  }

  @Test
  void auditSlotsReleaseTheirWal() {
    move.runSql(Site.A, "app", "INSERT INTO notes VALUES (1)");
    Map<Site, String> lsns =
        Maps.toMap(
            List.of(Site.values()),
            site -> shard.queryAsAdmin(site, "SELECT pg_current_wal_lsn()").getFirst());
    for (Site site : Site.values()) {
      String query =
          "SELECT confirmed_flush_lsn > '%s' FROM pg_replication_slots WHERE slot_name ~ '_audit$'"
              .formatted(lsns.get(site));
      shard.waitUntil(() -> shard.queryAsAdmin(site, query).equals(List.of("t")));
    }
  }

  private String readSlot(String column, String name) {
    return shard
        .queryAsAdmin(
            Site.A,
            "SELECT %s FROM pg_replication_slots WHERE slot_name = '%s'".formatted(column, name))
        .getFirst();
  }

  private void reconnectStream() throws InterruptedException {
    awaitReplication(Site.A);
    move.runSql(
        Site.A,
        "admin",
        "SELECT pg_terminate_backend(" + readSlot("active_pid", slotName) + ", 60000)");
    move.runSql(Site.A, "app", "INSERT INTO notes SELECT count(*) FROM notes");
    awaitReplication(Site.A);
    assertThat(shard.queryAsAdmin(Site.B, HAS_PENDING_AUDIT)).containsExactly("t");
  }

  /** Starts a term that runs no comparison. */
  private void finishAudits() {
    shard.setPaused(true);
    shard.startNextTerm();
    shard.waitUntil(() -> shard.queryAsAdmin(Site.B, HAS_PENDING_AUDIT).contains("f"));
  }

  private void awaitReplication(Site sender) throws InterruptedException {
    try (SqlSession primary = shard.connect(sender, "twoshape", "public");
        SqlSession standby = shard.connect(sender.getOther(), "twoshape", "public")) {
      HeartbeatWriter.awaitReplication(sender, primary, standby, Duration.ofMinutes(1));
    }
  }

  private static void signalProcess(String signal, String pid) throws InterruptedException {
    var _ =
        PostgresPrograms.runProgram(new ProcessBuilder("kill", signal, pid), Duration.ofMinutes(1));
  }
}
