package io.twoshape.cli.rows;

import io.twoshape.cli.CommandException;
import io.twoshape.cli.rowfile.ReadOptions;
import io.twoshape.cli.rowfile.RowFormat;
import io.twoshape.cli.rowfile.RowReader;
import io.twoshape.core.schema.Shape;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code import} that apply to a file. */
final class ImportOptions {
  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description =
          "csv, tsv, jsonl, or postgres or mysql for a text dump. Default: by the extension .csv or .tsv, otherwise jsonl.")
  @Nullable RowFormat format;

  @Option(names = "--replace", description = "Make absent the columns that the file does not name.")
  boolean replace;

  @Option(
      names = "--columns",
      paramLabel = "NAME",
      split = ",",
      description = "The columns of a text dump that has no header.")
  List<String> columnNames = new ArrayList<>();

  @Option(
      names = "--no-escapes",
      description = "Read a file that resembles a text dump as CSV, with literal backslashes.")
  boolean noEscapes;

  @Option(
      names = "--apostrophes",
      paramLabel = "keep|remove",
      description = "For a CSV cell such as '=1. Default: remove if export wrote the file.")
  ReadOptions.@Nullable Apostrophes apostrophes;

  RowReader createReader(String fileName, InputStream input, Shape shape) {
    RowFormat fileFormat = Objects.requireNonNullElse(format, RowFormat.inferFromName(fileName));
    if (!columnNames.isEmpty() && !fileFormat.isTextDump()) {
      throw CommandException.forBadInput("--columns requires --format postgres or --format mysql");
    }
    if ((noEscapes || apostrophes != null)
        && fileFormat != RowFormat.CSV
        && fileFormat != RowFormat.TSV) {
      throw CommandException.forBadInput(
          "--no-escapes and --apostrophes require --format csv or --format tsv");
    }
    return fileFormat.createReader(
        fileName, input, shape, new ReadOptions(columnNames, noEscapes, apostrophes));
  }
}
