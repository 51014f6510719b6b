package io.twoshape.rpc.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.rpc.emulation.LinkConditions;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LinkEmulationTest extends NetworkFixture {
  private static final long HOUR_MICROS = TimeUnit.HOURS.toMicros(1);

  private NodeInfo addressB;
  private Endpoint nodeA;
  private Endpoint nodeB;

  @BeforeEach
  void startNodes() throws IOException {
    nodeA = startNode(allocateNode(1, Site.A), CREDENTIALS);
    addressB = allocateNode(2, Site.B);
    nodeB = startNode(addressB, CREDENTIALS);
  }

  @Test
  void addsTheRoundTripForAClientAtTheOtherSite() throws Exception {
    Endpoint client = startClient("app-token", null);
    client.send(addressB, APP, "connect");
    nodeB.takeMessage();
    nodeB.setLinkConditions(new LinkConditions(200_000, 0, 0, List.of()));

    long startNanos = System.nanoTime();
    client.send(addressB, APP, "request");
    nodeB.send(nodeB.takeMessage().sender().id(), APP, "reply");
    client.takeMessage();
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThanOrEqualTo(Duration.ofMillis(200));
  }

  @Test
  void delaysOnlyReplicationAndReleasesItInOrderWhenRestored() throws Exception {
    nodeA.send(addressB, STREAM, "connect");
    nodeB.takeMessage();
    nodeA.setLinkConditions(new LinkConditions(0, 0, HOUR_MICROS, List.of()));
    nodeA.send(addressB, STREAM, "first");
    nodeA.send(addressB, NODE, "interactive");
    assertThat(nodeB.takeMessage().text()).isEqualTo("interactive");

    nodeA.setLinkConditions(LinkConditions.NONE);
    nodeA.send(addressB, STREAM, "second");
    assertThat(nodeB.takeMessage().text()).isEqualTo("first");
    assertThat(nodeB.takeMessage().text()).isEqualTo("second");
  }

  @Test
  void capsTheBandwidth() throws Exception {
    nodeA.setLinkConditions(new LinkConditions(0, 8_000_000, 0, List.of()));
    long startNanos = System.nanoTime();
    for (int i = 0; i < 4; i++) {
      nodeA.send(addressB, i < 3 ? STREAM : BULK, "x".repeat(100_000));
      nodeB.takeMessage();
    }
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofMillis(295));
  }

  @Test
  void givesTheStreamPriorityOverBulkTraffic() throws Exception {
    nodeA.setLinkConditions(new LinkConditions(0, 8000, 0, List.of()));
    nodeA.send(addressB, BULK, "x".repeat(1 << 20));
    nodeB.takeMessage();
    nodeA.send(addressB, BULK, "bulk");
    nodeA.send(addressB, STREAM, "stream");
    assertThat(nodeB.takeMessage().text()).isEqualTo("stream");

    nodeA.setLinkConditions(LinkConditions.NONE);
    assertThat(nodeB.takeMessage().text()).isEqualTo("bulk");
  }

  @Test
  void cutsOneDirection() throws Exception {
    nodeB.setLinkConditions(
        new LinkConditions(0, 0, 0, List.of(new LinkConditions.Cut(List.of(2), List.of(1)))));
    nodeA.send(addressB, NODE, "forward");
    assertThat(nodeB.takeMessage().text()).isEqualTo("forward");

    nodeB.send(1, NODE, "dropped");
    nodeB.setLinkConditions(LinkConditions.NONE);
    nodeB.send(1, NODE, "healed");
    assertThat(nodeA.takeMessage().text()).isEqualTo("healed");
  }

  @Test
  void cutsTheClientsOfASiteButNotOperators() throws Exception {
    Endpoint client = startClient("app-token", null);
    client.send(addressB, APP, "connect");
    nodeB.takeMessage();
    nodeB.setLinkConditions(
        new LinkConditions(
            0,
            0,
            0,
            LinkConditions.Cut.between(List.of(2), List.of(LinkConditions.getClientsId(Site.A)))));
    client.send(addressB, APP, "dropped");
    startClient("operator-token", null).send(addressB, OPERATOR, "heal");
    assertThat(nodeB.takeMessage().text()).isEqualTo("heal");
  }
}
