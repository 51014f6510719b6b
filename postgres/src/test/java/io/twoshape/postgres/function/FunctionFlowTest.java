package io.twoshape.postgres.function;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSetMultimap;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** PostgreSQL stores any text as a function's body, and none may fail the check of a plan. */
final class FunctionFlowTest {
  private static final List<String> WORDS =
      Splitter.on(' ')
          .splitToList(
              "t t t r r.* t.* * ( ) ( ) [ ] , ; . :: := = ' \" $$ /* */ 't' declare begin end select from into insert"
                  + " with as materialized recursive union join using for in loop execute open fetch cursor create table like"
                  + " if then case is null distinct returning values merge update record constant cast do format");

  @Test
  void anySequenceOfTokensIsAnalyzed() {
    Random random = new Random(1);
    for (int run = 0; run < 30_000; run++) {
      String text =
          random
              .ints(1 + random.nextInt(14), 0, WORDS.size())
              .mapToObj(WORDS::get)
              .collect(Collectors.joining(" "));
      assertThatCode(() -> listUnsafeLines(text, "t")).as(text).doesNotThrowAnyException();
      assertThat(listUnsafeLines(text, "other")).as(text).isEmpty();
    }
  }

  @Test
  void statementAfterALongLiteralIsFound() {
    assertThat(
            listUnsafeLines(
                "PERFORM '" + "it''s ".repeat(100_000) + "';\nINSERT INTO t VALUES (1)", "t"))
        .containsExactly(2);
  }

  @Test
  void statementWithDeepNestingIsFound() {
    assertThat(listUnsafeLines("INSERT INTO t VALUES " + "(".repeat(100_000), "t"))
        .containsExactly(1);
  }

  private static Set<Integer> listUnsafeLines(String text, String tableName) {
    return FunctionFlow.traceFunction(
            new FunctionBody("plpgsql", Lexer.splitText(text)),
            ImmutableSetMultimap.of(),
            name -> name.text().equals(tableName),
            false)
        .listUnsafeLines();
  }
}
