package io.twoshape.postgres.usage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class StatementTextTest {
  private static final List<String> HIDDEN_PARTS =
      List.of(
          "'secret'",
          "'it''s secret'",
          "'\"secret -- /*'",
          "'a\\' secret'",
          "E'a\\' secret'",
          "e'a\\\\' 'secret'",
          "E'a'\n'b\\' secret'",
          "$$it's secret$$",
          "$tag$ $$ secret $tag$",
          "U&'secret'",
          "-- it's secret\n",
          "/* it's secret */",
          "/* /* */ secret */",
          "77",
          "1.77e+77",
          "0x77");
  private static final List<String> SHOWN_PARTS = List.of("name", "\"it's\"", "a$b$", "(", ",");

  @Test
  void noPrefixOfAStatementShowsALiteralOrComment() {
    SplittableRandom random = new SplittableRandom(1);
    for (int run = 0; run < 500; run++) {
      StringBuilder text = new StringBuilder();
      for (int index = 0; index < 6; index++) {
        List<String> parts = random.nextBoolean() ? HIDDEN_PARTS : SHOWN_PARTS;
        text.append(parts.get(random.nextInt(parts.size()))).append(" + ");
      }
      for (int length = 0; length <= text.length(); length++) {
        String prefix = text.substring(0, length);
        StatementText statement = StatementText.parse(prefix);
        assertThat(statement.redacted()).as(prefix).doesNotContain("sec", "7");
        assertThat(statement.names()).as(prefix).doesNotContain("secret");
      }
    }
  }

  @Test
  void namesAreFoldedAsInTheCatalogAndOmitAliases() {
    StatementText statement =
        StatementText.parse(
            "SELECT T.Größe, \"A \"\"b\"\"\" AS /* x */ alias\n\tFROM t WHERE id IN (1, 2, $3) OR c = 'it''s'");

    assertThat(statement.names()).contains("t", "größe", "A \"b\"", "c").doesNotContain("alias");
    assertThat(statement.redacted())
        .isEqualTo("SELECT T.Größe, \"A \"\"b\"\"\" AS alias FROM t WHERE id IN (?) OR c = ?");
  }

  @Test
  void longTextNeedsNoDeepStack() {
    String text =
        "SELECT E'%s', $$%s$$, /*%2$s*/ %s weight"
            .formatted("a\\n".repeat(200_000), "b".repeat(200_000), "1, ".repeat(200_000));

    assertThat(StatementText.parse(text).redacted()).isEqualTo("SELECT ?, weight");
  }
}
