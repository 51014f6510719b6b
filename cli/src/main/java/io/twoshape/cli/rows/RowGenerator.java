package io.twoshape.cli.rows;

import io.twoshape.core.row.Bytes;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import io.twoshape.core.schema.Column;
import io.twoshape.core.schema.ColumnType;
import io.twoshape.core.schema.Shape;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.format.ColumnValues;
import io.twoshape.testkit.data.ShipmentGenerator;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Generates synthetic rows: realistic ones for the example table, and by column type for any other.
 */
final class RowGenerator {
  private static final int TEXT_LENGTH = 12;
  private static final int NUMBER_MAX = 100_000;

  private final Table table;
  private final Shape shape;
  private final long seed;
  private final ShipmentGenerator shipments;
  private final boolean isExampleTable;

  RowGenerator(Table table, Shape shape, long seed) {
    this.table = table;
    this.shape = shape;
    this.seed = new SplittableRandom(seed).nextLong();
    shipments = new ShipmentGenerator(seed);
    Row example = shipments.generateRow(0);
    isExampleTable =
        table.name().equals(ShipmentGenerator.TABLE)
            && table.key().type() == ColumnType.TEXT
            && shape.columns().size() == example.size()
            && shape.columns().stream()
                .allMatch(
                    column ->
                        example.contains(column.name())
                            && ColumnValues.isAssignable(column, example.get(column.name())));
  }

  /** Returns the insert of row {@code index}, which depends only on the seed and the index. */
  Mutation generateMutation(long index) {
    if (isExampleTable) {
      return new Mutation(
          Mutation.Kind.PUT,
          ShipmentGenerator.formatKey(index),
          shipments.generateRow(index),
          Mutation.ABSENT);
    }
    RandomGenerator random = new SplittableRandom(seed + index);
    Row.Builder row = Row.builder();
    for (Column column : shape.columns()) {
      boolean isUnparsedColumn =
          shape.constraints().stream()
              .anyMatch(constraint -> constraint.unparsedId() == column.id());
      row.set(column.name(), isUnparsedColumn ? null : generateValue(column.type(), random));
    }
    String key = (table.key().type() == ColumnType.TEXT ? "row-" : "") + index;
    return new Mutation(Mutation.Kind.PUT, key, row.build(), Mutation.ABSENT);
  }

  private static Object generateValue(ColumnType type, RandomGenerator random) {
    return switch (type) {
      case TEXT -> new String(random.ints(TEXT_LENGTH, 'a', 'z' + 1).toArray(), 0, TEXT_LENGTH);
      case INTEGER -> Long.valueOf(random.nextLong(NUMBER_MAX));
      case DOUBLE -> Double.valueOf(random.nextInt(NUMBER_MAX) / 100.0);
      case BOOLEAN -> Boolean.valueOf(random.nextBoolean());
      case BYTES ->
          Bytes.copyOf(ByteBuffer.allocate(Long.BYTES).putLong(random.nextLong()).array());
    };
  }
}
