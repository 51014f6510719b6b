package io.twoshape.simulator.fault;

import io.twoshape.simruntime.Envelope;
import io.twoshape.simruntime.NetworkFaults;
import io.twoshape.simruntime.SimNetwork;
import io.twoshape.simulator.cluster.RandomChoices;
import io.twoshape.simulator.cluster.SimCluster;
import io.twoshape.simulator.cluster.SimNode;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** Faults of the network. */
final class LinkFaults {
  private static final int PROTOCOL_ID_MAX = 14;

  private final SimCluster cluster;
  private final SimNetwork network;
  private final RandomGenerator random;

  LinkFaults(SimCluster cluster, RandomGenerator random) {
    this.cluster = cluster;
    this.random = random;
    network = cluster.getWorld().getNetwork();
  }

  List<SimFault> listFaults() {
    return List.of(
        new SimFault("node cut off from its peers", this::cutOffFromPeers),
        new SimFault("node pause, clients served first", this::pauseAndServeClientsFirst),
        new SimFault("one-way partition", this::partitionOneWay),
        new SimFault("node cut off from clients", node -> cutOffFromClients(List.of(node))),
        new SimFault(
            "site cut off from clients",
            node -> cutOffFromClients(cluster.getNodes(node.getInfo().site()))),
        new SimFault("one protocol of a node stalled", this::stallProtocol),
        new SimFault("site link cut", _ -> cutSiteLink()),
        new SimFault("long site link", _ -> lengthenSiteLink()),
        new SimFault(
            "site link cut one way",
            node ->
                blockTraffic(
                    cluster.getNodes(node.getInfo().site()),
                    cluster.getNodes(node.getInfo().site().getOther()))),
        new SimFault("false disconnect hint", this::sendFalseHints));
  }

  NetworkFaults drawMessageFaults() {
    List<Double> rates = List.of(0.0, 0.002, 0.03);
    return new NetworkFaults(
        RandomChoices.pickOne(random, rates),
        RandomChoices.pickOne(random, rates),
        RandomChoices.pickOne(random, rates),
        RandomChoices.drawDuration(random, 5, 3000));
  }

  private Runnable lengthenSiteLink() {
    cluster.setSiteRoundTrip(RandomChoices.drawDuration(random, 150, 600));
    return () -> cluster.setSiteRoundTrip(cluster.getSettings().siteRoundTrip());
  }

  private Runnable cutOffFromPeers(SimNode node) {
    return dropOrDelay(
        message -> message.from() > 0 && message.to() > 0 && crossesBoundary(message, node));
  }

  /** A resumed process reads its sockets in any order, so a deposed leader may not know it yet. */
  private Runnable pauseAndServeClientsFirst(SimNode node) {
    Runnable reconnect = cutOffFromPeers(node);
    node.getProcess().pause();
    return () -> {
      node.getProcess().resume();
      reconnect.run();
    };
  }

  private Runnable partitionOneWay(SimNode node) {
    List<SimNode> others =
        cluster.getNodes().stream()
            .filter(other -> !other.equals(node) && random.nextInt(4) > 0)
            .toList();
    return random.nextBoolean()
        ? blockTraffic(List.of(node), others)
        : blockTraffic(others, List.of(node));
  }

  /** Blocks the requests, the replies or both, between {@code nodes} and about half the clients. */
  private Runnable cutOffFromClients(List<SimNode> nodes) {
    Set<Integer> nodeIds = collectIds(nodes);
    int clientParity = random.nextInt(2);
    BiPredicate<Integer, Integer> isCut =
        (clientId, nodeId) ->
            clientId < 0 && (clientId & 1) == clientParity && nodeIds.contains(nodeId);
    Predicate<Envelope> requests = message -> isCut.test(message.from(), message.to());
    Predicate<Envelope> replies = message -> isCut.test(message.to(), message.from());
    return dropOrDelay(
        RandomChoices.pickOne(random, List.of(requests, replies, requests.or(replies))));
  }

  private Runnable stallProtocol(SimNode node) {
    int protocolId = 1 + random.nextInt(PROTOCOL_ID_MAX);
    return dropOrDelay(
        message -> message.protocol().id() == protocolId && crossesBoundary(message, node));
  }

  private Runnable cutSiteLink() {
    network.setSiteLinkCut(true);
    return () -> network.setSiteLinkCut(false);
  }

  private Runnable sendFalseHints(SimNode node) {
    cluster.getNodes().stream()
        .filter(other -> !other.equals(node))
        .forEach(other -> network.sendDisconnectHint(other.getProcess(), node.getProcess()));
    return SimFault.NOTHING_TO_UNDO;
  }

  private Runnable blockTraffic(List<SimNode> senders, List<SimNode> receivers) {
    Set<Integer> senderIds = collectIds(senders);
    Set<Integer> receiverIds = collectIds(receivers);
    return dropOrDelay(
        message -> senderIds.contains(message.from()) && receiverIds.contains(message.to()));
  }

  private static Set<Integer> collectIds(List<SimNode> nodes) {
    return nodes.stream().map(SimNode::getId).collect(Collectors.toSet());
  }

  private Runnable dropOrDelay(Predicate<Envelope> predicate) {
    return random.nextBoolean()
        ? network.drop(predicate)::remove
        : network.hold(predicate)::release;
  }

  private static boolean crossesBoundary(Envelope message, SimNode node) {
    return (message.from() == node.getId()) != (message.to() == node.getId());
  }
}
