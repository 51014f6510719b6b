package io.twoshape.testkit.measure;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The kernel's CPU and disk counters at one time. They are 0 without {@code /proc}. */
record MachineCounters(
    double seconds, long cpuTicks, long stealTicks, long readSectors, long writtenSectors) {
  // Field indexes in /proc/stat and /proc/diskstats; see proc_stat(5) and the kernel's iostats.rst.
  private static final int STEAL_INDEX = 8;
  private static final int DEVICE_NAME_INDEX = 2;
  private static final int READ_SECTORS_INDEX = 5;
  private static final int WRITTEN_SECTORS_INDEX = 9;
  private static final double SECTORS_PER_MIB = 2048;

  static MachineCounters readCounters(double seconds) {
    return parseCounters(
        seconds,
        ResourceMonitor.readLines(Path.of("/proc/stat")),
        ResourceMonitor.readLines(Path.of("/proc/diskstats")),
        // Partitions and mapped devices would count each sector again.
        name -> Files.exists(Path.of("/sys/block", name, "device")));
  }

  static MachineCounters parseCounters(
      double seconds, List<String> stat, List<String> diskstats, Predicate<String> isDisk) {
    List<String[]> cpu = stat.stream().limit(1).map(MachineCounters::splitFields).toList();
    List<String[]> disks =
        diskstats.stream()
            .map(MachineCounters::splitFields)
            .filter(fields -> isDisk.test(fields[DEVICE_NAME_INDEX]))
            .toList();
    return new MachineCounters(
        seconds,
        // The fields after steal time are parts of earlier ones.
        cpu.stream()
            .flatMap(fields -> Arrays.stream(fields, 1, STEAL_INDEX + 1))
            .mapToLong(Long::parseLong)
            .sum(),
        sumField(cpu, STEAL_INDEX),
        sumField(disks, READ_SECTORS_INDEX),
        sumField(disks, WRITTEN_SECTORS_INDEX));
  }

  MachineSeries.Sample computeSampleSince(
      MachineCounters earlier, Map<String, MachineSeries.ThreadLoad> threads) {
    double sectorsPerMibSecond = SECTORS_PER_MIB * (seconds - earlier.seconds);
    return new MachineSeries.Sample(
        new Interval((double) Math.round(earlier.seconds), (double) Math.round(seconds)),
        100.0 * (stealTicks - earlier.stealTicks) / Math.max(1, cpuTicks - earlier.cpuTicks),
        (readSectors - earlier.readSectors) / sectorsPerMibSecond,
        (writtenSectors - earlier.writtenSectors) / sectorsPerMibSecond,
        threads);
  }

  private static String[] splitFields(String line) {
    return line.strip().split(" +", -1);
  }

  private static long sumField(List<String[]> lines, int index) {
    return lines.stream().mapToLong(fields -> Long.parseLong(fields[index])).sum();
  }
}
