package io.twoshape.cli.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.cli.CommandException;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.Plan;
import io.twoshape.plan.SchemaFile;
import io.twoshape.server.driver.PlanCheck;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PlanCheckReporterTest {
  @Test
  void blockerIsPrintedWithItsRemedyAndFailsTheCheck() {
    StringWriter output = new StringWriter();
    List<Plan> plans = Plan.loadTables(Path.of("../examples/split-address.yaml"));
    PlanCheck check =
        new PlanCheck(
            SchemaFile.load(Path.of("../examples/shipments.yaml")).getFirst(),
            List.of(
                new PlanCheck.Finding(
                    "primary-key",
                    PlanCheck.Severity.ERROR,
                    "orders",
                    "no primary key",
                    "add one")),
            Map.of(),
            false,
            List.of());
    assertThatThrownBy(
            () -> PlanCheckReporter.reportChecks(new PrintWriter(output), plans, List.of(check)))
        .isInstanceOf(CommandException.class)
        .hasFieldOrPropertyWithValue("exitStatus", 1);
    assertThat(output.toString())
        .contains("no primary key", "Remedy: add one")
        .doesNotContain("is valid", "no rows");
  }

  @Test
  void planWithoutOperationsDoesNotCallTheTableEmpty() {
    StringWriter output = new StringWriter();
    Plan plan =
        Plan.parse(
            "move.yaml",
            "{name: move, table: shipments, from: v1, to: v2, target_site: b, operations: []}");
    Table table = SchemaFile.load(Path.of("../examples/shipments.yaml")).getFirst();
    PlanCheckReporter.reportChecks(
        new PrintWriter(output),
        List.of(plan),
        List.of(new PlanCheck(plan.attach(table, 1), List.of(), Map.of(), false, List.of())));
    assertThat(output.toString()).contains("is valid").doesNotContain("no rows");
  }
}
