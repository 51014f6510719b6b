package io.twoshape.raft.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CongestionWindowTest {
  @Test
  void opensOnALongPathAndClosesWhenChunksQueue() {
    CongestionWindow window = new CongestionWindow();

    IntStream.range(0, 50).forEach(_ -> window.addRoundTrip(150_000_000));
    assertThat(window.getChunkCount()).isEqualTo(TransferMessage.WINDOW_CHUNKS);

    IntStream.range(0, 12).forEach(_ -> window.addRoundTrip(250_000_000));
    assertThat(window.getChunkCount()).isEqualTo(2);
  }

  @Test
  void opensAcrossTheLinkAlthoughBusyMachinesDelayEveryChunk() {
    assertThat(measureChunkCount(30, 85)).isEqualTo(TransferMessage.WINDOW_CHUNKS);
    assertThat(measureChunkCount(30, 125)).isEqualTo(2);
  }

  @Test
  void keepsTheQueueShortWithinASite() {
    assertThat(measureChunkCount(1, 40)).isEqualTo(TransferMessage.WINDOW_CHUNKS);
    assertThat(measureChunkCount(1, 45)).isEqualTo(2);
  }

  @Test
  void opensAlthoughStallsDelayMostChunks() {
    assertThat(measureChunkCount(30, 300, 300, 300, 40)).isEqualTo(TransferMessage.WINDOW_CHUNKS);
  }

  /** Returns the window after the header's round trip, and many cycles of {@code chunkMillis}. */
  private static int measureChunkCount(long headerMillis, long... chunkMillis) {
    CongestionWindow window = new CongestionWindow();
    window.addRoundTrip(headerMillis * 1_000_000);
    IntStream.range(0, 200)
        .forEach(index -> window.addRoundTrip(chunkMillis[index % chunkMillis.length] * 1_000_000));
    return window.getChunkCount();
  }
}
