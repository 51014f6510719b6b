package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.ShapeUsage;
import io.twoshape.core.epoch.Phase;
import io.twoshape.expectedfailure.ExpectedFailure;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.usage.UsageSample;
import io.twoshape.postgres.usage.UsageSampler;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the gate shape-quiet sees of reads with pg_stat_statements. */
final class StatementStatisticsIT {
  private static final String MARKER = "SELECT grams FROM t_v2.t";

  private static TestServer server;

  @AutoClose
  private final DrivenShard shard = new DrivenShard(server, TestServer.getShared(Site.B));

  @AutoClose private final SqlSession driver = shard.connect(Site.A, "twoshape", "public");
  private final UsageSampler sampler = new UsageSampler();

  StatementStatisticsIT() throws Exception {}

  @BeforeAll
  static void startServer() throws Exception {
    server = TestServer.create();
    server.appendSettings(
        "shared_preload_libraries = pg_stat_statements\npg_stat_statements.track = all\n");
    server.crash();
    server.start();
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @BeforeEach
  void startMigration() {
    var _ = shard.queryAsAdmin(Site.A, "CREATE EXTENSION pg_stat_statements; SELECT 1");
    shard.createTables(
        ShapeFixture.PARTITIONED_TABLE
            + """
            ; CREATE FUNCTION get_weight() RETURNS bigint LANGUAGE sql AS 'SELECT min(weight) FROM t';
            CREATE FUNCTION get_nested() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT max(weight) FROM t); END';
            CREATE FUNCTION list_inlined() RETURNS SETOF bigint LANGUAGE sql STABLE AS 'SELECT weight FROM t'
            """);
    shard.startMigration(ShapeFixture.GRAMS_PLAN);
    shard.advanceTo(Phase.DUAL_SHAPE);
    // The earlier tests' databases fill the table, which then evicts new entries too.
    var _ = shard.queryAsAdmin(Site.A, "SELECT pg_stat_statements_reset()");
    var _ = shard.queryAsAdmin(Site.A, "SELECT sum(weight) FROM t");
    assertThat(sampler.takeSample(driver, shard.getEpoch()).hasStatistics()).isTrue();
  }

  @Test
  void everyCallIsCountedAfterItsSessionHasEnded() {
    String read = "SELECT weight FROM t WHERE address = 'secret'";
    assertThat(listOldUsages("app", read, read))
        .containsExactly(
            new ShapeUsage("app: SELECT weight FROM t WHERE address = ?", "t", "v1", 0, 2, 0, 0));
    assertThat(listOldUsages("app")).isEmpty();

    var _ =
        shard.queryAsAdmin(
            Site.A,
            "SELECT pg_stat_statements_reset(0, oid, 0) FROM pg_database WHERE datname = current_database()");
    assertThat(listOldUsages("app", read)).hasSize(1);
  }

  @Test
  void queriesOfAnOldForeignKeyAreNoUseOfTheOldShape() {
    var _ =
        shard.queryAsAdmin(
            Site.A,
            """
            CREATE TABLE parents (id int PRIMARY KEY); INSERT INTO parents VALUES (5);
            ALTER TABLE t ADD FOREIGN KEY (weight) REFERENCES parents ON UPDATE CASCADE ON DELETE CASCADE;
            ALTER TABLE t_high ADD FOREIGN KEY (weight) REFERENCES parents
            """);
    var _ = listOldUsages("app");
    assertThat(listOldUsages("admin", "UPDATE parents SET id = 6", "DELETE FROM parents"))
        .isEmpty();
  }

  @Test
  void baselineShowsTheNextSamplerWhatNoneHasSeen() {
    try (SqlSession session = shard.connect(Site.A, "app", "public")) {
      session.execute("SELECT weight FROM t");
    }

    assertThat(
            new UsageSampler(sampler.getBaseline()).takeSample(driver, shard.getEpoch()).usages())
        .extracting(ShapeUsage::clientName)
        .contains("app: SELECT weight FROM t");
  }

  @Test
  void partitionsCopiesFunctionsAndCachedPlansAreSeen() {
    assertThat(
            listOldUsages(
                "admin",
                "SELECT weight FROM t_low",
                "COPY t_high (weight) TO '/dev/null'",
                "SELECT get_weight(), get_nested()",
                "PREPARE read_rows AS SELECT avg(weight) FROM t",
                "EXECUTE read_rows"))
        .extracting(ShapeUsage::clientName)
        .contains(
            "admin: SELECT weight FROM t_low",
            "admin: COPY t_high (weight) TO ?",
            "admin: SELECT min(weight) FROM t",
            "admin: (SELECT max(weight) FROM t)");
    assertThat(
            listOldUsages(
                "app",
                "PREPARE read_rows AS SELECT avg(weight) FROM t",
                "EXECUTE read_rows",
                "EXECUTE read_rows"))
        .singleElement()
        .extracting(ShapeUsage::readCount)
        .isEqualTo(2L);
  }

  @Test
  void neitherTheDriverNorItsTriggersUseTheOldShape() {
    shard.advanceTo(Phase.READ_FLIP);
    assertThat(
            listOldUsages(
                "app",
                "INSERT INTO t_v2.t (id, grams) VALUES (2, 1000)",
                "UPDATE t_v2.t SET grams = 2000, id = id + 100",
                "DELETE FROM t_v2.t"))
        .isEmpty();
  }

  @Test
  void columnOfAnotherTableIsNoUseOfTheOldShape() {
    var _ = shard.queryAsAdmin(Site.A, "CREATE TABLE parcels (id int, weight int)");
    assertThat(
            listOldUsages(
                "admin",
                "SELECT t.grams, parcels.weight FROM t_v2.t JOIN parcels USING (id)",
                "SELECT t1.id, \"p\".\"weight\" FROM t t1, public.parcels AS p"))
        .isEmpty();
    for (String read :
        List.of(
            "SELECT a.weight, p.weight FROM t a, parcels p",
            "SELECT parcels.weight FROM t AS parcels",
            "SELECT p.weight FROM (SELECT * FROM t) p WHERE EXISTS (SELECT FROM parcels p)",
            "WITH parcels AS (TABLE t) SELECT parcels.weight FROM parcels")) {
      assertThat(listOldUsages("admin", read)).as(read).isNotEmpty();
    }
  }

  @Test
  @ExpectedFailure("a read whose entry the new version has created")
  void readThatSharesAnEntryWithTheViewIsSeen() {
    assumeTrue(driver.getMajorVersion() >= 18);
    assertThat(sampler.takeSample(driver, shard.getEpoch()).evidence())
        .isEqualTo(UsageSample.Evidence.COUNTED_BY_ROLE);
    String column =
        driver
            .queryTexts(
                "SELECT attname FROM pg_attribute WHERE attrelid = 't_v2.t'::regclass AND attnum = (SELECT attnum FROM pg_attribute WHERE attrelid = 't'::regclass AND attname = 'weight')")
            .getFirst();
    assertThat(
            listOldUsages(
                "app", "SELECT id, " + column + " FROM t_v2.t", "SELECT id, weight FROM public.t"))
        .as("a read whose entry the new version has created")
        .isNotEmpty();
  }

  @Test
  @ExpectedFailure("a read whose entry is gone")
  void readWhoseEntryIsEvictedBeforeTheNextSampleIsSeen() {
    try (SqlSession session = shard.connect(Site.A, "app", "public")) {
      session.execute("SELECT weight FROM t; SELECT");
    }
    var _ = shard.queryAsAdmin(Site.A, "SELECT pg_stat_statements_reset('app'::regrole, 0, 0)");
    new MoveFixture(shard).awaitNoSession("usename = 'app'");
    assertThat(listOldUsages("app")).as("a read whose entry is gone").isNotEmpty();
  }

  @Test
  @ExpectedFailure("the reads that name no old column")
  void readThatNamesNoOldColumnIsSeen() {
    assertThat(listOldUsages("app", "SELECT * FROM t", "SELECT * FROM list_inlined()"))
        .as("the reads that name no old column")
        .isNotEmpty();
  }

  /** Samples until the statistics have the read that follows the statements. */
  private List<ShapeUsage> listOldUsages(String role, String... statements) {
    try (SqlSession session = shard.connect(Site.A, role, "public")) {
      List.of(statements).forEach(session::execute);
      session.execute(MARKER);
    }
    List<ShapeUsage> usages = new ArrayList<>();
    shard.waitUntil(
        () -> {
          usages.addAll(sampler.takeSample(driver, shard.getEpoch()).usages());
          return usages.stream().anyMatch(usage -> usage.clientName().equals(role + ": " + MARKER));
        });
    return usages.stream().filter(usage -> usage.shape().equals("v1")).toList();
  }
}
