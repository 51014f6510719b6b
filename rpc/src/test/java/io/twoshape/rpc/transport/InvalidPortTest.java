package io.twoshape.rpc.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import org.junit.jupiter.api.Test;

class InvalidPortTest extends NetworkFixture {
  @Test
  void peerWithAnInvalidPortDoesNotStopTheNode() throws Exception {
    NodeInfo address = allocateNode(1, Site.A);
    Endpoint receiver = startNode(address, CREDENTIALS);
    Endpoint sender = startNode(allocateNode(2, Site.A), CREDENTIALS);

    sender.send(createNodeInfo(3, Site.A, 74_000), NODE, "undeliverable");
    sender.send(address, NODE, "next");

    assertThat(receiver.takeMessage().text()).isEqualTo("next");
  }
}
