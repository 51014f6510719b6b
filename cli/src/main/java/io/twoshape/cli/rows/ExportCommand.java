package io.twoshape.cli.rows;

import io.twoshape.cli.CommandException;
import io.twoshape.cli.DirectoryOption;
import io.twoshape.cli.ExitStatus;
import io.twoshape.cli.rowfile.FileShape;
import io.twoshape.cli.rowfile.PageWriter;
import io.twoshape.cli.rowfile.RowFormat;
import io.twoshape.core.schema.Shape;
import io.twoshape.core.schema.Table;
import io.twoshape.server.driver.RowSource;
import io.twoshape.server.driver.RowTransfer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code twoshape export}. */
@Command(name = "export", description = "Print a table's rows as JSON Lines or CSV.")
public final class ExportCommand implements Callable<Integer> {
  @Spec CommandSpec command;
  @Mixin DirectoryOption directory;
  @Mixin TableOption tableOption;

  @Option(
      names = "--shape",
      paramLabel = "NAME",
      description = "Default: the table's default read shape.")
  @Nullable String shapeName;

  @Option(
      names = "--unparsed",
      description =
          "Only rows with unparsed text, each with its _version, for correction and import.")
  boolean unparsedOnly;

  @Option(
      names = {"-o", "--output"},
      paramLabel = "FILE",
      description = "Default: standard output.")
  @Nullable Path file;

  @Option(
      names = "--format",
      paramLabel = "csv|tsv|jsonl",
      description = "Default: by the extension .csv or .tsv, otherwise jsonl.")
  @Nullable RowFormat format;

  @Override
  public Integer call() throws IOException {
    RowFormat fileFormat =
        Objects.requireNonNullElse(format, RowFormat.inferFromName(Objects.toString(file, "")));
    if (fileFormat.isTextDump()) {
      throw CommandException.forBadInput("--format must be csv, tsv or jsonl for an export");
    }
    try (RowSource source = directory.openRowSource()) {
      RowTransfer transfer = source.getTransfer();
      Table table = tableOption.selectTable(source.listTables());
      Shape shape =
          shapeName == null
              ? table.getDefaultReadShape()
              : TableOption.selectShape("readable", shapeName, table.getServedShapes());
      if (unparsedOnly && table.getReadableShapes().getLast().constraints().isEmpty()) {
        throw CommandException.forBadInput(
            "--unparsed: table "
                + table.name()
                + " has no unparsed column; split_column adds one when its migration starts");
      }
      FileShape fileShape = new FileShape(table.key(), shape, unparsedOnly);
      long rowCount =
          ExportFile.writeContent(
              file,
              output -> {
                PageWriter writer = new PageWriter(fileFormat, fileShape, output);
                writer.writeHeader();
                copyTable(transfer, table, shape, writer);
                return writer.getRowCount();
              });
      command
          .commandLine()
          .getErr()
          .printf(
              "Exported %s of %s (shape %s).%n",
              RowCounts.formatRowCount(rowCount), table.name(), shape.name());
    }
    return ExitStatus.DONE;
  }

  private void copyTable(RowTransfer transfer, Table table, Shape shape, PageWriter writer) {
    Queue<Integer> shards =
        new ArrayDeque<>(IntStream.range(0, transfer.getShardCount()).boxed().toList());
    WorkQueue.<Integer>processItems(
        shards::poll,
        workerShards ->
            transfer.scanRows(table, shape, workerShards, unparsedOnly, writer::writePage));
  }
}
