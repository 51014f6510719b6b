package io.twoshape.postgres.function;

import static io.twoshape.postgres.function.Token.findIndex;
import static io.twoshape.postgres.function.Token.getToken;

import io.twoshape.postgres.function.Token.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The declarations and statements of a function, with its dynamic SQL in place of each EXECUTE. */
final class FunctionBody {
  /** Stands for a part of dynamic SQL that is computed at run time. */
  static final String COMPUTED_NAME = "twoshape_computed";

  /** The line break ends a comment. */
  private static final String SEPARATOR = "\n;";

  private static final int DYNAMIC_TEXT_LENGTH_MAX = 100_000;

  /** A simple statement, or the head of a conditional or loop. */
  record Statement(int line, List<Token> tokens) {}

  record Declaration(Token name, List<Token> type) {}

  private final List<Token> strings;
  private final List<Statement> statements = new ArrayList<>();
  private final List<Declaration> declarations = new ArrayList<>();

  /** The texts that have been assigned to each variable, separated by semicolons. */
  private final Map<String, String> textsByVariable = new HashMap<>();

  private boolean inDeclarations;

  FunctionBody(String language, List<Token> tokens) {
    strings =
        Token.flattenGroups(tokens)
            .filter(
                token ->
                    token.kind() == Kind.LITERAL
                        || (token.kind() == Kind.NAME && token.text().contains(" ")))
            .toList();
    if (language.equals("sql") || language.equals("plpgsql")) {
      splitStatements(tokens).forEach(this::addStatement);
    } else {
      // Other languages have their SQL in strings.
      strings.forEach(
          token -> addDynamicStatements(token.line(), List.of(), token.text(), List.of()));
    }
  }

  List<Statement> getStatements() {
    return statements;
  }

  List<Declaration> getDeclarations() {
    return declarations;
  }

  private static List<List<Token>> splitStatements(List<Token> tokens) {
    List<List<Token>> parts = new ArrayList<>();
    int start = 0;
    int caseDepth = 0;
    for (int index = 0; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      Token first = tokens.get(start);
      if (index > start && token.isAnyOf("case", "end")) {
        caseDepth += token.isAnyOf("case") ? 1 : -1;
      }
      boolean isBlockKeyword = first.isAnyOf("declare", "begin", "else", "exception");
      if (isBlockKeyword
          || token.isAnyOf(";", "loop")
          || (token.isAnyOf(">>") && first.isAnyOf("<<"))
          || (token.isAnyOf("then")
              && caseDepth == 0
              && first.isAnyOf("if", "elsif", "elseif", "case", "when"))) {
        parts.add(tokens.subList(start, isBlockKeyword ? index + 1 : index));
        start = index + 1;
        caseDepth = 0;
      }
    }
    parts.add(tokens.subList(start, tokens.size()));
    parts.removeIf(List::isEmpty);
    return parts;
  }

  private void addStatement(List<Token> tokens) {
    Token first = tokens.getFirst();
    if (first.isAnyOf("declare", "begin")) {
      inDeclarations = first.isAnyOf("declare");
    } else if (first.isAnyOf("do")) {
      splitStatements(Lexer.splitText(getToken(tokens, 1).text())).forEach(this::addStatement);
    } else if (inDeclarations) {
      addDeclaration(tokens);
    } else {
      addCommand(tokens);
    }
  }

  /** A cursor's query becomes an OPEN, and an initial value an assignment. */
  private void addDeclaration(List<Token> tokens) {
    Token name = tokens.getFirst();
    int queryIndex = findIndex(tokens, findIndex(tokens, 1, "cursor"), "for", "is");
    if (queryIndex < tokens.size()) {
      List<Token> opening = new ArrayList<>(tokens.subList(queryIndex + 1, tokens.size()));
      opening.addAll(0, List.of(Token.createWord("open"), name, Token.createWord("for")));
      statements.add(new Statement(name.line(), opening));
      return;
    }
    int valueIndex = findIndex(tokens, 1, ":=", "=", "default");
    declarations.add(
        new Declaration(
            name, tokens.subList(getToken(tokens, 1).isAnyOf("constant") ? 2 : 1, valueIndex)));
    if (valueIndex < tokens.size()) {
      List<Token> assignment = new ArrayList<>(tokens.subList(valueIndex + 1, tokens.size()));
      assignment.addAll(0, List.of(name, Token.createWord(":=")));
      addCommand(assignment);
    }
  }

  private void addCommand(List<Token> tokens) {
    Token first = tokens.getFirst();
    if (getToken(tokens, 1).isAnyOf(":=", "=")) {
      List<Token> value = tokens.subList(2, tokens.size());
      boolean appends =
          Token.flattenGroups(value)
              .anyMatch(token -> token.isName() && token.text().equals(first.text()));
      textsByVariable.merge(
          first.text(),
          buildText(value),
          (earlier, text) -> appends ? text : earlier + SEPARATOR + text);
    }
    int executeIndex = findIndex(tokens, 0, "execute");
    if (executeIndex == tokens.size() || !first.isAnyOf("execute", "for", "open", "return")) {
      statements.add(new Statement(first.line(), tokens));
      return;
    }
    int intoIndex = findIndex(tokens, executeIndex, "into");
    int usingIndex = findIndex(tokens, executeIndex, "using");
    String text = buildText(tokens.subList(executeIndex + 1, Math.min(intoIndex, usingIndex)));
    addDynamicStatements(
        first.line(),
        tokens.subList(0, executeIndex),
        // A statement of unknown origin may be any string of the body.
        text.startsWith(COMPUTED_NAME)
            ? strings.stream()
                .map(token -> replacePlaceholders(token.text()))
                .collect(Collectors.joining(SEPARATOR))
            : text,
        tokens.subList(intoIndex, findIndex(tokens, intoIndex, "using")));
    if (usingIndex < tokens.size()) {
      statements.add(
          new Statement(
              first.line(), tokens.subList(usingIndex + 1, findIndex(tokens, usingIndex, "into"))));
    }
  }

  private void addDynamicStatements(int line, List<Token> prefix, String text, List<Token> suffix) {
    for (List<Token> part : splitStatements(Lexer.splitText(text))) {
      List<Token> tokens = new ArrayList<>(prefix);
      tokens.addAll(part);
      tokens.addAll(suffix);
      statements.add(new Statement(line, tokens));
    }
  }

  /** Returns what is known of the value of a string expression. */
  private String buildText(List<Token> expression) {
    StringBuilder text = new StringBuilder();
    for (int index = 0; index < expression.size(); index++) {
      Token token = expression.get(index);
      Token previous = getToken(expression, index - 1);
      List<Token> arguments = token.children();
      if (token.kind() == Kind.LITERAL) {
        text.append(token.text());
      } else if (token.isGroup() && previous.text().equals("format")) {
        text.append(
            replacePlaceholders(buildText(arguments.subList(0, findIndex(arguments, 0, ",")))));
      } else if (token.isGroup()) {
        text.append(
            previous.isName()
                    && !previous.text().startsWith("concat")
                    && !previous.isAnyOf("replace")
                ? COMPUTED_NAME
                : buildText(arguments));
      } else if (token.isName() && !getToken(expression, index + 1).isGroup()) {
        text.append(textsByVariable.getOrDefault(token.text(), COMPUTED_NAME));
      }
      text.setLength(Math.min(text.length(), DYNAMIC_TEXT_LENGTH_MAX));
    }
    return text.toString();
  }

  private static String replacePlaceholders(String format) {
    return format.replaceAll("%(\\d+\\$)?[IsL]", COMPUTED_NAME);
  }
}
