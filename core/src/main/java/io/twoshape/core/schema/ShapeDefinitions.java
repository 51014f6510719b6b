package io.twoshape.core.schema;

import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.zip.CRC32C;

/**
 * Identifies what a shape's name stands for. After a rollback, another plan can reuse the name with
 * other columns, so a reader sends the definition id that it started with.
 */
public final class ShapeDefinitions {
  /** In a request, accepts any definition. No shape has this id. */
  public static final long UNBOUND = 0;

  private ShapeDefinitions() {}

  /**
   * Returns a hash of the names, types and nullability of the columns of {@code shape}. Column ids
   * count only by their order: restarting a discarded plan renumbers them but keeps the definition,
   * whereas exchanging the names of two columns changes it.
   */
  public static long computeId(Shape shape) {
    CRC32C hash = new CRC32C();
    shape.columns().stream()
        .sorted(Comparator.comparingInt(Column::id))
        .map(column -> column.name() + " " + column.type().name() + " " + column.nullable() + "\n")
        .forEach(line -> hash.update(line.getBytes(StandardCharsets.UTF_8)));
    return hash.getValue() + 1;
  }

  /** Returns the error message for a request that is bound to another definition. */
  public static String describeMismatch(String table, String shape) {
    return "shape '%s' of table '%s' was redefined with other columns after this reader started; restart the reader"
        .formatted(shape, table);
  }
}
