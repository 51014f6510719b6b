package io.twoshape.store.serving;

import static io.twoshape.store.serving.TestCalls.createCall;
import static io.twoshape.store.serving.TestCalls.createWrite;
import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.protocol.Operation;
import io.twoshape.simruntime.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeferredCallsTest {
  private final SimWorld world = new SimWorld(1);
  private final EventLoop loop = world.startNode(1, Site.A).getLoop();
  private final DeferredCalls requests = new DeferredCalls(loop);

  @Test
  void writesResumeBeforeReadsAndOtherTasksRunBetweenBatches() {
    List<String> events = new ArrayList<>();
    for (int index = 0; index < 3 * DeferredCalls.BATCH_CALL_COUNT; index++) {
      requests.releaseCall(
          requests.tryReserve(createCall(new Operation.Get("key"))),
          _ -> {
            events.add("read");
            loop.execute(() -> events.add("other"));
          });
    }
    requests.releaseCall(requests.tryReserve(createWrite(10)), _ -> events.add("write"));

    world.runFor(Duration.ofMillis(1));

    assertThat(events).hasSize(6 * DeferredCalls.BATCH_CALL_COUNT + 1).startsWith("write");
    assertThat(events.indexOf("other"))
        .as("the end of the second batch, which is twice as long")
        .isEqualTo(1 + 2 * DeferredCalls.BATCH_CALL_COUNT);
  }

  @Test
  void writesResumeInOrderOfFirstAttemptAndThenOfRelease() {
    long[] arrivalMillis = {30, 10, 20, 40, 10};
    int[] ageMillis = {0, 0, 0, 30, 0};
    List<Integer> resumedIndexes = new ArrayList<>();
    Operation write = createWrite(10).request().operation();
    for (int index = 0; index < arrivalMillis.length; index++) {
      int releaseIndex = index;
      requests.releaseCall(
          requests.tryReserve(createCall(0, write, arrivalMillis[index], ageMillis[index])),
          _ -> resumedIndexes.add(releaseIndex));
    }
    assertThat(requests.isResumingWrites()).isTrue();

    world.runFor(Duration.ofMillis(1));

    assertThat(resumedIndexes).containsExactly(1, 3, 4, 2, 0);
    assertThat(requests.isResumingWrites()).isFalse();
  }

  @Test
  void muchOlderReadResumesFirst() {
    List<Long> resumedArrivalMillis = new ArrayList<>();
    for (long arrivalMillis : List.of(50L, 10L, 30L)) {
      requests.releaseCall(
          requests.tryReserve(createCall(0, new Operation.Get("key"), arrivalMillis, 0)),
          _ -> resumedArrivalMillis.add(arrivalMillis));
    }

    world.runFor(Duration.ofMillis(1));

    assertThat(resumedArrivalMillis).containsExactly(10L, 30L, 50L);
  }

  @Test
  void budgetIsExhaustedUntilACallHasResumed() {
    ServerCall call = createWrite((int) DeferredCalls.BYTES_MAX / 2);
    DeferredCalls.Entry first = requests.tryReserve(call);
    assertThat(requests.tryReserve(call)).isNotNull();

    requests.releaseCall(first, _ -> {});
    assertThat(requests.tryReserve(call)).isNull();
    world.runFor(Duration.ofMillis(1));

    assertThat(requests.tryReserve(call)).isNotNull();
  }
}
