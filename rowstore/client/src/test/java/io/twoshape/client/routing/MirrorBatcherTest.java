package io.twoshape.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.simruntime.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MirrorBatcherTest {
  private final SimWorld world = new SimWorld(1);
  private final List<String> sentCopies = new ArrayList<>();
  private final MirrorBatcher<String> batcher =
      new MirrorBatcher<>(world.startNode(1, Site.A).getLoop(), sentCopies::add);

  @Test
  void fullBatchIsSentAtOnceAndAnotherNodesAfterItsDelay() {
    batcher.addCopy(2, "other", 300);
    for (int index = 0; index < MirrorBatcher.COPY_COUNT_MAX; index++) {
      assertThat(sentCopies).isEmpty();
      batcher.addCopy(1, "copy", 300);
    }
    assertThat(sentCopies).hasSize(MirrorBatcher.COPY_COUNT_MAX).containsOnly("copy");

    world.runFor(Duration.ofMillis(MirrorBatcher.DELAY_MILLIS_MAX));

    assertThat(sentCopies).hasSize(MirrorBatcher.COPY_COUNT_MAX + 1).endsWith("other");
    assertThat(batcher.isEmpty()).isTrue();
  }

  @Test
  void largeRowEndsItsBatch() {
    batcher.addCopy(1, "small", 300);
    batcher.addCopy(1, "large", MirrorBatcher.BYTES_MAX);

    assertThat(sentCopies).containsExactly("small", "large");
  }
}
