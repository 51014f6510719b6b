package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import org.junit.jupiter.api.Test;

final class ConversionVacuumIT extends ShapeFixture {
  private static final String VACUUMS =
      " FROM pg_stat_progress_vacuum WHERE datname = current_database() AND relid = 't'::regclass";

  ConversionVacuumIT() throws Exception {}

  /** The index stops the conversion's last rows, and the vacuum when it summarizes new pages. */
  @Test
  void vacuumRunsBesideTheConversionAndYieldsToALockRequest() {
    shard.createTables(
        """
        CREATE TABLE t (id int PRIMARY KEY, weight bigint) WITH (autovacuum_enabled = false);
        INSERT INTO t SELECT id, 5 FROM generate_series(1, 116000) AS id;
        CREATE FUNCTION await_release(id int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN
          IF id > 115000 OR current_query() ^@ 'VACUUM' THEN PERFORM pg_advisory_xact_lock_shared(1); END IF;
          RETURN id;
        END $$;
        CREATE INDEX ON t USING brin (await_release(id))
        """);
    shard.setPaused(true);
    shard.startMigration(GRAMS_PLAN);
    oldApp.execute("SELECT pg_advisory_lock(1)");
    // A round then has at most 10,000 rows, so the last stored one ends after row 105,000.
    shard.setRateLimit(40_000);
    shard.setPaused(false);
    awaitLockWait("^VACUUM");
    assertThat(
            shard.queryAsAdmin(
                Site.A,
                "SELECT ('process ' || pid IN (SELECT holder FROM twoshape.list_lock_holders(relid)))::text"
                    + VACUUMS))
        .containsExactly("false");

    owner.execute("BEGIN; LOCK t IN SHARE UPDATE EXCLUSIVE MODE; COMMIT");

    oldApp.execute("SELECT pg_advisory_unlock(1)");
    shard.advanceTo(Phase.DUAL_SHAPE);
    assertThat(newApp.queryLong("SELECT count(*) FROM t WHERE grams = 5000")).isEqualTo(116_000);
  }
}
