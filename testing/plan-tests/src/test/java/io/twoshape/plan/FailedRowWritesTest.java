package io.twoshape.plan;

import static io.twoshape.plan.StoredRow.parseTable;
import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.row.RefusalException;
import io.twoshape.core.row.Row;
import io.twoshape.core.schema.Migration;
import io.twoshape.core.schema.Migration.Stage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** An acknowledged write reads back in its own shape, also if the plan fails on its row. */
final class FailedRowWritesTest {
  private static final String COLUMNS = "a text, b text, c text, d text, status text";
  private static final String PAIR =
      "transform: {columns: [a, b], into: [{name: w, type: integer}, {name: x, type: integer}], up: {w: int(a), x: int(b)}, down: {a: string(w), b: string(x)}}";
  private static final String SINGLE =
      "transform: {columns: [%1$s], into: [{name: %2$s, type: integer}], up: {%2$s: int(%1$s)}, down: {%1$s: string(%2$s)}}";
  private static final String[] PLAN = {
    PAIR, SINGLE.formatted("c", "y"), SINGLE.formatted("d", "z")
  };

  /** Each fails on a value that {@link #PLAN} translates. */
  private static final List<String[]> AMENDMENTS =
      List.of(
          PLAN,
          new String[] {PAIR, PLAN[1].replace("int(c)", "40 / (int(c) - 7)"), PLAN[2]},
          new String[] {PAIR.replace("string(x)", "string(40 / (x - 7))"), PLAN[1], PLAN[2]});

  @Test
  void saveOfAFailedRowStaysReadable() {
    createRolledBackRow()
        .patchRow("v1", "{'b':'40'}")
        .enterStage(Stage.DUAL)
        .assertRow("v2", "{'x':40,'status':'booked'}")
        .putRow("v2", "{'x':40,'status':'loaded'}")
        .assertRow("v2", "{'x':40,'status':'loaded'}");
  }

  @Test
  void nullBesideAFailedValueReadsBack() {
    createRolledBackRow()
        .putRow("v1", "{'c':'heavy','d':null}")
        .assertRow("v1", "{'c':'heavy','d':null}")
        .patchRow("v1", "{'status':'loaded'}")
        .assertRow("v1", "{'c':'heavy','d':null,'status':'loaded'}");
  }

  @Test
  void randomWritesReadBack() {
    for (int seed = 0; seed < Integer.getInteger("seedCount", 12); seed++) {
      Random random = new Random(seed);
      StoredRow row = new StoredRow(parseTable(COLUMNS)).putRow("v1", "{}");
      // Compiling a plan is slow, so many records share each stage.
      byte[][] records = Collections.nCopies(40, row.getRecord()).toArray(byte[][]::new);
      List<List<String>> histories =
          Stream.<List<String>>generate(ArrayList::new).limit(records.length).toList();
      int planIndex = 0;
      for (int step = 0; step < 8; step++) {
        if (step == 0 || random.nextInt(3) == 0) {
          planIndex = random.nextInt(AMENDMENTS.size());
          row.runPlan(AMENDMENTS.get(planIndex));
        }
        row.enterStage(random.nextBoolean() ? Stage.DUAL : Stage.EXPANDED);
        Migration migration = row.getTable().migration();
        for (int i = 0; i < records.length; i++) {
          histories
              .get(i)
              .add(
                  "plan %s, attempt %s, %s"
                      .formatted(planIndex, migration.attempt(), migration.stage()));
          row.setRecord(records[i]);
          for (int count = random.nextInt(4); count > 0; count--) {
            writeRandomRow(row, random, histories.get(i));
          }
          records[i] = row.getRecord();
        }
      }
    }
  }

  private static void writeRandomRow(StoredRow row, Random random, List<String> history) {
    boolean isDual = row.getTable().getWritableShapes().size() == 2;
    String shape = isDual && random.nextBoolean() ? "v2" : "v1";
    Map<String, Object> previous = findRow(row, shape);
    boolean replace = random.nextBoolean();
    Map<String, Object> columns = new HashMap<>();
    if (replace && previous != null && random.nextBoolean()) {
      columns.putAll(previous);
    }
    List<Object> values =
        shape.equals("v1") ? Arrays.asList("7", "40", "heavy", null) : Arrays.asList(7L, 40L, null);
    for (String name : (shape.equals("v1") ? "a b c d" : "w x y z").split(" ", -1)) {
      switch (random.nextInt(6)) {
        case 0, 1 -> columns.put(name, values.get(random.nextInt(values.size())));
        case 2 -> columns.remove(name);
        default -> {}
      }
    }
    columns.put("status", "step " + history.size());

    Row.Builder written = Row.builder();
    columns.forEach(written::set);
    try {
      row.writeRow(shape, written.build(), replace);
    } catch (RefusalException e) {
      // The old application must outlive a rollback.
      assertThat(isDual || previous == null).as("%s %s: %s", history, columns, e).isTrue();
      return;
    }
    history.add((replace ? "PUT " : "PATCH ") + shape + " " + columns);
    if (replace || previous != null) {
      Map<String, Object> expected = new HashMap<>(replace ? Map.of() : previous);
      expected.putAll(columns);
      assertThat(findRow(row, shape)).as("%s", history).isEqualTo(expected);
    }
  }

  private static Map<String, Object> findRow(StoredRow row, String shape) {
    try {
      return new HashMap<>(row.readRow(shape).toMap());
    } catch (RefusalException e) {
      return null;
    }
  }

  private static StoredRow createRolledBackRow() {
    return new StoredRow(parseTable(COLUMNS))
        .runPlan(PLAN)
        .putRow("v2", "{'status':'booked'}")
        .enterStage(Stage.EXPANDED);
  }
}
