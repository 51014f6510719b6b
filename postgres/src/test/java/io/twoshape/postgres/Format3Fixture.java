package io.twoshape.postgres;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.postgres.catalog.EpochRecord;
import java.io.IOException;
import java.util.List;

/**
 * A database that release 0.4.0 has left. The resources in release-0.4.0/ are pg_dump's output
 * while that release ran {@link #PLAN}, after a line with the epoch as that release encoded it. Row
 * 102 was written in the new shape. While the old shape is open, row 3 awaits its refinement.
 */
abstract class Format3Fixture extends ShapeFixture {
  static final String TABLES =
      PARTITIONED_TABLE
          + "; CREATE TABLE customers (id serial PRIMARY KEY); INSERT INTO customers DEFAULT VALUES;";
  static final String PLAN =
      readAddressPlan(US_ORDER_JOIN)
          + GRAMS_PLAN.substring(HEADER.length())
          + "  - add_column: {column: tag, type: integer, default: 0}\n";
  static final String OFFLINE_DDL =
      CleanupDumpIT.ADDRESS_DDL
          + ", DROP weight, ADD grams bigint, ADD tag bigint DEFAULT '0'::bigint";

  static final String IS_REGENERATED =
      "obj_description('twoshape_table_1'::regnamespace, 'pg_namespace') LIKE '%-4'";
  static final String READ_ROWS =
      "SELECT concat_ws('|', id, grams, street, unit, city, tag) FROM t ORDER BY id";
  static final String CONVERTED_ROW = "1|5000|1 Elm St|Boston|0";
  static final String QUEUED_ROW = "3|3000|9 Pine St|Austin|0";
  static final String NEW_SHAPE_ROW = "102|2000|7 Oak Ave|rear, left|Salem|7";

  final MoveFixture move = new MoveFixture(shard);

  Format3Fixture() throws Exception {}

  /** Replaces the database at site a, and commits its epoch. The driver is then stopped. */
  final void restoreDatabase(String state) throws IOException {
    move.endTerm();
    restoreSite(Site.A, state);
    shard.commitEpoch(readEpoch(state));
  }

  /**
   * As above, for both sites. No dump has the slots, the subscriptions or the database's grants.
   */
  final void restoreMove(String state) throws IOException {
    shard.createTables(TABLES);
    shard.setPaused(true);
    shard.startMigration("target_site: b\n" + PLAN);
    move.endTerm();
    shard.setPaused(false);
    Epoch epoch = readEpoch("move-" + state + "-a");
    shard.commitEpoch(epoch);
    for (Site site : Site.values()) {
      restoreSite(site, "move-" + state + "-" + site);
      move.createSlot(site);
    }
    for (Site site : Site.values()) {
      boolean isOpen = site == epoch.primarySite() && !epoch.sealed();
      move.createSubscription(site, isOpen ? "twoshape_heartbeats" : "twoshape");
      if (!isOpen) {
        move.runSql(site, "admin", "REVOKE CONNECT ON DATABASE $DATABASE FROM PUBLIC, owner");
      }
    }
  }

  final List<String> readRows(Site site) {
    return shard.queryAsAdmin(site, "SET search_path = t_v2, public; " + READ_ROWS);
  }

  private void restoreSite(Site site, String name) throws IOException {
    move.runSql(
        site,
        "admin",
        """
        DROP SCHEMA IF EXISTS twoshape, twoshape_table_1, t_v2 CASCADE; DROP TABLE IF EXISTS t, customers;
        GRANT CONNECT ON DATABASE $DATABASE TO PUBLIC, owner, twoshape
        """);
    shard.restoreDump(site, formatResourceName(name));
    move.runSql(site, "admin", "UPDATE twoshape.control SET term = 0");
  }

  private static Epoch readEpoch(String name) throws IOException {
    String line = DrivenShard.readDump(formatResourceName(name)).lines().findFirst().orElseThrow();
    return EpochRecord.decodeEpoch(line.substring("-- epoch ".length()));
  }

  private static String formatResourceName(String name) {
    return "release-0.4.0/" + name + ".sql.gz";
  }
}
