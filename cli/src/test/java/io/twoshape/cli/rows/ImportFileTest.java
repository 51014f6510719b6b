package io.twoshape.cli.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.cli.rowfile.RowFormat;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.SchemaFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Validates files of many chunks. */
class ImportFileTest {
  private static final int ROW_COUNT = 20_000;
  private static final Table TABLE =
      SchemaFile.parse(
              "schema",
              "{table: t, shape: v1, key: {name: id, type: text}, columns: [{name: count, type: integer}]}")
          .getFirst();
  private static final String ROWS =
      IntStream.range(0, ROW_COUNT).mapToObj(i -> "k" + i + ",1\n").collect(Collectors.joining());

  @TempDir Path directory;

  @Test
  void countsTheRows() throws IOException {
    assertThat(validateCsv(ROWS)).isEqualTo(ROW_COUNT);
  }

  @Test
  void namesBothLinesOfTheFirstDuplicateKey() {
    assertThatThrownBy(() -> validateCsv(ROWS + "k700,2\nk5,2\n"))
        .hasMessage("f:20002: duplicate key: line 702 has the same 'id'");
  }

  @Test
  void reportsTheFirstOfSeveralDefects() {
    assertThatThrownBy(() -> validateCsv(ROWS + "bad,text\n".repeat(ROW_COUNT)))
        .hasMessageStartingWith("f:20002: column 'count'");
  }

  private long validateCsv(String rows) throws IOException {
    Path path = Files.writeString(directory.resolve("rows.csv"), "id,count\n" + rows);
    ImportOptions options = new ImportOptions();
    options.format = RowFormat.CSV;
    ImportFile file = new ImportFile("f", path, options, TABLE, TABLE.shape());
    return file.validateRows(
        file.createValidator(_ -> CompletableFuture.completedFuture(Optional.empty())));
  }
}
