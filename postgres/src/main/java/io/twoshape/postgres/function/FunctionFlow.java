package io.twoshape.postgres.function;

import static io.twoshape.postgres.function.Token.findIndex;
import static io.twoshape.postgres.function.Token.getToken;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import io.twoshape.postgres.function.FunctionBody.Declaration;
import io.twoshape.postgres.function.FunctionBody.Statement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;

/** Follows the table's whole rows from each query's result into variables, cursors and tables. */
final class FunctionFlow {
  private enum VariableType {
    /** Takes its column names from its value. */
    RECORD,
    /**
     * Resolved by the search_path of the session's first call, and a query's table by each call's.
     */
    TABLE_ROW,
    OTHER_ROW,
    SCALAR
  }

  private final FunctionBody body;
  private final SetMultimap<String, String> columnsByRelation;
  private final Predicate<Token> tableMatcher;
  private final SetMultimap<String, VariableType> typesByVariable = HashMultimap.create();
  private final SetMultimap<String, String> columnsByQuery = HashMultimap.create();
  private final Map<String, RowContent> variables = new HashMap<>();
  private final Map<String, RowContent> cursors = new HashMap<>();
  private final Map<String, RowContent> createdRelations = new HashMap<>();
  private final SortedSet<Integer> matchLines = new TreeSet<>();
  private final SortedSet<Integer> unknownUseLines = new TreeSet<>();
  private final SortedSet<Integer> tableRowLines = new TreeSet<>();

  /** The unqualified names that are looked up in the table. */
  private final Map<String, Boolean> hasOtherColumnByName = new HashMap<>();

  private int line;

  private FunctionFlow(
      FunctionBody body,
      SetMultimap<String, String> columnsByRelation,
      Predicate<Token> tableMatcher) {
    this.body = body;
    this.columnsByRelation = columnsByRelation;
    this.tableMatcher = tableMatcher;
  }

  /**
   * Analyzes every statement of {@code body}.
   *
   * @param columnsByRelation the columns of the relations and composite types that the body names
   * @param returnsRows whether the result of the last statement is the function's
   */
  static FunctionFlow traceFunction(
      FunctionBody body,
      SetMultimap<String, String> columnsByRelation,
      Predicate<Token> tableMatcher,
      boolean returnsRows) {
    FunctionFlow flow = new FunctionFlow(body, columnsByRelation, tableMatcher);
    flow.traceBody(returnsRows);
    return flow;
  }

  /**
   * Returns the lines that use the table's whole rows in a way that is not known to be harmless.
   */
  SortedSet<Integer> listUnsafeLines() {
    return new TreeSet<>(Sets.union(matchLines, unknownUseLines));
  }

  /** Returns the lines that assign the table's whole row to a variable of the table's row type. */
  SortedSet<Integer> listTableRowLines() {
    return tableRowLines;
  }

  /**
   * Returns whether a query looks for {@code name} in the table, and would also find it elsewhere.
   */
  boolean hasSecondMeaning(String name, List<String> parameterNames) {
    return hasOtherColumnByName.containsKey(name)
        && (hasOtherColumnByName.get(name)
            || parameterNames.contains(name)
            || typesByVariable.containsKey(name));
  }

  /**
   * Returns the lines that copy NEW or OLD by position. These have one type in both shapes, so
   * returning them or passing them on is harmless.
   */
  static SortedSet<Integer> listUnsafeTriggerLines(
      FunctionBody body, SetMultimap<String, String> columnsByRelation, String tableName) {
    SetMultimap<String, String> otherRelations = HashMultimap.create(columnsByRelation);
    otherRelations.removeAll(tableName);
    FunctionFlow flow = new FunctionFlow(body, otherRelations, _ -> false);
    flow.variables.putAll(Map.of("new", RowContent.EXACT, "old", RowContent.EXACT));
    flow.traceBody(false);
    return flow.matchLines;
  }

  boolean isTable(Token name) {
    return name.isName() && tableMatcher.test(name);
  }

  RowContent getRelationContent(Token name) {
    if (!isTable(name)) {
      return createdRelations.getOrDefault(name.text(), RowContent.NONE);
    }
    return name.text().equals(FunctionBody.COMPUTED_NAME)
        ? RowContent.EXACT.withOtherColumns()
        : RowContent.EXACT;
  }

  RowContent getVariableContent(String name) {
    return variables.getOrDefault(name, RowContent.NONE);
  }

  boolean isColumnOrVariable(String name) {
    return name.equals(FunctionBody.COMPUTED_NAME)
        || typesByVariable.containsKey(name)
        || columnsByRelation.containsValue(name);
  }

  Set<String> getColumnNames(Token relation) {
    return Sets.union(columnsByRelation.get(relation.text()), columnsByQuery.get(relation.text()));
  }

  void addQueryColumns(String queryName, Collection<String> names) {
    columnsByQuery.putAll(queryName, names);
  }

  void reportLookup(String name, boolean hasOtherColumn) {
    hasOtherColumnByName.merge(name, hasOtherColumn, Boolean::logicalOr);
  }

  void reportMatch() {
    matchLines.add(line);
  }

  void reportUnknownUse() {
    unknownUseLines.add(line);
  }

  /** In a loop, a statement can read what a later one assigns. Merging a content converges. */
  private void traceBody(boolean returnsRows) {
    List<Map<String, RowContent>> contents = List.of(variables, cursors, createdRelations);
    List<Map<String, RowContent>> previousContents;
    do {
      previousContents = contents.stream().map(Map::copyOf).toList();
      matchLines.clear();
      unknownUseLines.clear();
      body.getDeclarations().forEach(this::declareVariable);
      for (Iterator<Statement> statements = body.getStatements().iterator();
          statements.hasNext(); ) {
        Statement statement = statements.next();
        line = statement.line();
        traceStatement(statement.tokens(), returnsRows && !statements.hasNext());
      }
    } while (!contents.equals(previousContents));
  }

  private void declareVariable(Declaration declaration) {
    line = declaration.name().line();
    String name = declaration.name().text();
    Token type = getToken(declaration.type(), 0);
    boolean isCopiedType = getToken(declaration.type(), 2).isAnyOf("type");
    if (isTable(type) && !isCopiedType) {
      typesByVariable.put(name, VariableType.TABLE_ROW);
      variables.put(name, RowContent.EXACT);
      // The elements of an array are not followed.
      if (declaration.type().stream().anyMatch(Token::isGroup)) {
        reportUnknownUse();
      }
    } else if (type.isAnyOf("record")) {
      typesByVariable.put(name, VariableType.RECORD);
    } else if (columnsByRelation.containsKey(type.text()) && !isCopiedType) {
      typesByVariable.put(name, VariableType.OTHER_ROW);
    } else {
      typesByVariable.put(name, VariableType.SCALAR);
      // ALIAS FOR and %TYPE can refer to a row variable.
      if (traceQuery(declaration.type(), 0).hasRow()) {
        reportUnknownUse();
      }
    }
  }

  private void traceStatement(List<Token> tokens, boolean returnsRows) {
    Token first = getToken(tokens, 0);
    if (getToken(tokens, 1).isAnyOf(":=", "=")) {
      if (tokens.size() != 3 || !tokens.getLast().isAnyOf("null")) {
        assignContent(List.of(first), traceQuery(tokens, 2));
      }
    } else if (first.isAnyOf("for", "foreach")) {
      traceLoop(tokens);
    } else if (first.isAnyOf("open")) {
      int forIndex = findIndex(tokens, 0, "for");
      if (forIndex < tokens.size()) {
        cursors.merge(
            getToken(tokens, 1).text(), traceQuery(tokens, forIndex + 1), RowContent::mergeWith);
      }
    } else if (first.isAnyOf("create")) {
      traceCreation(tokens);
    } else if (!first.isAnyOf(
        "alter", "drop", "lock", "truncate", "comment", "grant", "revoke", "reindex")) {
      boolean discardsResult =
          first.isAnyOf("perform", "raise", "explain")
              || (!returnsRows
                  && first.isAnyOf("select", "with", "table", "insert", "update", "delete"));
      if (traceCommand(tokens).hasRow() && !discardsResult) {
        reportUnknownUse();
      }
    }
  }

  /** The variable of a loop over a cursor is a record of its own. */
  private void traceLoop(List<Token> tokens) {
    int inIndex = findIndex(tokens, 1, "in");
    RowContent cursor = cursors.get(getToken(tokens, inIndex + 1).text());
    if (cursor == null) {
      assignContent(tokens.subList(1, inIndex), traceQuery(tokens, inIndex + 1));
    } else {
      variables.merge(getToken(tokens, 1).text(), cursor, RowContent::mergeWith);
    }
  }

  /** A relation that is created with AS or LIKE takes its column names from its source. */
  private void traceCreation(List<Token> tokens) {
    int nameIndex = findIndex(tokens, 0, "table", "view") + 1;
    nameIndex += getToken(tokens, nameIndex).isAnyOf("if") ? 3 : 0;
    List<Token> columns = getToken(tokens, nameIndex + 1).children();
    RowContent content = traceQuery(tokens, findIndex(tokens, nameIndex, "as") + 1);
    if (!columns.isEmpty()) {
      if (content.hasRow()) {
        reportMatch();
      }
      content =
          getRelationContent(getToken(columns, findIndex(columns, 0, "like") + 1))
              .withOtherColumns();
    }
    String name = getToken(tokens, nameIndex).text();
    if (!name.equals(FunctionBody.COMPUTED_NAME)) {
      createdRelations.merge(name, content, RowContent::mergeWith);
    }
  }

  /** Returns the content of the result that no INTO clause takes. */
  private RowContent traceCommand(List<Token> tokens) {
    int intoIndex = findIndex(tokens, 0, "into");
    if (getToken(tokens, intoIndex - 1).isAnyOf("insert", "merge")) {
      intoIndex = findIndex(tokens, intoIndex + 1, "into");
    }
    int start = intoIndex + (getToken(tokens, intoIndex + 1).isAnyOf("strict") ? 2 : 1);
    if (start >= tokens.size()) {
      return traceQuery(tokens, 0);
    }
    int end = start + 1;
    while (getToken(tokens, end).isAnyOf(",") && getToken(tokens, end + 1).isName()) {
      end += 2;
    }
    List<Token> query = new ArrayList<>(tokens);
    query.subList(intoIndex, end).clear();
    assignContent(
        tokens.subList(start, end),
        tokens.getFirst().isAnyOf("fetch")
            ? cursors.getOrDefault(getToken(tokens, intoIndex - 1).text(), RowContent.NONE)
            : traceQuery(query, 0));
    return RowContent.NONE;
  }

  private void assignContent(List<Token> targets, RowContent content) {
    Token target = getToken(targets, 0);
    Set<VariableType> types =
        targets.size() == 1 && target.isUnqualifiedName()
            ? typesByVariable.get(target.text())
            : Set.of();
    if (types.contains(VariableType.RECORD)) {
      variables.merge(target.text(), content, RowContent::mergeWith);
    }
    if (types.contains(VariableType.TABLE_ROW)) {
      tableRowLines.add(line);
    }
    if ((types.contains(VariableType.TABLE_ROW) && !content.isExact())
        || (types.contains(VariableType.OTHER_ROW) && content.hasRow())
        || (targets.size() > 1 && content.isExpanded())) {
      reportMatch();
    } else if (content.hasRow() && (types.isEmpty() || types.contains(VariableType.SCALAR))) {
      reportUnknownUse();
    }
  }

  private RowContent traceQuery(List<Token> tokens, int start) {
    return QueryFlow.traceQuery(
        this, tokens.subList(Math.min(start, tokens.size()), tokens.size()));
  }
}
