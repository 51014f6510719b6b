package io.twoshape.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Row;
import io.twoshape.core.row.RowProblem;
import io.twoshape.core.schema.Column;
import io.twoshape.core.schema.ColumnType;
import io.twoshape.core.schema.Migration.Stage;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.RowModel.Link;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Random plans, writes, amendments, second attempts and discards, against {@link RowModel}. */
class MigrationModelTest {
  private static final Table TABLE =
      StoredRow.parseTable(
          "a integer, b integer, c integer, first text, last text, location text, dropped integer, note text");
  private static final List<String> SHAPES = List.of("v1", "v2");
  private static final List<Object> NUMBERS = Arrays.asList(null, 0L, 1L, 2L, 7L, 20L, 1750L, -30L);
  private static final List<Object> TEXTS = Arrays.asList(null, "Ann", "Mary-Jo", "x/y", "", "Lee");

  /** None resembles a join of {@link #TEXTS}, so no write is a carried edit. */
  private static final List<Object> LOCATIONS = Arrays.asList(null, "P", "1-2-3", "4/5");

  private record Variant(Plan plan, List<Link> links) {}

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Variant> totalVariants = generateVariants(false);
  private final List<Variant> failingVariants = generateVariants(true);
  private final List<String> steps = new ArrayList<>();
  private StoredRow row;
  private RowModel model;
  private Variant variant;
  private int refusalCount;
  private int failedRowCount;

  @Test
  void everyReadGivesTheModelsValues() {
    for (int run = 0; run < 100; run++) {
      steps.clear();
      model = new RowModel();
      variant = pickOne(totalVariants);
      row = new StoredRow(TABLE).runPlan(variant.plan());
      steps.add(variant.plan().text());
      writeRow(random.nextInt(2), true);
      for (int step = 0; step < 30; step++) {
        takeStep();
        assertShape(0);
        assertShape(1);
      }
      startAttempt(pickOne(totalVariants));
      row.rewriteRecord().finishMigration(Stage.CONTRACTED);
      assertShape(1);
    }
    assertThat(List.of(refusalCount, failedRowCount)).allMatch(count -> count > 5);
  }

  private void takeStep() {
    switch (random.nextInt(24)) {
      case 0, 1 -> startAttempt(pickOne(random.nextBoolean() ? totalVariants : failingVariants));
      case 2 -> {
        steps.add("rollback");
        row.enterStage(Stage.RETAINED);
        if (totalVariants.contains(variant)) {
          writeRow(0, random.nextBoolean());
        }
        if (random.nextBoolean()) {
          steps.add("discard");
          row.finishMigration(Stage.DISCARDED);
          model.discardNewShape();
        }
        assertShape(0);
        startAttempt(pickOne(totalVariants));
      }
      case 3, 4 -> {
        if (row.findProblem(RowProblem.FAILED) == null) {
          steps.add("backfill");
          row.rewriteRecord();
        }
      }
      default -> writeRow(random.nextInt(2), random.nextBoolean());
    }
  }

  private void startAttempt(Variant next) {
    steps.add(next.plan().text());
    variant = next;
    row.runPlan(next.plan());
    boolean translated = model.applyAttempt(next.links());
    failedRowCount += translated ? 0 : 1;
    assertThat(row.findProblem(RowProblem.FAILED) == null)
        .as(this::describeSteps)
        .isEqualTo(translated);
  }

  /** A PUT saves the row that the client read, without its nulls, and with a few changes. */
  private void writeRow(int shape, boolean replace) {
    Map<String, Object> values = replace ? model.getRow(shape) : new HashMap<>();
    for (Column column : row.getTable().getReadableShapes().get(shape).columns()) {
      if (random.nextInt(4) == 0) {
        List<Object> texts = column.name().equals("location") ? LOCATIONS : TEXTS;
        values.put(column.name(), pickOne(column.type() == ColumnType.TEXT ? texts : NUMBERS));
      }
    }
    steps.add((replace ? "PUT " : "PATCH ") + SHAPES.get(shape) + " " + values);
    Runnable write = () -> row.writeRow(SHAPES.get(shape), Row.copyOf(values), replace);
    try {
      model = model.applyWrite(variant.links(), shape, values, replace);
    } catch (ArithmeticException e) {
      refusalCount++;
      assertThatThrownBy(write::run)
          .as(this::describeSteps)
          .hasFieldOrPropertyWithValue("code", ErrorCode.TRANSLATION_FAILED);
      return;
    }
    write.run();
  }

  private void assertShape(int shape) {
    assertThat(Examples.omitNulls(row.readRow(SHAPES.get(shape))).toMap())
        .as(this::describeSteps)
        .isEqualTo(model.getRow(shape));
  }

  private String describeSteps() {
    return String.join("\n", steps);
  }

  private List<Variant> generateVariants(boolean failsIfNegative) {
    return IntStream.range(0, 6).mapToObj(_ -> generateVariant(failsIfNegative)).toList();
  }

  private Variant generateVariant(boolean failsIfNegative) {
    long[] factors =
        random.longs(3, 0, 4).map(exponent -> Math.powExact(10L, (int) exponent)).toArray();
    String separator = pickOne(List.of("-", "/"));
    long defaultValue = random.nextLong(1, 3);
    Plan plan =
        Examples.createPlan(
            TABLE,
            "transform: {columns: [a, b], into: [{name: x, type: integer}, {name: y, type: integer}], up: {x: 'a != null ? dyn(a * %1$d) : null', y: 'b != null ? dyn(b / %2$d) : null'}, down: {a: 'x != null ? dyn(x / %1$d) : null', b: 'y != null ? dyn(y * %2$d) : null'}}"
                .formatted(factors[0], factors[1]),
            "transform: {columns: [c], into: [{name: z, type: integer}], up: {z: int(%1$s(c)) * %2$d}, down: {c: int(%1$s(z)) / %2$d}}"
                .formatted(failsIfNegative ? "uint" : "int", factors[2]),
            "merge_columns: {columns: [first, last], into: name, separator: '" + separator + "'}",
            "split_column: {column: location, into: [aisle, bin], separator: '" + separator + "'}",
            "add_column: {column: added, type: integer, default: " + defaultValue + "}",
            "drop_column: {column: dropped, default: " + defaultValue + "}",
            "rename_column: {from: note, to: remark}");
    LongUnaryOperator check =
        value -> failsIfNegative && value < 0 ? Math.divideExact(value, 0) : value;
    UnaryOperator<Object[]> join =
        parts ->
            new Object[] {
              Arrays.stream(parts)
                  .filter(Objects::nonNull)
                  .reduce((left, right) -> left + separator + right)
                  .orElse(null)
            };
    UnaryOperator<Object[]> split =
        values ->
            values[0] instanceof String text
                ? Arrays.copyOf(text.split(separator, 2), 2)
                : new Object[2];
    return new Variant(
        plan,
        List.of(
            createLink("a", "x", mapNumber(a -> a * factors[0]), mapNumber(x -> x / factors[0])),
            createLink("b", "y", mapNumber(b -> b / factors[1]), mapNumber(y -> y * factors[1])),
            createLink(
                "c",
                "z",
                mapNumber(check.andThen(c -> c * factors[2])),
                mapNumber(check.andThen(z -> z / factors[2]))),
            createLink("first last", "name", join, split),
            createLink("location", "aisle bin", split, join),
            createLink("", "added", _ -> new Object[] {defaultValue}, _ -> new Object[0]),
            createLink("dropped", "", _ -> new Object[0], _ -> new Object[] {defaultValue}),
            createLink("note", "remark", values -> values, values -> values)));
  }

  private static Link createLink(
      String sources, String targets, UnaryOperator<Object[]> up, UnaryOperator<Object[]> down) {
    Splitter names = Splitter.on(' ').omitEmptyStrings();
    return new Link(
        List.of(names.splitToList(sources), names.splitToList(targets)), List.of(up, down));
  }

  private static UnaryOperator<Object[]> mapNumber(LongUnaryOperator function) {
    return values ->
        new Object[] {values[0] instanceof Long number ? function.applyAsLong(number) : null};
  }

  private <T> T pickOne(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
