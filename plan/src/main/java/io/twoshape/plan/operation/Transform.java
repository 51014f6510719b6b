package io.twoshape.plan.operation;

import com.google.common.base.Suppliers;
import dev.cel.common.ast.CelExpr;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.schema.Column;
import io.twoshape.plan.input.YamlNode;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** {@code transform}: one CEL expression for each column of either shape. */
public final class Transform extends PlanOperation {
  private final CelExpressions up;
  private final CelExpressions down;
  private final int version;
  private final TimeZones timeZones;
  private final Supplier<Optional<ColumnDependencies>> dependencies =
      Suppliers.memoize(
          () ->
              Optional.of(
                      new ColumnDependencies(
                          this, direction -> getExpressions(direction).listNameTests()))
                  .filter(ColumnDependencies::isPartial));
  private final @Nullable String missingDatabase;

  Transform(YamlNode node, int version) {
    super(
        node,
        node.get("columns").asList(),
        node.get("into").asList().stream().map(ColumnDeclaration::parse).toList());
    if (getSources().isEmpty() || getTargets().isEmpty()) {
      throw node.createError("transform requires at least one column in 'columns' and in 'into'");
    }
    if (!CelVersions.ALL.contains(version)) {
      throw node.createError(
          "version %d of '%s' is required, and this release has only versions %s"
              .formatted(version, CelVersions.NAME, CelVersions.ALL));
    }
    this.version = version;
    up =
        new CelExpressions(
            node.get("up"), getInputNames(Direction.UP), getOutputNames(Direction.UP), version);
    down =
        new CelExpressions(
            node.get("down"),
            getInputNames(Direction.DOWN),
            getOutputNames(Direction.DOWN),
            version);
    timeZones =
        TimeZones.findIn(Stream.concat(up.getTrees().stream(), down.getTrees().stream()).toList());
    missingDatabase = null;
  }

  private Transform(Transform original, String missingDatabase) {
    super(original.getPosition(), original.getSources(), original.getTargets());
    up = original.up;
    down = original.down;
    version = original.version;
    timeZones = original.timeZones;
    this.missingDatabase = missingDatabase;
  }

  /** Returns the syntax tree of each output's expression. */
  public List<CelExpr> getTrees(Direction direction) {
    return getExpressions(direction).getTrees();
  }

  @Override
  public Map<String, Integer> getTranslatorVersions() {
    return CelVersions.listRequiredVersions(version, !timeZones.arguments().isEmpty());
  }

  @Override
  public long computeTimeZoneChecksum() {
    return timeZones.computeChecksum();
  }

  @Override
  public PlanOperation requireTimeZoneDatabase(String missingName) {
    return timeZones.arguments().isEmpty() ? this : new Transform(this, missingName);
  }

  @Override
  public boolean lacksTimeZoneDatabase() {
    return missingDatabase != null;
  }

  @Override
  public PlanOperation bindColumns(List<Column> sourceColumns) {
    List<Column> targetColumns = getTargets().stream().map(target -> target.toColumn(0)).toList();
    up.checkTypes(sourceColumns, targetColumns);
    down.checkTypes(targetColumns, sourceColumns);
    return this;
  }

  @Override
  public Optional<ColumnDependencies> findPartialDependencies() {
    return dependencies.get();
  }

  @Override
  public @Nullable Object translateOutput(
      Direction direction, @Nullable Object[] inputs, int outputIndex, @Nullable Object keptValue) {
    try {
      return requireRunnable(direction)
          .evaluate(inputs, outputIndex, outputIndex + 1, keptValue != null)[outputIndex];
    } catch (RuntimeException | StackOverflowError e) {
      throw createFailure(direction, e);
    }
  }

  private CelExpressions requireRunnable(Direction direction) {
    if (missingDatabase != null) {
      throw new RefusalException(
          ErrorCode.TRANSLATION_FAILED,
          "the migration uses the time zone rules of %s, and this node's JDK has %s; give every node the same JDK, and run 'migrate amend' with the same plan"
              .formatted(missingDatabase, CelVersions.TIME_ZONE_DATABASE));
    }
    return getExpressions(direction);
  }

  private CelExpressions getExpressions(Direction direction) {
    return direction == Direction.UP ? up : down;
  }

  @Override
  @Nullable Object[] translateUp(@Nullable Object[] sourceValues) {
    return requireRunnable(Direction.UP).evaluate(sourceValues);
  }

  @Override
  @Nullable Object[] translateDown(@Nullable Object[] targetValues) {
    return requireRunnable(Direction.DOWN).evaluate(targetValues);
  }
}
