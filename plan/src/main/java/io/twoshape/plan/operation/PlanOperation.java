package io.twoshape.plan.operation;

import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.schema.Column;
import io.twoshape.core.schema.ColumnType;
import io.twoshape.core.schema.UnparsedConstraint;
import io.twoshape.plan.input.YamlNode;
import io.twoshape.plan.spi.Translator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Replaces some columns of the source shape by some columns of the target shape. Values are passed
 * by position, and an absent column is passed as null. Instances are immutable.
 */
public abstract sealed class PlanOperation
    permits AddColumn,
        DropColumn,
        MergeColumns,
        RenameColumn,
        SplitAtSeparator,
        SplitColumn,
        SqlOperation,
        Transform {
  private final YamlNode position;
  private final List<YamlNode> sources;
  private final List<ColumnDeclaration> targets;
  private final List<String> sourceNames;
  private final List<String> targetNames;

  PlanOperation(YamlNode position, List<YamlNode> sources, List<ColumnDeclaration> targets) {
    this.position = position;
    this.sources = sources;
    this.targets = targets;
    this.sourceNames = sources.stream().map(YamlNode::asText).toList();
    this.targetNames = targets.stream().map(ColumnDeclaration::name).toList();
  }

  /** Parses one item of a plan's {@code operations}. */
  public static PlanOperation parse(
      YamlNode item, Function<YamlNode, Translator> translatorResolver, int celVersion) {
    List<String> kinds =
        item.allowKeys(
                "split_column",
                "merge_columns",
                "rename_column",
                "add_column",
                "drop_column",
                "transform",
                "change_type",
                "widen_integer",
                "set_not_null",
                "add_index",
                "add_constraint",
                "set_primary_key",
                "rename_table",
                "replace_dependents")
            .getKeys();
    if (kinds.size() != 1) {
      throw item.createError("each item of 'operations' must hold exactly one operation");
    }
    YamlNode node = item.get(kinds.getFirst());
    return switch (kinds.getFirst()) {
      case "split_column" -> SplitColumn.parseSettings(node, translatorResolver);
      case "merge_columns" -> new MergeColumns(node.allowKeys("columns", "into", "separator"));
      case "rename_column" -> new RenameColumn(node.allowKeys("from", "to"));
      case "add_column" ->
          new AddColumn(
              node.allowKeys(
                  "column", "type", "sql_type", "nullable", "default", "old_shape_value"));
      case "drop_column" ->
          new DropColumn(node.allowKeys("column", "default", "keep_default", "discard_unparsed"));
      case "change_type" -> ChangeType.parseSettings(node);
      case "widen_integer" -> new WidenInteger(node.allowKeys("column"), true);
      case "set_not_null" -> SetNotNull.parseSettings(node);
      case "add_index" -> new AddObject("add_index", ObjectDeclaration.parseIndex(node));
      case "add_constraint" ->
          new AddObject("add_constraint", ObjectDeclaration.parseConstraint(node));
      case "set_primary_key" -> new SetPrimaryKey(node);
      case "rename_table" -> new RenameTable(node);
      case "replace_dependents" -> new ReplaceDependents(node);
      default ->
          node.find("sql_up").isPresent()
              ? new SqlTransform(node.allowKeys("columns", "into", "sql_up", "sql_down"))
              : new Transform(node.allowKeys("columns", "into", "up", "down"), celVersion);
    };
  }

  public final YamlNode getPosition() {
    return position;
  }

  public final List<YamlNode> getSources() {
    return sources;
  }

  public final List<ColumnDeclaration> getTargets() {
    return targets;
  }

  /** Returns whether the shapes' columns differ because of this operation. */
  public final boolean hasColumns() {
    return !sources.isEmpty() || !targets.isEmpty();
  }

  /** Returns the indexes and constraints that this operation adds to the new shape. */
  public Stream<ObjectDeclaration> streamObjects() {
    return Stream.empty();
  }

  /** Returns the new shape's columns that this operation makes NOT NULL without replacing them. */
  public List<String> listRequiredColumns() {
    return List.of();
  }

  /** Returns the columns that a translation in {@code direction} reads. */
  public final List<String> getInputNames(Direction direction) {
    return direction == Direction.UP ? sourceNames : targetNames;
  }

  /** Returns the columns that a translation in {@code direction} produces. */
  public final List<String> getOutputNames(Direction direction) {
    return direction == Direction.UP ? targetNames : sourceNames;
  }

  /**
   * Validates the table's {@code sourceColumns}, and returns this operation adapted to their types.
   */
  public PlanOperation bindColumns(List<Column> sourceColumns) {
    return this;
  }

  /** Returns whether the target is the source's stored cell, so that no record changes. */
  public boolean sharesCell() {
    return false;
  }

  public Optional<Translator> getTranslator() {
    return Optional.empty();
  }

  /** Returns the versions, by name, that a node needs to compute this operation's results. */
  public Map<String, Integer> getTranslatorVersions() {
    return getTranslator()
        .map(translator -> Map.of(translator.getName(), translator.getVersion()))
        .orElse(Map.of());
  }

  /** Returns a checksum of the time zone rules that this operation uses here, or 0. */
  public long computeTimeZoneChecksum() {
    return 0;
  }

  /** Returns an operation that fails on every row, if this one uses a named time zone. */
  public PlanOperation requireTimeZoneDatabase(String missingName) {
    return this;
  }

  /** Returns whether this process fails on rows that other nodes may translate. */
  public boolean lacksTimeZoneDatabase() {
    return false;
  }

  /** Returns the constraint on the target columns, whose ids are {@code targetIds}. */
  public Optional<UnparsedConstraint> createConstraint(List<Integer> targetIds) {
    return Optional.empty();
  }

  /** Returns whether the plan's author accepts that this operation deletes unparsed text. */
  public boolean discardsUnparsedText() {
    return false;
  }

  /**
   * Returns {@code targetValues} with one value changed so that they translate down to {@code
   * editedSourceValues}. Returns null if the edit is not inside exactly one target, or if
   * translating up gives the same result.
   */
  public @Nullable Object @Nullable [] carryEdit(
      @Nullable Object[] targetValues, @Nullable Object[] editedSourceValues) {
    return null;
  }

  /** Returns the dependencies, unless every output depends on every input. */
  public Optional<ColumnDependencies> findPartialDependencies() {
    return Optional.empty();
  }

  /**
   * As {@link #translate}, for the output at {@code outputIndex} alone.
   *
   * @param keptValue the output's value, if no input on which it depends has changed. Unless it is
   *     null, its expression also runs after the other inputs have become null
   */
  public @Nullable Object translateOutput(
      Direction direction, @Nullable Object[] inputs, int outputIndex, @Nullable Object keptValue) {
    return translate(direction, inputs)[outputIndex];
  }

  /** Translates one row's values, or throws {@link RefusalException} with TRANSLATION_FAILED. */
  public final @Nullable Object[] translate(Direction direction, @Nullable Object[] inputs) {
    try {
      return direction == Direction.UP ? translateUp(inputs) : translateDown(inputs);
    } catch (RuntimeException | StackOverflowError | LinkageError | AssertionError e) {
      throw createFailure(direction, e);
    }
  }

  /** Returns the source values that {@code targetValues} imply, for the test of lossy rows. */
  public @Nullable Object[] recoverSourceValues(@Nullable Object[] targetValues) {
    return translate(Direction.DOWN, targetValues);
  }

  /** A user's translator must not stop the node, and its message may quote the value. */
  final RefusalException createFailure(Direction direction, Throwable cause) {
    return createFailure(
        direction,
        cause instanceof RefusalException refusal
            ? refusal.getMessage()
            : "the translator threw " + cause.getClass().getName());
  }

  public final RefusalException createFailure(Direction direction, String reason) {
    return new RefusalException(
        ErrorCode.TRANSLATION_FAILED,
        "cannot translate "
            + getInputNames(direction)
            + " to "
            + getOutputNames(direction)
            + ": "
            + reason);
  }

  abstract @Nullable Object[] translateUp(@Nullable Object[] sourceValues);

  abstract @Nullable Object[] translateDown(@Nullable Object[] targetValues);

  final void requireTextColumns(List<Column> sourceColumns) {
    for (int i = 0; i < sourceColumns.size(); i++) {
      Column column = sourceColumns.get(i);
      if (column.type() != ColumnType.TEXT) {
        throw sources
            .get(i)
            .createError(
                "column '"
                    + column.name()
                    + "' has type "
                    + column.type()
                    + "; this operation requires text");
      }
    }
  }

  /** Casts a value. Only offline translation, which has no schema, can pass another type. */
  static @Nullable String castToText(@Nullable Object value) {
    if (value == null || value instanceof String) {
      return (String) value;
    }
    throw new RefusalException(ErrorCode.BAD_REQUEST, "the value must be text");
  }
}
