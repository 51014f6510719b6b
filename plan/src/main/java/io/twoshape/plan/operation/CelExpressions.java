package io.twoshape.plan.operation;

import com.google.common.base.Utf8;
import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.CelValidationException;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.navigation.CelNavigableExpr;
import dev.cel.common.types.CelType;
import dev.cel.common.types.NullableType;
import dev.cel.common.types.SimpleType;
import dev.cel.common.values.CelByteString;
import dev.cel.common.values.NullValue;
import dev.cel.compiler.CelCompilerBuilder;
import dev.cel.compiler.CelCompilerFactory;
import dev.cel.extensions.CelExtensions;
import dev.cel.parser.CelStandardMacro;
import dev.cel.runtime.CelEvaluationException;
import dev.cel.runtime.CelRuntime;
import io.twoshape.core.row.Bytes;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Limits;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.schema.Column;
import io.twoshape.plan.input.InvalidInputException;
import io.twoshape.plan.input.YamlNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The expressions of one direction of a transform. CEL is reachable only through this class, so a
 * plan without a transform does not pay for loading it.
 */
final class CelExpressions {
  /** What a record can hold in addition to the largest row of the other shape. */
  private static final int OUTPUT_BYTES_MAX = 2 * Limits.ROW_BYTES_MAX;

  private final YamlNode expressions;
  private final List<String> inputNames;
  private final List<String> outputNames;
  private final List<CelRuntime.Program> programs = new ArrayList<>();
  private final List<CelExpr> trees = new ArrayList<>();

  CelExpressions(
      YamlNode expressions, List<String> inputNames, List<String> outputNames, int version) {
    this.expressions = expressions.allowKeys(outputNames.toArray(String[]::new));
    this.inputNames = inputNames;
    this.outputNames = outputNames;
    CelCompilerBuilder compiler = createCompiler();
    inputNames.forEach(name -> compiler.addVar(name, SimpleType.DYN));
    for (String name : outputNames) {
      try {
        CelAbstractSyntaxTree tree = compileExpression(compiler, name);
        trees.add(tree.getExpr());
        programs.add(CelPrograms.createProgram(tree, version));
      } catch (CelEvaluationException e) {
        throw createError(name, e.getMessage());
      }
    }
  }

  List<CelExpr> getTrees() {
    return trees;
  }

  /** Returns, for each output, whether its expression has an identifier. */
  List<Predicate<String>> listNameTests() {
    return trees.stream()
        .map(
            tree ->
                CelNavigableExpr.fromExpr(tree)
                    .allNodes()
                    .map(node -> node.expr().identOrDefault().name())
                    .collect(Collectors.toSet()))
        .<Predicate<String>>map(names -> names::contains)
        .toList();
  }

  /**
   * Refuses an expression that cannot produce its column's type from the types of {@code inputs}.
   */
  void checkTypes(List<Column> inputs, List<Column> outputs) {
    CelCompilerBuilder compiler = createCompiler();
    inputs.forEach(column -> compiler.addVar(column.name(), toCelType(column)));
    for (Column output : outputs) {
      if (!output.nullable() && inputs.stream().allMatch(Column::nullable)) {
        throw createError(
            output.name(),
            "the column is not nullable, but all of its inputs " + inputNames + " are");
      }
      compileExpression(compiler.setResultType(toCelType(output)), output.name());
    }
  }

  /** Returns one value per output. If all inputs are null, so are all outputs. */
  @Nullable Object[] evaluate(@Nullable Object[] inputs) {
    return evaluate(inputs, 0, programs.size(), false);
  }

  /** Computes only the outputs from {@code startIndex} to before {@code endIndex}. */
  @Nullable Object[] evaluate(
      @Nullable Object[] inputs, int startIndex, int endIndex, boolean runsOnNulls) {
    @Nullable Object[] outputs = new Object[programs.size()];
    Map<String, Object> variables = HashMap.newHashMap(inputs.length);
    boolean hasValue = runsOnNulls;
    for (int i = 0; i < inputs.length; i++) {
      hasValue |= inputs[i] != null;
      variables.put(inputNames.get(i), toCelValue(inputs[i]));
    }
    long outputBytes = 0;
    for (int i = startIndex; hasValue && i < endIndex; i++) {
      Object result;
      try {
        result = CelPrograms.runProgram(programs.get(i), variables);
      } catch (RefusalException e) {
        throw createFailure(i, e.getMessage());
      }
      outputBytes += measureBytes(result);
      if (outputBytes > OUTPUT_BYTES_MAX) {
        throw createFailure(i, "the outputs exceed the limit of " + OUTPUT_BYTES_MAX + " bytes");
      }
      outputs[i] = toColumnValue(result);
    }
    return outputs;
  }

  private RefusalException createFailure(int outputIndex, @Nullable String reason) {
    return new RefusalException(
        ErrorCode.TRANSLATION_FAILED,
        "the expression for '" + outputNames.get(outputIndex) + "' failed: " + reason);
  }

  private static int measureBytes(Object value) {
    return switch (value) {
      case String text -> Utf8.encodedLength(text);
      case CelByteString bytes -> bytes.size();
      default -> 0;
    };
  }

  private static CelCompilerBuilder createCompiler() {
    return CelCompilerFactory.standardCelCompilerBuilder()
        .setOptions(CelPrograms.OPTIONS)
        .setStandardMacros(CelStandardMacro.STANDARD_MACROS)
        .addLibraries(CelExtensions.strings(), CelExtensions.math(), CelExtensions.bindings());
  }

  private CelAbstractSyntaxTree compileExpression(CelCompilerBuilder compiler, String name) {
    try {
      return compiler.build().compile(expressions.get(name).asText()).getAst();
    } catch (CelValidationException e) {
      throw createError(name, e.getErrors().getFirst().getMessage());
    }
  }

  private InvalidInputException createError(String name, @Nullable String reason) {
    return expressions.get(name).createError("invalid expression for '" + name + "': " + reason);
  }

  private static CelType toCelType(Column column) {
    return NullableType.create(
        switch (column.type()) {
          case TEXT -> SimpleType.STRING;
          case INTEGER -> SimpleType.INT;
          case DOUBLE -> SimpleType.DOUBLE;
          case BOOLEAN -> SimpleType.BOOL;
          case BYTES -> SimpleType.BYTES;
        });
  }

  private static Object toCelValue(@Nullable Object value) {
    return switch (value) {
      case null -> NullValue.NULL_VALUE;
      case Bytes bytes -> CelByteString.of(bytes.toByteArray());
      default -> value;
    };
  }

  private static @Nullable Object toColumnValue(Object value) {
    return switch (value) {
      case NullValue _ -> null;
      case CelByteString bytes -> Bytes.copyOf(bytes.toByteArray());
      default -> value;
    };
  }
}
