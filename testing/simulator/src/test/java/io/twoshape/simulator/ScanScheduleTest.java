package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.protocol.Operation;
import io.twoshape.protocol.Result;
import io.twoshape.simulator.cluster.SimNode;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ScanScheduleTest extends ScriptedCluster {
  @Test
  void pageEndsInsideALongRangeOfDeletedRows() {
    Runnable releaseCompactions = holdPool(Site.A, EventLoop.Pool.COMPACTION);
    // A compaction that has already started would remove the tombstones.
    runMillis(100);
    String keyPrefix = "a".repeat(200);
    for (SimNode node : getStoreNodes(Site.A)) {
      IntStream.range(0, 200).forEach(index -> getTable(node).write(keyPrefix + index, null));
    }

    Result.Page page =
        new UnrecordedClient(harness, Site.A)
            .scanPage(
                getEpoch().tables().getFirst().name(), "v1", 0, new Operation.Scan("", 1, false));

    assertThat(page.rows()).isEmpty();
    assertThat(page.resumeAfterKey()).startsWith(keyPrefix);
    assertThat(harness.scanTable("v1")).hasSize(ROW_COUNT);
    releaseCompactions.run();
  }
}
