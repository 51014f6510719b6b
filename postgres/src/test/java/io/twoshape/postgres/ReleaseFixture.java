package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Transition;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.Plan;
import java.io.IOException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A database that an earlier release has left around a contract. The resources in contract/ are
 * pg_dump's output while that release's commands ran this fixture's two plans.
 */
abstract class ReleaseFixture extends ShapeFixture {
  static final String NEXT_PLAN =
      HEADER.replace("v2", "v3").replace("v1", "v2") + "  - rename_column: {from: grams, to: mass}";

  /** The states that have a dump. */
  enum State {
    SITE_CUTOVER("site-cutover", 6),
    PURGE("purge", 7),
    CONTRACT("contract", 8),
    NEXT_PLAN("next-plan", 9),
    SECOND_CONTRACT("second-contract", 15);

    private final String fileName;
    private final int epochNumber;

    State(String fileName, int epochNumber) {
      this.fileName = fileName;
      this.epochNumber = epochNumber;
    }
  }

  ReleaseFixture() throws Exception {}

  static String formatTables(String release) {
    return PARTITIONED_TABLE
            .replace("weight bigint", "weight bigint" + (isRequired(release) ? " NOT NULL" : ""))
            .replaceFirst("INSERT.*", "")
        + "CREATE TABLE customers (id serial);";
  }

  /** Returns the DDL that has the effect of the first plan. */
  static String formatOfflineDdl(String release) {
    return CleanupDumpIT.ADDRESS_DDL
        + ", DROP weight, ADD grams bigint"
        + (isRequired(release) ? " NOT NULL;" : ";");
  }

  /** Restores the dump, and commits the epochs that precede it. The driver is then stopped. */
  final void restoreState(String release, State state) throws IOException {
    shard.createTables(formatTables(release));
    String plan =
        readAddressPlan(US_ORDER_JOIN).replaceFirst("nullif\\((.*), ''\\)", "$1")
            + GRAMS_PLAN
                .substring(HEADER.length())
                .replace(
                    "integer}", isRequired(release) ? "integer, nullable: false}" : "integer}");
    Table table = shard.inspectPlan(plan).tables().getFirst();
    stopDriver();
    commitPlan(plan, table, state);
    commitPlan(NEXT_PLAN, shard.getEpoch().tables().getFirst(), state);
    executeAsAdmin("DROP TABLE t, customers");
    shard.restoreDump(Site.A, formatResourceName(release, state));
  }

  /** Returns the script with which {@code release} contracted the first plan. */
  static String readContractScript(String release) throws IOException {
    Matcher insert =
        Pattern.compile(
                "INSERT INTO twoshape.epochs VALUES \\("
                    + State.PURGE.epochNumber
                    + ", '((?:[^']++|'')*+)'")
            .matcher(DrivenShard.readDump(formatResourceName(release, State.PURGE)));
    assertThat(insert.find()).isTrue();
    return insert.group(1).replace("''", "'");
  }

  private static String formatResourceName(String release, State state) {
    return "contract/%s-%s.sql.gz".formatted(state.fileName, release);
  }

  private void commitPlan(String plan, Table table, State state) {
    long attempt = shard.getEpoch().number() + 1;
    long purgedEpoch = attempt + 6;
    for (long number = attempt; number <= Math.min(purgedEpoch, state.epochNumber); number++) {
      shard.commitTransition(
          number == attempt
              ? new Transition.Expand(Plan.parse("plan.yaml", plan).attach(table, attempt), false)
              : number == purgedEpoch
                  ? new Transition.FinishPurge()
                  : new Transition.Advance(false));
    }
  }

  /** The dumps of one release have a new column that must not be null. */
  private static boolean isRequired(String release) {
    return release.equals("0.3.0");
  }
}
