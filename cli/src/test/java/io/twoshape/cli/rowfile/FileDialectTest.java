package io.twoshape.cli.rowfile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.cli.rowfile.ReadOptions.Apostrophes;
import io.twoshape.core.row.Bytes;
import io.twoshape.core.row.Row;
import io.twoshape.core.schema.Column;
import io.twoshape.core.schema.ColumnType;
import io.twoshape.core.schema.Shape;
import io.twoshape.plan.input.InvalidInputException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads files whose cells mean different things to different programs. */
class FileDialectTest {
  private static final Shape SHAPE =
      new Shape(
          "v1",
          List.of(
              new Column(0, "id", ColumnType.TEXT, false),
              new Column(1, "note", ColumnType.TEXT, true),
              new Column(2, "count", ColumnType.INTEGER, true),
              new Column(3, "ratio", ColumnType.DOUBLE, true),
              new Column(4, "flag", ColumnType.BOOLEAN, true),
              new Column(5, "payload", ColumnType.BYTES, true),
              new Column(6, "last", ColumnType.TEXT, true),
              FileShape.VERSION));
  private static final ReadOptions DUMP_COLUMNS =
      new ReadOptions(SHAPE.getColumnNames().subList(0, 7), false, null, null, null);
  private static final List<Row> DUMPED_ROWS =
      List.of(
          createRow(
              "a", "ring\ntwice\tnow\r\né", -5L, 1e300, true, parseHex("000a09ff5c0d1a"), "x"),
          createRow("b", "D:\\scans\\", null, 0.1, false, parseHex(""), "end\r"),
          createRow("c", "\"urgent\"", 1L, null, null, null, "\\N"),
          createRow("d", "", 2L, 2.0, true, parseHex("5c4e"), "NULL"),
          createRow("e", null, 3L, 3.0, true, parseHex("0d"), "\\."));

  // DUMPED_ROWS as PostgreSQL 15 and MariaDB 10.11 write them, with one character per byte.
  private static final String POSTGRES_DUMP =
      """
      a\tring\\ntwice\\tnow\\r\\n\303\251\t-5\t1e+300\tt\t\\\\x000a09ff5c0d1a\tx
      b\tD:\\\\scans\\\\\t\\N\t0.1\tf\t\\\\x\tend\\r
      c\t"urgent"\t1\t\\N\t\\N\t\\N\t\\\\N
      d\t\t2\t2\tt\t\\\\x5c4e\tNULL
      e\t\\N\t3\t3\tt\t\\\\x0d\t\\\\.
      """;
  private static final String MYSQL_DUMP =
      """
      a\tring\\\ntwice\\\tnow\r\\\n\303\251\t-5\t1e300\t1\t\\0\\\n\\\t\377\\\\\r\032\tx
      b\tD:\\\\scans\\\\\t\\N\t0.1\t0\t\tend\r
      c\t"urgent"\t1\t\\N\t\\N\t\\N\t\\\\N
      d\t\t2\t2\t1\t\\\\N\tNULL
      e\t\\N\t3\t3\t1\t\r\t\\\\.
      """;

  @ParameterizedTest
  @ValueSource(ints = {1, 3000})
  void readsTextDumpsOfAnyLength(int copyCount) {
    List<Row> expected =
        Collections.nCopies(copyCount, DUMPED_ROWS).stream().flatMap(List::stream).toList();

    assertThat(readDump(RowFormat.POSTGRES, POSTGRES_DUMP.repeat(copyCount) + "\\.\n"))
        .isEqualTo(expected);
    assertThat(readDump(RowFormat.MYSQL, MYSQL_DUMP.repeat(copyCount))).isEqualTo(expected);
    assertThatThrownBy(() -> readDump(RowFormat.MYSQL, MYSQL_DUMP.repeat(copyCount) + "f\tx"))
        .hasMessage("f:%d: the row ends before column 'count'", 8 * copyCount + 1);
  }

  @Test
  void readsAPostgresDumpWithAHeaderAndCrlf() {
    assertThat(readText(RowFormat.POSTGRES, "note\tid\r\na\\nb\tk\r\n", ReadOptions.DEFAULT))
        .containsExactly(createRow("k", "a\nb"));
  }

  @Test
  void refusesADumpThatWouldBeMisread() {
    assertThatThrownBy(() -> readDump(RowFormat.POSTGRES, MYSQL_DUMP))
        .hasMessageContaining("escape that PostgreSQL does not write");
    assertThatThrownBy(() -> readDump(RowFormat.POSTGRES, "k\t\t1\t1\tt\tYWJj\t"))
        .hasMessageContaining("bytea_output");
    assertThatThrownBy(
            () -> readDump(RowFormat.POSTGRES, String.join("\t", DUMP_COLUMNS.columnNames())))
        .hasMessageContaining("omit --columns");
    assertRefused(RowFormat.MYSQL, "k\tx\n", "give --columns");
    assertRefused(RowFormat.MYSQL, "id\tnote\r\nk\tx\r\n", "CRLF");
    assertRefused(RowFormat.MYSQL, "id\tnote\nk\tNULL\n", "mysql --batch");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id\tnote\nk\tring\\ntwice",
        "id\tnote\nk\tD:\\\\scans",
        "id\tnote\nk\tring\\\nm\ttwice",
        "id\tnote\nk\t\"urgent\"",
        "id\tnote\nk\t\"Fragile\" glass",
        "id\tnote\nk\tNULL",
        "id,note\nk,\"D:\\\\scans\"\nm,\\N",
        "k\tno header"
      })
  void refusesAnUndeclaredDumpByName(String text) {
    assertRefused(RowFormat.CSV, text, "--format postgres or --format mysql");
  }

  @Test
  void namesTheFormatOfAFileThatIsNotJsonLines() {
    assertRefused(RowFormat.JSONL, "8\tleave outside\n", "--format mysql");
    assertRefused(RowFormat.JSONL, "--\n-- PostgreSQL database dump\n", "SQL script");
  }

  @Test
  void keepsBackslashesOutsideDumps() {
    assertThat(readNotes("id,note\nk,\\\\host\\new\n", ReadOptions.DEFAULT))
        .containsExactly("\\\\host\\new");
    assertThat(
            readNotes(
                "id\tnote\nk\tC:\\new\nm\t\"a, b\"\n",
                new ReadOptions(List.of(), true, null, null, null)))
        .containsExactly("C:\\new", "a, b");
  }

  @Test
  void quotedCellIsLiteral() {
    assertThat(
            readNotes(
                "id,note\na,\"\"\nb,\"\\N\"\nc,\"\\E\"\nd,\"\\A\"\ne,\nf,\\N\ng,\\E\n",
                ReadOptions.DEFAULT))
        .containsExactly("", "\\N", "\\E", "\\A", null, null, "");
    assertThat(
            readText(
                RowFormat.CSV,
                "id,note,count,ratio,flag,payload\nk,,\"\",,,\\x0a0b",
                ReadOptions.DEFAULT))
        .containsExactly(createRow("k", null, null, null, null, parseHex("0a0b")));
  }

  @Test
  void removesOnlyTheApostrophesThatExportAdded() {
    assertThat(readNotes("id,note\nk,'+1555\n", ReadOptions.DEFAULT)).containsExactly("'+1555");
    assertThat(readNotes("\ufeffid,note\nk,'+1555\n", ReadOptions.DEFAULT))
        .containsExactly("+1555");
    assertThat(readNotes("id;_version;note\r\nk;3;'+1555\r\n", ReadOptions.DEFAULT))
        .containsExactly("+1555");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\ufeffid,note\r\nk,'+1555\r\n", "id,note,count\nk,'+1555,\\A\n"})
  void possiblyEditedExportNeedsTheApostropheOption(String text) {
    assertRefused(RowFormat.CSV, text, "--apostrophes");
    assertThat(readNotes(text, new ReadOptions(List.of(), false, Apostrophes.KEEP, null, null)))
        .containsExactly("'+1555");
    assertThat(readNotes(text, new ReadOptions(List.of(), false, Apostrophes.REMOVE, null, null)))
        .containsExactly("+1555");
  }

  @Test
  void rowOfABlankKeyIsNotABlankRow() throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    RowWriter writer =
        RowFormat.TSV.createWriter(output, new Shape("v1", SHAPE.columns().subList(0, 2)));
    writer.writeRow(createRow(" ", null));
    writer.flush();

    assertThat(
            List.of(
                "id\tnote\r\n \t\r\n" + output.toString(StandardCharsets.UTF_8),
                "\ufeffid,note\n ,\n"))
        .allSatisfy(
            text ->
                assertThat(readText(RowFormat.CSV, text, ReadOptions.DEFAULT))
                    .containsExactly(createRow(" ", null)));
  }

  private static void assertRefused(RowFormat format, String text, String expectedReason) {
    assertThatThrownBy(() -> readText(format, text, ReadOptions.DEFAULT))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining(expectedReason);
  }

  private static Row createRow(Object... values) {
    Row.Builder row = Row.builder();
    for (int i = 0; i < values.length; i++) {
      row.set(SHAPE.columns().get(i).name(), values[i]);
    }
    return row.build();
  }

  private static Bytes parseHex(String digits) {
    return Bytes.copyOf(HexFormat.of().parseHex(digits));
  }

  private static List<Object> readNotes(String text, ReadOptions options) {
    return readText(RowFormat.CSV, text, options).stream().map(row -> row.get("note")).toList();
  }

  private static List<Row> readDump(RowFormat format, String latin1) {
    return readRows(format, latin1.getBytes(StandardCharsets.ISO_8859_1), DUMP_COLUMNS);
  }

  private static List<Row> readText(RowFormat format, String text, ReadOptions options) {
    return readRows(format, text.getBytes(StandardCharsets.UTF_8), options);
  }

  private static List<Row> readRows(RowFormat format, byte[] content, ReadOptions options) {
    List<Row> rows = new ArrayList<>();
    format
        .createReader("f", new ByteArrayInputStream(content), SHAPE, options)
        .forEachRow((row, _) -> rows.add(row));
    return rows;
  }
}
