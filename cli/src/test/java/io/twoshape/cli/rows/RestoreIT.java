package io.twoshape.cli.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.twoshape.cli.support.TestCluster;
import io.twoshape.expectedfailure.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Imports over live rows. Each case has its own table, and leaves no migration running. */
class RestoreIT {
  @TempDir Path directory;
  private TestCluster cluster;

  @BeforeEach
  void startCluster() {
    cluster = TestCluster.start(directory.resolve("cluster"));
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void importFinishesAndChangesOnlyWhatTheFileStates() {
    assertAll(
        this::assertReplaceKeepsADroppedColumn,
        this::assertHeaderCaseSelectsNoShape,
        this::assertOneColumnOfLargeRowsIsUpdated,
        this::assertReplaceRemovesLaterUnparsedText);
  }

  @Test
  @ExpectedFailure("the import of the discarded shape's export")
  void exportOfADiscardedShapeIsNotImportedInTheOtherUnit() throws IOException {
    createTable("accounts", "{name: balance, type: integer}");
    importLines(0, "accounts", List.of("{\"id\":\"k\",\"balance\":25}"));
    startMigration(
        "accounts",
        "{transform: {columns: [balance], into: [{name: balance, type: integer}],"
            + " up: {balance: balance * 100}, down: {balance: balance / 100}}}");
    cluster.runCommand(0, "migrate advance --to dual-shape");
    List<String> lines = exportLines("accounts", "v2");
    cluster.runCommand(0, "migrate rollback --to baseline --force");
    cluster.runCommand(0, "migrate discard --force");

    assertThatCode(() -> importLines(2, "accounts", lines))
        .as("the import of the discarded shape's export")
        .doesNotThrowAnyException();
  }

  private void startMigration(String table, String operation) throws IOException {
    Path plan =
        Files.writeString(
            directory.resolve("plan.yaml"),
            "{name: p, table: %s, from: v1, to: v2, operations: [%s]}".formatted(table, operation));
    cluster.runCommand(0, "migrate start " + plan);
  }

  private void assertReplaceKeepsADroppedColumn() throws IOException {
    createTable("people", "{name: name, type: text}, {name: fax, type: text}");
    importLines(0, "people", List.of("{\"id\":\"k\",\"name\":\"Ann\",\"fax\":\"555\"}"));
    assertRoundTripNeedsTheShape("people", "{drop_column: {column: fax}}", "--replace ");
  }

  private void assertHeaderCaseSelectsNoShape() throws IOException {
    createTable("accounts", "{name: Balance, type: integer}");
    importLines(0, "accounts", List.of("{\"id\":\"k\",\"Balance\":25}"));
    assertRoundTripNeedsTheShape(
        "accounts",
        "{transform: {columns: [Balance], into: [{name: balance, type: integer}],"
            + " up: {balance: Balance * 100}, down: {Balance: balance / 100}}}",
        "");
  }

  private void assertRoundTripNeedsTheShape(String table, String operation, String options)
      throws IOException {
    List<String> expected = exportLines(table, "v1");
    Path file = directory.resolve(table + ".csv");
    startMigration(table, operation);
    try {
      cluster.runCommand(0, "migrate advance --to dual-shape");
      cluster.runCommand(0, "export --shape v2 --table " + table + " --output " + file);
      String command = "import --table " + table + " " + options + file;

      assertThat(cluster.runCommand(2, command).errors()).contains("--shape is required");
      cluster.runCommand(0, command + " --shape v2");
      cluster.runCommand(0, "migrate rollback --to expand --force");
      assertThat(cluster.runCommand(2, command).errors()).contains("--shape is required");

      assertThat(exportLines(table, "v1")).isEqualTo(expected);
    } finally {
      cluster.runCommand(0, "migrate rollback --to baseline --force");
    }
  }

  private void assertOneColumnOfLargeRowsIsUpdated() throws IOException {
    createTable("notes", "{name: status, type: text}, {name: note, type: text}");
    String note = "\"note\":\"" + "x".repeat(200_000) + "\"";
    importLines(0, "notes", createLines(200, note));

    assertThat(importLines(2, "notes", createLines(1, note.replace("note", "status"))))
        .contains("rows.jsonl:1: the row exceeds");
    importLines(0, "notes", createLines(200, "\"status\":\"new\""));

    assertThat(exportLines("notes", "v1").stream().map(line -> line.replace(note, "NOTE")))
        .containsExactlyInAnyOrderElementsOf(createLines(200, "\"status\":\"new\",NOTE"));
  }

  private void assertReplaceRemovesLaterUnparsedText() throws IOException {
    importLines(0, "shipments", createLines(3, "\"status\":\"draft\""));
    cluster.runCommand(
        0, "migrate start " + Path.of("../examples/split-address.yaml").toAbsolutePath());
    cluster.runCommand(0, "migrate advance --to dual-shape");
    List<String> expected = exportLines("shipments", "v2");
    importLines(0, "shipments", createLines(2, "\"address\":\"behind the mill\""));

    importLines(0, "shipments --shape v2 --replace", expected);

    assertThat(exportLines("shipments", "v2")).isEqualTo(expected);
    cluster.runCommand(0, "migrate rollback --to baseline --force");
  }

  private static List<String> createLines(int rowCount, String members) {
    return IntStream.range(0, rowCount)
        .mapToObj(index -> "{\"id\":\"k" + index + "\"," + members + "}")
        .toList();
  }

  private void createTable(String name, String columns) throws IOException {
    Path schema =
        Files.writeString(
            directory.resolve("schema.yaml"),
            "{table: %s, shape: v1, key: {name: id, type: text}, columns: [%s]}"
                .formatted(name, columns));
    cluster.runCommand(0, "table create " + schema);
  }

  /** Returns the command's standard error. */
  private String importLines(int expectedExitStatus, String tableAndOptions, List<String> lines)
      throws IOException {
    Path file = Files.write(directory.resolve("rows.jsonl"), lines);
    return cluster
        .runCommand(expectedExitStatus, "import --table " + tableAndOptions + " " + file)
        .errors();
  }

  private List<String> exportLines(String table, String shape) {
    return cluster
        .runCommand(0, "export --table " + table + " --shape " + shape)
        .output()
        .lines()
        .sorted()
        .toList();
  }
}
