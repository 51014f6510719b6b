package io.twoshape.store.serving;

import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.row.Row;
import io.twoshape.core.runtime.Network;
import io.twoshape.core.schema.Migration;
import io.twoshape.core.schema.RecordMapper;
import io.twoshape.core.schema.Shape;
import io.twoshape.core.schema.ShapeDefinitions;
import io.twoshape.core.schema.Table;
import io.twoshape.protocol.ClientMessage;
import io.twoshape.protocol.Operation;
import io.twoshape.protocol.Result;
import io.twoshape.store.state.Catalog;
import io.twoshape.store.state.ShardState;
import io.twoshape.store.state.VersionFloors;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The table and shape that a request names, resolved at one epoch. */
record Target(
    int tableId, String shape, long shapeDefinitionId, RecordMapper mapper, long versionFloor) {
  private static final int MESSAGE_LENGTH_MAX = 300;

  /** Leaves room in a message for the earlier rows of a page. */
  private static final int ROW_BYTES_MAX = Network.MESSAGE_BYTES_MAX - (1 << 20);

  /** Throws {@link RefusalException} if the epoch does not allow the request's table and shape. */
  static Target resolve(ServerCall call, Catalog catalog, VersionFloors floors) {
    return resolve(call.request(), catalog, floors);
  }

  static Target resolve(ClientMessage.Request request, Catalog catalog, VersionFloors floors) {
    boolean isWrite = request.operation() instanceof Operation.Write;
    Table table = catalog.getEpoch().findTable(request.table());
    if (table == null) {
      throw new RefusalException(
          ErrorCode.UNKNOWN_TABLE, "unknown table '" + request.table() + "'");
    }
    String shape = request.shape();
    if (shape == null || (shape.equals(Shape.DEFAULT_ALIAS) && !isKnownShape(table, shape))) {
      if (isWrite) {
        throw new RefusalException(ErrorCode.BAD_REQUEST, "shape is required for a write");
      }
      shape = table.getDefaultReadShape().name();
    }
    List<Shape> allowed = isWrite ? table.getWritableShapes() : table.getServedShapes();
    for (Shape candidate : allowed) {
      if (candidate.name().equals(shape)) {
        long definitionId = catalog.getDefinitionId(table, candidate);
        if (request.shapeDefinitionId() != ShapeDefinitions.UNBOUND
            && request.shapeDefinitionId() != definitionId) {
          throw new RefusalException(
              ErrorCode.SHAPE_RETIRED, ShapeDefinitions.describeMismatch(table.name(), shape));
        }
        return new Target(
            table.id(), shape, definitionId, catalog.getMapper(table), floors.getFloor(table.id()));
      }
    }
    String alternatives =
        allowed.stream().map(Shape::name).distinct().collect(Collectors.joining(" or "));
    if (table.isOldShapeDisabled() && table.shape().name().equals(shape)) {
      throw new RefusalException(
          ErrorCode.SHAPE_RETIRED,
          "shape '%s' of table '%s' is disabled; use %s, or run 'migrate enable-old-shape'"
              .formatted(shape, table.name(), alternatives));
    }
    if (isKnownShape(table, shape)) {
      throw new RefusalException(
          ErrorCode.SHAPE_RETIRED,
          "shape '%s' of table '%s' is not %s in phase %s; use %s"
              .formatted(
                  shape,
                  table.name(),
                  isWrite ? "writable" : "readable",
                  catalog.getEpoch().phase(),
                  alternatives));
    }
    throw new RefusalException(
        ErrorCode.BAD_REQUEST,
        "table '%s' has no shape '%s'; use %s".formatted(table.name(), shape, alternatives));
  }

  /** As {@link #resolve} at the committed epoch, but returns null instead of a refusal. */
  static @Nullable Target tryResolve(ServerCall call, ShardState state) {
    try {
      return resolve(call, state.getCatalog(), state.getVersionFloors());
    } catch (RefusalException _) {
      return null;
    }
  }

  /**
   * Reads {@code record} in this shape. No write has checked the size of values derived on read.
   */
  Row readColumns(byte[] record) {
    Row columns = mapper.read(record, shape);
    if (columns.measureEncodedBytes() > ROW_BYTES_MAX) {
      throw new RefusalException(
          ErrorCode.TOO_LARGE,
          "the row exceeds " + ROW_BYTES_MAX + " bytes in shape '" + shape + "'");
    }
    return columns;
  }

  /** Returns the version of {@code record} that clients see, and that compare-and-set expects. */
  long readVisibleVersion(byte[] record) {
    return Math.max(RecordMapper.readVersion(record), versionFloor);
  }

  /**
   * Returns the reply for {@code refusal}. The message can quote a client's names, and is logged,
   * so it is bounded.
   */
  static Result.Refused toResult(RefusalException refusal) {
    String message = refusal.getMessage();
    return new Result.Refused(
        refusal.getCode(), message.substring(0, Math.min(message.length(), MESSAGE_LENGTH_MAX)), 0);
  }

  private static boolean isKnownShape(Table table, String shape) {
    Migration migration = table.migration();
    return table.shape().name().equals(shape)
        || table.retiredShapes().contains(shape)
        || (migration != null && migration.target().name().equals(shape));
  }
}
