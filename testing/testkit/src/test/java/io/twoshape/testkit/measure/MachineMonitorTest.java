package io.twoshape.testkit.measure;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMultimap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MachineMonitorTest {
  @Test
  void sampleHasTheStealTimeAndTheThroughputOfWholeDisks() {
    MachineCounters earlier = parseCounters(3, "cpu  100 0 50 800 0 0 0 50 40 0", 2048, 4096);
    MachineCounters later = parseCounters(5, "cpu  150 0 50 900 0 0 0 100 90 0", 6144, 45_056);

    assertThat(later.computeSampleSince(earlier, Map.of()))
        .isEqualTo(new MachineSeries.Sample(new Interval(3, 5), 25, 1, 10, Map.of()));
  }

  @Test
  void monitorTimesFsyncsAndLeavesNoFile(@TempDir Path directory) {
    MachineSeries series =
        new MachineMonitor(RunClock.readMicros(), directory, ImmutableMultimap::of).stopSampling();

    assertThat(series.samples()).isNotEmpty();
    assertThat(series.fsyncs().summarizeAll().count()).isPositive();
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void loadIsThatOfTheBusiestThreadThatStillRuns(@TempDir Path first, @TempDir Path second)
      throws IOException {
    SchedulerSampler sampler =
        new SchedulerSampler(() -> ImmutableMultimap.of("pgbouncer", first, "pgbouncer", second));
    Files.writeString(first.resolve("schedstat"), "5000000000 7000000000 1\n");
    Files.writeString(second.resolve("schedstat"), "0 0 0\n");
    assertThat(sampler.sampleLoads(1)).isEmpty();

    Files.writeString(first.resolve("schedstat"), "5400000000 8000000000 9\n");
    Files.writeString(second.resolve("schedstat"), "600000000 200000000 9\n");
    assertThat(sampler.sampleLoads(2))
        .isEqualTo(Map.of("pgbouncer", new MachineSeries.ThreadLoad(20, 50)));

    Files.delete(first.resolve("schedstat"));
    assertThat(sampler.sampleLoads(1))
        .isEqualTo(Map.of("pgbouncer", new MachineSeries.ThreadLoad(0, 0)));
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
