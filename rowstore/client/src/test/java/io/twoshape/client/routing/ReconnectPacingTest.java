package io.twoshape.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.runtime.Network;
import io.twoshape.core.runtime.Peer;
import io.twoshape.protocol.ClientMessage;
import io.twoshape.protocol.Operation;
import io.twoshape.protocol.Result;
import io.twoshape.protocol.ShardMap;
import io.twoshape.simruntime.SimProcess;
import io.twoshape.simruntime.SimWorld;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each shard has its own preferred leader and standby leader, and shares one other replica. */
final class ReconnectPacingTest {
  private static final int SHARD_COUNT = 99;
  private static final int SHARED_NODE_ID = 1;
  private static final int FIRST_PREFERRED_ID = 2;
  private static final int FIRST_STANDBY_ID = FIRST_PREFERRED_ID + SHARD_COUNT;
  private static final List<Integer> PREFERRED_IDS = listIds(FIRST_PREFERRED_ID);
  private static final List<Integer> STANDBY_IDS = listIds(FIRST_STANDBY_ID);
  private static final List<NodeInfo> NODES =
      IntStream.range(SHARED_NODE_ID, FIRST_STANDBY_ID + SHARD_COUNT)
          .mapToObj(
              id ->
                  new NodeInfo(
                      id,
                      NodeInfo.Role.STORE,
                      id < FIRST_STANDBY_ID ? Site.A : Site.B,
                      "node" + id,
                      1,
                      0))
          .toList();
  private static final Epoch EPOCH = RouterFixture.createEpoch(2, Site.A, false);
  private static final ShardMap MAP =
      new ShardMap(
          1,
          NODES,
          PREFERRED_IDS.stream().map(id -> List.of(id, SHARED_NODE_ID)).toList(),
          STANDBY_IDS.stream().map(List::of).toList());

  private final SimWorld world = new SimWorld(1);
  private final SimProcess client = world.startClient(Site.A, Peer.Role.APP, "app");
  private final Map<Integer, SimProcess> processes = new TreeMap<>();

  /** The node of each message and of each request for a connection. */
  private final List<Integer> contactedIds = new ArrayList<>();

  private final RequestRouter router =
      new RequestRouter(
          client.getLoop(), createRecordingNetwork(), NODES.subList(0, 1), RouterSettings.DEFAULT);
  private int servedCount;

  @BeforeEach
  void startCluster() {
    NODES.forEach(this::startNode);
    runLoad(Duration.ofSeconds(10));
  }

  @Test
  void probesFailedPreferredLeadersInTurnAtABoundedRate() {
    PREFERRED_IDS.forEach(id -> processes.get(id).crash());

    assertPacedContacts(PREFERRED_IDS);
  }

  @Test
  void probesRelayedLeadersInTurnAtABoundedRate() {
    world.getNetwork().partition(List.of(client.getId()), PREFERRED_IDS);

    assertPacedContacts(PREFERRED_IDS);
  }

  @Test
  void reconnectsToFailedStandbyLeadersInTurnAtABoundedRate() {
    STANDBY_IDS.forEach(id -> processes.get(id).crash());

    assertPacedContacts(STANDBY_IDS);
  }

  @Test
  void probesOneFailedNodeAtTheFullRateAfterManyHaveReturned() {
    world.getNetwork().partition(List.of(client.getId()), PREFERRED_IDS);
    runLoad(Duration.ofSeconds(2));
    world.getNetwork().heal();
    runLoad(Duration.ofSeconds(6));
    processes.get(FIRST_PREFERRED_ID).crash();

    runLoad(Duration.ofSeconds(3));

    assertThat(contactedIds).filteredOn(id -> id == FIRST_PREFERRED_ID).hasSizeGreaterThan(8);
  }

  private void assertPacedContacts(List<Integer> nodeIds) {
    runLoad(Duration.ofSeconds(2));
    runLoad(Duration.ofSeconds(10));

    assertThat(contactedIds)
        .filteredOn(nodeIds::contains)
        .containsAll(nodeIds)
        .hasSizeLessThan(300);
    assertThat(servedCount).isEqualTo(100 * SHARD_COUNT);
  }

  /** Resets the counts, and scans every shard once per 100 ms. */
  private void runLoad(Duration duration) {
    contactedIds.clear();
    servedCount = 0;
    for (int millis = 0; millis < duration.toMillis(); millis++) {
      if (millis % 100 < SHARD_COUNT) {
        router.scan(
            "orders",
            "v1",
            millis % 100,
            new Operation.Scan("", 1, false),
            CallOptions.DEFAULT,
            outcome -> servedCount += outcome.result() instanceof Result.Page ? 1 : 0);
      }
      world.runFor(Duration.ofMillis(1));
    }
    world.runFor(Duration.ofMillis(20));
  }

  private Network createRecordingNetwork() {
    return (Network)
        Proxy.newProxyInstance(
            Network.class.getClassLoader(),
            new Class<?>[] {Network.class},
            (proxy, method, arguments) -> {
              if (List.of("send", "connect").contains(method.getName())) {
                contactedIds.add((Integer) arguments[0]);
              }
              return method.invoke(client.getNetwork(), arguments);
            });
  }

  private void startNode(NodeInfo node) {
    SimProcess process = world.startNode(node.id(), node.site());
    processes.put(node.id(), process);
    process
        .getNetwork()
        .register(
            ClientMessage.PROTOCOL,
            (sender, message) ->
                process
                    .getNetwork()
                    .send(sender.id(), ClientMessage.PROTOCOL, createAnswer(node.id(), message)));
  }

  /** The shared node leads the shards whose preferred leader has crashed. */
  private ClientMessage createAnswer(int nodeId, ClientMessage message) {
    if (message instanceof ClientMessage.Relay relay) {
      return createAnswer(relay.nodeId(), relay.request());
    }
    if (!(message instanceof ClientMessage.Request request)) {
      return new ClientMessage.ClusterDescription(0, MAP, EPOCH);
    }
    int preferredId = PREFERRED_IDS.get(request.shard());
    int leaderId = processes.get(preferredId).isAlive() ? preferredId : SHARED_NODE_ID;
    return new ClientMessage.Reply(
        request.callId(),
        EPOCH.summarize(),
        STANDBY_IDS.get(request.shard()),
        MAP.version(),
        nodeId == leaderId
            ? new Result.Page("v1", 1, List.of(), null)
            : new Result.Retry(ErrorCode.NOT_LEADER, leaderId));
  }

  private static List<Integer> listIds(int firstId) {
    return IntStream.range(firstId, firstId + SHARD_COUNT).boxed().toList();
  }
}
