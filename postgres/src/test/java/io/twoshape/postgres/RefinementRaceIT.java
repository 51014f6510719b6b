package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.sun.management.ThreadMXBean;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.row.RowProblem;
import io.twoshape.expectedfailure.ExpectedFailure;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.SqlSession;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Refinement is a write that no client can detect, so it must commute with theirs. */
final class RefinementRaceIT extends ShapeFixture {
  private static final String TABLE =
      "CREATE TABLE t (id int PRIMARY KEY, address text, scan_count int NOT NULL DEFAULT 0)";
  private static final String TEXT = "88 Pine St, Apt 4B, Seattle, WA 98101";
  private static final String SPLIT = "88 Pine St|Apt 4B|Seattle|WA|98101";
  private static final String DENVER = "9 Oak Ave|Denver|CO|80202";
  private static final String DENVER_FIELDS =
      "street = '9 Oak Ave', city = 'Denver', region = 'CO', postal_code = '80202', address_unparsed = NULL";
  private static final String COLUMNS =
      "street, unit, city, region, postal_code, country, address_unparsed";
  private static final String REFUSED = "23514";
  private static final String NOT_SPLIT = "40001";

  /**
   * A save of row {@code %d} by a client that has loaded it unparsed, into table loaded.
   *
   * @param earlyResult the row or the SQLSTATE, if the save precedes the refinement
   */
  private record Save(String statement, String earlyResult, String lateResult) {
    static Save createUpdate(String assignments, String earlyResult, String lateResult) {
      return new Save("UPDATE t SET " + assignments + " WHERE id = %d", earlyResult, lateResult);
    }

    /** No row takes the first action, which assigns {@code otherAssignments}. */
    static Save createMerge(
        String otherAssignments, String assignments, String earlyResult, String lateResult) {
      return new Save(
          """
          MERGE INTO t USING (SELECT %%d AS key) AS saved ON id = key WHEN MATCHED AND key < 0 THEN UPDATE SET %s
          WHEN MATCHED THEN /* unit = 'a', */ UPDATE SET %s"""
              .formatted(otherAssignments, assignments),
          earlyResult,
          lateResult);
    }

    /** {@code template} runs the statement, which is its argument. */
    Save wrapStatement(String template) {
      return new Save(template.formatted(statement), earlyResult, lateResult);
    }

    static Save createWholeRowUpdate(String columns) {
      return createUpdate(
          "(%1$s) = (SELECT %1$s FROM loaded WHERE loaded.id = t.id)".formatted(columns),
          SPLIT,
          SPLIT);
    }
  }

  private static final Save PARTIAL_MERGE =
      Save.createMerge("unit = NULL", DENVER_FIELDS, DENVER, REFUSED);

  private static final List<Save> SAVES =
      List.of(
          Save.createWholeRowUpdate(COLUMNS),
          new Save(
              "INSERT INTO t (id, %1$s) SELECT id, %1$s FROM loaded WHERE id = %%d ON CONFLICT (id) DO UPDATE SET (%1$s) = (%2$s)"
                  .formatted(COLUMNS, COLUMNS.replaceAll("\\w+", "excluded.$0")),
              SPLIT,
              SPLIT),
          Save.createUpdate(DENVER_FIELDS + ", unit = NULL, country = NULL", DENVER, DENVER),
          Save.createUpdate(DENVER_FIELDS + ", unit = NULL", DENVER, DENVER),
          Save.createUpdate(DENVER_FIELDS, DENVER, REFUSED),
          Save.createUpdate(
              "street = '88 Pine St', city = 'Seattle', region = 'WA', postal_code = '98101', address_unparsed = NULL",
              "88 Pine St|Seattle|WA|98101",
              REFUSED),
          Save.createUpdate(
              "(%s) = (NULL, NULL, NULL, NULL, NULL, NULL, NULL)".formatted(COLUMNS), "", ""),
          Save.createUpdate(
              "(%s) = (NULL, NULL, NULL, NULL, NULL, NULL, 'barn')".formatted(COLUMNS),
              "barn",
              "barn"),
          Save.createUpdate("address_unparsed = NULL", "", REFUSED),
          Save.createUpdate("address_unparsed = 'barn'", "barn", REFUSED),
          Save.createUpdate("unit = 'Apt 5'", REFUSED, SPLIT.replace("4B", "5")),
          Save.createUpdate("unit = NULL", NOT_SPLIT, SPLIT.replace("Apt 4B|", "")),
          Save.createUpdate("scan_count = 1", SPLIT, SPLIT),
          PARTIAL_MERGE,
          PARTIAL_MERGE.wrapStatement("%s RETURNING id, unit"),
          Save.createMerge(
              "unit = NULL",
              "scan_count = (SELECT CASE WHEN matched THEN length(concat($$O'Hare; $$, unit = 'a')) END FROM (SELECT true) AS flags (matched)), "
                  + DENVER_FIELDS,
              DENVER,
              REFUSED),
          PARTIAL_MERGE.wrapStatement("DO $$ BEGIN EXECUTE 'ME' || substr($m$%s$m$, 3); END $$"),
          PARTIAL_MERGE.wrapStatement("PREPARE save_%%1$d AS %s; EXECUTE save_%%1$d"),
          PARTIAL_MERGE.wrapStatement(
              "CREATE OR REPLACE PROCEDURE pg_temp.save_row() LANGUAGE sql AS $$ %s $$; CALL pg_temp.save_row()"),
          Save.createMerge(
              DENVER_FIELDS + ", unit = NULL",
              "unit = NULL",
              NOT_SPLIT,
              SPLIT.replace("Apt 4B|", "")),
          Save.createMerge(
              "scan_count = 1",
              "(\"street\", UNIT, city, region, postal_code, address_unparsed) = ('88 Pine St', 'Apt 5', 'Seattle', 'WA', '98101', NULL)",
              SPLIT.replace("4B", "5"),
              SPLIT.replace("4B", "5")),
          Save.createMerge(DENVER_FIELDS + ", unit = NULL", "scan_count = 1", SPLIT, SPLIT));

  private static final List<Save> TABLE_SAVES =
      List.of(
          Save.createWholeRowUpdate("address, " + COLUMNS),
          Save.createWholeRowUpdate("address, twoshape_origin_4, twoshape_stamp, " + COLUMNS));

  RefinementRaceIT() throws Exception {}

  /** Refinement splits the text anew, or carries its edit into the fields that a client wrote. */
  @ParameterizedTest
  @ValueSource(strings = {"", TABLE_ACCESS})
  void saveGivesOneRowOrAnErrorInEveryOrder(String access) {
    migrateTo(Phase.DUAL_SHAPE, TABLE, readAddressPlan() + access);
    List<Save> saves =
        access.isEmpty() ? SAVES : Stream.concat(SAVES.stream(), TABLE_SAVES.stream()).toList();
    int rowCount = 4 * saves.size();
    stopDriver();
    oldApp.execute("INSERT INTO t (id) SELECT generate_series(0, ? - 1)", rowCount);
    newApp.execute(
        "UPDATE t SET street = '87 Pine St', unit = 'Apt 4B', city = 'Seattle', region = 'WA', postal_code = '98101' WHERE id % 4 > 1");
    oldApp.execute("UPDATE t SET address = ?", TEXT);
    newApp.execute("CREATE TEMP TABLE loaded AS TABLE t");

    List<String> errors = new ArrayList<>();
    for (int id = 0; id < rowCount; id++) {
      errors.add(id % 2 == 0 ? trySave(saves.get(id / 4), id) : "");
    }
    shard.startNextTerm();
    awaitRefinement();
    for (int id = 1; id < rowCount; id += 2) {
      errors.set(id, trySave(saves.get(id / 4), id));
    }
    awaitRefinement();

    for (int id = 0; id < rowCount; id++) {
      Save save = saves.get(id / 4);
      String row = readRow(id);
      assertThat(errors.get(id).isEmpty() ? row : errors.get(id))
          .as("row %d after %s", id, save.statement())
          .isEqualTo(id % 2 == 0 ? save.earlyResult() : save.lateResult());
      assertThat(errors.get(id).isEmpty() || row.equals(SPLIT)).as("refused row %d", id).isTrue();
    }
    assertThat(shard.verifyRows().mismatch()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", TABLE_ACCESS})
  void loadedTextIsSplitInACopyAndOverALaterAddress(String access) {
    migrateTo(Phase.DUAL_SHAPE, TABLE, readAddressPlan() + access);
    oldApp.execute("BEGIN; INSERT INTO t VALUES (1, ?)", TEXT);
    oldApp.execute(
        "SET LOCAL search_path = t_v2, public; CREATE TEMP TABLE loaded AS TABLE t; COMMIT");
    oldApp.execute("UPDATE t SET address = '9 Oak Ave, Denver, CO 80202'");
    awaitRefinement();
    oldApp.execute(
        """
        SET search_path = t_v2, public; UPDATE t SET (%1$s) = (SELECT %1$s FROM loaded);
        INSERT INTO t (id, %1$s) SELECT 2, %1$s FROM loaded
        """
            .formatted(COLUMNS));
    awaitRefinement();
    assertThat(List.of(readRow(1), readRow(2))).containsOnly(SPLIT);
    assertThat(shard.verifyRows().mismatch()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", TABLE_ACCESS})
  void loadedTextIsSplitAfterContract(String access) {
    migrateTo(Phase.SITE_CUTOVER, TABLE, readAddressPlan() + access);
    newApp.execute(
        "INSERT INTO public.t SELECT generate_series(0, ? - 1), ?; CREATE TEMP TABLE loaded AS TABLE t",
        SAVES.size(),
        TEXT);
    shard.advanceTo(Phase.CONTRACT);
    for (int id = 0; id < SAVES.size(); id++) {
      String error = trySave(SAVES.get(id), id);
      assertThat(error.isEmpty() ? readRow(id) : error)
          .as("row %d after %s", id, SAVES.get(id).statement())
          .isEqualTo(SAVES.get(id).lateResult());
    }
  }

  @Test
  void textOfABulkSaveIsParsedOnceForAllTriggers() {
    String plan = readAddressPlan();
    String secondSplit =
        plan.substring(plan.indexOf("  - split_column"))
            .replaceAll(
                "\\b(street|unit|city|region|postal_code|country|address_unparsed|address(?=\\s+into))\\b",
                "sender_$1");
    migrateTo(
        Phase.DUAL_SHAPE,
        TABLE
            + "; ALTER TABLE t ADD sender_address text; INSERT INTO t SELECT generate_series(1, 5), '%1$s', 0, '%1$s'"
                .formatted(TEXT),
        plan + secondSplit + TABLE_ACCESS);
    String columns = COLUMNS + ", " + COLUMNS.replaceAll("\\w+", "sender_$0");
    String save = "UPDATE t SET (%1$s) = (%1$s) /* merge */".formatted(columns);
    try (SqlSession admin = shard.connect(Site.A, "admin", "public")) {
      admin.execute("BEGIN; SET LOCAL track_functions = 'all'");
      admin.execute(save);
      admin.execute("DO $$ BEGIN " + save + "; END $$");
      // Those are the client's two texts, and the nested statement once for each split column.
      assertThat(
              admin.queryLong(
                  "SELECT pg_stat_get_xact_function_calls('twoshape.parse_merge_actions'::regproc)"))
          .isEqualTo(4);
    }
  }

  @Test
  @ExpectedFailure("the error of the action that assigns no field")
  void rowThatTakesAnotherActionOfAPartialMergeIsSaved() {
    migrateTo(
        Phase.DUAL_SHAPE,
        TABLE + "; INSERT INTO t VALUES (1, '%s')".formatted(TEXT),
        readAddressPlan() + TABLE_ACCESS);
    assertThat(
            trySave(Save.createMerge("address_unparsed = NULL", "scan_count = 1", SPLIT, SPLIT), 1))
        .as("the error of the action that assigns no field")
        .isEmpty();
  }

  @Test
  void refinementContinuesDuringAPause() {
    shard.setPaused(true);
    shard.createTables(ADDRESS_TABLE);
    shard.startMigration(readAddressPlan());
    oldApp.execute("INSERT INTO t VALUES (2, ?)", TEXT);
    awaitRefinement();
    assertThat(readRow(2)).isEqualTo(SPLIT);
    assertThat(oldApp.queryTexts("SELECT twoshape_stamp FROM t WHERE id = 1")).containsExactly("");
  }

  /** A client commits only once another session waits, so the row is never free. */
  @ParameterizedTest
  @ValueSource(strings = {"", TABLE_ACCESS})
  void rowThatClientsKeepLockedIsSplit(String access) {
    migrateTo(Phase.DUAL_SHAPE, TABLE, readAddressPlan() + access);
    stopDriver();
    oldApp.execute("INSERT INTO t VALUES (1, ?), (2, ?), (3, ?)", TEXT, TEXT, TEXT);
    oldApp.execute("BEGIN; SELECT FROM t WHERE id = 2 FOR UPDATE");
    SqlSession counter = shard.connect(Site.A, "admin", "public");
    String update = "BEGIN; UPDATE t SET scan_count = scan_count + 1 WHERE id = 1";
    counter.execute(update);
    AtomicBoolean isRunning = new AtomicBoolean(true);
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(
            () -> {
              while (isRunning.get()) {
                if (counter.queryBoolean(
                    "SELECT EXISTS (SELECT FROM pg_locks WHERE NOT granted AND transactionid = pg_current_xact_id()::xid)")) {
                  counter.execute("COMMIT; SELECT pg_sleep(0.01); " + update);
                }
              }
            },
            Thread::startVirtualThread);
    shard.startNextTerm();
    try {
      shard.waitUntil(() -> readRow(1).equals(SPLIT) && readRow(3).equals(SPLIT));
    } finally {
      isRunning.set(false);
    }
    writer.join();
  }

  @Test
  void textThatIsTooLongStaysUnparsedWithoutBeingRead() {
    String longText = "'1 ' || repeat('Elm ', 70000) || 'St, Boston, MA 02108'";
    migrateTo(
        Phase.DUAL_SHAPE,
        TABLE + "; INSERT INTO t VALUES (1, %s)".formatted(longText),
        readAddressPlan());
    oldApp.execute("INSERT INTO t VALUES (2, %s), (3, ?)".formatted(longText), TEXT);
    awaitRefinement();
    assertThat(readRow(3)).isEqualTo(SPLIT);
    assertThat(newApp.queryLong("SELECT count(*) FROM t WHERE address_unparsed = " + longText))
        .isEqualTo(2);
    assertThat(shard.verifyRows().unparsedCount()).isEqualTo(2);

    // The list reads each row's text on this thread, through the same expression as refinement.
    int byteCount = 20_000_000;
    oldApp.execute("INSERT INTO t VALUES (4, repeat('x', ?))", byteCount);
    awaitRefinement();
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    assertThat(listProblemKeys(RowProblem.FAILED)).isEmpty();
    long startByteCount = threads.getCurrentThreadAllocatedBytes();
    assertThat(listProblemKeys(RowProblem.FAILED)).isEmpty();
    assertThat(threads.getCurrentThreadAllocatedBytes() - startByteCount)
        .isBetween(1L, (long) byteCount);
  }

  private String trySave(Save save, int id) {
    try {
      // Each statement is sent by itself, so that the text of the next one does not contain it.
      for (String statement :
          Splitter.onPattern("; (?=EXECUTE|CALL)").split(save.statement().formatted(id))) {
        newApp.execute(statement);
      }
      return "";
    } catch (DatabaseException e) {
      return e.getSqlState();
    }
  }

  private String readRow(int id) {
    return newApp
        .queryTexts("SELECT concat_ws('|', " + COLUMNS + ") FROM t WHERE id = ?", id)
        .getFirst();
  }
}
