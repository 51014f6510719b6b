package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

final class PartitionsIT extends ShapeFixture {
  PartitionsIT() throws Exception {}

  @Test
  void writesToADetachedPartitionAreTranslatedWhenItReturns() {
    migrateTo(
        Phase.SITE_CUTOVER,
        PARTITIONED_TABLE,
        readAddressPlan() + GRAMS_PLAN.substring(HEADER.length()));
    newApp.execute(
        "INSERT INTO t (id, grams, street, city) VALUES (2, 1750, '2 Elm St', 'Salem'), (3, 1750, '3 Elm St', 'Salem')");
    stopDriver();
    owner.execute(
        """
        ALTER TABLE t DETACH PARTITION t_low; INSERT INTO t_low VALUES (4, 8);
        UPDATE t_low SET weight = 9, address = '9 Oak Ave, Denver, CO 80202' WHERE id <= 2;
        ALTER TABLE t ATTACH PARTITION t_low FOR VALUES FROM (0) TO (100)
        """);
    installContractInNextTerm();
    assertThat(newApp.queryTexts("SELECT (grams, city) FROM t ORDER BY id"))
        .containsExactly("(9000,Denver)", "(9000,Denver)", "(1750,Salem)", "(8000,)");
  }

  @Test
  void rowThatMovesToAnotherPartitionKeepsBothShapes() {
    migrateTo(
        Phase.DUAL_SHAPE,
        PARTITIONED_TABLE,
        readAddressPlan() + GRAMS_PLAN.substring(HEADER.length()));
    shard.setPaused(true);
    newApp.execute(
        "INSERT INTO t (id, grams, street, unit, city) VALUES (2, 1750, '12 Elm St', 'rear dock', 'Salem')");
    assertThat(newApp.queryTexts("UPDATE t SET id = id + 100 RETURNING (grams, unit, city)"))
        .containsExactlyInAnyOrder("(5000,,Boston)", "(1750,\"rear dock\",Salem)");
  }

  @Test
  void contractRefusesAStragglerThatNamesAPartition() {
    migrateTo(Phase.CONTRACT, PARTITIONED_TABLE, SAME_NAME_PLAN);
    assertRefused(
        oldApp,
        "INSERT INTO t_low (id, weight) VALUES (2, 5)",
        "the old shape of this table is closed");
    assertThat(oldApp.queryTexts("SELECT weight FROM t_low")).containsExactly("5");
    shard.cleanUp();
    assertThat(newApp.queryTexts("SELECT weight FROM t_low")).containsExactly("5000");
  }

  @Test
  void attachedRowsAreConvertedEvenAfterContractHasCommitted() {
    migrateTo(Phase.SITE_CUTOVER, PARTITIONED_TABLE, GRAMS_PLAN);
    stopDriver();
    owner.execute(
        "CREATE TABLE t_loaded (LIKE t INCLUDING ALL); INSERT INTO t_loaded VALUES (201, 7); ALTER TABLE t ATTACH PARTITION t_loaded FOR VALUES FROM (200) TO (300)");
    assertRefused(newApp, "SELECT grams FROM t WHERE id = 201", "not converted yet");
    installContractInNextTerm();
    assertThat(newApp.queryTexts("SELECT grams FROM t ORDER BY id"))
        .containsExactly("5000", "7000");
  }

  private void installContractInNextTerm() {
    shard.commitTransition(new Transition.Advance(false));
    shard.startNextTerm();
    shard.awaitEpoch(Site.A);
  }

  /** PostgreSQL 18 crashes if it rechecks a changed row in a statement that prunes at run time. */
  @Test
  void conversionSurvivesAnUpdateThatCommitsInsideItsStatement() {
    shard.createTables(
        PARTITIONED_TABLE
            + """
            ; INSERT INTO t SELECT id, id FROM generate_series(2, 199) AS id;
            CREATE FUNCTION await_lock() RETURNS boolean LANGUAGE plpgsql AS $$
              BEGIN IF session_user = 'twoshape' THEN PERFORM pg_advisory_xact_lock_shared(1); END IF; RETURN true; END $$;
            ALTER TABLE t ADD CHECK (await_lock()) NOT VALID
            """);
    owner.execute("SELECT pg_advisory_lock(1)");
    shard.startMigration(GRAMS_PLAN);
    awaitLockWait("WITH batch");
    oldApp.execute(
        "UPDATE t SET address = 'barn' WHERE id = ANY (ARRAY(SELECT id FROM t WHERE id % 10 = 0 FOR UPDATE SKIP LOCKED))");
    owner.execute("SELECT pg_advisory_unlock(1)");
    shard.advanceTo(Phase.DUAL_SHAPE);
    assertThat(newApp.queryLong("SELECT count(grams) FROM t")).isEqualTo(199);
  }

  @Test
  void tableMovesBackWhileAClientHasLockedOnlyItsRoot() throws Exception {
    migrateTo(
        Phase.CONTRACT,
        """
        CREATE TABLE t (id int PRIMARY KEY, weight bigint) PARTITION BY HASH (id);
        DO $$ BEGIN FOR index IN 0..15 LOOP
          EXECUTE format('CREATE TABLE t_%s PARTITION OF t FOR VALUES WITH (MODULUS 16, REMAINDER %1$s)', index);
        END LOOP; END $$;
        INSERT INTO t VALUES (1, 5)
        """,
        GRAMS_PLAN);
    // A statement locks the root when it is parsed, and the partition when it is planned.
    newApp.execute("BEGIN; LOCK TABLE ONLY t IN ROW EXCLUSIVE MODE");
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<?> move =
          threads.submit(() -> owner.execute("CALL twoshape.move_table_back('t_v2.t')"));
      awaitLockWait("move_table_back");
      newApp.execute("UPDATE t SET grams = 7; COMMIT");
      move.get();
    }
    assertThat(newApp.queryLong("SELECT grams FROM public.t")).isEqualTo(7);
  }
}
