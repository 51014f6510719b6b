package io.twoshape.lsm;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.codec.ByteSlice;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PacedWriterTest {
  private final LsmSettings settings = LsmSettings.forMemory(1 << 20, 1 << 20);
  private final SimulatedNode node = new SimulatedNode(1, settings);
  private final StoreFiles files =
      StoreFiles.create(
          new StoreDirectory(node.disk, node.process.getLoop(), settings), "store", settings, 1);
  private long sleepCount;

  @ParameterizedTest
  @CsvSource({"0, false, 4", "50000, false, 2", "1000000, false, 1", "0, true, 0"})
  void chunkWaitsLessTheFasterTheNodeIngests(
      long ingestedBytesPerSleep, boolean urgent, long expectedSleepCount) {
    try (RunWriter writer =
        new PacedWriter(
            files.beginRun(0),
            _ -> sleepCount++,
            () -> sleepCount * ingestedBytesPerSleep,
            () -> urgent)) {
      writer.addEntry(ByteSlice.of(new byte[1]), ByteSlice.of(new byte[256 << 10]));
    }

    assertThat(sleepCount).isEqualTo(expectedSleepCount);
  }
}
