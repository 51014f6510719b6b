package io.twoshape.plan;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;

/**
 * What clients expect of one row, written without any of the product's rules or translations. For
 * each link, the shape that changed it last holds the truth. Null and absent are equal here.
 */
final class RowModel {
  /**
   * Columns that depend on each other. Each list has the old shape's entry, then the new shape's.
   *
   * @param translations from that shape's values; they throw {@link ArithmeticException} to fail
   */
  record Link(List<List<String>> columns, List<UnaryOperator<Object[]>> translations) {}

  private final List<Map<String, Object>> rows = List.of(new HashMap<>(), new HashMap<>());
  private final Map<List<List<String>>, Integer> writerShapes = new HashMap<>();
  private boolean exists;

  Map<String, Object> getRow(int shape) {
    Map<String, Object> row = new HashMap<>(rows.get(shape));
    row.values().removeIf(Objects::isNull);
    return row;
  }

  /**
   * Returns the model after a write, or throws {@link ArithmeticException} if it must be refused.
   */
  RowModel applyWrite(List<Link> links, int shape, Map<String, Object> values, boolean replace) {
    RowModel next = new RowModel();
    next.exists = true;
    next.writerShapes.putAll(writerShapes);
    next.rows.get(1 - shape).putAll(rows.get(1 - shape));
    next.rows.get(shape).putAll(replace ? Map.of() : rows.get(shape));
    next.rows.get(shape).putAll(values);
    for (Link link : links) {
      boolean namesColumnOfOneShape =
          !replace
              && link.columns().get(1 - shape).isEmpty()
              && values.containsKey(link.columns().get(shape).getFirst());
      if (!exists
          || namesColumnOfOneShape
          || !Arrays.equals(readValues(link, shape), next.readValues(link, shape))) {
        next.writerShapes.put(link.columns(), shape);
        next.deriveValues(link, shape);
      }
    }
    return next;
  }

  /** Applies a new attempt, and returns whether it translates every link. */
  boolean applyAttempt(List<Link> links) {
    boolean translated = true;
    for (Link link : links) {
      try {
        // A dropped column keeps the default that it has.
        if (!link.columns().getLast().isEmpty()) {
          deriveValues(link, writerShapes.getOrDefault(link.columns(), 0));
        }
      } catch (ArithmeticException e) {
        translated = false;
      }
    }
    return translated;
  }

  void discardNewShape() {
    rows.getLast().clear();
    writerShapes.clear();
  }

  private void deriveValues(Link link, int shape) {
    Object[] outputs = link.translations().get(shape).apply(readValues(link, shape));
    for (int i = 0; i < outputs.length; i++) {
      rows.get(1 - shape).put(link.columns().get(1 - shape).get(i), outputs[i]);
    }
  }

  private Object[] readValues(Link link, int shape) {
    return link.columns().get(shape).stream().map(rows.get(shape)::get).toArray();
  }
}
