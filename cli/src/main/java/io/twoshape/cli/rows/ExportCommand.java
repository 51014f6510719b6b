package io.twoshape.cli.rows;

import io.twoshape.cli.CommandException;
import io.twoshape.cli.DirectoryOption;
import io.twoshape.cli.ExitStatus;
import io.twoshape.cli.rowfile.FileShape;
import io.twoshape.cli.rowfile.PageWriter;
import io.twoshape.cli.rowfile.RowFormat;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.row.VersionedRow;
import io.twoshape.core.schema.Shape;
import io.twoshape.core.schema.Table;
import io.twoshape.postgres.PostgresProvider;
import io.twoshape.postgres.promotion.LostRowReader;
import io.twoshape.postgres.term.Shard;
import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.driver.DriverProvider;
import io.twoshape.server.driver.NodeSitePromoter;
import io.twoshape.server.driver.RowSource;
import io.twoshape.server.driver.RowTransfer;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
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
  private interface ShardScanner {
    void scanShards(
        Table table, Shape shape, Iterator<Integer> shards, Consumer<List<VersionedRow>> onPage);
  }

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
      names = "--lost-site",
      paramLabel = "SITE",
      description =
          "Read a site that has returned after a promotion: the rows whose last write only it has.")
  @Nullable Site lostSite;

  @Option(
      names = "--all-rows",
      description = "With --lost-site: every row, which also reveals the lost deletes.")
  boolean includesShared;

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
    if (lostSite != null ? unparsedOnly : includesShared) {
      throw CommandException.forBadInput("--all-rows needs --lost-site, which excludes --unparsed");
    }
    if (lostSite != null) {
      ClusterDirectory cluster = ClusterDirectory.open(directory.getPath());
      if (!(DriverProvider.loadProvider(cluster.getConfig()).createPromoter(cluster)
          instanceof NodeSitePromoter promoter)) {
        exportLostDatabases(fileFormat, PostgresProvider.listShards(cluster.getConfig()), lostSite);
        return ExitStatus.DONE;
      }

      NodeSitePromoter.LostRows rows = promoter.openLostRows(lostSite);
      exportTable(
          fileFormat,
          rows.listTables(),
          rows.getShardCount(),
          (table, shape, shards, onPage) ->
              shards.forEachRemaining(
                  shard -> rows.scanShard(table, shape, shard, includesShared, onPage)));
      return ExitStatus.DONE;
    }
    try (RowSource source = directory.openRowSource()) {
      RowTransfer transfer = source.getTransfer();
      exportTable(
          fileFormat,
          source.listTables(),
          transfer.getShardCount(),
          (table, shape, shards, onPage) ->
              transfer.scanRows(table, shape, shards, unparsedOnly, onPage));
    }
    return ExitStatus.DONE;
  }

  /** A move carries every table of a database, and only the plan's table has shapes. */
  private void exportLostDatabases(RowFormat fileFormat, List<Shard> shards, Site site)
      throws IOException {
    if (fileFormat != RowFormat.JSONL || shapeName != null) {
      throw CommandException.forBadInput(
          "on PostgreSQL, --lost-site prints the stored columns as JSON Lines; omit --shape and --format, and use no .csv or .tsv file");
    }

    LostRowReader reader = new LostRowReader(shards, site, tableOption.name, includesShared);
    PrintWriter errors = command.commandLine().getErr();
    long rowCount =
        ExportFile.writeContent(
            file,
            output ->
                reader.readRows(
                    page -> writeLines(output, page),
                    warning -> errors.println("Warning: " + warning)));
    errors.printf("Exported %s of site %s.%n", RowCounts.formatRowCount(rowCount), site);
  }

  private static void writeLines(OutputStream output, List<String> lines) {
    try {
      for (String line : lines) {
        output.write((line + "\n").getBytes(StandardCharsets.UTF_8));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void exportTable(
      RowFormat fileFormat, List<Table> tables, int shardCount, ShardScanner scanner)
      throws IOException {
    Table table = tableOption.selectTable(tables);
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
    Queue<Integer> shards = new ArrayDeque<>(IntStream.range(0, shardCount).boxed().toList());
    long rowCount =
        ExportFile.writeContent(
            file,
            output -> {
              PageWriter writer = new PageWriter(fileFormat, fileShape, output);
              writer.writeHeader();
              WorkQueue.<Integer>processItems(
                  shards::poll,
                  workerShards ->
                      scanner.scanShards(table, shape, workerShards, writer::writePage));
              return writer.getRowCount();
            });
    command
        .commandLine()
        .getErr()
        .printf(
            "Exported %s of %s (shape %s).%n",
            RowCounts.formatRowCount(rowCount), table.name(), shape.name());
  }
}
