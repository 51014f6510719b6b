package io.twoshape.plan.operation;

import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.cel.common.CelAbstractSyntaxTree;
import dev.cel.common.CelOptions;
import dev.cel.extensions.CelMathRuntimeLibrary;
import dev.cel.extensions.CelStringRuntimeLibrary;
import dev.cel.runtime.CelEvaluationException;
import dev.cel.runtime.CelFunctionBinding;
import dev.cel.runtime.CelFunctionOverload;
import dev.cel.runtime.CelRuntime;
import dev.cel.runtime.CelRuntimeBuilder;
import dev.cel.runtime.CelRuntimeFactory;
import dev.cel.runtime.CelStandardFunctions;
import dev.cel.runtime.InternalCelFunctionBinding;
import dev.cel.runtime.RuntimeEquality;
import dev.cel.runtime.RuntimeHelpers;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.RefusalException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Creates and runs CEL programs in which every function call passes through a {@link CelBudget} and
 * {@link CelCorrections}. They run on a shard leader's event loop, so their work must be bounded.
 */
final class CelPrograms {
  static final CelOptions OPTIONS =
      CelOptions.current()
          .enableHeterogeneousNumericComparisons(true)
          .maxExpressionCodePointSize(4096)
          .comprehensionMaxIterations(10_000)
          .maxRegexProgramSize(CelBudget.REGEX_PROGRAM_SIZE_MAX)
          .build();

  /** CEL passes a function nothing but its arguments. */
  private static final ThreadLocal<CelBudget> BUDGET = ThreadLocal.withInitial(CelBudget::new);

  private static final Map<Integer, CelRuntime> RUNTIMES_BY_VERSION =
      Maps.toMap(CelVersions.ALL, CelPrograms::createRuntime);

  private CelPrograms() {}

  static CelRuntime.Program createProgram(CelAbstractSyntaxTree tree, int version)
      throws CelEvaluationException {
    return Objects.requireNonNull(RUNTIMES_BY_VERSION.get(version)).createProgram(tree);
  }

  /** Returns the result, or throws {@link RefusalException} with a reason that quotes no value. */
  static Object runProgram(CelRuntime.Program program, Map<String, Object> variables) {
    CelBudget budget = BUDGET.get();
    budget.reset();
    try {
      Object result = program.trace(variables, (_, value) -> budget.chargeNode(value));
      budget.requireNotExhausted();
      return result;
    } catch (CelEvaluationException e) {
      budget.requireNotExhausted();
      // CEL's own message may quote a column value.
      throw Throwables.getRootCause(e) instanceof RefusalException refusal
          ? refusal
          : new RefusalException(ErrorCode.TRANSLATION_FAILED, e.getErrorCode().toString());
    }
  }

  private static CelRuntime createRuntime(int version) {
    Map<String, List<CelFunctionBinding>> overloadsByFunction = new LinkedHashMap<>();
    for (CelFunctionBinding binding : listLibraryBindings()) {
      String function = ((InternalCelFunctionBinding) binding).getFunctionName();
      List<CelFunctionBinding> overloads =
          overloadsByFunction.computeIfAbsent(function, _ -> new ArrayList<>());
      // The last binding of a function has its name and dispatches to the unwrapped overloads.
      if (overloads.isEmpty() || !binding.getOverloadId().equals(function)) {
        overloads.add(wrapOverload(function, binding, version));
      }
    }
    CelRuntimeBuilder runtime =
        CelRuntimeFactory.plannerRuntimeBuilder()
            .setOptions(OPTIONS)
            .setStandardFunctions(CelStandardFunctions.EMPTY);
    overloadsByFunction.forEach(
        (function, overloads) ->
            runtime.addFunctionBindings(CelFunctionBinding.fromOverloads(function, overloads)));
    return runtime.build();
  }

  /** Returns every overload of every function that a plan can call, as the library has it. */
  static Iterable<CelFunctionBinding> listLibraryBindings() {
    return Iterables.concat(
        CelStandardFunctions.newBuilder()
            .build()
            .newFunctionBindings(RuntimeEquality.create(RuntimeHelpers.create(), OPTIONS), OPTIONS),
        CelStringRuntimeLibrary.strings().newFunctionBindings(),
        CelMathRuntimeLibrary.math().newFunctionBindings());
  }

  private static CelFunctionBinding wrapOverload(
      String function, CelFunctionBinding binding, int version) {
    if (!binding.isStrict()) {
      return binding; // The loop condition of macros, which takes an error as its argument.
    }
    CelFunctionOverload implementation =
        version == CelVersions.UNCORRECTED
            ? binding.getDefinition()
            : new CelCorrections(function, binding.getDefinition());
    CelFunctionOverload charged =
        arguments -> {
          BUDGET.get().chargeCall(function, arguments);
          return implementation.apply(arguments);
        };
    String id = binding.getOverloadId();
    List<Class<?>> types = binding.getArgTypes();
    // Dynamic dispatch requires these factories for one and two arguments.
    return switch (types.size()) {
      case 1 ->
          CelFunctionBinding.from(id, types.get(0), value -> charged.apply(new Object[] {value}));
      case 2 ->
          CelFunctionBinding.from(
              id,
              types.get(0),
              types.get(1),
              (left, right) -> charged.apply(new Object[] {left, right}));
      default -> CelFunctionBinding.from(id, types, charged);
    };
  }
}
