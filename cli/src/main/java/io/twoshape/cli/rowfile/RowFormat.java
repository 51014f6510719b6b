package io.twoshape.cli.rowfile;

import io.twoshape.core.schema.Shape;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Locale;

/** A file format for rows. Readers and writers do not close their stream. */
public enum RowFormat {
  JSONL,
  CSV,
  /** CSV that is written with tabs. Reading takes the separator from the header in both. */
  TSV,
  /** The text format of PostgreSQL's {@code COPY}. It has no writer. */
  POSTGRES,
  /** The default format of {@code mysqldump --tab} and {@code INTO OUTFILE}. It has no writer. */
  MYSQL;

  /** Returns JSON Lines unless the extension is {@code .csv} or {@code .tsv}. */
  public static RowFormat inferFromName(String fileName) {
    String name = fileName.toLowerCase(Locale.ROOT);
    if (name.endsWith(".tsv")) {
      return TSV;
    }
    return name.endsWith(".csv") ? CSV : JSONL;
  }

  public boolean isTextDump() {
    return this == POSTGRES || this == MYSQL;
  }

  /** The first column of {@code shape} is the key. */
  public RowReader createReader(
      String fileName, InputStream input, Shape shape, ReadOptions options) {
    return switch (this) {
      case JSONL -> new JsonLinesReader(fileName, input, shape);
      case CSV, TSV -> new CsvRowReader(fileName, input, shape, options);
      case POSTGRES, MYSQL ->
          new TextDumpReader(this, fileName, input, shape, options.columnNames());
    };
  }

  public RowWriter createWriter(OutputStream output, Shape shape) throws IOException {
    return switch (this) {
      case JSONL -> new JsonLinesWriter(output);
      case CSV -> new CsvRowWriter(output, shape, ',');
      case TSV -> new CsvRowWriter(output, shape, '\t');
      case POSTGRES, MYSQL -> throw new IllegalStateException("format " + this + " has no writer");
    };
  }
}
