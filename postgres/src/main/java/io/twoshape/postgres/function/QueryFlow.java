package io.twoshape.postgres.function;

import static io.twoshape.postgres.function.Token.findIndex;

import io.twoshape.postgres.function.Token.Kind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Follows the table's whole rows through one query or expression, up to its result. Every use that
 * is not known to go by column name is reported.
 */
final class QueryFlow {
  /** These ignore a row's columns, label them with their names, or print them. */
  private static final Pattern HARMLESS_CALL =
      Pattern.compile(
          "(\\w+_)?json\\w*|hstore|count|exists|format|concat|pg_typeof|pg_column_size");

  private static final String[] SET_OPERATORS = {"union", "intersect", "except"};
  private static final String[] CLAUSE_KEYWORDS = {
    "with",
    "select",
    "perform",
    "values",
    "returning",
    "from",
    "using",
    "where",
    "having",
    "by",
    "limit",
    "offset",
    "set",
    "conflict",
    "for",
    "insert",
    "merge"
  };

  /** The keywords besides those of clauses that can precede a value. */
  private static final String[] VALUE_PREFIXES = {
    "all",
    "distinct",
    "array",
    "variadic",
    "on",
    "if",
    "elsif",
    "elseif",
    "while",
    "assert",
    "case",
    "when",
    "then",
    "else",
    "and",
    "or",
    "not",
    "return",
    "next",
    "like",
    "ilike",
    "to",
    "escape",
    "between",
    "symmetric",
    "in",
    "zone",
    "both",
    "leading",
    "trailing",
    "placing"
  };

  /** The keywords besides those of clauses that can follow a relation, and so are not its alias. */
  private static final String[] RELATION_SUFFIXES = {
    "join",
    "inner",
    "left",
    "right",
    "full",
    "cross",
    "natural",
    "on",
    "group",
    "order",
    "window",
    "fetch",
    "default",
    "overriding",
    "table",
    "tablesample",
    "when"
  };

  private final FunctionFlow function;
  private final @Nullable QueryFlow outer;
  private final List<Token> tokens;
  private final Map<String, RowContent> queriesByName;
  private final Map<String, RowContent> relationsByAlias;

  /** The keyword of each token's clause, which is empty before the first. */
  private final List<String> clauses = new ArrayList<>();

  /** The indexes of the tokens that name or define relations. */
  private final BitSet relationIndexes = new BitSet();

  private final List<RowContent> sources = new ArrayList<>();

  /** The columns of the sources other than the table. */
  private final Set<String> otherColumnNames = new HashSet<>();

  /** The result's columns in the last call of {@link #traceNested}. */
  private Set<String> nestedOutputNames = Set.of();

  private RowContent insertTarget = RowContent.NONE;
  private boolean isInsert;

  private QueryFlow(
      FunctionFlow function,
      @Nullable QueryFlow outer,
      List<Token> tokens,
      Map<String, RowContent> queriesByName,
      Map<String, RowContent> relationsByAlias) {
    this.function = function;
    this.outer = outer;
    this.tokens = tokens;
    this.queriesByName = queriesByName;
    this.relationsByAlias = relationsByAlias;
  }

  /** Returns the content of the result of {@code tokens}. */
  static RowContent traceQuery(FunctionFlow function, List<Token> tokens) {
    return new QueryFlow(function, null, tokens, Map.of(), Map.of()).traceNested(tokens, "");
  }

  /** The later operands of a set operation can read the first one under {@code recursiveName}. */
  private RowContent traceNested(List<Token> query, String recursiveName) {
    Map<String, RowContent> queries = new HashMap<>(queriesByName);
    RowContent result = RowContent.NONE;
    int start = 0;
    while (start < query.size()) {
      int end = findIndex(query, start, SET_OPERATORS);
      QueryFlow nested =
          new QueryFlow(
              function, this, query.subList(start, end), queries, new HashMap<>(relationsByAlias));
      RowContent operand = nested.traceResult();
      nestedOutputNames = start == 0 ? nested.listOutputNames() : nestedOutputNames;
      if (start > 0 && operand.hasRow() != result.hasRow()) {
        function.reportMatch();
      }
      result = start == 0 ? operand : result.mergeWith(operand);
      queries.put(recursiveName, result);
      start = end + 1;
    }
    return result;
  }

  private RowContent traceResult() {
    readRelations();
    if (findIndex(tokens, 0, "natural") < tokens.size()
        && sources.stream().anyMatch(RowContent::hasRow)) {
      otherColumnNames.forEach(this::traceLookup);
    }
    List<RowContent> outputs = new ArrayList<>();
    int returningIndex = findIndex(tokens, 0, "returning");
    for (int index = relationIndexes.nextClearBit(0);
        index < tokens.size();
        index = relationIndexes.nextClearBit(index + 1)) {
      String clause = clauses.get(index);
      boolean isOutput = List.of("", "select", "perform", "values", "returning").contains(clause);
      boolean isInserted = isInsert && index < returningIndex;
      RowContent content = traceOperand(index);
      int comparedIndex = content.isExact() ? findComparedIndex(index) : index;
      if (comparedIndex > index && traceOperand(comparedIndex).isExact()) {
        relationIndexes.set(comparedIndex);
      } else if (isOutput
          && !isInserted
          && (content.hasRow() || getToken(index).isAnyOf(",", "*"))) {
        outputs.add(content);
      } else if (isOutput && content.isExpanded()) {
        function.reportMatch();
      } else if (content.hasRow() && !clause.equals("by") && !clause.equals("for")) {
        function.reportUnknownUse();
      }
    }
    return outputs.stream().reduce(RowContent::mergeWith).orElse(RowContent.NONE);
  }

  /** Leaves out the table's own columns. */
  private Set<String> listOutputNames() {
    Set<String> names = new HashSet<>();
    for (int index = 0; index < tokens.size(); index++) {
      if (List.of("select", "returning").contains(clauses.get(index))
          && getToken(index + 1).isAnyOf("", ",", "from")) {
        String name = getToken(index).text();
        names.addAll(name.equals("*") ? otherColumnNames : Set.of(name));
      }
    }
    return names;
  }

  /** Returns the names in a list of column aliases, or none if {@code group} is no group. */
  private static List<String> listAliases(Token group) {
    return group.children().stream().map(Token::text).toList();
  }

  /** Returns the index after the comparison operator that follows {@code index}, if one does. */
  private int findComparedIndex(int index) {
    int end = index + 1;
    while (getToken(end).isAnyOf("=", "<>", "!=", "is", "not", "distinct")
        || (getToken(end).isAnyOf("from") && getToken(end - 1).isAnyOf("distinct"))) {
      end++;
    }
    return end > index + 1 && end < tokens.size() ? end : index;
  }

  private void readRelations() {
    String clause = "";
    for (int index = 0; index < tokens.size(); index++) {
      Token token = getToken(index);
      Token previous = getToken(index - 1);
      boolean isKeyword =
          !previous.isAnyOf("distinct", ".") && !getToken(index + 1).isAnyOf("time", "ordinality");
      if (isKeyword && token.isAnyOf(CLAUSE_KEYWORDS)) {
        clause = token.text();
      } else if (token.isAnyOf("table")
          || (clause.equals("with") && token.isGroup() && previous.isGroup())) {
        clause = "select";
      }
      clauses.add(clause.equals("insert") ? "values" : clause);
      boolean listsRelations = clause.equals("from") || clause.equals("using");
      if (clause.equals("with") && token.isGroup() && previous.isAnyOf("as", "materialized")) {
        readNamedQuery(index);
      } else if (token.isGroup()
          && (previous.isAnyOf("conflict", "set")
              || (clause.equals("set") && previous.isAnyOf(",")))) {
        // These list columns of the statement's target.
        relationIndexes.set(index);
      } else if (token.isAnyOf("insert")) {
        readInsert(index);
      } else if ((isKeyword && token.isAnyOf("from", "join", "using", "copy"))
          || (token.isAnyOf(",") && listsRelations)
          || (token.isAnyOf("update") && !clause.equals("for"))
          || (token.isAnyOf("into") && previous.isAnyOf("merge"))) {
        readSource(getToken(index + 1).isAnyOf("only", "lateral") ? index + 2 : index + 1);
      }
    }
  }

  private void readNamedQuery(int queryIndex) {
    int nameIndex = queryIndex;
    while (!getToken(nameIndex - 1).isAnyOf("with", "recursive", ",")) {
      nameIndex--;
    }
    String name = getToken(nameIndex).text();
    boolean isRecursive = findIndex(tokens, 0, "recursive") < nameIndex;
    RowContent content = traceNested(getToken(queryIndex).children(), isRecursive ? name : "");
    if (content.hasRow() && getToken(nameIndex + 1).isGroup()) {
      function.reportMatch();
    }
    queriesByName.put(name, content);
    function.addQueryColumns(name, nestedOutputNames);
    function.addQueryColumns(name, listAliases(getToken(nameIndex + 1)));
    relationIndexes.set(nameIndex, queryIndex + 1);
  }

  /** The INSERT of a MERGE has no INTO, and its target is the statement's first relation. */
  private void readInsert(int keywordIndex) {
    int end = keywordIndex + 1;
    isInsert = true;
    if (getToken(end).isAnyOf("into")) {
      insertTarget = function.getRelationContent(getToken(end + 1));
      end += getToken(end + 2).isAnyOf("as") ? 4 : 2;
      relationsByAlias.put(getToken(end - 1).text(), insertTarget);
      relationsByAlias.put("excluded", insertTarget);
    } else if (!sources.isEmpty()) {
      insertTarget = sources.getFirst();
    }
    if (getToken(end).isGroup() && !isQuery(getToken(end))) {
      end++;
    } else if (insertTarget.hasRow() && !getToken(end).isAnyOf("default")) {
      function.reportMatch();
    }
    relationIndexes.set(keywordIndex, end);
  }

  private void readSource(int start) {
    Token source = getToken(start);
    if (source.isAnyOf(CLAUSE_KEYWORDS) || !(source.isName() || source.isGroup())) {
      return;
    }
    int end = start + 1;
    RowContent content;
    if (isQuery(source)) {
      content = traceNested(source.children(), "");
      otherColumnNames.addAll(content.hasRow() ? Set.of() : nestedOutputNames);
    } else if (source.isGroup()) {
      // The aliases in a parenthesized join are visible outside it.
      List<Token> join = new ArrayList<>(Lexer.splitText("SELECT * FROM"));
      join.addAll(source.children());
      QueryFlow joined = new QueryFlow(function, this, join, queriesByName, relationsByAlias);
      content = joined.traceResult();
      otherColumnNames.addAll(joined.otherColumnNames);
    } else if (getToken(end).isGroup()) {
      content = traceGroup(end++);
    } else {
      content = getRelationContent(source);
      otherColumnNames.addAll(content.hasRow() ? Set.of() : function.getColumnNames(source));
    }
    end += getToken(end + 1).isAnyOf("ordinality") ? 2 : 0;
    end += getToken(end).isAnyOf("as") ? 1 : 0;
    Token alias = getToken(end);
    boolean hasAlias =
        alias.isName() && !alias.isAnyOf(CLAUSE_KEYWORDS) && !alias.isAnyOf(RELATION_SUFFIXES);
    end += hasAlias ? 1 : 0;
    if (content.hasRow() && (getToken(end).isGroup() || getToken(start - 1).isAnyOf("copy"))) {
      function.reportMatch();
    }
    relationsByAlias.put((hasAlias ? alias : source).text(), content);
    otherColumnNames.addAll(listAliases(getToken(end)));
    sources.add(content);
    relationIndexes.set(start, end);
  }

  private static boolean isQuery(Token group) {
    Token first = Token.getToken(group.children(), 0);
    return first.isAnyOf("select", "with", "values", "table")
        || (first.isGroup() && group.children().size() == 1 && isQuery(first))
        || findIndex(group.children(), 0, SET_OPERATORS) < group.children().size();
  }

  private RowContent getRelationContent(Token name) {
    RowContent stored = function.getRelationContent(name);
    return name.isUnqualifiedName() ? queriesByName.getOrDefault(name.text(), stored) : stored;
  }

  /** Returns the content of the token at {@code index}, after a field selection, test or cast. */
  private RowContent traceOperand(int index) {
    RowContent content = traceToken(index);
    Token operator = getToken(index + 1);
    Token operand = getToken(index + 2);
    if (operator.isAnyOf(".")) {
      return operand.isAnyOf("*") ? content.withExpansion(true) : RowContent.NONE;
    }
    if (operator.isAnyOf("::")) {
      if (content.hasRow()
          && (!operand.isAnyOf("text", "varchar") || getToken(index + 3).isAnyOf("::"))) {
        function.reportUnknownUse();
      }
      return RowContent.NONE;
    }
    return operator.isAnyOf("isnull", "notnull")
            || (operator.isAnyOf("is")
                && getToken(index + (operand.isAnyOf("not") ? 3 : 2)).isAnyOf("null"))
        ? RowContent.NONE
        : content;
  }

  private RowContent traceToken(int index) {
    Token token = getToken(index);
    Token previous = getToken(index - 1);
    if (token.isGroup()) {
      return traceGroup(index);
    }
    if (token.kind() == Kind.EXPANSION) {
      return relationsByAlias
          .getOrDefault(token.qualifier(), function.getVariableContent(token.qualifier()))
          .withExpansion(true);
    }
    // A multiplication has a right operand.
    if (token.isAnyOf("*")
        && !previous.isAnyOf(".")
        && getToken(index + 1).isAnyOf("", ",", "from")) {
      RowContent all =
          sources.stream()
              .reduce((left, right) -> left.mergeWith(right).withOtherColumns())
              .orElse(RowContent.NONE);
      return (isInsert && clauses.get(index).equals("returning") ? insertTarget : all)
          .withExpansion(true);
    }
    if (previous.isAnyOf("table")) {
      return getRelationContent(getToken(token.isAnyOf("only") ? index + 1 : index))
          .withExpansion(true);
    }
    if (previous.isAnyOf("::")) {
      return traceCast(getToken(index - 2), token);
    }
    if (!isReference(index)) {
      return RowContent.NONE;
    }
    // A bare item of ORDER BY is a name of the result first.
    Token next = getToken(index + 1);
    if (!(clauses.get(index).equals("by")
        && previous.isAnyOf("by", ",")
        && (next.isAnyOf("", ",", "asc", "desc", "nulls", "order", "fetch")
            || next.isAnyOf(CLAUSE_KEYWORDS)))) {
      traceLookup(token.text());
    }
    return getValueContent(token.text());
  }

  /** An unqualified name belongs to the innermost query that has such a column. */
  private void traceLookup(String name) {
    if (sources.stream().anyMatch(RowContent::hasRow)) {
      function.reportLookup(name, hasOtherColumn(name));
    } else if (outer != null && !otherColumnNames.contains(name)) {
      outer.traceLookup(name);
    }
  }

  private boolean hasOtherColumn(String name) {
    return otherColumnNames.contains(name) || (outer != null && outer.hasOtherColumn(name));
  }

  private RowContent traceCast(Token value, Token type) {
    RowContent content = function.isTable(type) ? RowContent.EXACT : RowContent.NONE;
    if (content.hasRow() && !value.isAnyOf("null")) {
      function.reportMatch();
    }
    return content;
  }

  /** Returns false for a name that is no value, such as the alias of a column. */
  private boolean isReference(int index) {
    Token previous = getToken(index - 1);
    return getToken(index).isUnqualifiedName()
        && ((previous.kind() == Kind.SYMBOL && !previous.isAnyOf("."))
            || previous.isAnyOf(CLAUSE_KEYWORDS)
            || previous.isAnyOf(VALUE_PREFIXES))
        && !getToken(index + 1).isGroup()
        && !getToken(index + 1).isAnyOf("=>", ":=")
        && !(clauses.get(index).equals("set") && previous.isAnyOf("set", ","));
  }

  /** A column or variable takes precedence over a relation of the same name. */
  private RowContent getValueContent(String name) {
    RowContent variable = function.getVariableContent(name);
    return (function.isColumnOrVariable(name)
            ? variable
            : relationsByAlias.getOrDefault(name, variable))
        .withExpansion(false);
  }

  private RowContent traceGroup(int index) {
    List<Token> children = getToken(index).children();
    Token callee = relationIndexes.get(Math.max(0, index - 1)) ? Token.ABSENT : getToken(index - 1);
    RowContent content = traceNested(children, "");
    if (!callee.isName()
        || callee.isAnyOf(CLAUSE_KEYWORDS)
        || callee.isAnyOf(VALUE_PREFIXES)
        || callee.isAnyOf("array_agg", "coalesce")) {
      return content;
    }
    if (callee.isAnyOf("cast")) {
      Token type = Token.getToken(children, findIndex(children, 0, "as") + 1);
      if (!content.hasRow() || type.isAnyOf("text", "varchar")) {
        return traceCast(Token.getToken(children, 0), type);
      }
    }
    // The result has the type of the first argument.
    if (callee.text().contains("populate_record")) {
      return content.hasRow()
          ? traceNested(children.subList(0, findIndex(children, 0, ",")), "")
          : content;
    }
    if (content.hasRow() && !HARMLESS_CALL.matcher(callee.text()).matches()) {
      function.reportUnknownUse();
    }
    return RowContent.NONE;
  }

  private Token getToken(int index) {
    return Token.getToken(tokens, index);
  }
}
