package io.twoshape.testkit.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.row.Row;
import io.twoshape.plan.Plan;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class RefinementTest {
  private static final Row UNREFINED = Row.of("address_unparsed", "12 Elm St, Boston, MA 02108");

  private final Refinement refinement =
      new Refinement(
          Plan.load(Path.of("../../examples/postgres/split-address.yaml")).operations().getFirst());

  @Test
  void addressIsSplitAndOtherColumnsStay() {
    Row row = UNREFINED.toBuilder().set("status", "sent").build();

    assertThat(refinement.predictRow(row).orElseThrow().toMap())
        .containsEntry("street", "12 Elm St")
        .containsEntry("postal_code", "02108")
        .containsEntry("address_unparsed", null)
        .containsEntry("status", "sent");
  }

  @Test
  void textThatIsNoAddressStays() {
    assertThat(refinement.predictRow(Row.of("address_unparsed", "ask at the kiosk"))).isEmpty();
  }

  @Test
  void fieldBesideTextIsNotHiddenFromTheChecker() {
    assertThat(refinement.predictRow(UNREFINED.toBuilder().set("city", "Salem").build())).isEmpty();
  }
}
