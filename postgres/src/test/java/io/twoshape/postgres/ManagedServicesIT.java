package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.postgres.sql.SqlSession;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Moves between imitations of managed services, in which the driver has no superuser. */
final class ManagedServicesIT {
  private static final String PLAN = MoveRoundTrip.PLAN + "\nwaive: [{check: unbounded-slot}]";

  /** A grant to PUBLIC reaches the providers' login roles too. */
  private static final String TABLES =
      MoveFixture.NOTES + MoveRoundTrip.CUSTOMERS + "GRANT SELECT ON notes TO PUBLIC";

  @ParameterizedTest
  @CsvSource({
    "RDS, 16, AURORA, 17",
    "AURORA, 16, CLOUD_SQL, 18",
    "CLOUD_SQL, 17, AZURE, 18",
    "AZURE, 16, RDS, 18"
  })
  void databaseMovesToAnotherProviderAndBack(
      Imitation source, int sourceVersion, Imitation target, int targetVersion) throws Exception {
    try (TestServer serverA = source.createServer(sourceVersion, "");
        TestServer serverB = target.createServer(targetVersion, "");
        DrivenShard shard = new DrivenShard(serverA, serverB)) {
      source.grantPrivileges(serverA);
      target.grantPrivileges(serverB);
      createTables(shard, source);
      if (source == Imitation.CLOUD_SQL || source == Imitation.AZURE) {
        // Schema public names the provider's group.
        String remedy = "CREATE ROLE " + source.group + " ROLE \"twoshape\"";
        assertThat(shard.inspectPlan(PLAN).blockers())
            .singleElement()
            .asString()
            .startsWith("[provider-role]")
            .endsWith(remedy);
        target.runAsAdministrator(serverB, remedy);
      }
      if (source == Imitation.CLOUD_SQL) {
        // The console creates databases and users in this way.
        for (Site site : Site.values()) {
          new MoveFixture(shard)
              .runSql(
                  site,
                  "admin",
                  "ALTER DATABASE $DATABASE OWNER TO cloudsqlsuperuser; GRANT cloudsqlsuperuser TO owner, app");
        }
        source.runAsAdministrator(serverA, "ALTER ROLE app CREATEDB CREATEROLE");
      }
      // Each provider's agent keeps a session, which no seal can end.
      SqlSession agentA = shard.connect(Site.A, source.superuser, "public");
      SqlSession agentB = shard.connect(Site.B, target.superuser, "public");
      MoveRoundTrip.assertRoundTrip(shard, PLAN);
      assertThat(List.of(agentA, agentB)).allMatch(agent -> agent.queryBoolean("SELECT true"));
    }
  }

  @Test
  void remediesAreThoseOfEachProviderAndATableChangeNeedsNoLogicalReplication() throws Exception {
    try (TestServer serverA = Imitation.AURORA.createServer(16, "wal_level = replica");
        TestServer serverB = Imitation.AZURE.createServer(18, "wal_level = replica");
        DrivenShard shard = new DrivenShard(serverA, serverB)) {
      createTables(shard, Imitation.AURORA);
      assertThat(shard.inspectPlan(MoveRoundTrip.PLAN).blockers())
          .map(blocker -> blocker.replaceFirst(" shard 0 at site (.) .*; ", " $1: "))
          .contains(
              "[wal-level] a: set rds.logical_replication = 1 in the DB parameter group (on Aurora, the cluster's), and restart the server",
              "[replication-privilege] a: run GRANT rds_replication TO twoshape",
              "[replication-role-privilege] a: run GRANT rds_superuser TO twoshape",
              "[role-membership] a: run GRANT pg_create_subscription TO twoshape",
              "[wal-level] b: set the server parameter wal_level = logical, and restart the server",
              "[replication-privilege] b: run ALTER ROLE twoshape REPLICATION",
              "[target-replication-role-privilege] b: run GRANT azure_pg_admin TO twoshape",
              "[signal-privilege] b: run GRANT pg_signal_backend TO twoshape or, if the server refuses that, GRANT app TO twoshape",
              "[unbounded-slot] b: set the server parameter max_slot_wal_keep_size or, if it is read-only, waive this check and watch the free storage");
      Imitation.AURORA.grantPrivileges(serverA);
      shard.startMigration(MoveRoundTrip.PLAN.replace("target_site: b\n", ""));
      shard.advanceTo(Phase.CONTRACT);
      shard.waitUntil(() -> shard.getStatistics(Site.A).rowsReadPerSecond() != null);
      shard.awaitNoProblem();
    }
  }

  @Test
  void administratorsKeepTheirAccessAndCannotEvadeASeal() throws Exception {
    try (TestServer serverA = Imitation.RDS.createServer(16, "");
        TestServer serverB = Imitation.AZURE.createServer(18, "");
        DrivenShard shard = new DrivenShard(serverA, serverB)) {
      Imitation.RDS.grantPrivileges(serverA);
      Imitation.AZURE.grantPrivileges(serverB);
      createTables(shard, Imitation.RDS);
      Imitation.RDS.runAsAdministrator(
          serverA, "ALTER ROLE app CREATEDB CREATEROLE; GRANT rds_superuser TO app");
      Imitation.AZURE.runAsAdministrator(serverB, "GRANT pg_read_all_data TO app");
      assertThat(shard.inspectPlan(PLAN).blockers())
          .singleElement()
          .asString()
          .contains("the privileges of pg_write_all_data of role app");
      Imitation.RDS.runAsAdministrator(
          serverA, "REVOKE rds_superuser FROM app; ALTER ROLE app NOCREATEDB NOCREATEROLE");
      Imitation.AZURE.runAsAdministrator(
          serverB, "REVOKE pg_read_all_data FROM app; GRANT azure_pg_admin TO app");
      shard.startMigration(PLAN);
      shard.advanceTo(Phase.SITE_CUTOVER);

      // Without pg_signal_backend, a seal could not end this session.
      SqlSession administrator = shard.connect(Site.B, Imitation.AZURE.administrator, "public");
      shard.waitUntil(
          () ->
              shard
                  .requestGates(new Transition.Rollback(true, false))
                  .contains("[privileged-session]"));
      administrator.close();
      shard.rollBackTo(Phase.READ_FLIP);
    }
  }

  @Test
  void administratorsWithDifferentNamesCanBeTheDriver() throws Exception {
    try (TestServer serverA = Imitation.AURORA.createServer(16, "");
        TestServer serverB = Imitation.RDS.createServer(18, "")) {
      serverA.driverRole = Imitation.AURORA.administrator;
      serverB.driverRole = Imitation.RDS.administrator;
      try (MoveFixture move = new MoveFixture(new DrivenShard(serverA, serverB))) {
        DrivenShard shard = move.shard();
        Stream.of(Site.values())
            .forEach(
                site ->
                    move.runSql(
                        site,
                        "admin",
                        "ALTER ROLE " + shard.getServer(site).driverRole + " REPLICATION"));
        move.runSql(
            Site.A,
            "root",
            TABLES
                + "; GRANT ALL ON ALL TABLES IN SCHEMA public TO app; GRANT ALL ON ALL SEQUENCES IN SCHEMA public TO app");
        Imitation.RDS.runAsAdministrator(serverB, "CREATE ROLE root ROLE postgres");

        String privilege = "EXECUTE ON FUNCTION pg_current_wal_flush_lsn";
        Stream.of(Site.values())
            .forEach(site -> move.runSql(site, "admin", "REVOKE " + privilege + " FROM PUBLIC"));
        assertThat(shard.inspectPlan(PLAN).blockers())
            .anyMatch(blocker -> blocker.startsWith("[wal-functions]"));
        Stream.of(Site.values())
            .forEach(site -> move.runSql(site, "admin", "GRANT " + privilege + " TO PUBLIC"));

        MoveRoundTrip.assertRoundTrip(shard, PLAN);
      }
    }
  }

  private static void createTables(DrivenShard shard, Imitation imitation) {
    try (SqlSession session = shard.connect(Site.A, imitation.administrator, "public")) {
      session.execute("GRANT ALL ON SCHEMA public TO owner");
    }
    shard.createTables(TABLES);
  }
}
