package io.twoshape.rpc.relay;

import io.twoshape.core.cluster.BrokenLink;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Network;
import io.twoshape.core.runtime.Peer;
import io.twoshape.core.runtime.Protocol;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/**
 * A node's network that sends through a third node while the direct link to a peer is broken. Every
 * protocol already tolerates the loss and reordering that a change of route causes
 * (journal/node-relay.md).
 */
public final class RelayingNetwork implements Network {
  private record RouteKey(int peerId, Protocol.TrafficClass trafficClass) {}

  private final int nodeId;
  private final EventLoop loop;
  private final Network direct;
  private final RelayCandidates candidates;
  private final Map<Integer, PeerLink> links = new HashMap<>();
  private final Map<RouteKey, ConnectionRoute> routes = new LinkedHashMap<>();
  private final Map<Integer, Runnable> probeCallbacksByPeerId = new HashMap<>();
  private final Map<Integer, BiConsumer<Peer, byte[]>> handlersByProtocolId = new HashMap<>();

  /** Call it on {@code loop}. */
  public RelayingNetwork(int nodeId, EventLoop loop, Network direct) {
    this.nodeId = nodeId;
    this.loop = loop;
    this.direct = direct;
    candidates = new RelayCandidates(nodeId);
    direct.register(
        LinkMessage.createProtocol(Protocol.TrafficClass.INTERACTIVE), this::onLinkMessage);
  }

  @Override
  public <M> void register(Protocol<M> protocol, BiConsumer<Peer, M> handler) {
    direct.register(protocol, handler);
    handlersByProtocolId.put(
        protocol.id(), (origin, bytes) -> handler.accept(origin, protocol.codec().decode(bytes)));
  }

  @Override
  public <M> void send(int peerId, Protocol<M> protocol, M message) {
    if (peerId <= 0 || peerId == nodeId) {
      direct.send(peerId, protocol, message);
      return;
    }
    PeerLink link = getLink(peerId);
    int relayId = link.getRelayId();
    if (relayId == NodeInfo.NO_NODE
        && protocol.trafficClass() != Protocol.TrafficClass.INTERACTIVE) {
      ConnectionRoute route = getRoute(peerId, protocol.trafficClass());
      route.onTraffic();
      relayId = route.getRelayId();
    }

    if (relayId == NodeInfo.NO_NODE) {
      direct.send(peerId, protocol, message);
    } else {
      sendBody(
          relayId,
          peerId,
          new LinkMessage.Payload(
              protocol.id(), protocol.trafficClass(), protocol.codec().encode(message)));
    }
    link.onTraffic();
  }

  @Override
  public void connect(int peerId, Protocol<?> protocol) {
    direct.connect(peerId, protocol);
  }

  @Override
  public void probeConnection(int peerId, Runnable onConnected) {
    int relayId = getLink(peerId).getRelayId();
    if (relayId == NodeInfo.NO_NODE) {
      direct.probeConnection(peerId, onConnected);
    } else {
      probeCallbacksByPeerId.put(peerId, onConnected);
      sendBody(relayId, relayId, new LinkMessage.ProbeRequest(peerId));
    }
  }

  @Override
  public void updateNodes(List<NodeInfo> nodes) {
    candidates.setNodes(nodes);
    direct.updateNodes(nodes);
  }

  @Override
  public NodeInfo applyConfiguredAddress(NodeInfo node) {
    return direct.applyConfiguredAddress(node);
  }

  /** The failed connections to a peer that a relay reaches say nothing about that peer. */
  @Override
  public void addDisconnectListener(IntConsumer listener) {
    direct.addDisconnectListener(
        peerId -> {
          if (peerId <= 0 || getLink(peerId).getRelayId() == NodeInfo.NO_NODE) {
            listener.accept(peerId);
          }
        });
  }

  @Override
  public boolean isCongested(int clientId) {
    return direct.isCongested(clientId);
  }

  @Override
  public long getClientBacklogNanos() {
    return direct.getClientBacklogNanos();
  }

  @Override
  public List<BrokenLink> listBrokenLinks() {
    Stream<BrokenLink> brokenLinks =
        links.entrySet().stream()
            .filter(entry -> entry.getValue().isBroken())
            .map(entry -> new BrokenLink(nodeId, entry.getKey(), entry.getValue().getRelayId()));
    Stream<BrokenLink> brokenConnections =
        routes.entrySet().stream()
            .filter(entry -> entry.getValue().isRelaying())
            .map(
                entry ->
                    new BrokenLink(nodeId, entry.getKey().peerId(), entry.getValue().getRelayId()));
    return Stream.concat(brokenLinks, brokenConnections).toList();
  }

  @Override
  public boolean isUnreachable(int peerId) {
    return getLink(peerId).isUnreachable();
  }

  private PeerLink getLink(int peerId) {
    PeerLink link = links.get(peerId);
    if (link == null) {
      link =
          new PeerLink(
              peerId,
              loop,
              candidates,
              (nextHopId, sequence) -> sendBody(nextHopId, peerId, new LinkMessage.Ping(sequence)));
      links.put(peerId, link);
    }
    return link;
  }

  private ConnectionRoute getRoute(int peerId, Protocol.TrafficClass trafficClass) {
    return routes.computeIfAbsent(
        new RouteKey(peerId, trafficClass),
        key ->
            new ConnectionRoute(
                peerId,
                loop,
                getLink(peerId),
                candidates,
                nextHopId ->
                    sendBody(nextHopId, peerId, new LinkMessage.ConnectionPing(trafficClass))));
  }

  private void onLinkMessage(Peer lastHop, LinkMessage message) {
    int originId = message.originId();
    if (message.targetId() != nodeId) {
      direct.send(message.targetId(), message.selectProtocol(), message);
    } else if (message.body() instanceof LinkMessage.Ping ping) {
      sendBody(lastHop.id(), originId, new LinkMessage.Pong(ping.sequence()));
    } else if (message.body() instanceof LinkMessage.Pong pong) {
      getLink(originId).onPong(lastHop.id(), pong.sequence());
    } else if (message.body() instanceof LinkMessage.ConnectionPing ping) {
      int relayId = lastHop.id() == originId ? NodeInfo.NO_NODE : lastHop.id();
      sendBody(originId, originId, new LinkMessage.ConnectionPong(ping.trafficClass(), relayId));
    } else if (message.body() instanceof LinkMessage.ConnectionPong pong) {
      getRoute(originId, pong.testedClass()).onPong(pong.relayId());
    } else if (message.body() instanceof LinkMessage.ProbeRequest request) {
      direct.probeConnection(
          request.peerId(),
          () -> sendBody(originId, originId, new LinkMessage.ProbeReply(request.peerId())));
    } else if (message.body() instanceof LinkMessage.ProbeReply reply) {
      Optional.ofNullable(probeCallbacksByPeerId.remove(reply.peerId())).ifPresent(Runnable::run);
    } else if (message.body() instanceof LinkMessage.Payload payload) {
      // The route back is then ready before an answer needs it.
      getLink(originId).onTraffic();
      BiConsumer<Peer, byte[]> handler = handlersByProtocolId.get(payload.protocolId());
      if (handler != null) {
        handler.accept(Peer.createNode(originId), payload.bytes());
      }
    }
  }

  private void sendBody(int nextHopId, int targetId, LinkMessage.Body body) {
    LinkMessage message = new LinkMessage(nodeId, targetId, body);
    direct.send(nextHopId, message.selectProtocol(), message);
  }
}
