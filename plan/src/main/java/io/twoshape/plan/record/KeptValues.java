package io.twoshape.plan.record;

import io.twoshape.core.codec.ByteReader;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.core.codec.Codec;
import io.twoshape.core.codec.Codecs;
import io.twoshape.core.row.Row;
import io.twoshape.core.schema.Column;
import io.twoshape.core.schema.Shape;
import io.twoshape.plan.format.RowJson;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The source values of one operation that a purge has kept, because the target shape cannot
 * reproduce them and no contract has accepted their loss. They belong to no shape.
 *
 * <pre>kept values = count:varint  target column id:varint*  row</pre>
 */
record KeptValues(List<Integer> targetIds, Row sourceValues) {
  static final Codec<List<KeptValues>> LIST_CODEC =
      Codecs.createListCodec(Codec.of(KeptValues::write, KeptValues::read));

  /**
   * Returns whether {@code patch} chooses the values that replace these. A save of a row does not.
   */
  boolean isReplacedBy(Shape shape, Row patch) {
    return listReplacingNames(shape).stream().allMatch(patch::contains);
  }

  String describe(Shape shape) {
    return "the purge kept the old values %s until a patch names the columns %s"
        .formatted(RowJson.format(sourceValues), listReplacingNames(shape));
  }

  /** After a later migration has replaced a target column, any column may hold its value. */
  private List<String> listReplacingNames(Shape shape) {
    return shape.listColumnIds().containsAll(targetIds)
        ? shape.columns().stream()
            .filter(column -> targetIds.contains(column.id()))
            .map(Column::name)
            .toList()
        : shape.getColumnNames();
  }

  private static void write(ByteWriter output, KeptValues values) {
    output.writeVarInt(values.targetIds.size());
    values.targetIds.forEach(output::writeVarInt);
    Row.CODEC.write(output, values.sourceValues);
  }

  private static KeptValues read(ByteReader input) {
    return new KeptValues(
        IntStream.range(0, input.readLength()).mapToObj(_ -> input.readVarInt()).toList(),
        Row.CODEC.read(input));
  }
}
