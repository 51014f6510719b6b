package io.twoshape.cli.rowfile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import java.util.List;
import java.util.Map;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RowFormatTest {
  private static final Shape SHAPE =
      new Shape(
          "v1",
          List.of(
              new Column(0, "id", ColumnType.TEXT, false),
              new Column(1, "postal_code", ColumnType.TEXT, true),
              new Column(2, "count", ColumnType.INTEGER, true),
              new Column(3, "ratio", ColumnType.DOUBLE, true),
              new Column(4, "flag", ColumnType.BOOLEAN, true),
              new Column(5, "payload", ColumnType.BYTES, true)));

  @Property(tries = 2000, seed = "1")
  void everyRowSurvivesARoundTrip(
      @ForAll("listWritableFormats") RowFormat format, @ForAll("generateRows") Row row)
      throws IOException {
    assertThat(readRows(format, writeRow(format, row))).containsExactly(row);
  }

  @Provide
  Arbitrary<RowFormat> listWritableFormats() {
    return Arbitraries.of(RowFormat.class).filter(format -> !format.isTextDump());
  }

  @Provide
  Arbitrary<Row> generateRows() {
    Arbitrary<String> texts =
        Arbitraries.of(
                "'", "\\N", "\\A", "\\E", "null", " ", "=", "-", "0", "\"", ",", ";", "\r", "\n",
                "\t", "\0", "😀", "#", "\\", "NULL")
            .list()
            .ofMaxSize(4)
            .map(parts -> String.join("", parts));
    return Arbitraries.oneOf(
            texts.injectNull(0.1).map(text -> Row.of("postal_code", text)),
            Arbitraries.longs().injectNull(0.1).map(number -> Row.of("count", number)),
            Arbitraries.of(-0.0, 0.1, 1e300, Double.NaN, Double.NEGATIVE_INFINITY)
                .map(number -> Row.of("ratio", number)),
            Arbitraries.of(true, false).map(flag -> Row.of("flag", flag)),
            Arbitraries.bytes()
                .array(byte[].class)
                .ofMaxSize(3)
                .map(bytes -> Row.of("payload", Bytes.copyOf(bytes))))
        .list()
        .ofMaxSize(8)
        .reduce(Row.of("id", "k"), (row, cell) -> row.toBuilder().setAll(cell).build());
  }

  @Test
  void formulaStaysTextInCsv() throws IOException {
    Row row =
        Row.builder()
            .set("id", "=1+1")
            .set("postal_code", "x;@SUM(A1)")
            .set("count", -5)
            .set("ratio", null)
            .build();
    assertThat(writeRow(RowFormat.CSV, row)).endsWith("\n'=1+1,\"x;@SUM(A1)\",-5,,\\A,\\A\n");
  }

  @Test
  void csvStartsWithAByteOrderMark() throws IOException {
    assertThat(writeRow(RowFormat.CSV, Row.of("id", "é"))).startsWith("\ufeffid,");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,postal_code,count\nk,02108,7",
        "id,postal_code,count\nk,02108,7.0",
        "count, id, postal_code\n7,\"k\", 02108",
        "sep=;\r\nid;postal_code;count\r\nk;02108;7",
        "id,postal_code,count\nk, \"02108\" ,  \"7\"",
        "id, postal_code, count\nk, \"02108\", 7",
        "\ufeffID;Postal Code;COUNT\r\nk;02108;7\r\n;;\r\n",
        "\n\ncount\tid\tpostal_code\r 7 \tk\t02108\r",
        "\"id\",\"postal_code\",\"count\",,\n\n\"k\",\"02108\",\"7\",,\n"
      })
  void readsCsvAsSpreadsheetsSaveIt(String text) {
    assertThat(readRows(RowFormat.CSV, text))
        .containsExactly(Row.copyOf(Map.of("id", "k", "postal_code", "02108", "count", 7)));
  }

  @Test
  void keepsEmptyCellsAndUnquotedTextBesideQuotedCells() {
    assertThat(
            readRows(
                RowFormat.CSV, "count\tflag\tid\tpostal_code\r\n\"7\"\t\t\"k\"\t 5\" pipe \"A\" "))
        .containsExactly(
            Row.builder()
                .set("count", 7)
                .set("flag", null)
                .set("id", "k")
                .set("postal_code", " 5\" pipe \"A\" ")
                .build());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      CSV   | id,cuont                       | f:1: | did you mean 'count'
      CSV   | id,ID                          | f:1: | duplicate column
      CSV   | secret,title\\nid              | f:1: | must be a header
      CSV   | id,count\\n"a\\nb",1\\nc,secret | f:4: | 'count' must be a 64-bit integer
      CSV   | id;count\\nk;1.000             | f:2: | give --decimal point or --decimal comma
      CSV   | id,ratio\\nk,5d                | f:2: | 'ratio' must be a number
      CSV   | id,count\\nk                   | f:2: | ends before column 'count'
      CSV   | id,count\\nk,1,secret          | f:2: | cell 3 has no column
      CSV   | id\\nk\\n"secret\\nm           | f:   | line 3
      JSONL | {}\\n\\n{"id":secret}          | f:3: | invalid JSON
      JSONL | {"postal_code":2108}           | f:1: | 'postal_code' must be text
      JSONL | {"id":{"secret":1}}            | f:1: | must be text
      JSONL | {"id":"a","id":"b"}            | f:1: | duplicate column
      JSONL | {"count":99999999999999999999} | f:1: | 64-bit integer
      JSONL | {} {}                          | f:1: | after the JSON object
      JSONL | [{}]                           | f:1: | expected a JSON object
      """)
  void errorNamesTheLineButNoValue(RowFormat format, String text, String position, String reason) {
    assertThatThrownBy(() -> readRows(format, text.translateEscapes()))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageStartingWith(position)
        .hasMessageContaining(reason)
        .hasMessageNotContaining("secret");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 512, 2000})
  void errorInAnyChunkNamesTheLineOfTheFile(int rowCount) {
    String csv = "id,count\n" + "\"a\r\nb\",1\r\n".repeat(rowCount);
    int line = 2 + 2 * rowCount;
    assertThatThrownBy(() -> readRows(RowFormat.CSV, csv + "k,x"))
        .hasMessageStartingWith("f:" + line + ":");
    assertThatThrownBy(() -> readRows(RowFormat.CSV, csv + "\"k"))
        .hasMessageContaining("starting at line " + line + ")");
    assertThatThrownBy(() -> readRows(RowFormat.JSONL, "\n" + "{}\n\n".repeat(rowCount) + "{"))
        .hasMessageStartingWith("f:" + line + ":");
  }

  @Test
  void refusesAnOversizedLine() {
    for (RowFormat format : RowFormat.values()) {
      assertThatThrownBy(() -> readRows(format, "x".repeat(5 << 20)))
          .isInstanceOf(InvalidInputException.class)
          .message()
          .containsAnyOf("limit", "maximum");
    }
  }

  private static String writeRow(RowFormat format, Row row) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    RowWriter writer = format.createWriter(output, SHAPE);
    writer.writeHeader();
    writer.writeRow(row);
    writer.flush();
    return output.toString(StandardCharsets.UTF_8);
  }

  private static List<Row> readRows(RowFormat format, String text) {
    RowReader reader =
        format.createReader(
            "f",
            new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8)),
            SHAPE,
            ReadOptions.DEFAULT);
    List<Row> rows = new ArrayList<>();
    reader.forEachRow((row, _) -> rows.add(row));
    return rows;
  }
}
