package io.twoshape.storenode.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.row.Row;
import io.twoshape.core.row.VersionedRow;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.Plan;
import io.twoshape.plan.SchemaFile;
import io.twoshape.server.driver.PlanCheck.Outcome;
import java.util.List;
import org.junit.jupiter.api.Test;

class DryRunTest {
  @Test
  void rowThatThePlanMakesTooLargeFails() {
    Table table =
        SchemaFile.parse(
                "schema",
                "{table: t, shape: v1, key: {name: id, type: text}, columns: [{name: body, type: text}]}")
            .getFirst();
    Plan plan =
        Plan.parse(
            "plan",
            "{name: p, table: t, from: v1, to: v2, operations: [add_column: {column: more, type: text, default: "
                + "x".repeat(200)
                + "}]}");
    VersionedRow row = new VersionedRow("k", 1, Row.of("body", "x".repeat(262_000)));

    DryRun run = new DryRun(plan, plan.attach(table, 2), List.of(row));

    assertThat(run.summarizeOutcomes().get(Outcome.FAILED).toString())
        .contains("exceeds the limit");
  }
}
