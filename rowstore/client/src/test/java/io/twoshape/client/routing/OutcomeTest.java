package io.twoshape.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Limits;
import io.twoshape.protocol.ClientMessage;
import io.twoshape.protocol.Operation;
import io.twoshape.protocol.Result;
import io.twoshape.simruntime.MessageFilter;
import io.twoshape.simruntime.SimProcess;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutcomeTest extends RouterFixture {
  @Test
  void reportsAnUnknownOutcomeWhenOnlyLaterAttemptsWereAnswered() {
    world.getNetwork().hold(envelope -> envelope.to() == 1);
    leaderIds.put(Site.A, 2);
    scriptedResult = new Result.Retry(ErrorCode.OVERLOADED, 2);
    CallOutcome outcome = runWrite(CallOptions.DEFAULT);
    assertThat(getRefusalCode(outcome)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(outcome.attemptCount()).isGreaterThan(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void withholdsARetryableAnswerIfAnEarlierLeaderMayHaveLoggedTheWrite(boolean leaderPaused) {
    if (leaderPaused) {
      nodes.get(1).pause();
    }
    leaderIds.put(Site.A, 2);
    scriptedResult = new Result.Retry(ErrorCode.OVERLOADED, 2);
    assertThat(getRefusalCode(runWrite(new CallOptions(5, null, null))))
        .isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void repeatsTheSameWriteAfterALostReply() {
    world.getNetwork().cutOneWay(1, client.getId());
    submitWrite(CallOptions.DEFAULT);
    runForMillis(10);
    world.getNetwork().heal();
    assertThat(awaitOutcome().result()).isInstanceOf(Result.Written.class);
    assertThat(getWriteDeliveries())
        .hasSize(2)
        .extracting(Delivery::getWrite)
        .containsOnly(deliveries.get(0).getWrite());
  }

  @Test
  void reportsUnavailableForAReadAndForAWriteThatWasNeverSent() {
    nodes.values().forEach(SimProcess::pause);
    router.read("orders", null, "key", CallOptions.DEFAULT, outcomes::add);
    assertThat(getRefusalCode(awaitOutcome())).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(getRefusalCode(runWrite(CallOptions.DEFAULT))).isEqualTo(ErrorCode.UNAVAILABLE);

    nodes.values().forEach(SimProcess::resume);
    runForMillis(1000);
    assertThat(getWriteDeliveries()).isEmpty();
  }

  @Test
  void renewsAnExpiredSessionOnlyForLaterWrites() {
    long watermark = client.getLoop().currentTimeMillis() + 3_600_000;
    scriptedResult = new Result.Refused(ErrorCode.OUTCOME_UNKNOWN, "session expired", watermark);
    assertThat(runWrite(CallOptions.DEFAULT).result()).isEqualTo(scriptedResult);
    scriptedResult = null;
    runWrite(CallOptions.DEFAULT);
    assertThat(deliveries).hasSize(2);
    assertThat(deliveries.get(1).getWrite().session().createdMillis()).isGreaterThan(watermark);
  }

  @Test
  void renewsASessionBeforeKeyedWritesCanEvictIt() {
    for (long idleMillis : new long[] {0, 1900, 1900, 2100}) {
      runForMillis(idleMillis);
      runWrite(CallOptions.DEFAULT);
    }
    assertThat(deliveries)
        .extracting(delivery -> delivery.getWrite().sequence())
        .containsExactly(1L, 2L, 3L, 1L);
    assertThat(deliveries.get(3).getWrite().session())
        .isNotEqualTo(deliveries.get(0).getWrite().session());
  }

  @Test
  void keepsAnUnansweredSequenceRetryable() {
    MessageFilter firstWrite =
        world
            .getNetwork()
            .hold(
                envelope ->
                    envelope.decodeMessage() instanceof ClientMessage.Request request
                        && request.operation() instanceof Operation.Write write
                        && write.sequence() == 1);
    submitWrite(CallOptions.DEFAULT);
    runWrite(CallOptions.DEFAULT);
    runWrite(CallOptions.DEFAULT);
    firstWrite.release();
    awaitOutcome();
    runWrite(CallOptions.DEFAULT);
    assertThat(deliveries)
        .extracting(delivery -> delivery.getWrite().completedBelow())
        .containsExactly(1L, 1L, 1L, 4L);
  }

  @Test
  void boundsOutstandingCallsAndTheSessionWindow() {
    IntStream.rangeClosed(0, 5000).forEach(i -> submitWrite(CallOptions.DEFAULT));
    assertThat(getRefusalCode(awaitOutcome())).isEqualTo(ErrorCode.OVERLOADED);
    runForMillis(100);
    assertThat(deliveries)
        .hasSize(5000)
        .extracting(Delivery::getWrite)
        .allMatch(write -> write.sequence() - write.completedBelow() < Limits.SESSION_WINDOW_MAX);
    outcomes.clear();
    assertThat(runWrite(CallOptions.DEFAULT).result()).isInstanceOf(Result.Written.class);
  }
}
