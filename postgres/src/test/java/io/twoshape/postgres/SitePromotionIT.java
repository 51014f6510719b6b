package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.orchestrator.promotion.ControlCopy;
import io.twoshape.orchestrator.promotion.PromotionPlan;
import io.twoshape.orchestrator.promotion.PromotionPlan.Loss;
import io.twoshape.orchestrator.promotion.PromotionPlanner;
import io.twoshape.orchestrator.promotion.ShardPreparer;
import io.twoshape.postgres.access.PrimaryConfirmation;
import io.twoshape.postgres.health.HealthCheckServer;
import io.twoshape.postgres.promotion.LostRowReader;
import io.twoshape.postgres.promotion.PostgresPromoter;
import io.twoshape.postgres.replication.SlotMover;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.raft.log.LogPosition;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The databases' part in a promotion. A site counts as lost once its control leader has stopped.
 */
final class SitePromotionIT {
  private static final long MARGIN = 1_000_000;

  @AutoClose private final MoveFixture move = new MoveFixture(new DrivenShard());
  private final DrivenShard shard = move.shard();
  private final PostgresPromoter promoter = new PostgresPromoter(List.of(shard.shard));
  private final List<String> exportWarnings = new ArrayList<>();

  SitePromotionIT() throws Exception {}

  @Test
  void survivorContinuesTheSequencesGrantsAndOtherObjects() {
    shard.createTables(
        MoveFixture.NOTES
            + """
            CREATE TABLE orders (id serial PRIMARY KEY); CREATE UNLOGGED TABLE cache (id int PRIMARY KEY);
            CREATE SEQUENCE tickets; CREATE SEQUENCE unused; CREATE SEQUENCE small AS smallint;
            CREATE SEQUENCE descending INCREMENT -10 START -3;
            CREATE SEQUENCE depot_ids; CREATE SEQUENCE codes; CREATE DOMAIN code AS numeric(4);
            CREATE TABLE depots (id smallint PRIMARY KEY DEFAULT nextval('depot_ids'), code code DEFAULT nextval('codes'));
            CREATE MATERIALIZED VIEW totals AS SELECT count(*) FROM orders;
            CREATE FUNCTION fill_cache() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN INSERT INTO public.cache VALUES (NEW.id); RETURN NULL; END';
            CREATE TRIGGER fill_cache AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION fill_cache()
            """);
    move.prepareCutover();
    move.runSql(
        Site.A,
        "owner",
        """
        REVOKE CONNECT ON DATABASE $DATABASE FROM PUBLIC; GRANT CONNECT ON DATABASE $DATABASE TO app WITH GRANT OPTION;
        SELECT setval('tickets', 5000000), setval('small', 767), setval('descending', -103)
        """);
    awaitRows(Site.B, "SELECT FROM twoshape.heartbeats WHERE carried_sequences::text ~ '5000000'");
    awaitRows(Site.B, "SELECT FROM twoshape.refreshed_views");
    String grants = readGrants(Site.A);
    // Without a control leader, no heartbeat follows these rows.
    move.endTerm();
    move.runSql(
        Site.A,
        "app",
        "SELECT setval('orders_id_seq', 3000000); INSERT INTO orders VALUES (DEFAULT), (2147483647)");
    awaitRows(Site.B, "SELECT FROM orders");

    assertThat(promoteSite(Site.B).shards().getFirst().loss()).isEqualTo(Loss.AFTER_POSITION);

    assertThat(readGrants(Site.B)).isEqualTo(grants);
    try (SqlSession app = shard.connect(Site.B, "app", "public")) {
      assertThat(app.queryLong("INSERT INTO orders DEFAULT VALUES RETURNING id"))
          .isEqualTo(3_000_002 + MARGIN);
      assertThat(app.queryLong("SELECT nextval('tickets')")).isEqualTo(5_000_001 + MARGIN);
      assertThat(app.queryLong("SELECT nextval('unused')")).isEqualTo(2 + MARGIN);
      assertThat(app.queryLong("SELECT nextval('small')")).isEqualTo(768 + 16_000);
      assertThat(app.queryLong("SELECT nextval('descending')")).isEqualTo(-113 - 10 * MARGIN);
      assertThat(app.queryTexts("INSERT INTO depots DEFAULT VALUES RETURNING id || ' ' || code"))
          .containsExactly("16385 5001");
      assertThat(app.queryLong("SELECT count(*) FROM cache")).isEqualTo(3);
    }
    awaitRows(Site.B, "SELECT FROM totals WHERE count >= 2");
    awaitRows(Site.B, "SELECT FROM pg_class WHERE relname = 'cache' AND relpersistence = 'u'");
    assertThat(
            shard.queryAsAdmin(Site.B, "SELECT 1 FROM pg_trigger WHERE tgname = 'twoshape_fence'"))
        .isEmpty();
    shard.advanceTo(Phase.CONTRACT);
  }

  @Test
  void consumerContinuesAtTheSurvivor() throws Exception {
    String changes =
        "SELECT data FROM pg_logical_slot_get_changes('survivor', NULL, NULL) WHERE data ^@ 'table public.'";
    shard.createTables(MoveFixture.NOTES);
    move.runSql(
        Site.A,
        "twoshape",
        "SELECT pg_create_logical_replication_slot('survivor', 'test_decoding')");
    shard.startMigration(
        MoveFixture.PLAN.replace("name: move,", "name: move, waive: [{check: unseen-consumer}],"));
    shard.advanceTo(Phase.READ_FLIP);
    shard.waitUntil(
        () ->
            shard.queryAsAdmin(Site.A, changes).isEmpty()
                && shard.requestGates(MoveFixture.CUTOVER).isEmpty());
    move.endTerm();
    move.runSql(Site.A, "app", "INSERT INTO notes (id) VALUES (1)");
    awaitRows(Site.B, "SELECT FROM notes");
    allowConnections(Site.A, false);
    try (SlotMover mover = new SlotMover(shard.shard, promoteSite(Site.B).promoted(), "survivor")) {
      move.runSql(Site.B, "app", "INSERT INTO notes (id) VALUES (2)");
      assertThat(mover.moveSlot(Optional.empty()).isFormerSiteReached()).isFalse();
    } finally {
      allowConnections(Site.A, true);
    }
    assertThat(String.join("", shard.queryAsAdmin(Site.B, changes)))
        .containsOnlyOnce("id[integer]:1")
        .containsOnlyOnce("id[integer]:2");
    for (Site site : Site.values()) {
      move.runSql(site, "twoshape", "SELECT pg_drop_replication_slot('survivor')");
    }
  }

  @Test
  void unusableCopyIsRefused() {
    shard.createTables(MoveFixture.NOTES);
    shard.setPaused(true);
    shard.startMigration(MoveFixture.PLAN);
    assertRefused("is incomplete");
    shard.setPaused(false);
    shard.advanceTo(Phase.READ_FLIP);
    shard.awaitGates(MoveFixture.CUTOVER);
    String bypass =
        "ALTER TABLE notes DISABLE TRIGGER ALL; %s; ALTER TABLE notes ENABLE TRIGGER ALL";
    move.runSql(Site.B, "admin", bypass.formatted("INSERT INTO notes (id) VALUES (1)"));
    move.awaitProblem("differs between the sites");
    assertRefused("found a mismatch in shard 0: table public.notes");
    move.runSql(Site.B, "admin", bypass.formatted("DELETE FROM notes"));
    shard.awaitGates(MoveFixture.CUTOVER);
    move.endTerm();
    var _ = planPromotion(Site.B);

    move.runDdl("CREATE TABLE added (id int PRIMARY KEY)", Site.B);
    assertRefused("has not finished the copy of table public.added");
    move.runDdl("DROP TABLE added", Site.B);

    move.runSql(
        Site.A, "admin", "UPDATE twoshape.heartbeats SET number = number + 2 WHERE site = 'a'");
    awaitRows(Site.B, "SELECT FROM twoshape.control WHERE copy_failure IS NOT NULL");
    assertRefused("is known to differ, because the stream has a gap");
    move.runSql(Site.B, "admin", "UPDATE twoshape.control SET copy_failure = NULL");

    // Only the database knows of this detach.
    Epoch attached = shard.getEpoch();
    shard.startNextTerm();
    shard.applyTransition(new Transition.Detach());
    awaitRows(Site.B, "SELECT FROM twoshape.control WHERE copy_id IS NULL");
    move.endTerm();
    shard.commitEpoch(attached);
    assertRefused("is detached");
  }

  @Test
  void preparationStopsTheStreamAndTheLeaderUntilItIsCancelled() {
    shard.createTables(MoveFixture.NOTES);
    move.prepareCutover();
    ShardPreparer preparer = createPreparer(Site.B);

    var prepared = preparer.prepareShards(planPromotion(Site.B).getPromotionId());
    assertThat(shard.queryAsAdmin(Site.B, "SELECT twoshape.find_apply_worker()"))
        .containsOnlyNulls();
    move.runSql(Site.A, "app", "INSERT INTO notes VALUES (1, 'later')");
    move.awaitProblem("is prepared for a promotion");
    assertThatThrownBy(
            () -> move.runSql(Site.B, "twoshape", "SELECT twoshape.check_command(99, 99)"))
        .hasMessageContaining("prepared");
    assertThat(shard.queryAsAdmin(Site.B, "SELECT id FROM notes")).isEmpty();

    preparer.cancelPreparation(prepared);
    shard.advanceTo(Phase.SITE_CUTOVER);
    assertThat(shard.queryAsAdmin(Site.B, "SELECT note FROM notes")).containsExactly("later");
  }

  @Test
  void siteThatStaysSilentDelaysNoPromotionOfAStandbyWithAnAbandonedTable() throws Exception {
    shard.createTables(MoveFixture.NOTES);
    move.prepareCutover();
    // The standby rejects this row, so the table's copy never ends.
    move.runDdl("CREATE TABLE added (id int PRIMARY KEY); INSERT INTO added VALUES (0)", Site.A);
    move.runDdl("CREATE TABLE added (id int PRIMARY KEY CHECK (id > 0))", Site.B);
    awaitRows(Site.B, "SELECT FROM pg_subscription_rel WHERE srsubstate <> 'r'");
    move.endTerm();

    try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      silent.setSoTimeout(60_000);
      move.runSql(
          Site.B,
          "admin",
          "ALTER SUBSCRIPTION twoshape CONNECTION 'host=127.0.0.1 port=%s password=unused'"
              .formatted(silent.getLocalPort()));
      try (var _ = silent.accept()) {
        awaitRows(
            Site.B,
            "SELECT FROM pg_stat_subscription WHERE subid IN (SELECT srsubid FROM pg_subscription_rel) AND relid IS NULL AND pid IS NOT NULL AND received_lsn IS NULL");
        assertRefused("twoshape.abandon_table('public.added')");
        move.runSql(Site.B, "twoshape", "SELECT twoshape.abandon_table('public.added')");
        assertThat(promoter.listNotes(Site.B).toString())
            .contains("every row of table public.added may be lost");

        var _ = promoteSite(Site.B);
      }
    }

    move.runSql(Site.B, "owner", "INSERT INTO added VALUES (1)");
    shard.waitUntil(
        () ->
            shard
                .queryAsAdmin(Site.B, "SELECT 1 FROM pg_trigger WHERE tgname = 'twoshape_throttle'")
                .isEmpty());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        // One transaction writes both names.
        "INSERT INTO logs VALUES (1); ALTER TABLE logs_1 RENAME TO logs_3; INSERT INTO logs VALUES (1)",
        // It takes another table's name.
        "DROP TABLE logs_3; ALTER TABLE logs_1 RENAME TO logs_3"
      })
  void survivorHasTheEarlierRowsOfAPartitionThatItWasCopyingAgain(String job) {
    shard.createTables(
        MoveFixture.NOTES
            + """
            CREATE TABLE logs (day int, bounds float8[], next int GENERATED ALWAYS AS (day + 1) STORED, id serial, PRIMARY KEY (day, id))
            PARTITION BY LIST (day);
            CREATE TABLE logs_1 PARTITION OF logs FOR VALUES IN (1); INSERT INTO logs VALUES (1, '[2:3]={0.1,-0}');
            """
            + (job.startsWith("DROP")
                ? "CREATE TABLE logs_3 PARTITION OF logs DEFAULT"
                : "SELECT"));
    move.prepareCutover();
    String query = "SELECT logs::text FROM logs";
    List<String> earlierRows = shard.queryAsAdmin(Site.A, query);
    shard.setRateLimit(0.001);
    move.runDdl(job, Site.A);
    awaitRows(Site.B, "SELECT FROM pg_subscription_rel WHERE srsubstate = 'd'");
    // The table is attached in the step that drops the former one, or in the next.
    awaitRows(
        Site.B,
        "SELECT FROM pg_class WHERE relname = 'logs_3' AND pg_get_expr(relpartbound, oid) ~ '1' AND to_regclass('logs_1') IS NULL");
    move.endTerm();
    assertRefused("twoshape.abandon_table('public.logs_3')");
    move.runSql(Site.B, "twoshape", "SELECT twoshape.abandon_table('public.logs_3')");
    String remedy = "SELECT twoshape.restore_rows('public.logs_3')";
    assertThat(promoter.listNotes(Site.B).toString()).contains(remedy);

    shard.setRateLimit(0);
    var _ = promoteSite(Site.B);
    move.runSql(Site.B, "twoshape", remedy);

    assertThat(shard.queryAsAdmin(Site.B, query)).containsAll(earlierRows);
    assertThat(shard.queryAsAdmin(Site.B, "TABLE twoshape.retained_rows")).isEmpty();
  }

  @Test
  void tableThatOnlyTheLostSiteHasIsNamedAndExported() {
    shard.createTables(MoveFixture.NOTES + "INSERT INTO notes VALUES (1, 'shared')");
    move.prepareCutover();
    move.endTerm();
    String heartbeat = "SELECT twoshape.write_heartbeat()";
    move.runSql(Site.A, "twoshape", heartbeat);
    // The next heartbeat is not due to read the catalog.
    move.runSql(
        Site.A,
        "admin",
        "UPDATE twoshape.heartbeats SET number = number + 1, sequence_due_time = now() + '25 s' WHERE site = 'a'");
    move.runDdl("CREATE TABLE added (id int PRIMARY KEY); INSERT INTO added VALUES (7)", Site.A);
    move.runSql(Site.A, "twoshape", heartbeat);
    String number = "SELECT number FROM twoshape.heartbeats WHERE site = 'a'";
    shard.waitUntil(
        () -> shard.queryAsAdmin(Site.B, number).equals(shard.queryAsAdmin(Site.A, number)));

    assertThat(promoter.listNotes(Site.B))
        .filteredOn(note -> note.contains("every row"))
        .singleElement()
        .asString()
        .contains("public.added");
    var _ = promoteSite(Site.B);
    move.runDdl("CREATE TABLE added (id int PRIMARY KEY)", Site.B);
    assertThat(exportRows(null, false)).singleElement().asString().contains("public.added");
  }

  @ParameterizedTest
  @EnumSource(Site.class)
  void eitherSiteOfADrainedSealOpensWithEveryCommit(Site survivor) {
    shard.createTables(MoveFixture.NOTES);
    move.prepareCutover();
    move.runSql(Site.A, "app", "INSERT INTO notes VALUES (1, 'before')");
    shard.applyTransition(MoveFixture.CUTOVER);
    shard.awaitEpoch(Site.B);
    move.endTerm();

    PromotionPlan plan = promoteSite(survivor);

    assertThat(plan.shards().getFirst().loss()).isEqualTo(Loss.AFTER_SEAL);
    assertThat(plan.losesSteps()).isFalse();
    assertThat(shard.getEpoch().phase())
        .isEqualTo(survivor == Site.A ? Phase.READ_FLIP : Phase.SITE_CUTOVER);
    move.runSql(survivor, "app", "INSERT INTO notes VALUES (2, 'after')");
    awaitFence(survivor.getOther());
    assertThat(shard.queryAsAdmin(survivor.getOther(), "SELECT id FROM notes"))
        .containsExactly("1");
    shard.rollBackTo(Phase.BASELINE);
    assertThat(shard.queryAsAdmin(survivor, "SELECT note FROM notes ORDER BY id"))
        .containsExactly("before", "after");

    move.awaitProblem("the database is fenced");
    assertThatThrownBy(() -> move.recopyStandby(false)).hasMessageContaining("only copy");
    move.recopyStandby(true);
    shard.waitUntil(() -> !shard.listProblems().toString().contains("fenced"));
    assertThat(move.isOpen(survivor.getOther())).isFalse();
  }

  @Test
  void formerSourceThatMissesTheHandoverPromisesNoCommitOfTheNewPrimary() {
    shard.createTables(MoveFixture.NOTES);
    move.prepareCutover();
    shard.applyTransition(MoveFixture.CUTOVER);
    shard.awaitEpoch(Site.B);
    try (SqlSession survivor = shard.connect(Site.A, "admin", "public");
        SqlSession lock = shard.connect(Site.A, "admin", "public")) {
      // This holds the stream at the handover's epoch.
      lock.execute("BEGIN; LOCK twoshape.epochs IN SHARE MODE");
      shard.applyTransition(new Transition.HandOver());
      move.runSql(Site.B, "app", "INSERT INTO notes VALUES (1, 'lost')");
      Instant writeTime = Instant.now();
      move.endTerm();
      survivor.execute("SELECT twoshape.write_heartbeat()");

      PromotionPlan.ShardLoss loss = planPromotion(Site.A).shards().getFirst();
      assertThat(survivor.queryTexts("SELECT id FROM notes")).isEmpty();
      assertThat(loss.loss()).isEqualTo(Loss.AFTER_POSITION);
      assertThat(Instant.parse(promoter.formatPosition(loss.copy().position())))
          .isBefore(writeTime);
    }
  }

  @Test
  void exportPrintsEachValueExactly() {
    shard.createTables(
        MoveFixture.NOTES
            + """
            CREATE TYPE size AS (width int);
            CREATE TABLE events (id int PRIMARY KEY, payload json, counts int[], ratio float8, "Size?" size, texts bool)
            """);
    move.prepareCutover();
    move.endTerm();
    openWithoutLeader(Site.B);
    move.runSql(
        Site.A,
        "app",
        """
        INSERT INTO events VALUES (1, E'{"a":1,\\n"a":"\\\\u0000"}', '[0:1]={7,8}', '-0', '()', true), (2, 'null', NULL, NULL, NULL, NULL)
        """);

    List<String> lines = exportRows("events", false);

    assertThat(lines).hasSize(2).noneMatch(line -> line.contains("\n"));
    try (SqlSession admin = shard.connect(Site.A, "admin", "public")) {
      assertThat(
              admin.queryTexts(
                  """
                  SELECT ROW(parsed.*)::text FROM unnest(?::jsonb[]) AS line,
                    jsonb_to_record(line -> 'row') AS parsed (id int, payload text, counts text, ratio text, "Size?" text, texts bool)
                  """,
                  lines))
          .containsExactlyInAnyOrderElementsOf(
              admin.queryTexts("SELECT events::text FROM public.events"));
    }
  }

  @Test
  void healthCheckFencesTheLostSiteWhoseOwnRowsStayReadable() throws Exception {
    shard.createTables(MoveFixture.NOTES + "INSERT INTO notes VALUES (1, 'shared')");
    move.prepareCutover();
    move.endTerm();
    assertThatThrownBy(() -> exportRows(null, false)).hasMessageContaining("is not fenced");
    openWithoutLeader(Site.B);
    move.runSql(Site.A, "app", "INSERT INTO notes VALUES (2, 'lost')");
    move.runSql(
        Site.A,
        "app",
        "BEGIN; INSERT INTO notes VALUES (3, 'undecided'); PREPARE TRANSACTION '$DATABASE'");

    try (SqlSession app = shard.connect(Site.A, "app", "public");
        var _ =
            new HealthCheckServer(
                List.of(shard.shard), new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
      awaitFence(Site.A);
      assertThatThrownBy(() -> app.execute("SELECT")).isNotNull();
    }

    assertThat(shard.queryAsAdmin(Site.B, "SELECT id FROM notes")).containsExactly("1");
    assertThat(exportRows("notes", false))
        .singleElement()
        .asString()
        .contains("\"lost\"", "public.notes");
    assertThat(exportRows(null, true)).hasSize(2);
    assertThatThrownBy(() -> exportRows("no'table", false)).hasMessageContaining("names no table");
    assertThatThrownBy(() -> move.recopyStandby(true)).hasMessageContaining("prepared transaction");
    move.runSql(Site.A, "admin", "ROLLBACK PREPARED '$DATABASE'");
    assertThatThrownBy(() -> planPromotion(Site.A)).hasMessageContaining("is known to differ");
  }

  @Test
  void restartedLostSiteAcceptsNoWriteUnderItsOwnLeader() {
    shard.createTables(MoveFixture.NOTES);
    move.prepareCutover();
    move.endTerm();
    // This is what a restart changes.
    move.runSql(Site.A, "admin", "UPDATE twoshape.timeline SET id = 'earlier'");
    var _ = createPreparer(Site.B).prepareShards(planPromotion(Site.B).getPromotionId());
    try (PrimaryConfirmation confirmation = new PrimaryConfirmation(shard.shard)) {
      assertThatThrownBy(
              () ->
                  confirmation.confirmPrimary(
                      Site.A, shard.getEpoch(), PrimaryConfirmation.Evidence.OPERATOR))
          .hasMessageContaining("is prepared for a promotion");
    }
    Epoch former = shard.getEpoch();
    openWithoutLeader(Site.B);

    allowConnections(Site.B, false);
    shard.commitEpoch(former);
    shard.startNextTerm();
    move.awaitProblem("site b may have been promoted");
    assertThatThrownBy(() -> move.runSql(Site.A, "app", "INSERT INTO notes VALUES (1, 'lost')"))
        .hasMessageContaining("has not confirmed");

    allowConnections(Site.B, true);
    awaitFence(Site.A);
    move.runSql(Site.B, "app", "INSERT INTO notes VALUES (1, 'kept')");
  }

  @Test
  void siteThatIsRestoredWithItsControlLogFromBeforeACutoverAcceptsNoWrite() {
    shard.createTables(MoveFixture.NOTES);
    move.prepareCutover();
    Epoch restored = shard.getEpoch();
    move.endTerm();
    // This is what the restored site finds.
    move.runSql(Site.A, "admin", "UPDATE twoshape.timeline SET id = 'earlier'");
    move.runSql(
        Site.B, "admin", "UPDATE twoshape.control SET primary_since = " + (restored.number() + 2));

    shard.startNextTerm();

    shard.awaitEpoch(Site.B);
    assertThatThrownBy(() -> move.runSql(Site.A, "app", "INSERT INTO notes VALUES (1, 'lost')"))
        .hasMessageContaining("has not confirmed");
    move.awaitProblem("answers as the standby");
  }

  @Test
  void siteThatIsRestoredFromDuringItsCopyWaitsForTheOtherSite() {
    shard.createTables(MoveFixture.NOTES);
    move.prepareCutover();
    move.endTerm();
    // The primary subscribes only once the copy is complete.
    move.runSql(
        Site.A,
        "admin",
        "UPDATE twoshape.timeline SET id = 'earlier'; DELETE FROM pg_subscription_rel");
    allowConnections(Site.B, false);

    shard.startNextTerm();

    move.awaitProblem("site b may have been promoted");
    assertThatThrownBy(() -> move.runSql(Site.A, "app", "INSERT INTO notes VALUES (1, 'lost')"))
        .hasMessageContaining("has not confirmed");
    shard.endTerm();
    allowConnections(Site.B, true);
  }

  @Test
  void exportOfARestartedSiteTrustsNoTransactionId() {
    shard.createTables(MoveFixture.NOTES + "INSERT INTO notes VALUES (1, 'seems shared')");
    move.prepareCutover();
    move.endTerm();
    openWithoutLeader(Site.B);
    assertThat(exportRows(null, false)).isEmpty();

    // This is what the confirmation of a restored server leaves.
    move.runSql(Site.A, "admin", "UPDATE twoshape.timeline SET id = 'later'");

    assertThat(exportRows(null, false)).singleElement().asString().contains("seems shared");
    assertThat(exportWarnings).singleElement().asString().contains("every row is exported");

    // A detach does this.
    move.runSql(Site.A, "admin", "DELETE FROM twoshape.timeline");
    assertThat(exportRows(null, false)).hasSize(1);
  }

  @Test
  void restartThatAHeartbeatHasFollowedAddsNoRowToTheExport() {
    shard.createTables(MoveFixture.NOTES + "INSERT INTO notes VALUES (1, 'shared')");
    move.prepareCutover();
    move.endTerm();
    move.runSql(Site.A, "admin", "UPDATE twoshape.timeline SET id = 'later'");
    move.runSql(Site.A, "twoshape", "SELECT twoshape.write_heartbeat()");
    awaitRows(Site.B, "SELECT FROM twoshape.heartbeats WHERE confirmed_timeline ^@ 'later'");

    openWithoutLeader(Site.B);

    assertThat(exportRows(null, false)).isEmpty();
    assertThat(exportWarnings).isEmpty();
  }

  @Test
  void formerSourceFollowsAHandoverAndGetsTheNewPrimarysState() {
    shard.createTables(MoveFixture.NOTES + "CREATE SEQUENCE tickets");
    move.prepareCutover();
    shard.advanceTo(Phase.SITE_CUTOVER);
    move.runSql(
        Site.B,
        "owner",
        "REVOKE CONNECT ON DATABASE $DATABASE FROM PUBLIC; GRANT CONNECT ON DATABASE $DATABASE TO app; SELECT setval('tickets', 5000000)");
    awaitRows(Site.A, "SELECT FROM twoshape.heartbeats WHERE carried_sequences::text ~ '5000000'");
    // The stream brings contract's script, and the surviving control log has not heard of it.
    Epoch logged = shard.getEpoch();
    shard.takeStep(new Transition.Advance(true));
    shard.awaitEpoch(Site.A);
    move.endTerm();
    shard.commitEpoch(logged);
    String grants = readGrants(Site.B);
    move.runSql(Site.A, "twoshape", "UPDATE twoshape.control SET sequence_margin = 10");

    assertThat(promoteSite(Site.A).promoted().phase()).isEqualTo(Phase.CONTRACT);

    assertThat(readGrants(Site.A)).isEqualTo(grants);
    assertThat(shard.queryAsAdmin(Site.A, "SELECT nextval('tickets')")).containsExactly("5000011");
    shard.finishPurge();
    shard.cleanUp();
    move.runSql(Site.A, "app", "INSERT INTO notes (id, remark) VALUES (1, 'kept')");
  }

  @Test
  void sealedSourceThatHasRestartedWithoutItsStandbyOpensByAPromotion() {
    shard.createTables(MoveFixture.NOTES);
    move.prepareCutover();
    shard.applyTransition(MoveFixture.CUTOVER);
    move.endTerm();
    move.runSql(Site.A, "admin", "UPDATE twoshape.timeline SET id = 'earlier'");
    allowConnections(Site.B, false);
    shard.commitTransition(new Transition.Abort());
    shard.startNextTerm();
    move.awaitProblem("cluster promote --lost-site b");
    assertThat(move.isOpen(Site.A)).isFalse();

    assertThat(promoteSite(Site.A).shards().getFirst().loss()).isEqualTo(Loss.NONE);

    move.runSql(Site.A, "app", "INSERT INTO notes VALUES (1, 'kept')");
    allowConnections(Site.B, true);
  }

  @Test
  void heartbeatPassesALockedSequenceAndThePreviewWarnsOfOldValues() {
    shard.createTables(MoveFixture.NOTES + "CREATE SEQUENCE tickets");
    move.prepareCutover();
    try (SqlSession owner = shard.connect(Site.A, "owner", "public")) {
      owner.execute("BEGIN; DROP SEQUENCE tickets");
      String start = shard.queryAsAdmin(Site.A, "SELECT clock_timestamp()").getFirst();

      awaitRows(
          Site.B,
          "SELECT FROM twoshape.heartbeats WHERE site = 'a' AND write_time < sequence_due_time AND write_time > '%s'::timestamptz + '3 s' AND carried_sequences::text ~ 'tickets'"
              .formatted(start));
      assertThat(promoter.listNotes(Site.B)).noneMatch(note -> note.contains("could not read"));
      move.endTerm();
      move.runSql(
          Site.A,
          "admin",
          "UPDATE twoshape.heartbeats SET number = number + 1, sequence_read_time = now() - '2 min'::interval WHERE site = 'a'");
      shard.waitUntil(
          () -> promoter.listNotes(Site.B).toString().contains("could not read its sequences"));
    }
  }

  @Test
  void conflictingPromotionsCloseBothSitesUntilAnotherPromotion() {
    shard.createTables(MoveFixture.NOTES);
    move.prepareCutover();
    move.endTerm();
    Epoch former = shard.getEpoch();
    openWithoutLeader(Site.B);
    shard.commitEpoch(former);
    openWithoutLeader(Site.A);

    shard.startNextTerm();
    awaitFence(Site.B);
    awaitFence(Site.A);
    move.endTerm();

    assertThat(promoteSite(Site.A).shards().getFirst().loss()).isEqualTo(Loss.OTHER_PROMOTION);
    move.runSql(Site.A, "app", "INSERT INTO notes VALUES (1, 'kept')");
    assertThat(move.isOpen(Site.B)).isFalse();
  }

  @Test
  void promotedSiteContractsEveryTableOfThePlan() {
    shard.createTables(
        MoveFixture.NOTES
            + "CREATE TABLE tags (LIKE notes INCLUDING ALL); INSERT INTO notes VALUES (1, '2'); INSERT INTO tags VALUES (1, '3')");
    shard.startMigration(
        "{name: move, from: v1, to: v2, target_site: b, tables: [{table: notes, %1$s}, {table: tags, %1$s}]}"
            .formatted("operations: [change_type: {column: note, sql_type: int}]"));
    shard.advanceTo(Phase.READ_FLIP);
    shard.awaitGates(MoveFixture.CUTOVER);
    move.endTerm();
    var _ = promoteSite(Site.B);
    move.runSql(Site.B, "app", "UPDATE tags SET note = '4'");
    assertThat(shard.verifyRows().checkedCount()).isEqualTo(2);
    shard.advanceTo(Phase.CONTRACT);
    shard.cleanUp();
    assertThat(shard.queryAsAdmin(Site.B, "SELECT notes.note + tags.note FROM notes, tags"))
        .containsExactly("6");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void survivorTranslatesAWriteThatPassedNoTrigger(boolean rollsBack) {
    shard.createTables(ShapeFixture.WEIGHT_TABLE);
    shard.startMigration(ShapeFixture.GRAMS_PLAN + "target_site: b\n");
    shard.advanceTo(Phase.READ_FLIP);
    shard.awaitGates(MoveFixture.CUTOVER);
    shard.setPaused(rollsBack);
    move.endTerm();
    move.runSql(
        Site.A,
        "owner",
        "ALTER TABLE t DISABLE TRIGGER USER; UPDATE t_v2.t SET grams = 9000; ALTER TABLE t ENABLE TRIGGER USER");
    awaitRows(Site.B, "SELECT FROM t_v2.t WHERE grams = 9000");

    var _ = promoteSite(Site.B);
    if (rollsBack) {
      shard.rollBackTo(Phase.BASELINE);
      shard.setPaused(false);
    }

    awaitRows(Site.B, "SELECT FROM t WHERE weight = 9");
  }

  private PromotionPlanner createPlanner(Site survivor) {
    var log =
        new ControlCopy(new LogPosition(1, 1), false, 1, shard.getEpoch(), shard.getEpoch(), "");
    return new PromotionPlanner(survivor, promoter.readCopy(survivor), List.of(log));
  }

  private PromotionPlan planPromotion(Site survivor) {
    return createPlanner(survivor).planNewPromotion();
  }

  private ShardPreparer createPreparer(Site survivor) {
    return new ShardPreparer(promoter.createPreparationTransport(survivor), 1);
  }

  private PromotionPlan promoteSite(Site survivor) {
    int id = planPromotion(survivor).getPromotionId();
    var _ = createPreparer(survivor).prepareShards(id);
    PromotionPlan plan = createPlanner(survivor).planPreparedPromotion(id);
    shard.commitEpoch(plan.promoted());
    shard.startNextTerm();
    shard.awaitEpoch(survivor);
    return plan;
  }

  /** Leaves the other site unaware of the promotion. */
  private void openWithoutLeader(Site survivor) {
    allowConnections(survivor.getOther(), false);
    var _ = promoteSite(survivor);
    shard.endTerm();
    allowConnections(survivor.getOther(), true);
    move.endTerm();
  }

  private void allowConnections(Site site, boolean allowed) {
    try (SqlSession admin = shard.getServer(site).connect("postgres", "admin")) {
      admin.execute("ALTER DATABASE " + move.getDatabase(site) + " ALLOW_CONNECTIONS " + allowed);
    }
  }

  private void assertRefused(String reason) {
    assertThatThrownBy(() -> planPromotion(Site.B)).hasMessageContaining(reason);
  }

  private void awaitFence(Site site) {
    awaitRows(
        site,
        "SELECT FROM twoshape.control WHERE is_fenced AND peer_promotion_epoch > 0 AND copy_id IS NULL");
    assertThat(move.isOpen(site)).isFalse();
  }

  private void awaitRows(Site site, String query) {
    shard.waitUntil(() -> shard.queryAsAdmin(site, "SELECT EXISTS (" + query + ")").contains("t"));
  }

  private String readGrants(Site site) {
    return shard
        .queryAsAdmin(
            site,
            """
        SELECT string_agg(concat_ws(' ', grantee::regrole, is_grantable), ', ' ORDER BY grantee::regrole::text)
        FROM pg_database, aclexplode(datacl) WHERE datname = current_database() AND privilege_type = 'CONNECT'
        """)
        .getFirst();
  }

  private List<String> exportRows(@Nullable String tableName, boolean includesShared) {
    List<String> lines = new ArrayList<>();
    var _ =
        new LostRowReader(List.of(shard.shard), Site.A, tableName, includesShared)
            .readRows(lines::addAll, exportWarnings::add);
    return lines;
  }
}
