package io.twoshape.testkit.measure;

import com.google.common.collect.Multimap;
import io.twoshape.testkit.task.TaskGroup;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Fills a {@link MachineSeries} in the background, so that a report can explain its stalls. */
public final class MachineMonitor {
  private static final Duration FSYNC_INTERVAL = Duration.ofMillis(50);
  private static final int FSYNC_BYTES = 4096;

  private final long originMicros;
  private final MachineSeries series = MachineSeries.createEmpty();
  private final TaskGroup tasks = new TaskGroup();
  private volatile boolean stopped;

  /** Starts to sample, and to time fsyncs in {@code probeDirectory} unless it is null. */
  public MachineMonitor(
      long originMicros,
      @Nullable Path probeDirectory,
      Supplier<Multimap<String, Path>> threadsByRole) {
    this.originMicros = originMicros;
    tasks.startTask(() -> sampleCounters(new SchedulerSampler(threadsByRole)));
    if (probeDirectory != null) {
      tasks.startTask(() -> timeFsyncs(probeDirectory));
    }
  }

  /** Waits for the sample of the current second, and returns the series. */
  public MachineSeries stopSampling() {
    stopped = true;
    tasks.close();
    return series;
  }

  private void sampleCounters(SchedulerSampler scheduler) {
    MachineCounters previous = readCounters();
    var _ = scheduler.sampleLoads(previous.seconds());
    do {
      double remainingSeconds =
          Math.round(previous.seconds()) + 1 - RunClock.measureSecondsSince(originMicros);
      RunClock.sleepFor(Duration.ofNanos((long) (1e9 * remainingSeconds)));
      MachineCounters current = readCounters();
      series
          .samples()
          .add(
              current.computeSampleSince(
                  previous, scheduler.sampleLoads(current.seconds() - previous.seconds())));
      previous = current;
    } while (!stopped);
  }

  private MachineCounters readCounters() {
    return MachineCounters.readCounters(RunClock.measureSecondsSince(originMicros));
  }

  // It overwrites one block, as the nodes' logs do in their prewritten files.
  private void timeFsyncs(Path directory) {
    try (FileChannel file =
        FileChannel.open(
            Files.createTempFile(directory, "fsync-probe", ""),
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE)) {
      do {
        long startMicros = RunClock.readMicros();
        file.write(ByteBuffer.allocate(FSYNC_BYTES), 0);
        file.force(false);
        series
            .fsyncs()
            .recordLatency(startMicros - originMicros, RunClock.readMicros() - startMicros);
        RunClock.sleepFor(FSYNC_INTERVAL);
      } while (!stopped);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot time fsyncs in " + directory, e);
    }
  }
}
