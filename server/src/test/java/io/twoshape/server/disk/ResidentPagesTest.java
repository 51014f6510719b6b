package io.twoshape.server.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ResidentPagesTest {
  private final PageReclaimMonitor monitor = new PageReclaimMonitor();
  private final ResidentPages pages = new ResidentPages(monitor, 1 << 20);

  @Test
  void containsExactlyThePagesThatWereRead() {
    addSamples(7, 7);

    pages.addRange(64 * 4096 - 1, 2);

    assertThat(IntStream.range(0, 256).filter(page -> pages.containsRange(page * 4096L, 4096)))
        .containsExactly(63, 64);
    assertThat(pages.containsRange(65 * 4096 - 1, 2)).isFalse();
  }

  @Test
  void reclaimInvalidatesEarlierAndConcurrentReads() {
    addSamples(7, 7);
    pages.addRange(0, 1);

    addSamples(8);
    pages.addRange(0, 1);
    assertThat(pages.containsRange(0, 1)).isFalse();

    addSamples(8);
    assertThat(pages.containsRange(0, 1)).isFalse();
    pages.addRange(0, 1);
    assertThat(pages.containsRange(0, 1)).isTrue();
  }

  @Test
  void containsNoPageWithoutTheKernelsCounter() {
    monitor.addSample("pgfault 1\n");
    monitor.addSample("pgfault 1\n");

    pages.addRange(0, 1);

    assertThat(pages.containsRange(0, 1)).isFalse();
  }

  private void addSamples(int... reclaimedCounts) {
    for (int count : reclaimedCounts) {
      monitor.addSample("pgsteal_anon 0\npgsteal_file " + count + "\npgfault 1\n");
    }
  }
}
