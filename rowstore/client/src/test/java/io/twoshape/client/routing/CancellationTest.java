package io.twoshape.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import io.twoshape.protocol.Result;
import io.twoshape.protocol.SessionId;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CancellationTest extends RouterFixture {
  @BeforeEach
  void overloadShard() {
    scriptedResult = new Result.Retry(ErrorCode.OVERLOADED, 1);
  }

  @Test
  void stopsRetryingACancelledWrite() {
    CallOutcome outcome = sendAndCancel(MUTATIONS, CallOptions.DEFAULT);
    runForMillis(5000);

    assertThat(getRefusalCode(outcome)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(getWriteDeliveries()).hasSize(1);
    assertThat(outcomes).isEmpty();
  }

  @Test
  void endsEachCallAtItsOwnTimeout() {
    for (int seconds : new int[] {20, 1, 3}) {
      submitWrite(CallOptions.DEFAULT.withTimeout(Duration.ofSeconds(seconds)));
    }
    runForMillis(1100);
    assertThat(outcomes).hasSize(1);
    runForMillis(2000);
    assertThat(outcomes).hasSize(2);
    runForMillis(16_000);
    assertThat(outcomes).hasSize(2);
    runForMillis(1000);
    assertThat(outcomes).hasSize(3);
    assertThat(getWriteDeliveries()).noneMatch(delivery -> delivery.getWrite().abort());
  }

  @Test
  void sendsNoLaterWriteOfTheRowUntilTheAbortIsAnswered() {
    sendAndCancel(MUTATIONS, CallOptions.DEFAULT);
    deliveries.clear();
    submitWrite(CallOptions.DEFAULT.withTimeout(Duration.ofSeconds(1)));
    submitWrite(CallOptions.DEFAULT);

    assertThat(getRefusalCode(awaitOutcome())).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(getWriteDeliveries()).isNotEmpty().allMatch(delivery -> delivery.getWrite().abort());

    scriptedResult = null;
    assertThat(awaitOutcome().result()).isInstanceOf(Result.Written.class);
    deliveries.clear();
    runWrite(CallOptions.DEFAULT);
    assertThat(deliveries).hasSize(1);
  }

  @Test
  void recoversIfTheCallerWaitsForLessThanAnAbortAndAWrite() {
    scriptedResult = null;
    world.getNetwork().setRoundTrips(Duration.ofMillis(30), Duration.ofMillis(30));
    sendAndCancel(MUTATIONS, CallOptions.DEFAULT);
    for (int count = 0; count < 10; count++) {
      CallHandle call = router.write("orders", "v1", MUTATIONS, CallOptions.DEFAULT, outcomes::add);
      runForMillis(45);
      router.cancelCall(call, "cancelled");
    }

    assertThat(outcomes.subList(5, 10))
        .allMatch(outcome -> outcome.result() instanceof Result.Written);
  }

  @Test
  void doesNotAbortAWriteThatItsCallerMayRetryElsewhere() {
    sendAndCancel(MUTATIONS, new CallOptions(0, new SessionId(1, 2), null));
    scriptedResult = null;
    runWrite(CallOptions.DEFAULT);

    assertThat(getWriteDeliveries()).hasSize(2).noneMatch(delivery -> delivery.getWrite().abort());
  }

  @Test
  void boundsTheFencedRows() {
    sendAndCancel(MUTATIONS, CallOptions.DEFAULT);
    for (int start = 0; start < WriteFence.ROW_COUNT_MAX; start += 1024) {
      sendAndCancel(
          IntStream.range(start, start + 1024)
              .mapToObj(index -> new Mutation(Mutation.Kind.PUT, "k" + index, Row.EMPTY, 0))
              .toList(),
          CallOptions.DEFAULT);
    }
    scriptedResult = null;
    runWrite(CallOptions.DEFAULT);

    assertThat(getWriteDeliveries()).noneMatch(delivery -> delivery.getWrite().abort());
  }

  @Test
  void closesWithABlockedWriteAndNeverReportsAResumedOneAsUnsent() {
    AbandonedWrite write = sendAndCancel(MUTATIONS, CallOptions.DEFAULT).abandonedWrite();
    submitWrite(CallOptions.DEFAULT);
    router.close();
    assertThat(getRefusalCode(awaitOutcome())).isEqualTo(ErrorCode.UNAVAILABLE);

    router.resumeWrite(write, CallOptions.DEFAULT, outcomes::add);
    CallOutcome outcome = awaitOutcome();
    assertThat(getRefusalCode(outcome)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(outcome.abandonedWrite()).isEqualTo(write);
  }

  private CallOutcome sendAndCancel(List<Mutation> mutations, CallOptions options) {
    CallHandle call = router.write("orders", "v1", mutations, options, outcomes::add);
    runForMillis(5);
    router.cancelCall(call, "cancelled");
    return awaitOutcome();
  }
}
