package io.twoshape.cli.rows;

import io.twoshape.cli.CommandException;
import io.twoshape.cli.rowfile.ReadOptions;
import io.twoshape.cli.rowfile.RowFormat;
import io.twoshape.cli.rowfile.RowReader;
import io.twoshape.core.schema.Shape;
import io.twoshape.plan.input.TextFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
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

  @Option(
      names = "--null",
      paramLabel = "TEXT",
      description =
          "The unquoted CSV cell that is null. If it is empty, the markers \\N, \\E and \\A are text.")
  @Nullable String nullText;

  @Option(
      names = "--decimal",
      paramLabel = "point|comma",
      description = "The decimal separator of a CSV file. The other one groups digits.")
  ReadOptions.@Nullable DecimalSeparator decimalSeparator;

  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      description =
          "Of a CSV file, such as windows-1252. Default: UTF-8, or UTF-16 with a byte order mark.")
  @Nullable Charset encoding;

  RowFormat getFormat(String fileName) {
    return Objects.requireNonNullElse(format, RowFormat.inferFromName(fileName));
  }

  RowReader createReader(String fileName, InputStream input, Shape shape) throws IOException {
    RowFormat fileFormat = getFormat(fileName);
    if (!columnNames.isEmpty() && !fileFormat.isTextDump()) {
      throw CommandException.forBadInput("--columns requires --format postgres or --format mysql");
    }
    if ((noEscapes
            || apostrophes != null
            || nullText != null
            || decimalSeparator != null
            || encoding != null)
        && fileFormat != RowFormat.CSV
        && fileFormat != RowFormat.TSV) {
      throw CommandException.forBadInput(
          "--null, --decimal, --encoding, --no-escapes and --apostrophes require --format csv or --format tsv");
    }
    return fileFormat.createReader(
        fileName,
        encoding == null
            ? input
            : TextFiles.encodeAsUtf8(new InputStreamReader(input, encoding.newDecoder())),
        shape,
        new ReadOptions(columnNames, noEscapes, apostrophes, nullText, decimalSeparator));
  }
}
