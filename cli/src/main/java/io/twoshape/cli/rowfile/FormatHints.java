package io.twoshape.cli.rowfile;

/** Additions to the error for a file that seems to be in another format. */
final class FormatHints {
  static final String TEXT_DUMP =
      "give --format postgres or --format mysql for a tab-separated text dump of PostgreSQL or MySQL";

  private FormatHints() {}

  static boolean isSqlComment(String line) {
    return line.startsWith("--") || line.startsWith("/*");
  }

  /** As {@link #describeFirstLine}, for a file that was read as JSON Lines. */
  static String describeNonJsonLine(String line) {
    return (isSqlComment(line) || line.stripLeading().startsWith("[")
            ? ""
            : "; give --format csv or --format tsv for a spreadsheet's text")
        + describeFirstLine(line);
  }

  /** Returns a clause such as "; give ..." for a file's invalid first line, or "". */
  static String describeFirstLine(String line) {
    if (isSqlComment(line)) {
      return "; an SQL script of pg_dump or mysqldump cannot be imported, so dump the table with"
          + " PostgreSQL's COPY or MySQL's mysqldump --tab";
    }
    if (line.stripLeading().startsWith("{") || line.stripLeading().startsWith("[")) {
      return "; --format jsonl reads one JSON object per line";
    }
    return line.indexOf('\t') < 0 ? "" : "; " + TEXT_DUMP + ", with --columns if it has no header";
  }
}
