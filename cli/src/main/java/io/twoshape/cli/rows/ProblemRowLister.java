package io.twoshape.cli.rows;

import io.twoshape.cli.CommandException;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.core.row.Row;
import io.twoshape.core.row.RowProblem;
import io.twoshape.core.row.VersionedRow;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.format.RowJson;
import io.twoshape.protocol.Operation;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options and the scan of {@code twoshape migrate rows}. */
public final class ProblemRowLister {
  private static final int PARALLEL_SCAN_COUNT_MAX = 16;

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

  /** Prints each selected row's key, version and reason as JSON Lines. */
  public void printRows(Path directory) {
    RowProblem problem = selection.getProblem();
    try (ClusterConnection cluster = ClusterConnection.open(directory)) {
      Table table =
          Transitions.findChangingTable(cluster.epoch())
              .filter(_ -> tableOption.name == null)
              .orElseGet(() -> tableOption.selectTable(cluster.epoch()));
      if (problem != RowProblem.UNPARSED && table.migration() == null) {
        throw CommandException.forFailure(
            "table "
                + table.name()
                + " has no migration; 'plan check' tries a plan before it starts");
      }
      LongAdder rowCount = new LongAdder();
      ShardScans.scanShards(
          IntStream.range(0, cluster.client().getShardCount()).iterator(),
          PARALLEL_SCAN_COUNT_MAX,
          (shard, afterKey) ->
              cluster.client().scanProblemPage(table.name(), problem, shard, afterKey),
          rows -> {
            printPage(rows);
            rowCount.add(rows.size());
          });
      System.err.printf(
          "Listed %s of %s.%n", RowCounts.formatRowCount(rowCount.sum()), table.name());
    }
  }

  private static void printPage(List<VersionedRow> rows) {
    StringBuilder lines = new StringBuilder();
    for (VersionedRow row : rows) {
      Row line =
          Row.builder()
              .set("key", row.key())
              .set("version", row.version())
              .set("reason", row.columns().get(Operation.Scan.REASON_COLUMN))
              .build();
      lines.append(RowJson.format(line)).append('\n');
    }
    System.out.writeBytes(lines.toString().getBytes(StandardCharsets.UTF_8));
    if (System.out.checkError()) {
      throw CommandException.forFailure("cannot write to standard output");
    }
  }
}
