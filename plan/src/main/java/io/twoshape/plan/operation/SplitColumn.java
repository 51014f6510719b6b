package io.twoshape.plan.operation;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.schema.Column;
import io.twoshape.core.schema.UnparsedConstraint;
import io.twoshape.plan.input.YamlNode;
import io.twoshape.plan.spi.TextFields;
import io.twoshape.plan.spi.Translator;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** {@code split_column} with a translator. Text that it cannot split goes to the last target. */
public final class SplitColumn extends PlanOperation {
  private final Translator translator;
  private final int fieldCount;

  private SplitColumn(YamlNode node, List<ColumnDeclaration> targets, Translator translator) {
    super(node, List.of(node.get("column")), targets);
    this.translator = translator;
    this.fieldCount = targets.size() - 1;
  }

  static PlanOperation parseSettings(
      YamlNode node, Function<YamlNode, Translator> translatorResolver) {
    node.allowKeys("column", "into", "unparsed", "translator", "separator", "deferred_refinement");
    node.find("deferred_refinement").ifPresent(refinement -> refinement.allowKeys("sql_join"));
    if (node.find("separator").isPresent() == node.find("translator").isPresent()) {
      throw node.createError("split_column requires either 'translator' or 'separator'");
    }
    if (node.find("separator").isPresent()) {
      return new SplitAtSeparator(node.allowKeys("column", "into", "separator"));
    }
    Translator translator = translatorResolver.apply(node.get("translator"));
    validateFields(node.get("into"), translator);
    List<ColumnDeclaration> targets =
        Stream.concat(node.get("into").asList().stream(), Stream.of(node.get("unparsed")))
            .map(ColumnDeclaration::createText)
            .toList();
    return new SplitColumn(node, targets, translator);
  }

  /** Columns may have any names, but a field's name at another field's index is a mistake. */
  private static void validateFields(YamlNode into, Translator translator) {
    List<String> fields = translator.getFieldNames();
    List<String> names = into.asList().stream().map(YamlNode::asText).toList();
    if (names.size() != fields.size()
        || names.stream()
            .anyMatch(
                name -> fields.contains(name) && fields.indexOf(name) != names.indexOf(name))) {
      throw into.createError(
          "'into' must name one column for each field of translator "
              + translator.getName()
              + ", in this order: "
              + String.join(", ", fields));
    }
  }

  @Override
  public PlanOperation bindColumns(List<Column> sourceColumns) {
    requireTextColumns(sourceColumns);
    return this;
  }

  @Override
  public Optional<Translator> getTranslator() {
    return Optional.of(translator);
  }

  /** Returns the SQL that joins the fields, if the plan lets a database split text later. */
  public Optional<YamlNode> findSqlJoin() {
    return getPosition().find("deferred_refinement").map(refinement -> refinement.get("sql_join"));
  }

  @Override
  public Optional<UnparsedConstraint> createConstraint(List<Integer> targetIds) {
    List<Integer> requiredIds =
        translator.getRequiredFieldNames().stream()
            .map(name -> targetIds.get(translator.getFieldNames().indexOf(name)))
            .toList();
    return Optional.of(
        new UnparsedConstraint(
            targetIds.getLast(), List.copyOf(targetIds.subList(0, fieldCount)), requiredIds));
  }

  /**
   * As {@link #translate} upward, on UTF-8. Replaces {@code targets} by a value per target column.
   */
  public void translateText(ByteSlice text, TextFields targets) {
    try {
      splitText(text, targets);
    } catch (RuntimeException | StackOverflowError | LinkageError | AssertionError e) {
      throw createFailure(Direction.UP, e);
    }
  }

  @Override
  public @Nullable Object @Nullable [] carryEdit(
      @Nullable Object[] targetValues, @Nullable Object[] editedSourceValues) {
    return new FieldEdits(this, fieldCount).carryEdit(targetValues, editedSourceValues[0]);
  }

  @Override
  @Nullable Object[] translateUp(@Nullable Object[] sourceValues) {
    String text = castToText(sourceValues[0]);
    if (text == null) {
      return new Object[fieldCount + 1];
    }
    TextFields targets = new TextFields();
    splitText(ByteSlice.of(text.getBytes(StandardCharsets.UTF_8)), targets);
    return targets.toStrings();
  }

  private void splitText(ByteSlice text, TextFields targets) {
    targets.reset(text);
    translator.splitUtf8(text, targets);
    if (!targets.hasText()) {
      targets.clear();
      for (int i = 0; i < fieldCount; i++) {
        targets.add(null);
      }
      targets.add(text.getArray(), text.getOffset(), text.getLength());
    } else if (targets.getCount() == fieldCount) {
      targets.add(null);
    } else {
      throw new RefusalException(
          ErrorCode.TRANSLATION_FAILED,
          "the translator returned " + targets.getCount() + " fields");
    }
  }

  @Override
  @Nullable Object[] translateDown(@Nullable Object[] targetValues) {
    @Nullable String[] fields = new String[fieldCount];
    for (int i = 0; i < fieldCount; i++) {
      fields[i] = castToText(targetValues[i]);
    }
    String unparsed = castToText(targetValues[fieldCount]);
    if (isAllNull(fields)) {
      return new @Nullable Object[] {unparsed};
    }
    if (unparsed != null) {
      throw new RefusalException(
          ErrorCode.BAD_REQUEST,
          "the other columns must be null while '" + getTargets().getLast().name() + "' is not");
    }
    return new Object[] {Objects.requireNonNull(translator.join(fields))};
  }

  private static boolean isAllNull(@Nullable String[] fields) {
    for (String field : fields) {
      if (field != null) {
        return false;
      }
    }
    return true;
  }
}
