package io.twoshape.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.orchestrator.api.Status;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ConfirmationTest {
  @Test
  void aColumnWhoseNameIsReusedIsListedAsReplacedAndNotAsDeleted() {
    var table = new Status.MigratedTable("t", "v1", "v2", List.of("id", "fax"), List.of("id"));

    assertThat(Confirmation.describeContract(table, false, false))
        .isEqualTo(
            "It retires shape v1 of table t. It deletes these columns: fax."
                + " It replaces these columns with the new ones of the same name: id.");
  }

  @Test
  void columnsThatStayUntilCleanupAreNotDeletedByContract() {
    var table = new Status.MigratedTable("t", "v1", "v2", List.of("fax"), List.of());

    assertThat(Confirmation.describeContract(table, false, true))
        .endsWith("table t. Its cleanup deletes these columns: fax.");
  }
}
