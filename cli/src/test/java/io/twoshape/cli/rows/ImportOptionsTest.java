package io.twoshape.cli.rows;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.twoshape.core.row.Row;
import io.twoshape.core.schema.Column;
import io.twoshape.core.schema.ColumnType;
import io.twoshape.core.schema.Shape;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.text.NumberFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Reads files as other programs save them. An ambiguous one is refused with its option. */
class ImportOptionsTest {
  private static final Shape SHAPE =
      new Shape(
          "v1",
          List.of(
              new Column(0, "id", ColumnType.TEXT, false),
              new Column(1, "note", ColumnType.TEXT, true),
              new Column(2, "count", ColumnType.INTEGER, true),
              new Column(3, "ratio", ColumnType.DOUBLE, true)));

  static Stream<Arguments> listAmbiguousFiles() {
    String dittoMarks = "id\tnote\nk\t\"\nm\tok\nn\t\"\n";
    String strippedExport = "id,note,count,ratio\nk,'+1555,1,1.0\n";
    return Stream.of(
        arguments(dittoMarks, "--format postgres", "note", "\""),
        arguments(dittoMarks, "--no-escapes", "note", "\nm\tok\nn\t"),
        arguments("\"id\",\"note\"\n\"k\",NULL\n", "--null NULL", "note", null),
        arguments("id,note\nk,\"NULL\"\nm,NULL\n", "--null NULL", "note", "NULL"),
        arguments("\"id\",\"note\"\n\"k\",NA\n", "--null NA", "note", null),
        arguments("\"id\",\"note\"\r\n\"k\",NA\r\n", "--no-escapes", "note", "NA"),
        arguments("id,note\nk,NULL\n", "--no-escapes", "note", "NULL"),
        arguments("id;ratio\r\nk;1.250\r\n", "--decimal comma", "ratio", 1250.0),
        arguments("id\tratio\r\nk\t1.250\r\n", "--decimal point", "ratio", 1.25),
        arguments("id;ratio\r\nk;19,5\r\n", "--decimal comma", "ratio", 19.5),
        arguments("id,count\r\nk,\"1,250\"\r\n", "--decimal point", "count", 1250L),
        arguments(strippedExport, "--apostrophes remove", "note", "+1555"),
        arguments("id,note\r\nk,José\r\n", "--encoding windows-1252", "note", "José"));
  }

  @ParameterizedTest
  @MethodSource("listAmbiguousFiles")
  void refusalNamesTheOptionThatReadsTheFile(
      String text, String option, String column, Object expected) throws IOException {
    byte[] content = text.getBytes(ISO_8859_1);

    assertThatThrownBy(() -> readRows("f.csv", content)).hasMessageContaining(option);
    assertThat(readRows("f.csv", content, option.split(" ")).getFirst().get(column))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Customers,,\n,,\nid,count\nk,3\n",
        "\"Customers, 2026\"\r\n\r\nid;count\r\nk;3\r\n",
        ",id,count\n0,k,3.0\n",
        "\"\",\"id\",\"count\"\n\"1\",\"k\",3\n"
      })
  void skipsTitlesAndRowNumbers(String text) throws IOException {
    assertThat(readRows("f.csv", text.getBytes(UTF_8)))
        .containsExactly(Row.builder().set("id", "k").set("count", 3L).build());
  }

  @Test
  void namesTheAmbiguityOfAFilteredDataFrame() {
    assertThatThrownBy(() -> readRows("f.csv", ",id\n0,a\n3,b\n".getBytes(UTF_8)))
        .hasMessageContainingAll("may be data or the row numbers", "index=False");
  }

  @Test
  void nullWordLeavesTheMarkersOfAnEditedExport() throws IOException {
    assertThat(
            readRows("f.csv", "id,note\r\na,NULL\r\nb,\\E\r\n".getBytes(UTF_8), "--null", "NULL"))
        .map(row -> row.get("note"))
        .containsExactly(null, "");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Ann", "01", "97301"})
  void refusesOtherValuesInAnUnnamedColumn(String value) {
    assertThatThrownBy(() -> readRows("f.csv", (",id\n" + value + ",k\n").getBytes(UTF_8)))
        .hasMessageContaining("name or remove that column");
  }

  @Test
  void readsAWholeDoubleInJsonAsAnInteger() throws IOException {
    assertThat(readRows("f.jsonl", "{\"count\":3.0}".getBytes(UTF_8)))
        .containsExactly(Row.of("count", 3L));
    assertThatThrownBy(() -> readRows("f.jsonl", "{\"count\":3.5}".getBytes(UTF_8)))
        .hasMessageContaining("64-bit integer");
  }

  @Test
  void markersAreTextInPostgresCsv() throws IOException {
    assertThat(readRows("f.csv", "id,note\na,\\N\nb,\\A\nc,\n".getBytes(UTF_8), "--null", ""))
        .map(row -> row.get("note"))
        .containsExactly("\\N", "\\A", null);
  }

  @Test
  void refusesATruncatedExportOrDump() {
    assertThatThrownBy(() -> readRows("f.csv", "\ufeffid,ratio\nk,12".getBytes(UTF_8)))
        .hasMessageContaining("truncated");
    assertThatThrownBy(
            () -> readRows("f", "id\tratio\nk\t12".getBytes(UTF_8), "--format", "postgres"))
        .hasMessageContaining("truncated");
  }

  @Test
  void namesTheFormatOfASpreadsheetsTextFile() {
    assertThatThrownBy(() -> readRows("f.txt", "id\tnote\r\n".getBytes(UTF_16)))
        .hasMessageContaining("--format tsv");
    assertThatThrownBy(() -> readRows("f.txt", "id,note\n".getBytes(UTF_8)))
        .hasMessageContaining("--format csv");
  }

  @Property(tries = 200, seed = "1")
  void readsNumbersOfBothLocales(@ForAll int thousandths, @ForAll boolean german)
      throws IOException {
    double expected = thousandths / 1000.0;
    String cell = NumberFormat.getInstance(german ? Locale.GERMANY : Locale.US).format(expected);

    assertThat(
            readRows(
                    "f.csv",
                    ("id;ratio\nk;" + cell).getBytes(UTF_8),
                    "--decimal",
                    german ? "comma" : "point")
                .getFirst()
                .get("ratio"))
        .isEqualTo(expected);
  }

  private static List<Row> readRows(String fileName, byte[] content, String... arguments)
      throws IOException {
    ImportOptions options = new ImportOptions();
    new CommandLine(options).setCaseInsensitiveEnumValuesAllowed(true).parseArgs(arguments);
    List<Row> rows = new ArrayList<>();
    options
        .createReader(fileName, new ByteArrayInputStream(content), SHAPE)
        .forEachRow((row, _) -> rows.add(row));
    return rows;
  }
}
