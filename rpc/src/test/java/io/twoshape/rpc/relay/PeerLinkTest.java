package io.twoshape.rpc.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.simruntime.SimWorld;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PeerLinkTest {
  private static final Duration TRAFFIC_INTERVAL = Duration.ofMillis(200);

  private final SimWorld world = new SimWorld(1);
  private final PeerLink link =
      new PeerLink(
          2, world.startNode(1, Site.A).getLoop(), new RelayCandidates(1), (hopId, sequence) -> {});

  @Test
  void idleLinkIsNotBrokenAgainUntilItsNextPingTimesOut() {
    for (int count = 0; count < 6; count++) {
      link.onTraffic();
      world.runFor(TRAFFIC_INTERVAL);
    }
    assertThat(link.isBroken()).isTrue();
    world.runFor(Duration.ofSeconds(5));

    link.onTraffic();
    assertThat(link.isBroken()).isFalse();
    world.runFor(TRAFFIC_INTERVAL);
    assertThat(link.isBroken()).isTrue();
  }
}
