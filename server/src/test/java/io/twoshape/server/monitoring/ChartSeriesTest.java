package io.twoshape.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.driver.LatencyCounts;
import io.twoshape.core.driver.TrafficTotals;
import io.twoshape.orchestrator.api.Status;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChartSeriesTest {
  private static final ChartSeries.RowRates ROW_RATES = new ChartSeries.RowRates(7L, null);

  private final ChartSeries series = new ChartSeries();

  @Test
  void computesRatesAndLeavesGapsForUnknownValues() {
    addReading(1000, 3, 500);
    addReading(3000, 3, 900);

    assertThat(series.getSamplesAfter(0))
        .containsExactly(
            new ChartSeries.Sample(
                3000,
                null,
                null,
                null,
                List.of(new ChartSeries.ShapeRate("t", "v1", 200, 0, 0)),
                ROW_RATES));
    assertThat(series.getSamplesAfter(3000)).isEmpty();
  }

  @Test
  void countersOfAReturningNodeAreNotTraffic() {
    addReading(1000, 2, 500);
    addReading(2000, 3, 1_000_000);
    addReading(3000, 3, 1_000_100);

    assertThat(series.getSamplesAfter(0))
        .flatExtracting(ChartSeries.Sample::shapes)
        .extracting(ChartSeries.ShapeRate::reads)
        .containsExactly(100.0);
  }

  @Test
  void keepsOnlyTheNewestSamples() {
    for (int second = 1; second <= 1000; second++) {
      addReading(second * 1000L, 3, second);
    }

    assertThat(series.getSamplesAfter(0))
        .hasSize(ChartSeries.SAMPLE_COUNT_MAX)
        .last()
        .returns(1_000_000L, ChartSeries.Sample::timeMillis);
  }

  private void addReading(long timeMillis, int liveNodeCount, long readCount) {
    series.addReading(
        new ChartSeries.Reading(
            timeMillis,
            Status.UNKNOWN,
            liveNodeCount,
            new TrafficTotals(
                List.of(new TrafficTotals.ShapeTraffic("t", "v1", readCount, 0, 0)),
                LatencyCounts.EMPTY,
                LatencyCounts.EMPTY),
            ROW_RATES));
  }
}
