package io.twoshape.postgres;

import static io.twoshape.postgres.MoveFixture.CUTOVER;
import static io.twoshape.postgres.MoveFixture.NOTES;
import static io.twoshape.postgres.MoveFixture.ROLLBACK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.expectedfailure.ExpectedFailure;
import io.twoshape.postgres.replication.SlotMover;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;

/** Users' publications and logical slots continue at the other site. */
final class ConsumersIT {
  private static final String STRICT_PLAN = "name: move\ntable: notes\nfrom: v1\ntarget_site: b\n";
  private static final String PLAN = STRICT_PLAN + "waive: [{check: unseen-consumer}]\n";
  private static final String IDS = "SELECT id FROM public.notes ORDER BY id";

  private final DrivenShard shard = new DrivenShard();
  @AutoClose private final MoveFixture move = new MoveFixture(shard);

  ConsumersIT() throws Exception {}

  @BeforeEach
  void createConsumerRole() {
    for (Site site : Site.values()) {
      move.runSql(
          site,
          "admin",
          "CREATE ROLE feeder LOGIN REPLICATION PASSWORD " + Sql.quoteText(TestServer.PASSWORD));
    }
  }

  /** Roles and the names of slots belong to the shared servers. */
  @AfterEach
  void dropSlotsAndRole() {
    move.endTerm();
    for (Site site : Site.values()) {
      shard.waitUntil(
          () ->
              shard
                  .queryAsAdmin(
                      site,
                      """
                      SELECT CASE WHEN active THEN pg_terminate_backend(active_pid)::text ELSE pg_drop_replication_slot(slot_name)::text END
                      FROM pg_replication_slots WHERE slot_name ~ '^(feed|twoshape_mirror_|twoshape_saved_)'
                      """)
                  .isEmpty());
      move.runSql(site, "admin", "DROP OWNED BY feeder; DROP ROLE feeder");
    }
  }

  /**
   * A repeated insert would stop the subscription. A seal ends the session of role feeder, whereas
   * the superuser's goes on reading at the standby.
   */
  @ParameterizedTest
  @ValueSource(strings = {"feeder", "admin"})
  void subscriptionGetsEachChangeOnce(String role) throws Exception {
    shard.createTables(
        NOTES + "GRANT SELECT ON notes TO feeder; CREATE PUBLICATION feed FOR TABLE notes");
    try (TestServer server = TestServer.create();
        SqlSession subscriber = server.connect("postgres", "admin")) {
      subscriber.execute("CREATE TABLE public.notes (id int PRIMARY KEY, note text)");
      subscriber.execute("ALTER SYSTEM SET wal_receiver_status_interval = 1");
      subscriber.execute("SELECT pg_reload_conf()");
      subscriber.execute(
          "CREATE SUBSCRIPTION feed CONNECTION %s PUBLICATION feed WITH (origin = none, copy_data = false, failover = true)"
              .formatted(formatConnection(Site.A, role)));
      shard.waitUntil(() -> describeBlockers(PLAN).contains("origin-filter"));
      subscriber.execute("ALTER SUBSCRIPTION feed SET (origin = any)");
      shard.waitUntil(() -> describeBlockers(STRICT_PLAN).isEmpty());

      try (RecordedWriters writers = new RecordedWriters(listUrls())) {
        shard.startMigration(STRICT_PLAN);
        shard.advanceTo(Phase.READ_FLIP);
        assertOriginFilterIsRemembered(subscriber);
        for (Transition transition : List.of(CUTOVER, ROLLBACK)) {
          switchSite(transition, writers);
          assertThat(
                  shard.queryAsAdmin(
                      shard.getEpoch().primarySite(),
                      "SELECT filters_origin FROM twoshape.slot_mirrors"))
              .containsExactly("f");
          moveSubscription(subscriber, role);
          writers.awaitWrites();
        }

        // A slot that has not moved needs nothing after a rollback.
        switchSite(CUTOVER, writers);
        switchSite(ROLLBACK, writers);
        awaitSubscriber(subscriber);

        // The consumer is down during a cutover. It then lags during a rollback and a cutover.
        disableSubscription(subscriber);
        writers.awaitWrites();
        switchSite(CUTOVER, writers);
        moveSubscription(subscriber, role);
        disableSubscription(subscriber);
        switchSite(ROLLBACK, writers);
        moveSubscription(subscriber, role);
        awaitSubscriber(subscriber);
        switchSite(CUTOVER, writers);
        moveSubscription(subscriber, role);
        shard.advanceTo(Phase.CONTRACT);
        shard.applyTransition(new Transition.Detach());
        writers.awaitWrites();
      }
      awaitSubscriber(subscriber);
      assertThat(subscriber.queryTexts(IDS)).isEqualTo(shard.queryAsAdmin(Site.B, IDS));
      assertThat(
              shard.queryAsAdmin(
                  Site.B,
                  "SELECT slot_name || ' ' || failover FROM pg_replication_slots WHERE database = current_database()"))
          .containsExactly("feed true");
    }
  }

  /** Its WAL sender keeps the last position, but has released the slot. */
  @Test
  void consumerThatHasEndedItsStreamIsNoPhysicalReplica() throws Exception {
    shard.createTables(NOTES);
    shard.startMigration(PLAN);
    createSlot("feed");
    String url =
        "jdbc:postgresql://%s?replication=database&assumeMinServerVersion=15&preferQueryMode=simple"
            .formatted(shard.shard.getUrl(Site.A));
    try (Connection connection = DriverManager.getConnection(url, "feeder", TestServer.PASSWORD)) {
      try (PGReplicationStream stream =
          connection
              .unwrap(PGConnection.class)
              .getReplicationAPI()
              .replicationStream()
              .logical()
              .withSlotName("feed")
              .start()) {
        stream.setAppliedLSN(LogSequenceNumber.valueOf(1));
        stream.forceUpdateStatus();
      }
      assertThat(shard.queryAsAdmin(Site.A, "SELECT name FROM twoshape.list_physical_replicas()"))
          .isEmpty();
    }
  }

  @Test
  void laggingConsumerGetsNoCopiedRowAndItsSlotOutlastsTheMove() throws Exception {
    shard.createTables(NOTES + "INSERT INTO notes VALUES (1)");
    createSlot("feed");
    insertNote(2);
    shard.startMigration(PLAN);
    shard.advanceTo(Phase.READ_FLIP);
    move.awaitBlocker("consumer-lag");
    assertThat(readInsertedIds(Site.A)).containsExactly("2");
    shard.awaitGates(CUTOVER);

    // The mirror follows its consumer, and so retains little WAL.
    String position = shard.queryAsAdmin(Site.B, "SELECT pg_current_wal_lsn()").getFirst();
    shard.waitUntil(
        () ->
            readInsertedIds(Site.A).isEmpty()
                && listMirrors(Site.B, "confirmed_flush_lsn > '" + position + "'").size() == 1);

    // The standby's WAL has only a copy of a new table's rows.
    move.runDdl("CREATE TABLE tags (id int PRIMARY KEY)", Site.values());
    move.awaitBlocker("consumer-lag");
    shard.waitUntil(
        () -> readInsertedIds(Site.A).isEmpty() && shard.requestGates(CUTOVER).isEmpty());

    insertNote(3);
    assertThat(readInsertedIds(Site.A)).containsExactly("3");
    insertNote(4);
    move.switchSite(CUTOVER);
    insertNote(5);
    move.awaitProblem("migrate move-slot feed --shard 0");
    assertThatThrownBy(() -> readInsertedIds(Site.B)).hasMessageContaining("does not exist");
    assertThatThrownBy(() -> moveSlot(Optional.of("FFFF/0"))).hasMessageContaining("beyond");

    shard.advanceTo(Phase.CONTRACT);
    shard.applyTransition(new Transition.Detach());
    insertNote(6);
    move.runSql(
        Site.B, "twoshape", "SELECT pg_create_logical_replication_slot('feed', 'pgoutput')");
    assertThatThrownBy(() -> moveSlot(Optional.empty())).hasMessageContaining("another slot");
    move.runSql(Site.B, "twoshape", "SELECT pg_drop_replication_slot('feed')");
    var _ = moveSlot(Optional.empty());
    assertThat(readInsertedIds(Site.B)).containsExactly("4", "5", "6");
    assertThatThrownBy(() -> moveSlot(Optional.empty())).hasMessageContaining("already");
    shard.waitUntil(() -> shard.listProblems().isEmpty());
    Stream.of(Site.values()).forEach(site -> assertThat(listMirrors(site, "true")).isEmpty());
  }

  @Test
  void slotsFollowDuringTheMoveAndSurviveANewCopy() throws Exception {
    shard.createTables(NOTES);
    shard.startMigration(PLAN);
    shard.advanceTo(Phase.READ_FLIP);
    shard.awaitGates(CUTOVER);

    // No gate has seen these slots.
    move.endTerm();
    createSlot("feed");
    createSlot("feed_unused");
    shard.commitTransition(CUTOVER);
    shard.startNextTerm();
    move.assertSealDoesNotDrain();

    shard.waitUntil(() -> listMirrors(Site.B, "true").size() == 2);
    move.runSql(Site.A, "twoshape", "SELECT pg_drop_replication_slot('feed_unused')");
    shard.waitUntil(() -> listMirrors(Site.B, "true").size() == 1);
    awaitConsumer(CUTOVER);
    insertNote(1);
    move.switchSite(CUTOVER);
    insertNote(2);

    move.recopyStandby(false);
    assertThat(shard.verifyRows().mismatch()).isEmpty();
    shard.waitUntil(() -> shard.requestGates(ROLLBACK).contains("slot-not-moved"));
    var _ = moveSlot(Optional.empty());
    assertThat(readInsertedIds(Site.B)).containsExactly("1", "2");

    awaitConsumer(ROLLBACK);
    insertNote(3);
    move.switchSite(ROLLBACK);
    shard.rollBackTo(Phase.BASELINE);
    var _ = moveSlot(Optional.empty());
    assertThat(readInsertedIds(Site.A)).containsExactly("3");
  }

  @Test
  void consumerGetsATruncationOfARootAndANewlyPublishedTable() throws Exception {
    shard.createTables(
        NOTES
            + """
            CREATE TABLE parts (id int PRIMARY KEY) PARTITION BY LIST (id);
            CREATE TABLE parts_1 PARTITION OF parts DEFAULT; CREATE TABLE links (id int PRIMARY KEY REFERENCES parts);
            CREATE PUBLICATION feed FOR TABLE parts WITH (publish_via_partition_root)
            """);
    move.runSql(Site.A, "feeder", "SELECT pg_create_logical_replication_slot('feed', 'pgoutput')");
    shard.startMigration(PLAN);
    shard.advanceTo(Phase.READ_FLIP);
    shard.waitUntil(
        () -> readChangeKinds(Site.A).isEmpty() && shard.requestGates(CUTOVER).isEmpty());

    move.runDdl(
        "INSERT INTO parts VALUES (1); TRUNCATE parts, links; INSERT INTO parts VALUES (2)",
        Site.A);
    move.switchSite(CUTOVER);
    move.runDdl("ALTER PUBLICATION feed ADD TABLE notes; INSERT INTO notes VALUES (1)", Site.B);

    shard.waitUntil(() -> shard.requestGates(ROLLBACK).contains("slot-not-moved"));
    var _ = moveSlot(Optional.empty());
    assertThat(readChangeKinds(Site.B)).containsExactly("I", "T", "I", "I");
  }

  @Test
  void cutoverWaitsForAConsumerIfTheStandbysWalHasOtherChanges() throws Exception {
    shard.createTables(
        NOTES
            + """
            CREATE TABLE parts (id int PRIMARY KEY, weight int) PARTITION BY LIST (id);
            CREATE TABLE parts_1 PARTITION OF parts FOR VALUES IN (1); CREATE TABLE parts_2 (LIKE parts INCLUDING ALL);
            INSERT INTO parts VALUES (1, 1); CREATE PUBLICATION feed FOR TABLE parts WITH (publish_via_partition_root)
            """);
    move.runSql(Site.A, "feeder", "SELECT pg_create_logical_replication_slot('feed', 'pgoutput')");
    shard.startMigration(PLAN);
    shard.advanceTo(Phase.READ_FLIP);
    Runnable awaitGates =
        () ->
            shard.waitUntil(
                () -> readChangeKinds(Site.A).isEmpty() && shard.requestGates(CUTOVER).isEmpty());
    awaitGates.run();

    // The standby applies this insert before it attaches the table.
    move.runDdl(
        "ALTER TABLE parts ATTACH PARTITION parts_2 FOR VALUES IN (2); INSERT INTO parts VALUES (2)",
        Site.A);
    move.awaitBlocker("consumer-lag");
    assertThat(readChangeKinds(Site.A)).containsExactly("I");
    awaitGates.run();

    // The standby writes the table's rows again.
    for (String change :
        List.of("ALTER weight TYPE bigint", "ADD created timestamptz DEFAULT now()")) {
      move.runDdlFile("ALTER TABLE parts " + change);
      move.awaitBlocker("consumer-lag");
      awaitGates.run();
    }

    // It writes no row for a constant, so the consumer may lag.
    move.runDdlFile("ALTER TABLE parts ADD count int DEFAULT 0; DELETE FROM parts WHERE id = 1");
    move.switchSite(CUTOVER);
    String rewrite = "ALTER TABLE parts ALTER count TYPE bigint";
    assertThatThrownBy(() -> move.runDdlFile(rewrite)).hasMessageContaining("move-slot feed");
    var _ = moveSlot(Optional.empty());
    move.runDdlFile(rewrite);
    assertThat(readChangeKinds(Site.B)).containsExactly("D");
  }

  @Test
  @ExpectedFailure("the changes that the consumer gets")
  void consumerGetsATruncationOfARootThatATriggerRefills() throws Exception {
    shard.createTables(
        NOTES
            + """
        CREATE TABLE parts (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE parts_1 PARTITION OF parts DEFAULT;
        CREATE FUNCTION refill() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO parts VALUES (0); RETURN NULL; END';
        CREATE TRIGGER refill AFTER TRUNCATE ON parts EXECUTE FUNCTION refill();
        CREATE PUBLICATION feed FOR TABLE parts WITH (publish_via_partition_root)
        """);
    move.runSql(Site.A, "feeder", "SELECT pg_create_logical_replication_slot('feed', 'pgoutput')");
    shard.startMigration(PLAN);
    shard.advanceTo(Phase.READ_FLIP);
    shard.waitUntil(
        () -> readChangeKinds(Site.A).isEmpty() && shard.requestGates(CUTOVER).isEmpty());

    move.runDdl("TRUNCATE parts", Site.A);
    move.switchSite(CUTOVER);

    var _ = moveSlot(Optional.empty());
    assertThat(readChangeKinds(Site.B)).as("the changes that the consumer gets").contains("T");
  }

  @Test
  void superuserAtTheFormerPrimaryGetsTheRowsOfANewTable() throws Exception {
    shard.createTables(NOTES);
    createSlot("feed");
    shard.startMigration(PLAN);
    shard.advanceTo(Phase.READ_FLIP);
    awaitConsumer(CUTOVER);
    move.switchSite(CUTOVER);
    move.runDdl("CREATE TABLE tags (id int PRIMARY KEY); INSERT INTO tags VALUES (1)", Site.B);
    insertNote(1);
    String inserts =
        "SELECT split_part(data, ':', 1) FROM pg_logical_slot_get_changes('feed', NULL, NULL) WHERE data ^@ 'table public.'";
    shard.waitUntil(() -> shard.queryAsAdmin(Site.A, inserts).contains("table public.notes"));

    var _ = moveSlot(Optional.empty());

    assertThat(shard.queryAsAdmin(Site.B, inserts))
        .containsExactly("table public.tags", "table public.notes");
  }

  /** A crash moves a slot back to its last saved position, for which a copy stands here. */
  @Test
  void rewoundSlotHoldsNeitherTheCutoverNorItsMove() throws Exception {
    shard.createTables(NOTES);
    createSlot("feed");
    shard.queryAsAdmin(
        Site.A, "SELECT pg_copy_logical_replication_slot('feed', 'twoshape_saved_feed')");
    shard.startMigration(PLAN);
    shard.advanceTo(Phase.READ_FLIP);
    awaitConsumer(CUTOVER);
    insertNote(1);

    move.endTerm();
    shard.queryAsAdmin(
        Site.A,
        """
        SELECT pg_drop_replication_slot('feed'), pg_copy_logical_replication_slot('twoshape_saved_feed', 'feed'),
          pg_drop_replication_slot('twoshape_saved_feed')
        """);
    shard.startNextTerm();
    move.switchSite(CUTOVER);
    var _ = moveSlot(Optional.empty());

    assertThat(readInsertedIds(Site.B)).containsExactly("1");
  }

  @Test
  void consumerWithUnknownOptionsHoldsTheStartAndTheCutover() throws Exception {
    shard.createTables(NOTES);
    createSlot("feed");
    assertThat(describeBlockers(STRICT_PLAN)).contains("[unseen-consumer]");
    move.runSql(Site.A, "twoshape", "SELECT pg_drop_replication_slot('feed')");
    shard.startMigration(STRICT_PLAN);
    shard.advanceTo(Phase.READ_FLIP);

    createSlot("feed");

    shard.waitUntil(
        () ->
            readInsertedIds(Site.A).isEmpty()
                && shard.requestGates(CUTOVER).contains("[unseen-consumer]"));
  }

  @Test
  void publicationsFollowThePrimary() throws Exception {
    shard.createTables(
        NOTES
            + """
            CREATE TABLE "Odd; tags" (id int PRIMARY KEY, kind text, secret text);
            CREATE TABLE parts (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE UNLOGGED TABLE cache (id int);
            CREATE PUBLICATION "Odd; feed" FOR TABLE "Odd; tags" (id, kind) WHERE (id BETWEEN 1 AND 9 AND kind <> 'b?'), parts
            WITH (publish = 'insert', publish_via_partition_root);
            COMMENT ON PUBLICATION "Odd; feed" IS 'it''s filtered'; CREATE PUBLICATION obsolete
            """);
    move.runSql(Site.A, "admin", "CREATE PUBLICATION everything FOR ALL TABLES");
    assertThat(describeBlockers(PLAN))
        .contains("FOR TABLES IN SCHEMA public;", "makes table public.cache logged");
    shard.startMigration(
        STRICT_PLAN
            + "waive: [{check: all-tables-publication}, {check: published-unlogged-table}]");
    shard.advanceTo(Phase.READ_FLIP);
    move.awaitBlocker("as an administrator: CREATE PUBLICATION everything FOR ALL TABLES");
    move.runSql(Site.B, "admin", "CREATE PUBLICATION everything FOR ALL TABLES");
    assertThat(
            shard.queryAsAdmin(
                Site.B,
                """
                SELECT relname FROM pg_class WHERE relnamespace = 'twoshape'::regnamespace AND relkind = 'r'
                  AND relnatts > 0 AND relreplident <> 'f' AND pg_get_replica_identity_index(oid) IS NULL
                """))
        .as("the driver's tables that such a publication would make read-only")
        .isEmpty();

    move.runDdl("DROP PUBLICATION obsolete; CREATE PUBLICATION added FOR TABLE notes", Site.A);
    move.switchSite(CUTOVER);
    assertEqualPublications();
    move.runDdl("ALTER PUBLICATION added ADD TABLE parts", Site.B);
    move.switchSite(ROLLBACK);
    assertEqualPublications();

    move.recopyStandby(false);
    assertThat(shard.verifyRows().mismatch()).isEmpty();
    move.switchSite(CUTOVER);
    assertEqualPublications();
  }

  @Test
  void slotThatCannotContinueIsRefused() {
    shard.createTables(NOTES);
    move.runSql(
        Site.A,
        "twoshape",
        "SELECT pg_create_logical_replication_slot('feed', 'pgoutput', twophase => true)");
    move.runSql(Site.B, "twoshape", "SELECT pg_create_physical_replication_slot('feed')");
    assertThat(describeBlockers(PLAN)).contains("two-phase-slot", "slot-name-in-use");
  }

  private void assertOriginFilterIsRemembered(SqlSession subscriber) {
    subscriber.execute("ALTER SUBSCRIPTION feed SET (origin = none)");
    shard.waitUntil(
        () ->
            shard
                .queryAsAdmin(Site.B, "SELECT filters_origin FROM twoshape.slot_mirrors")
                .contains("t"));
    disableSubscription(subscriber);
    // This name's finding shows that the inspection is newer than the consumer's session.
    move.runSql(Site.B, "twoshape", "SELECT pg_create_physical_replication_slot('feed')");
    shard.waitUntil(() -> shard.requestGates(CUTOVER).startsWith("[slot-name-in-use]"));
    move.runSql(Site.B, "twoshape", "SELECT pg_drop_replication_slot('feed')");
    shard.waitUntil(() -> shard.requestGates(CUTOVER).contains("origin-filter"));
    subscriber.execute("ALTER SUBSCRIPTION feed SET (origin = any)");
    subscriber.execute("ALTER SUBSCRIPTION feed ENABLE");
  }

  private void assertEqualPublications() {
    String query =
        """
        SELECT concat_ws(' ', pubname, pubowner::regrole, puballtables, pubupdate, pubviaroot, prrelid::regclass, prattrs,
          prqual IS NULL, obj_description(pg_publication.oid, 'pg_publication'))
        FROM pg_publication LEFT JOIN pg_publication_rel ON prpubid = pg_publication.oid WHERE pubname !~ '^twoshape' ORDER BY 1
        """;
    assertThat(shard.queryAsAdmin(Site.B, query))
        .hasSizeGreaterThan(3)
        .isEqualTo(shard.queryAsAdmin(Site.A, query));
  }

  private void switchSite(Transition transition, RecordedWriters writers) {
    move.switchSite(transition);
    writers.awaitWrites();
  }

  /** Takes the manual's steps. */
  private void moveSubscription(SqlSession subscriber, String role) throws InterruptedException {
    disableSubscription(subscriber);
    String origin = subscriber.queryTexts("SELECT 'pg_' || oid FROM pg_subscription").getFirst();
    String position =
        subscriber.queryTexts("SELECT pg_replication_origin_progress(?, true)", origin).getFirst();
    subscriber.execute(
        "SELECT pg_replication_origin_advance(?, ?::pg_lsn)",
        origin,
        moveSlot(Optional.ofNullable(position)));
    subscriber.execute(
        "ALTER SUBSCRIPTION feed CONNECTION "
            + formatConnection(shard.getEpoch().primarySite(), role));
    subscriber.execute("ALTER SUBSCRIPTION feed ENABLE");
  }

  private void disableSubscription(SqlSession subscriber) {
    subscriber.execute("ALTER SUBSCRIPTION feed DISABLE");
    shard.waitUntil(
        () -> subscriber.queryBoolean("SELECT bool_and(pid IS NULL) FROM pg_stat_subscription"));
    move.awaitNoSession("application_name = 'feed'");
  }

  private void awaitSubscriber(SqlSession subscriber) {
    List<String> ids = shard.queryAsAdmin(shard.getEpoch().primarySite(), IDS);
    shard.waitUntil(() -> subscriber.queryTexts(IDS).containsAll(ids));
  }

  /** Reads the slot, which must have no change, until the gates of {@code transition} open. */
  private void awaitConsumer(Transition transition) {
    shard.waitUntil(
        () ->
            readInsertedIds(shard.getEpoch().primarySite()).isEmpty()
                && shard.requestGates(transition).isEmpty());
  }

  private String moveSlot(Optional<String> position) throws InterruptedException {
    try (SlotMover mover = new SlotMover(shard.shard, shard.getEpoch(), "feed")) {
      return mover.moveSlot(position).lsn();
    }
  }

  private void createSlot(String name) {
    move.runSql(
        Site.A,
        "feeder",
        "SELECT pg_create_logical_replication_slot('" + name + "', 'test_decoding')");
  }

  private void insertNote(int id) {
    move.runSql(shard.getEpoch().primarySite(), "app", "INSERT INTO notes VALUES (" + id + ")");
  }

  private List<String> readInsertedIds(Site site) {
    try (SqlSession consumer = shard.getServer(site).connect(move.getDatabase(site), "feeder")) {
      return consumer.queryTexts(
          """
          SELECT substring(data FROM 'id.integer.:(\\d+)') FROM pg_logical_slot_get_changes('feed', NULL, NULL)
          WHERE data ^@ 'table public.notes: INSERT'
          """);
    }
  }

  /** Returns the first byte of each pgoutput message that changes rows. */
  private List<String> readChangeKinds(Site site) {
    return shard.queryAsAdmin(
        site,
        """
        SELECT kind FROM pg_logical_slot_get_binary_changes('feed', NULL, NULL, 'proto_version', '1', 'publication_names', 'feed'),
          chr(get_byte(data, 0)) AS kind
        WHERE kind IN ('I', 'U', 'D', 'T')
        """);
  }

  private List<String> listMirrors(Site site, String condition) {
    return shard.queryAsAdmin(
        site,
        "SELECT slot_name FROM pg_replication_slots WHERE slot_name ^@ 'twoshape_mirror_' AND "
            + condition);
  }

  private String describeBlockers(String plan) {
    return String.join("\n", shard.inspectPlan(plan).blockers());
  }

  private List<DatabaseUrl> listUrls() {
    return Stream.of(Site.values())
        .map(site -> shard.getServer(site).createUrl(move.getDatabase(site), "app"))
        .toList();
  }

  private String formatConnection(Site site, String role) {
    return Sql.quoteText(
        shard.getServer(site).createUrl(move.getDatabase(site), role).formatConnectionString()
            + " "
            + DatabaseUrl.formatSetting("password", TestServer.PASSWORD));
  }
}
