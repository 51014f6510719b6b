package io.twoshape.testkit.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WriteOutcomesTest {
  @ParameterizedTest
  @CsvSource({
    "unit, BAD_REQUEST, unit must be null while address_unparsed has text, false",
    "status, BAD_REQUEST, unit must be null while address_unparsed has text, true",
    "unit, BAD_REQUEST, the request id was already used for a different write, true",
    "status, NOT_FOUND, no such row, false",
    "status, OUTCOME_UNKNOWN, timeout, true"
  })
  void onlyRefusalsThatTheWorkloadCausesAreNotFailures(
      String column, ErrorCode code, String message, boolean expected) {
    Mutation patch =
        new Mutation(Mutation.Kind.PATCH, "key", Row.of(column, "x"), Mutation.ANY_VERSION);
    assertThat(WriteOutcomes.isFailure(patch, code, message)).isEqualTo(expected);
  }
}
