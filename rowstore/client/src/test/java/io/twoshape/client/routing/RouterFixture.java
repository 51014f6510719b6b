package io.twoshape.client.routing;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import io.twoshape.core.runtime.Peer;
import io.twoshape.protocol.ClientMessage;
import io.twoshape.protocol.ClientMessage.Request;
import io.twoshape.protocol.Operation;
import io.twoshape.protocol.Result;
import io.twoshape.protocol.ShardMap;
import io.twoshape.simruntime.SimProcess;
import io.twoshape.simruntime.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;

/**
 * A router and one scripted shard in simulated time. Nodes 1 to 3 are at site A, and 4 to 6 at site
 * B.
 */
abstract class RouterFixture {
  static final List<NodeInfo> NODES =
      IntStream.rangeClosed(1, 6)
          .mapToObj(id -> new NodeInfo(id, NodeInfo.Role.STORE, getSite(id), "node" + id, 1, 0))
          .toList();
  static final List<Mutation> MUTATIONS =
      List.of(new Mutation(Mutation.Kind.PUT, "key", Row.of("count", 1), Mutation.ANY_VERSION));

  record Delivery(int nodeId, Request request) {
    Operation.Write getWrite() {
      return (Operation.Write) request.operation();
    }
  }

  final SimWorld world = new SimWorld(1);
  final Map<Integer, SimProcess> nodes = new HashMap<>();
  final Map<Site, Integer> leaderIds = new EnumMap<>(Map.of(Site.A, 1, Site.B, 5));
  final List<Delivery> deliveries = new ArrayList<>();
  final List<CallOutcome> outcomes = new ArrayList<>();
  final SimProcess client = world.startClient(Site.A, Peer.Role.APP, "app");
  final RequestRouter router =
      new RequestRouter(
          client.getLoop(),
          client.getNetwork(),
          NODES,
          new RouterSettings(Duration.ofSeconds(10), 5000));
  private final List<Delivery> heldDeliveries = new ArrayList<>();
  private Epoch epoch = createEpoch(5, Site.A, false);
  ShardMap map = ShardMap.createInitial(NODES, 1, 3);
  Epoch describedEpoch = epoch;

  /** Replaces the answer of the primary's leader when it is not null. */
  Result scriptedResult;

  /** How long each request occupies the cluster, which serves one at a time. */
  Duration serviceTime = Duration.ZERO;

  int writtenCount;
  private long busyUntilNanos = client.getLoop().nanoTime();

  @BeforeEach
  void startCluster() {
    world.getNetwork().setRoundTrips(Duration.ofMillis(1), Duration.ofMillis(30));
    NODES.forEach(node -> startNode(node.id()));
    fetchDescription();
  }

  void startNode(int nodeId) {
    SimProcess node = world.startNode(nodeId, getSite(nodeId));
    nodes.put(nodeId, node);
    node.getNetwork()
        .register(
            ClientMessage.PROTOCOL,
            (sender, message) -> {
              if (message instanceof Request request) {
                deliveries.add(new Delivery(nodeId, request));
                enqueueRequest(new Delivery(nodeId, request));
              } else {
                node.getNetwork()
                    .send(
                        sender.id(),
                        ClientMessage.PROTOCOL,
                        new ClientMessage.ClusterDescription(0, map, describedEpoch));
              }
            });
  }

  void fetchDescription() {
    List<Object> descriptions = new ArrayList<>();
    router.describeCluster(description -> descriptions.add(description.orElseThrow()));
    world.runUntil(() -> !descriptions.isEmpty(), Duration.ofSeconds(5));
  }

  static Site getSite(int nodeId) {
    return nodeId >= 4 && nodeId <= 6 ? Site.B : Site.A;
  }

  static Epoch createEpoch(long number, Site primarySite, boolean sealed) {
    return new Epoch(
        number, Phase.READ_FLIP, primarySite, 0, sealed, true, Phase.READ_FLIP, List.of());
  }

  void installEpoch(long number, Site primarySite, boolean sealed) {
    epoch = createEpoch(number, primarySite, sealed);
    describedEpoch = epoch;
    List<Delivery> released = List.copyOf(heldDeliveries);
    heldDeliveries.clear();
    released.forEach(this::serveRequest);
  }

  void submitWrite(CallOptions options) {
    router.write("orders", "v1", MUTATIONS, options, outcomes::add);
  }

  CallOutcome runWrite(CallOptions options) {
    submitWrite(options);
    return awaitOutcome();
  }

  CallOutcome awaitOutcome() {
    world.runUntil(() -> !outcomes.isEmpty(), Duration.ofSeconds(11));
    return outcomes.remove(0);
  }

  void runForMillis(long millis) {
    world.runFor(Duration.ofMillis(millis));
  }

  List<Delivery> getWriteDeliveries() {
    return deliveries.stream()
        .filter(delivery -> delivery.request.operation() instanceof Operation.Write)
        .toList();
  }

  static ErrorCode getRefusalCode(CallOutcome outcome) {
    return ((Result.Refused) outcome.result()).code();
  }

  private void enqueueRequest(Delivery delivery) {
    if (serviceTime.isZero()) {
      serveRequest(delivery);
    } else {
      long now = client.getLoop().nanoTime();
      busyUntilNanos = Math.max(busyUntilNanos, now) + serviceTime.toNanos();
      world.schedule(Duration.ofNanos(busyUntilNanos - now), () -> serveRequest(delivery));
    }
  }

  private void serveRequest(Delivery delivery) {
    Request request = delivery.request;
    Site site = getSite(delivery.nodeId);
    if (leaderIds.get(site) != delivery.nodeId) {
      sendRetry(delivery, ErrorCode.NOT_LEADER);
    } else if (request.epoch() > epoch.number()) {
      heldDeliveries.add(delivery);
      world.schedule(
          Duration.ofSeconds(1),
          () -> {
            if (heldDeliveries.remove(delivery)) {
              sendRetry(delivery, epoch.sealed() ? ErrorCode.SEALED : ErrorCode.EPOCH_AHEAD);
            }
          });
    } else if (site != epoch.primarySite()) {
      sendRetry(delivery, ErrorCode.NOT_PRIMARY);
    } else if (epoch.sealed()) {
      sendRetry(delivery, ErrorCode.SEALED);
    } else if (scriptedResult != null) {
      sendReply(delivery, scriptedResult);
    } else if (!(request.operation() instanceof Operation.Write)) {
      sendReply(delivery, new Result.Found(1, "v1", 1, Row.EMPTY));
    } else if (request.epoch() < epoch.number()) {
      sendRetry(delivery, ErrorCode.STALE_EPOCH);
    } else {
      writtenCount++;
      sendReply(delivery, new Result.Written(1, epoch.number(), site));
    }
  }

  private void sendRetry(Delivery delivery, ErrorCode code) {
    sendReply(delivery, new Result.Retry(code, leaderIds.get(getSite(delivery.nodeId))));
  }

  private void sendReply(Delivery delivery, Result result) {
    int otherLeaderId = leaderIds.get(getSite(delivery.nodeId).getOther());
    nodes
        .get(delivery.nodeId)
        .getNetwork()
        .send(
            client.getId(),
            ClientMessage.PROTOCOL,
            new ClientMessage.Reply(
                delivery.request.callId(),
                epoch.summarize(),
                otherLeaderId,
                map.version(),
                result));
  }
}
