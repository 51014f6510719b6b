package io.twoshape.core.schema;

import io.twoshape.core.codec.Since;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table at one epoch.
 *
 * @param shape the only shape, or the source shape of {@code migration}
 * @param retiredShapes names that are refused with SHAPE_RETIRED rather than as unknown
 * @param nextColumnId the lowest column id that no shape of this table has used
 * @param shapeAttempt the {@link Migration#attempt} whose contract left {@code shape}; 0 for a
 *     table's first shape, and after a contract by a release before 0.3.0
 * @param cleanedUp whether a cleanup has followed the last contract
 * @param acceptedLoss whether the last contract that retired a shape had {@code --accept-loss};
 *     false for one by a release before 0.4.0
 */
public record Table(
    int id,
    String name,
    Column key,
    Shape shape,
    @Nullable Migration migration,
    List<String> retiredShapes,
    int nextColumnId,
    @Since(3) long shapeAttempt,
    @Since(4) boolean cleanedUp,
    @Since(4) boolean acceptedLoss) {

  public Table(
      int id,
      String name,
      Column key,
      Shape shape,
      @Nullable Migration migration,
      List<String> retiredShapes,
      int nextColumnId,
      long shapeAttempt) {
    this(id, name, key, shape, migration, retiredShapes, nextColumnId, shapeAttempt, false, false);
  }

  public Table(
      int id,
      String name,
      Column key,
      Shape shape,
      @Nullable Migration migration,
      List<String> retiredShapes,
      int nextColumnId) {
    this(id, name, key, shape, migration, retiredShapes, nextColumnId, 0);
  }

  /** Returns the shapes in which a stored row can be read, including a disabled one. */
  public List<Shape> getReadableShapes() {
    if (migration == null) {
      return List.of(shape);
    }
    return switch (migration.stage()) {
      case EXPANDED, DUAL, FLIPPED, SOURCE_DISABLED, RETAINED -> List.of(shape, migration.target());
      case CONTRACTED -> List.of(migration.target());
      case DISCARDED -> List.of(shape);
    };
  }

  /** Returns the shapes in which a client may read. */
  public List<Shape> getServedShapes() {
    return isOldShapeDisabled() ? List.of(getDefaultReadShape()) : getReadableShapes();
  }

  public boolean isOldShapeDisabled() {
    return migration != null && migration.stage() == Migration.Stage.SOURCE_DISABLED;
  }

  /** Returns whether the table has been contracted and purged, and not cleaned up since. */
  public boolean needsCleanup() {
    return migration == null && !retiredShapes.isEmpty() && !cleanedUp;
  }

  public Table withCleanedUp(boolean newCleanedUp) {
    return new Table(
        id,
        name,
        key,
        shape,
        migration,
        retiredShapes,
        nextColumnId,
        shapeAttempt,
        newCleanedUp,
        acceptedLoss);
  }

  public Table withAcceptedLoss(boolean newAcceptedLoss) {
    return new Table(
        id,
        name,
        key,
        shape,
        migration,
        retiredShapes,
        nextColumnId,
        shapeAttempt,
        cleanedUp,
        newAcceptedLoss);
  }

  /** Returns whether the table's source shape is being purged. */
  public boolean isContracted() {
    return migration != null && migration.stage() == Migration.Stage.CONTRACTED;
  }

  /** False during a site-only migration, whose target is the source shape. */
  public boolean hasTwoReadableShapes() {
    return getReadableShapes().stream().map(Shape::name).distinct().count() > 1;
  }

  /** Returns whether the table's migration was rolled back to baseline and not discarded. */
  public boolean isRolledBack() {
    return migration != null && migration.stage() == Migration.Stage.RETAINED;
  }

  public List<Shape> getWritableShapes() {
    if (migration == null) {
      return List.of(shape);
    }
    return switch (migration.stage()) {
      case DUAL, FLIPPED -> List.of(shape, migration.target());
      case SOURCE_DISABLED, CONTRACTED -> List.of(migration.target());
      case EXPANDED, RETAINED, DISCARDED -> List.of(shape);
    };
  }

  public Shape getDefaultReadShape() {
    if (migration == null) {
      return shape;
    }
    return switch (migration.stage()) {
      case FLIPPED, SOURCE_DISABLED, CONTRACTED -> migration.target();
      case EXPANDED, DUAL, RETAINED, DISCARDED -> shape;
    };
  }

  public @Nullable Shape findReadableShape(String shapeName) {
    for (Shape candidate : getReadableShapes()) {
      if (candidate.name().equals(shapeName)) {
        return candidate;
      }
    }
    return null;
  }

  /** Returns the ids of the columns of both shapes, whether or not they are readable. */
  public List<Integer> listStoredColumnIds() {
    return (migration == null ? Stream.of(shape) : Stream.of(shape, migration.target()))
        .flatMap(stored -> stored.listColumnIds().stream())
        .toList();
  }

  /** Counts the columns that some shape has had, and that neither shape has now. */
  public long countPurgedColumns() {
    Set<Integer> storedIds = Set.copyOf(listStoredColumnIds());
    return IntStream.range(key.id() + 1, nextColumnId)
        .filter(columnId -> !storedIds.contains(columnId))
        .count();
  }

  /** Returns this table with its migration at {@code stage}. */
  public Table withStage(Migration.Stage stage) {
    return withStage(stage, Objects.requireNonNull(migration, "migration").floorEpoch());
  }

  /** As {@link #withStage(Migration.Stage)}, and sets {@link Migration#floorEpoch}. */
  public Table withStage(Migration.Stage stage, long floorEpoch) {
    Migration changed = Objects.requireNonNull(migration, "migration").withStage(stage, floorEpoch);
    return new Table(
        id,
        name,
        key,
        shape,
        changed,
        retiredShapes,
        nextColumnId,
        shapeAttempt,
        cleanedUp,
        acceptedLoss);
  }

  /**
   * Removes a contracted or discarded migration and retires the name of a contracted shape; a
   * discarded name is free for the next attempt. Returns any other table unchanged.
   */
  public Table finishMigration() {
    if (migration == null || getReadableShapes().size() > 1) {
      return this;
    }
    Shape remaining = getDefaultReadShape();
    List<String> retired = new ArrayList<>(retiredShapes);
    boolean replaced = !remaining.name().equals(shape.name());
    if (replaced) {
      retired.add(shape.name());
    }
    return new Table(
        id,
        name,
        key,
        remaining,
        null,
        List.copyOf(retired),
        nextColumnId,
        replaced ? migration.attempt() : shapeAttempt,
        cleanedUp && !replaced,
        acceptedLoss);
  }
}
