package io.twoshape.postgres.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

final class DdlFileTest {
  private static final List<String> STATEMENTS =
      List.of(
          "SELECT ';', 'it''s; \\'",
          "SELECT E'\\'; ', e'\\\\', \"a;\"\"b\"",
          "DO $$ BEGIN PERFORM 1; END $$",
          "DO $größe$ $$; $größe$",
          "SELECT a$b$, $1 /* ; /* ; */ ; */ + 1",
          "SELECT 1 -- ;\n+ 1",
          "CREATE RULE r AS ON INSERT TO t DO (SELECT 1; SELECT 2)",
          "CREATE FUNCTION f() RETURNS int BEGIN ATOMIC SELECT CASE WHEN true THEN 1 END; SELECT 2; END",
          "SELECT CASE WHEN true THEN date'\\' END");

  private static final List<String> SEPARATORS =
      List.of(";", ";\n", " ;\r\n", ";;", "; -- it's\n", ";/* ; */", ";\n\\restrict key\n");

  @Test
  void nameOfAConcurrentlyDroppedIndexIsFound() {
    String script =
        """
        DROP INDEX CONCURRENTLY größe; drop /* a */ index concurrently if exists "A ""b" . c RESTRICT -- d
        ; DROP INDEX CONCURRENTLY if_exists; DROP INDEX CONCURRENTLY a, b; DROP INDEX a
        """;
    assertThat(parseFile(script).getStatements())
        .map(statement -> statement.findConcurrentlyDroppedIndex().orElse(""))
        .containsExactly("größe", "\"A \"\"b\" . c", "if_exists", "", "");
  }

  @Test
  void randomScriptsAreSplitIntoTheirStatements() {
    Random random = new Random(1);
    for (int run = 0; run < 500; run++) {
      List<String> expected =
          random.ints(5, 0, STATEMENTS.size()).mapToObj(STATEMENTS::get).toList();
      String script =
          expected.stream()
              .collect(Collectors.joining(SEPARATORS.get(random.nextInt(SEPARATORS.size()))));
      assertThat(parseFile(script).getStatements()).map(DdlStatement::text).isEqualTo(expected);
    }
  }

  @Test
  void encodingAndLineEndsDoNotChangeTheDigest() {
    String script = "SELECT 'é',\n1;\nSELECT 2";
    for (Charset charset :
        List.of(StandardCharsets.UTF_8, StandardCharsets.UTF_16LE, StandardCharsets.UTF_16BE)) {
      byte[] content = ("\uFEFF" + script.replace("\n", "\r\n") + "\r\n").getBytes(charset);
      DdlFile file = new DdlFile("file", content, false);
      assertThat(file.getDigest(2)).isEqualTo(parseFile(script).getDigest(2));
      assertThat(file.getStatements()).map(DdlStatement::line).containsExactly(1, 3);
    }
    assertThatThrownBy(() -> new DdlFile("", script.getBytes(StandardCharsets.ISO_8859_1), false))
        .hasMessageContaining("UTF-8");
  }

  @Test
  void statementsAreGroupedAsPsqlCommitsThem() {
    DdlFile file =
        parseFile("SELECT 1; begin; SAVEPOINT s; ROLLBACK TO s; end; START TRANSACTION; ABORT");
    assertThat(file.listTransactions(0))
        .map(each -> each.statements().size() + " " + each.commits() + " " + each.endIndex())
        .containsExactly("1 true 1", "2 true 5", "0 false 7");
  }

  @Test
  void unsupportedFileIsRefusedWithItsCause() {
    Map.of(
            "-- nothing", "no statement",
            "SELECT 1;\n\\i other.sql", "line 2: \\i is a command of psql",
            "SELECT 1 \\gexec", "\\gexec",
            "\nBEGIN; SELECT 1;", "line 2: this BEGIN has no COMMIT",
            "BEGIN; COMMIT AND CHAIN", "plain COMMIT",
            "DO $a$ $b$", "$a$ is never closed",
            "SELECT 1 /* /* */", "comment is never closed",
            "COPY t FROM stdin;\n1\tit's\n\\.", "use INSERT",
            "-- +goose Up\nSELECT 1;\n-- +goose Down\nSELECT 2", "line 4: this section undoes")
        .forEach(
            (script, message) ->
                assertThatThrownBy(() -> parseFile(script)).hasMessageContaining(message));
  }

  private static DdlFile parseFile(String script) {
    return new DdlFile("file", script.getBytes(StandardCharsets.UTF_8), false);
  }
}
