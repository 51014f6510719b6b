package io.twoshape.plan.operation;

import dev.cel.common.values.CelByteString;
import dev.cel.runtime.ConcatenatedListView;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.RefusalException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Bounds the time and memory of one evaluation. A cost unit is about one character read or written.
 * Costs depend only on values, so replicas agree, and a call is charged before it runs.
 */
final class CelBudget {
  /** Allows 16 passes over the largest value. */
  private static final long COST_MAX = 4L << 20;

  /** The cost of evaluating a node of the syntax tree, or of allocating a small object. */
  private static final int NODE_COST = 16;

  /** The cost of visiting an element of a list or map. */
  private static final int ELEMENT_COST = 4;

  /** The digits of the largest double at the highest precision that {@code format} accepts. */
  private static final int FORMATTED_SCALAR_LENGTH_MAX = 1500;

  static final int REGEX_PROGRAM_SIZE_MAX = 1000;

  /** Captures the end of a repeated group, if there is one, and the highest repetition count. */
  private static final Pattern REPETITION =
      Pattern.compile("(\\)|\\\\E)?\\{(?:\\d{1,4},)?(\\d{1,4}),?}");

  private long remainingCost;

  void reset() {
    remainingCost = COST_MAX;
  }

  /**
   * CEL traverses a list or map each time that it is a result, except for a macro's accumulator. It
   * may copy a string into an error message.
   */
  void chargeNode(Object result) {
    chargeCost(NODE_COST);
    if (!(result instanceof ConcatenatedListView)) {
      chargeValue(
          result,
          scalar -> ELEMENT_COST + (scalar instanceof String text ? text.length() / 64 : 0));
    }
  }

  void chargeCall(String function, Object[] arguments) {
    if (arguments[0] instanceof List<?> list && function.equals("_+_")) {
      // A macro appends to its accumulator without copying it.
      chargeCost(list instanceof ConcatenatedListView ? 0 : list.size());
      chargeCost(((List<?>) arguments[1]).size());
      return;
    }
    boolean constantTime =
        function.equals("dyn")
            || function.equals("_[_]")
            || (function.equals("size") && !(arguments[0] instanceof String));
    if (constantTime) {
      return;
    }
    int scalarLength = function.equals("format") ? FORMATTED_SCALAR_LENGTH_MAX : 1;
    ToIntFunction<Object> measureLength =
        scalar ->
            switch (scalar) {
              case String text -> text.length() + 1;
              case CelByteString bytes -> bytes.size() + 1;
              default -> scalarLength;
            };
    for (Object argument : arguments) {
      chargeValue(argument, measureLength);
    }
    chargeCost(computeSuperlinearCost(function, arguments));
  }

  /** An exhausted budget stays exhausted, since {@code ||} and {@code &&} can absorb an error. */
  void requireNotExhausted() {
    if (remainingCost < 0) {
      throw new RefusalException(
          ErrorCode.TRANSLATION_FAILED, "its cost exceeds the limit of " + COST_MAX);
    }
  }

  private void chargeCost(long cost) {
    remainingCost -= Math.min(cost, COST_MAX + 1);
    requireNotExhausted();
  }

  /** Charges during the traversal, because lists that share elements can be exponentially large. */
  private void chargeValue(Object value, ToIntFunction<Object> scalarCost) {
    switch (value) {
      case Collection<?> elements -> {
        chargeCost(NODE_COST);
        elements.forEach(element -> chargeValue(element, scalarCost));
      }
      case Map<?, ?> map -> chargeValue(List.of(map.keySet(), map.values()), scalarCost);
      default -> chargeCost(scalarCost.applyAsInt(value));
    }
  }

  /** Returns the cost of a call beyond one pass over its arguments. */
  private static long computeSuperlinearCost(String function, Object[] arguments) {
    String text = getText(arguments, 0);
    String operand = getText(arguments, 1);
    return switch (function) {
      case "contains", "indexOf", "lastIndexOf" ->
          countCandidates(text, operand) * operand.length();
      case "split" -> countCandidates(text, operand) * (operand.length() + NODE_COST);
      case "replace" ->
          countCandidates(text, operand) * (operand.length() + getText(arguments, 2).length());
      case "join" -> (long) ((List<?>) arguments[0]).size() * operand.length();
      case "matches" -> computeMatchCost(text, operand);
      case "duration" -> (long) text.length() * text.length();
      default -> 0;
    };
  }

  private static String getText(Object[] arguments, int index) {
    return index < arguments.length && arguments[index] instanceof String text ? text : "";
  }

  /** Returns the number of indexes of {@code text} at which {@code substring} may start. */
  private static long countCandidates(String text, String substring) {
    return substring.isEmpty()
        ? text.length() + 1
        : text.chars().filter(character -> character == substring.charAt(0)).count();
  }

  /** CEL checks a program's size only after compiling it, and nested repetitions multiply it. */
  private static long computeMatchCost(String text, String pattern) {
    long groupFactor = 1;
    long characterFactor = 1;
    for (Matcher repetition = REPETITION.matcher(pattern); repetition.find(); ) {
      int count = Math.max(1, Integer.parseInt(repetition.group(2)));
      if (repetition.group(1) == null) {
        characterFactor = Math.max(characterFactor, count);
      } else {
        groupFactor = Math.min(groupFactor * count, COST_MAX);
      }
    }
    long programSize = Math.min(pattern.length() * groupFactor * characterFactor, COST_MAX);
    // The quadratic term bounds the pattern's length, and with it the compiler's stack depth.
    long compileCost = programSize * NODE_COST + (long) pattern.length() * pattern.length() / 4;
    return compileCost + text.length() * Math.min(programSize, REGEX_PROGRAM_SIZE_MAX) / 2;
  }
}
