package io.twoshape.cli.rows;

import io.twoshape.cli.CommandException;
import io.twoshape.cli.DirectoryOption;
import io.twoshape.cli.ExitStatus;
import io.twoshape.cli.rowfile.FileShape;
import io.twoshape.cli.rowfile.PageWriter;
import io.twoshape.cli.rowfile.RowFormat;
import io.twoshape.client.AsyncTableClient;
import io.twoshape.core.row.Limits;
import io.twoshape.core.schema.Shape;
import io.twoshape.core.schema.Table;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Iterator;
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
  private static final int SHARDS_PER_WORKER = 4;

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
    try (ClusterConnection cluster = ClusterConnection.open(directory.getPath())) {
      Table table = tableOption.selectTable(cluster.epoch());
      Shape shape =
          shapeName == null
              ? table.getDefaultReadShape()
              : ClusterConnection.selectShape("readable", shapeName, table.getReadableShapes());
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
                copyTable(table, shape, cluster.client().getShardCount(), writer);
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

  private void copyTable(Table table, Shape shape, int shardCount, PageWriter writer) {
    Queue<Integer> shards = new ArrayDeque<>(IntStream.range(0, shardCount).boxed().toList());
    WorkQueue.<Integer>processItems(
        shards::poll,
        workerShards -> {
          // One client receives all its rows on one thread, so each worker has its own.
          try (ClusterConnection connection = ClusterConnection.open(directory.getPath())) {
            copyRows(
                connection.client().getBoundTable(table.name(), shape).async(),
                workerShards,
                writer);
          }
        });
  }

  private void copyRows(AsyncTableClient rows, Iterator<Integer> shards, PageWriter writer) {
    int limit = Limits.BATCH_ROW_COUNT_MAX;
    ShardScans.scanShards(
        shards,
        SHARDS_PER_WORKER,
        (shard, afterKey) ->
            unparsedOnly
                ? rows.scanUnparsedPage(shard, afterKey, limit)
                : rows.scanPage(shard, afterKey, limit),
        writer::writePage);
  }
}
