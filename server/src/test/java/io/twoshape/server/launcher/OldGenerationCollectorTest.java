package io.twoshape.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OldGenerationCollectorTest {
  @ParameterizedTest
  @CsvSource({"0, 0, false", "1, 0, true", "125, 100, false", "126, 100, true"})
  void collectsOnceTheOldGenerationHasGrownByAQuarter(
      long usedBytes, long liveBytes, boolean expected) {
    assertThat(OldGenerationCollector.isCollectionDue(usedBytes, liveBytes)).isEqualTo(expected);
  }
}
