package io.twoshape.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.row.Row;
import io.twoshape.core.runtime.Network;
import io.twoshape.core.runtime.Peer;
import io.twoshape.protocol.ClientMessage;
import io.twoshape.protocol.Result;
import io.twoshape.protocol.ShardMap;
import io.twoshape.simruntime.SimProcess;
import io.twoshape.simruntime.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class MirroringSettingTest {
  private static final int MIRROR_LATENCY_MAX_MILLIS = 100;

  private final SimWorld world = new SimWorld(1);
  private final List<ClientMessage> messages = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyAClientThatMirrorsReportsToTheGate(boolean mirroring) {
    startLeaderThatAsksForMirroring();
    SimProcess client = world.startClient(Site.A, Peer.Role.APP, "app");
    RequestRouter router =
        new RequestRouter(
            client.getLoop(),
            client.getNetwork(),
            RouterFixture.NODES.subList(0, 1),
            RouterSettings.DEFAULT.withMirroring(mirroring));

    client
        .getLoop()
        .scheduleRepeating(
            Duration.ofMillis(100),
            () -> router.read("orders", "v1", "key", CallOptions.DEFAULT, outcome -> {}));
    world.runFor(Duration.ofSeconds(2));

    assertThat(messages.stream().anyMatch(ClientMessage.MirrorFeedback.class::isInstance))
        .isEqualTo(mirroring);
  }

  private void startLeaderThatAsksForMirroring() {
    Epoch epoch = RouterFixture.createEpoch(2, Site.A, false);
    ShardMap map = ShardMap.createInitial(RouterFixture.NODES, 1, 3);
    Network network = world.startNode(1, Site.A).getNetwork();
    network.register(
        ClientMessage.PROTOCOL,
        (sender, message) -> {
          messages.add(message);
          network.send(
              sender.id(),
              ClientMessage.PROTOCOL,
              message instanceof ClientMessage.Request request
                  ? new ClientMessage.Reply(
                      request.callId(),
                      epoch.summarize(),
                      0,
                      map.version(),
                      MIRROR_LATENCY_MAX_MILLIS,
                      new Result.Found(1, "v1", 1, Row.EMPTY),
                      0)
                  : new ClientMessage.ClusterDescription(0, map, epoch));
        });
  }
}
