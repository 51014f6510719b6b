package io.twoshape.postgres.function;

import static io.twoshape.postgres.function.Token.getToken;

import io.twoshape.postgres.check.Check;
import io.twoshape.postgres.check.Finding;
import io.twoshape.postgres.function.FunctionBody.Statement;
import io.twoshape.postgres.sql.SqlSession;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the triggers of a table that pass a whole row on, as a generic audit trigger does. */
public record WholeRowTriggers(SqlSession session, String qualifiedName) {
  /** The bits of tgtype are 1 for ROW, 2 for BEFORE, 4 for INSERT and 16 for UPDATE. */
  private static final String CANDIDATES =
      """
      SELECT DISTINCT quote_ident(tgname), tgfoid::regprocedure::text, prosrc, tgtype & 3 = 3 AND tgtype & 20 <> 0, coalesce(tgnewtable, tgoldtable) IS NOT NULL
      FROM CAST(? AS regclass) AS table_id, pg_trigger JOIN pg_proc ON pg_proc.oid = tgfoid JOIN pg_language ON pg_language.oid = prolang
      WHERE (tgrelid = table_id OR tgrelid IN (SELECT relid FROM pg_partition_tree(table_id)))
        AND lanname = 'plpgsql' AND (SELECT nspname FROM pg_namespace WHERE pg_namespace.oid = pronamespace) !~ '^twoshape'
      ORDER BY 1
      """;

  private record Trigger(
      String name,
      String signature,
      String source,
      boolean precedesTranslation,
      boolean hasTransitionTable) {
    Stream<String> describeUse(String... rowNames) {
      return findWholeRowLine(source, rowNames).stream()
          .mapToObj(
              line ->
                  "trigger %s uses a whole row in line %s of function %s"
                      .formatted(name, line, signature));
    }
  }

  /** Returns each trigger that would record the other shape's previous values. */
  public List<Finding> listEarlyTriggers() {
    return readTriggers()
        .filter(Trigger::precedesTranslation)
        .flatMap(
            trigger ->
                findWholeRowLine(trigger.source(), "new").stream()
                    .mapToObj(
                        line ->
                            Check.TRIGGER_PASSES_ROW.createFinding(
                                trigger.name(), line, trigger.signature())))
        .toList();
  }

  /** Returns a message for each trigger, if the new shape has {@code reusedNames}. */
  public List<String> listTriggersOfReusedNames(List<String> reusedNames) {
    return reusedNames.isEmpty()
        ? List.of()
        : readTriggers()
            .flatMap(
                trigger ->
                    trigger.hasTransitionTable()
                        ? Stream.of("trigger " + trigger.name() + " reads a transition table")
                        : trigger.describeUse("new", "old"))
            .map(
                use ->
                    "%s, and contract changes the meaning of its field %s; name the columns"
                        .formatted(use, String.join(", ", reusedNames)))
            .toList();
  }

  private Stream<Trigger> readTriggers() {
    return session
        .queryRows(
            CANDIDATES,
            row ->
                new Trigger(
                    row.getString(1),
                    row.getString(2),
                    row.getString(3),
                    row.getBoolean(4),
                    row.getBoolean(5)),
            qualifiedName)
        .stream();
  }

  static OptionalInt findWholeRowLine(String source, String... variableNames) {
    Set<String> rowNames = new HashSet<>(List.of(variableNames));
    FunctionBody body = new FunctionBody("plpgsql", Lexer.splitText(source));
    body.getDeclarations().stream()
        .filter(alias -> isRow(getToken(alias.type(), 2), rowNames))
        .forEach(alias -> rowNames.add(alias.name().text()));
    for (Statement statement : body.getStatements()) {
      List<Token> tokens =
          Token.flattenGroups(statement.tokens()).filter(token -> !token.isAnyOf("row")).toList();
      if (isRowAssignment(tokens, rowNames)) {
        rowNames.add(tokens.getFirst().text());
      } else if (!isErrorOrComparison(tokens)
          && IntStream.range(0, tokens.size())
              .anyMatch(index -> isWholeRowUse(tokens, index, rowNames))) {
        return OptionalInt.of(statement.line());
      }
    }
    return OptionalInt.empty();
  }

  /** Returns whether {@code tokens} only give the row another name. */
  private static boolean isRowAssignment(List<Token> tokens, Set<String> rowNames) {
    return getToken(tokens, 0).isUnqualifiedName()
        && getToken(tokens, 1).isAnyOf(":=", "=")
        && tokens.stream().skip(2).anyMatch(token -> isRow(token, rowNames))
        && tokens.stream()
            .skip(2)
            .allMatch(token -> isRow(token, rowNames) || token.isAnyOf("coalesce", "old", ","));
  }

  /** An error commits nothing, and a row that differs in one shape differs as a whole. */
  private static boolean isErrorOrComparison(List<Token> tokens) {
    Token first = getToken(tokens, 0);
    return first.isAnyOf("raise")
        ? !getToken(tokens, 1).isAnyOf("debug", "log", "info", "notice", "warning")
        : first.isAnyOf("if", "elsif", "elseif", "when", "case")
            && tokens.stream().anyMatch(token -> isRow(token, Set.of("old")))
            && tokens.stream().anyMatch(token -> isRow(token, Set.of("new")))
            && tokens.stream().noneMatch(token -> token.isAnyOf(">>"));
  }

  /**
   * A comparison, an assignment to the row, its return and a read of a named field are harmless.
   */
  private static boolean isWholeRowUse(List<Token> tokens, int index, Set<String> rowNames) {
    Token previous = getToken(tokens, index - 1);
    Token next = getToken(tokens, index + 1);
    Token field = getToken(tokens, index + 3);
    boolean returns = tokens.getFirst().isAnyOf("return");
    return isRow(tokens.get(index), rowNames)
        && !next.isAnyOf("is", "=", "<>", "!=", ":=", ".", "*", "?")
        && !(next.isAnyOf("-")
            && getToken(tokens, index + 2).isAnyOf(">", ">>")
            && (field.kind() == Token.Kind.LITERAL || field.isAnyOf("tg_argv")))
        && !previous.isAnyOf("into", "from", "<>", "!=", "return")
        && !(returns
            && (previous.isAnyOf("then", "else", "coalesce")
                || getToken(tokens, index - 3).isAnyOf("coalesce")))
        && !(isRow(tokens.getFirst(), rowNames)
            && (index == 2 || (index == 3 && previous.text().endsWith("populate_record"))))
        && !(previous.isAnyOf("=") && isRow(getToken(tokens, index - 2), Set.of("old", "new")));
  }

  private static boolean isRow(Token token, Set<String> rowNames) {
    return token.kind() == Token.Kind.EXPANSION
        ? rowNames.contains(token.qualifier())
        : token.isUnqualifiedName() && rowNames.contains(token.text());
  }
}
