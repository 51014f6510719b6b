package io.twoshape.storenode.warmup;

import io.twoshape.core.row.Row;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.Plan;
import io.twoshape.plan.RecordMappers;
import io.twoshape.plan.SchemaFile;
import io.twoshape.plan.Translators;
import io.twoshape.plan.spi.Translator;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The table that a JIT warm-up migrates: one column for each installed translator, and three
 * others.
 */
final class WarmUpTable {
  static final String NAME = "rehearsal";
  static final String SOURCE_SHAPE = "joined";
  static final String TARGET_SHAPE = "split";

  private static final String SCHEMA =
      """
      table: %s
      shape: %s
      key: {name: id, type: text}
      columns:
        - {name: label, type: text}
        - {name: quantity, type: integer}
        - {name: payload, type: text}
      """
          .formatted(NAME, SOURCE_SHAPE);

  /** A text column, and its split. */
  private record Split(String column, Translator translator, List<String> fieldColumns) {
    Split(String column, Translator translator) {
      this(
          column,
          translator,
          IntStream.range(0, translator.getFieldNames().size())
              .mapToObj(index -> column + "_" + index)
              .toList());
    }

    String formatOperation() {
      return "{split_column: {column: %1$s, into: %2$s, unparsed: %1$s_unparsed, translator: '%3$s'}}"
          .formatted(column, fieldColumns, translator.getName());
    }

    void setSample(Row.Builder row, String shape, RandomGenerator random) {
      List<String> samples = translator.getSampleTexts();
      String text = samples.get(random.nextInt(samples.size()));
      if (shape.equals(SOURCE_SHAPE)) {
        row.set(column, text);
        return;
      }
      @Nullable String[] fields = translator.split(text);
      for (int index = 0; fields != null && index < fields.length; index++) {
        row.set(fieldColumns.get(index), fields[index]);
      }
    }
  }

  private final List<Split> splits = new ArrayList<>();

  WarmUpTable() {
    for (Translator translator : Translators.getAll()) {
      if (!translator.getSampleTexts().isEmpty()) {
        splits.add(new Split("text" + splits.size(), translator));
      }
    }
  }

  List<Table> parseSchema() {
    return SchemaFile.parse(
        NAME,
        splits.stream()
            .map(split -> "  - {name: " + split.column + ", type: text}\n")
            .collect(Collectors.joining("", SCHEMA, "")));
  }

  String formatPlan() {
    return "{name: %1$s, table: %1$s, from: %2$s, to: %3$s, target_site: b, operations: %4$s}"
        .formatted(
            NAME, SOURCE_SHAPE, TARGET_SHAPE, splits.stream().map(Split::formatOperation).toList());
  }

  /** Loads the classes and data of the plan parser and of every translator. */
  void preloadPlan() {
    RecordMappers.preloadPlan(Plan.parse(NAME, formatPlan()).attach(parseSchema().getFirst(), 1));
  }

  Row generateRow(String shape, RandomGenerator random) {
    return generateSplitColumns(shape, random)
        .setAll(generateLabel(random))
        .set("quantity", random.nextLong(100_000))
        .set("payload", "p".repeat(random.nextInt(50, 300)))
        .build();
  }

  Row generatePatch(String shape, RandomGenerator random) {
    return random.nextBoolean()
        ? generateLabel(random)
        : generateSplitColumns(shape, random).build();
  }

  private Row.Builder generateSplitColumns(String shape, RandomGenerator random) {
    Row.Builder row = Row.builder();
    splits.forEach(split -> split.setSample(row, shape, random));
    return row;
  }

  private static Row generateLabel(RandomGenerator random) {
    return Row.of("label", Long.toHexString(random.nextLong()));
  }
}
