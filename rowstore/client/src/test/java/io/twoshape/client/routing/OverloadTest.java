package io.twoshape.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.row.ErrorCode;
import io.twoshape.protocol.Result;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OverloadTest extends RouterFixture {
  private static final int BACKLOG_CALL_COUNT = 2000;

  @Test
  void pacesTheRetriesOfARefusedBacklogAndThenDrainsIt() {
    scriptedResult = new Result.Retry(ErrorCode.OVERLOADED, 1);
    IntStream.range(0, BACKLOG_CALL_COUNT).forEach(i -> submitWrite(CallOptions.DEFAULT));
    runForMillis(3000);
    assertThat(deliveries.size()).isLessThan(2 * BACKLOG_CALL_COUNT);

    scriptedResult = null;
    runForMillis(250);
    assertAllWritten();
  }

  @Test
  void retriesTakeLittleOfTheCapacityOfAnOverloadedShard() {
    Result refusal = new Result.Retry(ErrorCode.OVERLOADED, 1);
    scriptedResult = refusal;
    IntStream.range(0, BACKLOG_CALL_COUNT).forEach(i -> submitWrite(CallOptions.DEFAULT));
    runForMillis(5);
    deliveries.clear();

    // The shard serves about two writes per millisecond, and refuses the others.
    long startNanos = world.nanoTime();
    world.runUntil(
        () -> {
          long capacity = 2 * Duration.ofNanos(world.nanoTime() - startNanos).toMillis();
          scriptedResult = writtenCount < capacity ? null : refusal;
          return outcomes.size() == BACKLOG_CALL_COUNT;
        },
        Duration.ofMillis(1500));

    assertAllWritten();
    assertThat(deliveries.size()).as("retries").isLessThan(BACKLOG_CALL_COUNT * 5 / 4);
  }

  @Test
  void sendsANewCallWhileRetriesAreDeferred() {
    scriptedResult = new Result.Retry(ErrorCode.OVERLOADED, 1);
    IntStream.range(0, BACKLOG_CALL_COUNT).forEach(i -> submitWrite(CallOptions.DEFAULT));
    runForMillis(10);

    scriptedResult = null;
    router.read("orders", "v1", "key", CallOptions.DEFAULT, outcomes::add);
    assertThat(awaitOutcome().result()).isInstanceOf(Result.Found.class);
  }

  @Test
  void sendsNoDuplicateToANodeWhoseQueueGrows() {
    // The node answers in order, at a quarter of the arrival rate, so its delay reaches 6 s.
    serviceTime = Duration.ofMillis(4);
    for (int i = 0; i < BACKLOG_CALL_COUNT; i++) {
      submitWrite(CallOptions.DEFAULT);
      runForMillis(1);
    }
    runForMillis(6100);
    assertThat(deliveries.size()).isEqualTo(BACKLOG_CALL_COUNT);
    assertAllWritten();
  }

  private void assertAllWritten() {
    assertThat(outcomes)
        .hasSize(BACKLOG_CALL_COUNT)
        .extracting(CallOutcome::result)
        .hasOnlyElementsOfType(Result.Written.class);
  }
}
