package io.twoshape.rpc.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeIdentityTest extends NetworkFixture {
  private final NodeInfo receiverInfo = allocateNode(1, Site.A);
  private final Endpoint receiver = startNode(receiverInfo, CREDENTIALS);
  private final NodeInfo originalInfo = allocateNode(2, Site.A);
  private final Endpoint original = startNode(originalInfo, CREDENTIALS);
  private final NodeInfo copyInfo = allocateNode(2, Site.A);
  private final Endpoint copy = startNode(copyInfo, CREDENTIALS);

  NodeIdentityTest() throws IOException {}

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyOfANodeIsRefused(boolean originalStopped) throws Exception {
    loop.runCleanup(() -> receiver.network.updateNodes(List.of(originalInfo)));
    if (originalStopped) {
      original.network.close();
    }
    copy.send(receiverInfo, NODE, "from the copy");

    assertThat(takeNext(copy.rejections)).hasMessageContaining("claims to be node 2");
    assertThat(receiver.messages).isEmpty();

    (originalStopped ? startNode(originalInfo, CREDENTIALS) : original)
        .send(receiverInfo, NODE, "from the original");
    assertThat(receiver.takeMessage().text()).isEqualTo("from the original");
  }

  @Test
  void processAtTheNodesAddressDisconnectsAnEarlierOne() throws Exception {
    copy.send(receiverInfo, NODE, "from an unknown node");
    receiver.takeMessage();

    receiver.send(originalInfo, BULK, "to the original");

    assertThat(original.takeMessage().text()).isEqualTo("to the original");
    assertThat(takeNext(copy.disconnects)).isEqualTo(1);
  }

  @Test
  void storedAddressNeverReplacesAConfiguredOne() throws Exception {
    loop.runCleanup(() -> receiver.network.configureNodes(List.of(copyInfo)));

    receiver.send(originalInfo, NODE, "within the copy");

    assertThat(copy.takeMessage().text()).isEqualTo("within the copy");
  }
}
