package io.twoshape.postgres.function;

import com.google.common.collect.SetMultimap;
import io.twoshape.postgres.check.Check;
import io.twoshape.postgres.check.Finding;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A function that may use the table of {@code change}.
 *
 * @param resolvesView whether the table's unqualified name can lead to the view
 * @param isTrigger whether a trigger of the table calls it
 * @param returnsQueryResult whether its result is that of its last statement
 * @param returnsTableRow whether its result has the table's row type, whatever the search_path
 */
record StoredFunction(
    String signature,
    String language,
    String source,
    boolean resolvesView,
    boolean isTrigger,
    boolean returnsQueryResult,
    boolean returnsTableRow,
    List<String> parameterNames,
    ShapeChange change) {
  Set<String> listNames() {
    List<Token> tokens = Lexer.splitText(source);
    return Stream.concat(
            Stream.of(tokens),
            new FunctionBody(language, tokens)
                .getStatements().stream().map(FunctionBody.Statement::tokens))
        .flatMap(Token::flattenGroups)
        .filter(Token::isName)
        .map(Token::text)
        .collect(Collectors.toUnmodifiableSet());
  }

  /** {@code columnsByRelation} describes the relations among {@link #listNames}. */
  Optional<Finding> findBlocker(SetMultimap<String, String> columnsByRelation) {
    List<Token> tokens = Lexer.splitText(source);
    FunctionBody body = new FunctionBody(language, tokens);
    Predicate<Token> tableMatcher = createTableMatcher(tokens);
    FunctionFlow flow =
        FunctionFlow.traceFunction(body, columnsByRelation, tableMatcher, returnsQueryResult);
    SortedSet<Integer> lines = flow.listUnsafeLines();
    // One session can call the function under both search paths, and keeps the variable's type.
    if (change.hasView()) {
      lines.addAll(flow.listTableRowLines());
    }
    return (change.movesColumns()
            ? findPositionalUse(body, columnsByRelation, tableMatcher, lines)
            : Optional.<Finding>empty())
        .or(
            () ->
                change.unsharedNames().stream()
                    .filter(name -> flow.hasSecondMeaning(name, parameterNames))
                    .sorted()
                    .findFirst()
                    .map(
                        name ->
                            Check.AMBIGUOUS_NAME.createFinding(
                                signature, name, change.tableName())));
  }

  private Optional<Finding> findPositionalUse(
      FunctionBody body,
      SetMultimap<String, String> columnsByRelation,
      Predicate<Token> tableMatcher,
      SortedSet<Integer> lines) {
    String tableName = change.tableName();
    if (returnsTableRow) {
      body.getStatements().stream()
          .filter(
              statement ->
                  Token.flattenGroups(statement.tokens())
                      .filter(Token::isName)
                      .anyMatch(tableMatcher))
          .forEach(statement -> lines.add(statement.line()));
    }
    Set<Integer> triggerLines =
        isTrigger
            ? FunctionFlow.listUnsafeTriggerLines(body, columnsByRelation, tableName)
            : Set.of();
    lines.addAll(triggerLines);
    if (lines.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        Check.POSITIONAL_FUNCTION.createFinding(
            signature,
            tableName,
            lines.stream().map(Object::toString).collect(Collectors.joining(", ")),
            triggerLines.isEmpty()
                ? ", or give it the search_path of the old shape with ALTER FUNCTION"
                : ""));
  }

  /** If the table's name is a literal, any computed name in dynamic SQL may be that one. */
  private Predicate<Token> createTableMatcher(List<Token> tokens) {
    String tableName = change.tableName();
    boolean hasLiteralName =
        Token.flattenGroups(tokens)
            .anyMatch(
                token -> token.kind() == Token.Kind.LITERAL && token.text().equals(tableName));
    return name ->
        (name.text().equals(tableName)
                || (hasLiteralName && name.text().equals(FunctionBody.COMPUTED_NAME)))
            && (name.qualifier().isEmpty()
                ? resolvesView
                : name.qualifier().equals(change.viewSchema()));
  }
}
