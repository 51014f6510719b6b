package io.twoshape.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import org.junit.jupiter.api.Test;

/** A client whose machine withholds its core most of the time. */
final class StarvedClientTest extends RouterFixture {
  @Test
  void findsTheSuccessorOfAFrozenLeaderWithinSixStalls() {
    runWrite(CallOptions.DEFAULT);
    nodes.get(1).pause();
    leaderIds.put(Site.A, 2);

    submitWrite(CallOptions.DEFAULT);
    int stallCount = 0;
    for (; outcomes.isEmpty(); stallCount++) {
      stallClient(90);
    }

    assertThat(stallCount).isLessThanOrEqualTo(6);
  }

  @Test
  void longStallDoesNotMakeALeaderSuspected() {
    runWrite(CallOptions.DEFAULT);
    nodes.get(1).pause();

    submitWrite(CallOptions.DEFAULT);
    stallClient(3000);

    assertThat(deliveries).allMatch(delivery -> delivery.nodeId() == 1);
  }

  private void stallClient(long millis) {
    client.pause();
    runForMillis(millis);
    client.resume();
    runForMillis(10);
  }
}
