package io.twoshape.core.schema;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ShapeDefinitionsTest {
  private static final Column STATUS = new Column(2, "status", ColumnType.TEXT, true);

  @Test
  void distinguishesNamesTypesNullabilityAndExchangedCells() {
    assertThat(
            List.of(
                ShapeDefinitions.UNBOUND,
                computeIdWith(new Column(3, "notes", ColumnType.TEXT, true)),
                computeIdWith(new Column(3, "remarks", ColumnType.TEXT, true)),
                computeIdWith(new Column(3, "notes", ColumnType.INTEGER, true)),
                computeIdWith(new Column(3, "notes", ColumnType.TEXT, false)),
                computeIdWith(new Column(1, "notes", ColumnType.TEXT, true))))
        .doesNotHaveDuplicates();
  }

  @Test
  void ignoresTheRenumberingOfARestartedPlan() {
    assertThat(computeIdWith(new Column(3, "notes", ColumnType.TEXT, true)))
        .isEqualTo(computeIdWith(new Column(9, "notes", ColumnType.TEXT, true)));
  }

  private static long computeIdWith(Column column) {
    return ShapeDefinitions.computeId(new Shape("v2", List.of(STATUS, column)));
  }
}
