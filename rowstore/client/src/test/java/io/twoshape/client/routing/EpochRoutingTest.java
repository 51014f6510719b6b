package io.twoshape.client.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.protocol.Operation;
import io.twoshape.protocol.Result;
import io.twoshape.protocol.SessionId;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class EpochRoutingTest extends RouterFixture {
  @Test
  void retriesAStaleWriteUnderTheSameSequence() {
    installEpoch(6, Site.A, false);
    assertThat(runWrite(CallOptions.DEFAULT).result()).isEqualTo(new Result.Written(1, 6, Site.A));
    assertThat(deliveries)
        .hasSize(2)
        .extracting(Delivery::getWrite)
        .containsOnly(deliveries.get(0).getWrite());
  }

  @ParameterizedTest
  @EnumSource(Site.class)
  void waitsAtTheTargetAloneDuringAShortSeal(Site decidedSite) {
    installEpoch(6, Site.A, true);
    submitWrite(CallOptions.DEFAULT);
    runForMillis(70);
    assertThat(deliveries)
        .extracting(Delivery::nodeId, delivery -> delivery.request().epoch())
        .containsExactly(tuple(1, 5L), tuple(5, 7L));

    installEpoch(7, decidedSite, false);
    runForMillis(24);
    assertThat(outcomes)
        .extracting(CallOutcome::result)
        .containsExactly(new Result.Written(1, 7, decidedSite));
    assertThat(deliveries).hasSize(decidedSite == Site.B ? 2 : 3);
  }

  @Test
  void returnsToTheSourceAfterAnAbortThatTheTargetDoesNotReport() {
    installEpoch(6, Site.A, true);
    submitWrite(CallOptions.DEFAULT);
    runForMillis(30);
    nodes.get(5).pause();
    installEpoch(7, Site.A, false);
    runForMillis(310);
    assertThat(outcomes)
        .extracting(CallOutcome::result)
        .containsExactly(new Result.Written(1, 7, Site.A));
  }

  @Test
  void contactsNoFollowerWhileLeadersHoldRequests() {
    installEpoch(6, Site.A, true);
    submitWrite(CallOptions.DEFAULT);
    runForMillis(1500);
    assertThat(deliveries).extracting(Delivery::nodeId).containsOnly(1, 5);
  }

  @ParameterizedTest
  @EnumSource(Site.class)
  void waitsAtBothSitesDuringALongSeal(Site decidedSite) {
    installEpoch(6, Site.A, true);
    submitWrite(CallOptions.DEFAULT);
    runForMillis(340);
    assertThat(getWriteDeliveries())
        .extracting(Delivery::nodeId, delivery -> delivery.request().epoch())
        .containsExactly(tuple(1, 5L), tuple(5, 7L), tuple(1, 7L));

    installEpoch(7, decidedSite, false);
    CallOutcome outcome = awaitOutcome();
    assertThat(outcome.result()).isEqualTo(new Result.Written(1, 7, decidedSite));
    assertThat(outcome.attemptCount()).isEqualTo(3);
  }

  @Test
  void completesAfterASealThatOutlastsTheHold() {
    installEpoch(6, Site.A, true);
    submitWrite(CallOptions.DEFAULT);
    runForMillis(2500);
    installEpoch(7, Site.B, false);
    runForMillis(24);
    assertThat(outcomes)
        .extracting(CallOutcome::result)
        .containsExactly(new Result.Written(1, 7, Site.B));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fallsBackToTheEpochOfALaggingShard(boolean newestIsSeal) {
    describedEpoch = createEpoch(6, Site.A, newestIsSeal);
    fetchDescription();
    assertThat(runWrite(CallOptions.DEFAULT).result()).isEqualTo(new Result.Written(1, 5, Site.A));
    assertThat(runWrite(CallOptions.DEFAULT).attemptCount()).isEqualTo(1);

    installEpoch(7, Site.A, false);
    assertThat(runWrite(CallOptions.DEFAULT).result()).isEqualTo(new Result.Written(1, 7, Site.A));
  }

  @Test
  void findsTheNewPrimaryAfterTheOldSiteIsSwitchedOff() {
    installEpoch(9, Site.B, false);
    IntStream.rangeClosed(1, 3).forEach(nodeId -> nodes.get(nodeId).crashSilently());
    assertThat(runWrite(CallOptions.DEFAULT).result()).isEqualTo(new Result.Written(1, 9, Site.B));
  }

  @Test
  void neverChangesAFixedEpoch() {
    CallOptions options = new CallOptions(5, new SessionId(1, 2), "curl");
    installEpoch(6, Site.A, true);
    assertThat(getRefusalCode(runWrite(options))).isEqualTo(ErrorCode.SEALED);
    installEpoch(7, Site.B, false);
    assertThat(getRefusalCode(runWrite(options))).isEqualTo(ErrorCode.STALE_EPOCH);
    assertThat(deliveries)
        .extracting(
            delivery -> delivery.request().epoch(),
            delivery -> delivery.request().callerName(),
            Delivery::getWrite)
        .containsOnly(tuple(5L, "curl", new Operation.Write(new SessionId(1, 2), 1, 1, MUTATIONS)));
  }

  @Test
  void reportsAFixedEpochThatIsAhead() {
    assertThat(getRefusalCode(runWrite(new CallOptions(99, null, null))))
        .isEqualTo(ErrorCode.EPOCH_AHEAD);
  }

  @Test
  void idleRouterSendsItsLastKnownEpochFirst() {
    installEpoch(8, Site.A, false);
    runForMillis(30_000);
    assertThat(deliveries).isEmpty();

    submitWrite(CallOptions.DEFAULT);
    awaitOutcome();
    assertThat(deliveries)
        .extracting(delivery -> delivery.request().epoch())
        .containsExactly(5L, 8L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leavesAFallbackEpochWhoseSiteIsSwitchedOff(boolean describesCluster) {
    describedEpoch = createEpoch(6, Site.A, false);
    fetchDescription();
    runWrite(CallOptions.DEFAULT);
    switchOffSiteA();
    if (describesCluster) {
      fetchDescription();
    }

    assertThat(runWrite(CallOptions.DEFAULT).result()).isEqualTo(new Result.Written(1, 9, Site.B));
  }

  @Test
  void findsTheNewPrimaryWithRareCallsAndShortTimeouts() {
    switchOffSiteA();
    for (int index = 0; index < 20; index++) {
      router.read(
          "orders",
          "v1",
          "key",
          CallOptions.DEFAULT.withTimeout(Duration.ofMillis(90)),
          outcomes::add);
      runForMillis(2000);
    }

    assertThat(outcomes.get(19).result()).isInstanceOf(Result.Found.class);
  }

  private void switchOffSiteA() {
    installEpoch(9, Site.B, false);
    IntStream.rangeClosed(1, 3).forEach(nodeId -> nodes.get(nodeId).crashSilently());
  }
}
