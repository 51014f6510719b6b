package io.twoshape.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.runtime.Network;
import io.twoshape.core.runtime.Peer;
import io.twoshape.protocol.ClientMessage;
import io.twoshape.protocol.Operation;
import io.twoshape.protocol.Result;
import io.twoshape.protocol.ShardMap;
import io.twoshape.simruntime.SimProcess;
import io.twoshape.simruntime.SimWorld;
import io.twoshape.simruntime.Traffic;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class StandbyWarmUpTest {
  private static final int LEADER_COUNT = 198;

  private final SimWorld world = new SimWorld(1);

  @Test
  void connectsToEveryStandbyLeaderAtABoundedRate() {
    List<NodeInfo> nodes =
        IntStream.rangeClosed(1, LEADER_COUNT + 1)
            .mapToObj(
                id ->
                    new NodeInfo(
                        id, NodeInfo.Role.STORE, id == 1 ? Site.A : Site.B, "node" + id, 1, 0))
            .toList();
    startPrimary(ShardMap.createInitial(nodes, LEADER_COUNT, 1));
    SimProcess client = world.startClient(Site.A, Peer.Role.APP, "app");
    RequestRouter router =
        new RequestRouter(
            client.getLoop(), client.getNetwork(), nodes.subList(0, 1), RouterSettings.DEFAULT);
    Traffic traffic = world.getNetwork().getTraffic(ClientMessage.PROTOCOL.id());

    for (int shard = 0; shard < LEADER_COUNT; shard++) {
      router.scan(
          "orders",
          "v1",
          shard,
          new Operation.Scan("", 1, false),
          CallOptions.DEFAULT,
          outcome -> {});
    }

    world.runFor(Duration.ofSeconds(3));
    assertThat(traffic.getConnectionCount()).isLessThan(LEADER_COUNT / 3);
    world.runFor(Duration.ofSeconds(13));
    assertThat(traffic.getConnectionCount()).isGreaterThan(LEADER_COUNT + 1);
  }

  /** Starts node 1, which leads every shard and announces a different standby leader for each. */
  private void startPrimary(ShardMap map) {
    Epoch epoch = RouterFixture.createEpoch(2, Site.A, false);
    Network network = world.startNode(1, Site.A).getNetwork();
    network.register(
        ClientMessage.PROTOCOL,
        (sender, message) ->
            network.send(
                sender.id(),
                ClientMessage.PROTOCOL,
                message instanceof ClientMessage.Request request
                    ? new ClientMessage.Reply(
                        request.callId(),
                        epoch.summarize(),
                        map.getReplicas(Site.B, request.shard()).get(0),
                        map.version(),
                        new Result.Page("v1", 1, List.of(), null))
                    : new ClientMessage.ClusterDescription(0, map, epoch)));
  }
}
