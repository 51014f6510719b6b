package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import java.util.Optional;

/** The steps that the tests of a site move share. */
record MoveFixture(DrivenShard shard) implements AutoCloseable {
  static final String NOTES = "CREATE TABLE notes (id int PRIMARY KEY, note text); ";
  static final String PLAN =
      "{name: move, table: notes, from: v1, to: v2, target_site: b, operations: [rename_column: {from: note, to: remark}]}";
  static final Transition CUTOVER = new Transition.Advance(true);

  void prepareCutover() {
    shard.startMigration(PLAN);
    shard.advanceTo(Phase.READ_FLIP);
    shard.awaitGates(CUTOVER);
  }

  String getDatabase(Site site) {
    return shard.shard.getUrl(site).database();
  }

  /** Runs {@code sql}, in which $DATABASE stands for the site's database. */
  void runSql(Site site, String user, String sql) {
    try (SqlSession session = shard.connect(site, user, "public")) {
      session.execute(sql.replace("$DATABASE", getDatabase(site)));
    }
  }

  void runDdl(String sql, Site... sites) {
    for (Site site : sites) {
      runSql(site, "twoshape", "SET ROLE owner; " + sql);
    }
  }

  /** For a restored dump, which has neither slots nor subscriptions. */
  void createSlot(Site site) {
    runSql(
        site,
        "twoshape",
        "SELECT pg_create_logical_replication_slot('%s', 'pgoutput', failover => true)"
            .formatted(shard.shard.formatSlotName(site)));
  }

  void createSubscription(Site site, String publication) {
    String connection =
        shard.shard.getUrl(site.getOther()).formatConnectionString()
            + " "
            + DatabaseUrl.formatSetting("password", TestServer.PASSWORD);
    runSql(
        site,
        "twoshape",
        "CREATE SUBSCRIPTION twoshape CONNECTION %s PUBLICATION %s WITH (create_slot = false, slot_name = %s, copy_data = false, origin = none, failover = true, streaming = off)"
            .formatted(
                Sql.quoteText(connection),
                publication,
                shard.shard.formatSlotName(site.getOther())));
  }

  boolean isOpen(Site site) {
    try {
      runSql(site, "app", "SELECT");
      return true;
    } catch (DatabaseException e) {
      return false;
    }
  }

  void awaitBlocker(String text) {
    shard.waitUntil(() -> shard.describeBlockers().contains(text));
  }

  void awaitProblem(String text) {
    shard.waitUntil(() -> shard.listProblems().toString().contains(text));
  }

  /** Seals as if the gates were still open, requires that the seal never drains, and aborts it. */
  void assertSealIsRefused() {
    shard.commitTransition(CUTOVER);
    assertSealDoesNotDrain();
  }

  /** Requires that the committed seal never drains, and aborts it. */
  void assertSealDoesNotDrain() {
    shard.awaitEpoch(shard.getEpoch().primarySite());
    shard.waitUntil(
        () -> isDrained() || shard.listProblems().toString().contains("since they were compared"));
    assertThat(isDrained()).as("the seal has drained").isFalse();
    shard.applyTransition(new Transition.Abort());
    assertThat(isOpen(Site.A)).isTrue();
  }

  /** Returns once the driver's last statement has ended. */
  void endTerm() {
    shard.endTerm();
    awaitNoSession("application_name LIKE '% term %'");
  }

  /** Waits until no row of pg_stat_activity at either site meets {@code condition}. */
  void awaitNoSession(String condition) {
    String query =
        "SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND pid <> pg_backend_pid() AND "
            + condition;
    for (Site site : Site.values()) {
      shard.waitUntil(() -> shard.queryAsAdmin(site, query).isEmpty());
    }
  }

  void recreateDatabase(Site site) {
    try (SqlSession admin = shard.getServer(site).connect("postgres", "admin")) {
      admin.execute("DROP DATABASE " + getDatabase(site) + " WITH (FORCE)");
      admin.execute("CREATE DATABASE " + getDatabase(site) + " OWNER owner");
    }
  }

  @Override
  public void close() {
    shard.close();
  }

  boolean isDrained() {
    return Optional.ofNullable(shard.getStatus(shard.getEpoch().primarySite().getOther()))
        .filter(status -> status.epoch() == shard.getEpoch().number())
        .isPresent();
  }
}
