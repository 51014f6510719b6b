package io.twoshape.testkit.measure;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MachineMonitorTest {
  @Test
  void sampleHasTheStealTimeAndTheThroughputOfWholeDisks() {
    MachineCounters earlier = parseCounters(3, "cpu  100 0 50 800 0 0 0 50 40 0", 2048, 4096);
    MachineCounters later = parseCounters(5, "cpu  150 0 50 900 0 0 0 100 90 0", 6144, 45_056);

    assertThat(later.computeSampleSince(earlier))
        .isEqualTo(new MachineSeries.Sample(new Interval(3, 5), 25, 1, 10));
  }

  @Test
  void monitorTimesFsyncsAndLeavesNoFile(@TempDir Path directory) {
    MachineSeries series = new MachineMonitor(RunClock.readMicros(), directory).stopSampling();

    assertThat(series.samples()).isNotEmpty();
    assertThat(series.fsyncs().summarizeAll().count()).isPositive();
    assertThat(directory).isEmptyDirectory();
  }

  private static MachineCounters parseCounters(
      double seconds, String cpuLine, int readSectors, int writtenSectors) {
    String counts = " 7 0 %d 9 7 0 %d 9 0 0 0".formatted(readSectors, writtenSectors);
    return MachineCounters.parseCounters(
        seconds,
        List.of(cpuLine, "cpu0 1 1 1 1 1 1 1 1 1 1"),
        List.of(" 254       0 vda" + counts, " 254       1 vda1" + counts),
        "vda"::equals);
  }
}
