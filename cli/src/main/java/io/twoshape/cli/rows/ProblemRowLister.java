package io.twoshape.cli.rows;

import io.twoshape.cli.CommandException;
import io.twoshape.cli.DirectoryOption;
import io.twoshape.core.row.Row;
import io.twoshape.core.row.RowProblem;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.format.RowJson;
import io.twoshape.server.driver.RowSource;
import io.twoshape.server.driver.RowSource.ProblemRow;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options and the scan of {@code twoshape migrate rows}. */
public final class ProblemRowLister {
  static final class Selection {
    @Option(
        names = "--failed",
        description = "Rows that the plan cannot translate, or whose shapes disagree.")
    boolean failed;

    @Option(
        names = "--lossy",
        description = "Rows whose old value cannot be recovered from the new shape.")
    boolean lossy;

    @Option(
        names = "--unparsed",
        description = "Rows whose text is kept whole in an unparsed column.")
    boolean unparsed;

    RowProblem getProblem() {
      if (failed) {
        return RowProblem.FAILED;
      }
      return lossy ? RowProblem.LOSSY : RowProblem.UNPARSED;
    }
  }

  @ArgGroup(multiplicity = "1")
  Selection selection = new Selection();

  @Mixin TableOption tableOption = new TableOption();

  /**
   * Prints each selected row's key, version and reason as JSON Lines. With several tables, each
   * line names its own.
   */
  public void printRows(DirectoryOption directory) {
    RowProblem problem = selection.getProblem();
    try (RowSource source = directory.openRowSource()) {
      List<Table> tables = source.listTables();
      List<Table> changing =
          tables.stream()
              .filter(candidate -> candidate.migration() != null && !candidate.isRolledBack())
              .toList();
      List<Table> selected =
          changing.isEmpty() || tableOption.name != null
              ? List.of(tableOption.selectTable(tables))
              : changing;
      selected.forEach(table -> printTable(source, table, problem, selected.size() > 1));
    }
  }

  private static void printTable(
      RowSource source, Table table, RowProblem problem, boolean printsName) {
    // A restored shard can have lossy or failed rows of a migration that has ended.
    boolean outlastsContract = problem == RowProblem.UNPARSED || !table.retiredShapes().isEmpty();
    if (!outlastsContract && table.migration() == null) {
      throw CommandException.forFailure(
          "table "
              + table.name()
              + " has no migration; 'plan check' tries a plan before it starts");
    }
    LongAdder rowCount = new LongAdder();
    source.listProblemRows(
        table,
        problem,
        rows -> {
          printPage(rows, printsName ? table.name() : null);
          rowCount.add(rows.size());
        });
    System.err.printf("Listed %s of %s.%n", RowCounts.formatRowCount(rowCount.sum()), table.name());
  }

  private static void printPage(List<ProblemRow> rows, @Nullable String tableName) {
    StringBuilder lines = new StringBuilder();
    for (ProblemRow row : rows) {
      Row.Builder line = Row.builder();
      if (tableName != null) {
        line.set("table", tableName);
      }
      line.set("key", row.key());
      if (row.version() != null) {
        line.set("version", row.version());
      }
      line.set("reason", row.reason());
      lines.append(RowJson.format(line.build())).append('\n');
    }
    System.out.writeBytes(lines.toString().getBytes(StandardCharsets.UTF_8));
    if (System.out.checkError()) {
      throw CommandException.forFailure("cannot write to standard output");
    }
  }
}
