package io.twoshape.plan.operation;

import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.RefusalException;
import io.twoshape.plan.input.YamlNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An operation that only a SQL database can run. Its driver interprets the SQL. */
public abstract sealed class SqlOperation extends PlanOperation
    permits AddObject,
        ChangeType,
        RenameTable,
        ReplaceDependents,
        SetNotNull,
        SetPrimaryKey,
        SqlTransform,
        WidenInteger {
  private final String keyDescription;

  /** Creates an operation that replaces no column. */
  SqlOperation(String kind, YamlNode position) {
    this("'" + kind + "'", position, List.of(), List.of());
  }

  /** {@code keyDescription} names the plan's keys that the row store refuses. */
  SqlOperation(
      String keyDescription,
      YamlNode position,
      List<YamlNode> sources,
      List<ColumnDeclaration> targets) {
    super(position, sources, targets);
    this.keyDescription = keyDescription;
  }

  /** Returns the error of anything but PostgreSQL that is asked to run this operation. */
  public final RefusalException createRefusal() {
    return new RefusalException(
        ErrorCode.BAD_REQUEST, "only PostgreSQL supports " + keyDescription);
  }

  @Override
  final @Nullable Object[] translateUp(@Nullable Object[] sourceValues) {
    if (hasColumns()) {
      throw createRefusal();
    }
    return sourceValues;
  }

  @Override
  final @Nullable Object[] translateDown(@Nullable Object[] targetValues) {
    return translateUp(targetValues);
  }
}
