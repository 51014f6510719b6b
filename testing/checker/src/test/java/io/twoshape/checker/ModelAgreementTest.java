package io.twoshape.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.checker.model.HistoryModel;
import io.twoshape.checker.model.PlanModel;
import io.twoshape.checker.model.RowState;
import io.twoshape.checker.model.ShapeModel;
import io.twoshape.checker.model.TableModel;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.row.Row;
import io.twoshape.core.schema.ColumnType;
import io.twoshape.core.schema.Migration;
import io.twoshape.core.schema.RecordMapper;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.Plan;
import io.twoshape.plan.RecordMappers;
import io.twoshape.plan.SchemaFile;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** The model must accept the store's answers for rows with written values in both shapes. */
class ModelAgreementTest {
  private static final List<Table> SCHEMA =
      SchemaFile.parse(
          "schema",
          "{table: t, shape: v1, key: {name: id, type: text}, columns: [{name: a, type: integer}, {name: b, type: integer}, {name: c, type: integer}, {name: text, type: text}]}");
  private static final String PLAN =
      """
      name: scale
      table: t
      from: v1
      to: v2
      operations:
        - transform:
            columns: [a, b, c]
            into: [{name: x, type: integer}, {name: y, type: integer}, {name: z, type: integer}]
            up: {x: a * 10, y: (a + b) * 10, z: c / 10}
            down: {a: x / 10, b: (y - x + 5) / 10, c: z * 10}
        - split_column: {column: text, into: [head, tail], separator: '-'}
        - add_column: {column: added, type: integer, default: 10}
      """;
  private static final List<Plan> PLANS =
      List.of(
          Plan.parse("plan", PLAN),
          Plan.parse("plan", PLAN.replace("10", "100").replace("'-'", "'/'")),
          Plan.parse("plan", PLAN.replace("z * 10", "int(uint(z))")));

  private final SplittableRandom random = new SplittableRandom(1);
  private final HistoryModel model = new HistoryModel(SCHEMA, PLANS);
  private final List<ShapeModel> shapes =
      List.of(model.getShape("t", "v1"), model.getShape("t", "v2"));

  @Test
  void modelGivesTheStoresRowsAfterRandomPatchesAndAmendments() {
    for (int run = 0; run < 60; run++) {
      runHistory(Migration.Stage.DUAL, PLANS.size());
    }
  }

  @Test
  void modelGivesTheStoresRowsAfterConflictingPatchesBelowDualShape() {
    for (int run = 0; run < 60; run++) {
      // Under the last plan, such a patch can make the new shape unreadable.
      runHistory(Migration.Stage.EXPANDED, PLANS.size() - 1);
    }
  }

  private void runHistory(Migration.Stage sourceWriteStage, int planCount) {
    TableModel tableModel = shapes.getFirst().getTable();
    PlanModel plan = model.findPlan(1);
    Table table = PLANS.getFirst().attach(SCHEMA.getFirst(), 1).withStage(Migration.Stage.DUAL);
    Row initial = Row.builder().set("a", 1L).set("b", 2L).set("c", 33L).build();
    RecordMapper mapper = RecordMappers.create(table);
    byte[] record = mapper.put(null, "v1", initial, 1);
    RowState state =
        tableModel
            .createChain(plan)
            .applyWrite(
                null,
                shapes.getFirst(),
                Mutation.Kind.PUT,
                shapes.getFirst().encodeColumns(initial));
    StringBuilder steps = new StringBuilder();
    for (int step = 2; step < 30; step++) {
      if (random.nextInt(10) == 0) {
        int index = random.nextInt(planCount);
        steps.append("\namend ").append(index);
        table = PLANS.get(index).amend(table, step);
        mapper = RecordMappers.create(table);
        PlanModel amended = model.findPlan(index + 1);
        state = tableModel.createChain(amended).deriveAgain(state, amended, plan);
        plan = amended;
      } else {
        ShapeModel shape = shapes.get(random.nextInt(2));
        Row patch = generatePatch(shape, sourceWriteStage == Migration.Stage.DUAL);
        try {
          record =
              RecordMappers.create(
                      shape.equals(shapes.getFirst()) ? table.withStage(sourceWriteStage) : table)
                  .patch(record, shape.toString(), patch, step);
        } catch (RefusalException e) {
          continue;
        }
        steps.append('\n').append(patch.toMap());
        state =
            tableModel
                .createChain(plan)
                .applyWrite(state, shape, Mutation.Kind.PATCH, shape.encodeColumns(patch));
      }
      for (ShapeModel shape : shapes) {
        Row row = mapper.read(record, shape.toString());
        assertThat(state.matchesDigest(shape, ShapeModel.computeDigest(row, new ByteWriter())))
            .as("%s after %s", row.toMap(), steps)
            .isTrue();
      }
    }
  }

  /**
   * A failed row does not keep a null that a write adds to a derived column, but the model does.
   */
  private Row generatePatch(ShapeModel shape, boolean includesNulls) {
    Row.Builder patch = Row.builder();
    shape.getShape().columns().stream()
        .filter(_ -> random.nextInt(3) == 0)
        .forEach(
            column -> {
              List<Object> values =
                  column.type() == ColumnType.TEXT
                      ? Arrays.asList("A-7", "12", "A-7-13", includesNulls ? null : "B")
                      : Arrays.asList(2L, 10L, 13L, 200L, -4L);
              patch.set(column.name(), values.get(random.nextInt(values.size())));
            });
    return patch.build();
  }
}
