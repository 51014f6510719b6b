package io.twoshape.postgres.shape;

import static io.twoshape.core.schema.ColumnType.BOOLEAN;
import static io.twoshape.core.schema.ColumnType.DOUBLE;
import static io.twoshape.core.schema.ColumnType.INTEGER;
import static io.twoshape.core.schema.ColumnType.TEXT;

import dev.cel.common.ast.CelConstant;
import dev.cel.common.ast.CelExpr;
import io.twoshape.core.schema.ColumnType;
import io.twoshape.plan.input.InvalidInputException;
import io.twoshape.plan.input.YamlNode;
import io.twoshape.postgres.catalog.CatalogColumn;
import io.twoshape.postgres.sql.Sql;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compiles a subset of CEL. The SQL never returns another value than the Java evaluator. It fails
 * where that fails, and also on an overflow or a comparison of NaN, and on an error in the left
 * operand of a logical operator.
 */
final class CelToSql {
  private static final String INTEGER_PATTERN = "'^[+-]?[0-9]+$'";
  private static final String DECIMAL_PATTERN =
      "'^([+-]?([0-9]+[.]?[0-9]*|[.][0-9]+)([eE][+-]?[0-9]+)?|NaN|-?Infinity)$'";

  /** {@code type} is null for the literal null. */
  private record Expression(String sql, @Nullable ColumnType type, boolean nullable) {
    String requireValue() {
      return nullable ? "twoshape.require_value(" + sql + ")" : sql;
    }
  }

  private record Overload(ColumnType resultType, String template) {}

  /** By function name and argument types. Each of these fails on a null argument. */
  private static final Map<String, Overload> OVERLOADS = createOverloads();

  private final YamlNode position;
  private final Map<String, ColumnType> inputTypes;
  private final Consumer<String> onOverload;

  /**
   * Errors are reported at {@code position}. {@code onOverload} receives the signature of each
   * compiled call.
   */
  CelToSql(YamlNode position, Map<String, ColumnType> inputTypes, Consumer<String> onOverload) {
    this.onOverload = onOverload;
    this.position = position;
    this.inputTypes = inputTypes;
  }

  /** Returns an expression over the inputs' names. It is null if all inputs are. */
  String compileOutput(CelExpr tree, ColumnType outputType) {
    Expression output = compileTree(tree);
    ColumnType _ = unifyTypes(output, new Expression("", outputType, true));
    return "CASE WHEN num_nonnulls(%s) > 0 THEN %s::%s END"
        .formatted(
            Sql.formatList(List.copyOf(inputTypes.keySet()), Sql::quoteName),
            output.sql(),
            CatalogColumn.formatType(outputType));
  }

  private Expression compileTree(CelExpr tree) {
    return switch (tree.getKind()) {
      case CONSTANT -> compileConstant(tree.constant());
      case IDENT -> {
        ColumnType type = inputTypes.get(tree.ident().name());
        if (type == null) {
          throw createRefusal(tree.ident().name());
        }
        yield castValue(Sql.quoteName(tree.ident().name()), type, true);
      }
      case CALL -> compileCall(tree.call());
      default -> throw createRefusal("lists, maps and macros");
    };
  }

  private Expression compileConstant(CelConstant constant) {
    return switch (constant.getKind()) {
      case NULL_VALUE -> new Expression("NULL", null, true);
      case BOOLEAN_VALUE -> castValue(Sql.quoteValue(constant.booleanValue()), BOOLEAN, false);
      case INT64_VALUE -> castValue(Sql.quoteValue(constant.int64Value()), INTEGER, false);
      case DOUBLE_VALUE -> castValue(Sql.quoteValue(constant.doubleValue()), DOUBLE, false);
      case STRING_VALUE -> castValue(Sql.quoteValue(constant.stringValue()), TEXT, false);
      default -> throw createRefusal("unsigned and bytes literals");
    };
  }

  private Expression compileCall(CelExpr.CelCall call) {
    if (call.function().equals("@in")
        && !call.args().getLast().listOrDefault().elements().isEmpty()) {
      Expression value = compileTree(call.args().getFirst());
      // Unlike OR, an array evaluates every element, as CEL does.
      String matches =
          Sql.formatList(
              call.args().getLast().list().elements(),
              element -> formatEquality(value, compileTree(element)));
      return new Expression("(true = ANY (ARRAY[" + matches + "]))", BOOLEAN, false);
    }
    List<Expression> arguments =
        Stream.concat(call.target().stream(), call.args().stream()).map(this::compileTree).toList();
    return switch (call.function()) {
      case "dyn" -> arguments.getFirst();
      case "_==_" ->
          new Expression(formatEquality(arguments.get(0), arguments.get(1)), BOOLEAN, false);
      case "_!=_" ->
          new Expression(
              "(NOT " + formatEquality(arguments.get(0), arguments.get(1)) + ")", BOOLEAN, false);
      case "_?_:_" ->
          new Expression(
              "(CASE WHEN %s THEN %s ELSE %s END)"
                  .formatted(
                      arguments.get(0).requireValue(),
                      arguments.get(1).sql(),
                      arguments.get(2).sql()),
              unifyTypes(arguments.get(1), arguments.get(2)),
              arguments.get(1).nullable() || arguments.get(2).nullable());
      default -> {
        String signature = call.function() + arguments.stream().map(Expression::type).toList();
        Overload overload = OVERLOADS.get(signature);
        if (overload == null) {
          throw createRefusal(signature);
        }
        onOverload.accept(signature);
        Object[] values = arguments.stream().map(Expression::requireValue).toArray();
        yield castValue(overload.template().formatted(values), overload.resultType(), false);
      }
    };
  }

  private String formatEquality(Expression left, Expression right) {
    String operand = unifyTypes(left, right) == DOUBLE ? "twoshape.refuse_nan(%s)" : "%s";
    return "("
        + operand.formatted(left.sql())
        + " IS NOT DISTINCT FROM "
        + operand.formatted(right.sql())
        + ")";
  }

  private @Nullable ColumnType unifyTypes(Expression left, Expression right) {
    if (left.type() != null && right.type() != null && left.type() != right.type()) {
      throw createRefusal("a mix of " + left.type() + " and " + right.type());
    }
    return left.type() == null ? right.type() : left.type();
  }

  /** The C collation compares code points, and changes the case of ASCII letters only. */
  private static Expression castValue(String sql, ColumnType type, boolean nullable) {
    return new Expression(
        "((%s)::%s%s)"
            .formatted(sql, CatalogColumn.formatType(type), type == TEXT ? " COLLATE \"C\"" : ""),
        type,
        nullable);
  }

  private InvalidInputException createRefusal(String subject) {
    return position.createError(
        "PostgreSQL's subset of CEL does not include " + subject + "; use 'sql_up' and 'sql_down'");
  }

  private static Map<String, Overload> createOverloads() {
    Map<String, Overload> overloads = new HashMap<>();
    for (ColumnType number : List.of(INTEGER, DOUBLE)) {
      for (String operator : List.of("+", "-", "*", "/")) {
        overloads.put(
            "_" + operator + "_" + List.of(number, number),
            new Overload(number, "%s " + operator + " %s"));
      }
      overloads.put("-_" + List.of(number), new Overload(number, "- %s"));
      overloads.put("math.abs" + List.of(number), new Overload(number, "abs(%s)"));
      overloads.put("double" + List.of(number), new Overload(DOUBLE, "%s"));
    }
    for (String operator : List.of("<", "<=", ">", ">=")) {
      for (ColumnType type : List.of(INTEGER, DOUBLE, TEXT)) {
        String operand = type == DOUBLE ? "twoshape.refuse_nan(%s)" : "%s";
        overloads.put(
            "_" + operator + "_" + List.of(type, type),
            new Overload(BOOLEAN, operand + " " + operator + " " + operand));
      }
    }
    overloads.put("_%_[integer, integer]", new Overload(INTEGER, "mod(%s, %s)"));
    overloads.put(
        "_&&_[boolean, boolean]", new Overload(BOOLEAN, "CASE WHEN %s THEN %s ELSE false END"));
    overloads.put(
        "_||_[boolean, boolean]", new Overload(BOOLEAN, "CASE WHEN %s THEN true ELSE %s END"));
    overloads.put("!_[boolean]", new Overload(BOOLEAN, "NOT %s"));
    overloads.put("int[integer]", new Overload(INTEGER, "%s"));
    overloads.put(
        "int[double]",
        new Overload(INTEGER, "trunc(twoshape.require_value(nullif(%s, -(2::float8 ^ 63))))"));
    overloads.put(
        "int[text]", new Overload(INTEGER, "twoshape.require_match(%s, " + INTEGER_PATTERN + ")"));
    overloads.put(
        "double[text]",
        new Overload(DOUBLE, "twoshape.require_match(%s, " + DECIMAL_PATTERN + ")"));
    for (ColumnType type : List.of(INTEGER, BOOLEAN, TEXT)) {
      overloads.put("string" + List.of(type), new Overload(TEXT, "%s"));
    }
    overloads.put("math.round[double]", new Overload(DOUBLE, "twoshape.round_half_away(%s)"));
    overloads.put("math.floor[double]", new Overload(DOUBLE, "floor(%s)"));
    overloads.put("math.ceil[double]", new Overload(DOUBLE, "ceil(%s)"));
    overloads.put("_+_[text, text]", new Overload(TEXT, "%s || %s"));
    overloads.put("size[text]", new Overload(INTEGER, "length(%s)"));
    overloads.put("lowerAscii[text]", new Overload(TEXT, "lower(%s)"));
    overloads.put("upperAscii[text]", new Overload(TEXT, "upper(%s)"));
    overloads.put("contains[text, text]", new Overload(BOOLEAN, "strpos(%s, %s) > 0"));
    overloads.put("startsWith[text, text]", new Overload(BOOLEAN, "starts_with(%s, %s)"));
    overloads.put(
        "endsWith[text, text]", new Overload(BOOLEAN, "starts_with(reverse(%s), reverse(%s))"));
    return overloads;
  }
}
