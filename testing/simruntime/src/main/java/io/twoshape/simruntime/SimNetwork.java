package io.twoshape.simruntime;

import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The links between all processes. By default they are reliable and ordered, with a round trip of
 * 0.2 ms within a site and 2 ms between sites. A delayed message can reach a restarted node.
 */
public final class SimNetwork {
  private final SimWorld world;
  private final Map<Integer, SimProcess> processes = new LinkedHashMap<>();
  private final Set<Integer> refusingIds = new HashSet<>();
  private final Set<Link> cutLinks = new HashSet<>();
  private final List<MessageFilter> filters = new CopyOnWriteArrayList<>();
  private final Map<Integer, Traffic> trafficByProtocol = new HashMap<>();
  private NetworkFaults faults = NetworkFaults.NONE;
  private long localDelayNanos = 100_000;
  private long siteDelayNanos = 1_000_000;
  private boolean siteLinkCut;

  private record Link(int from, int to) {}

  SimNetwork(SimWorld world) {
    this.world = world;
  }

  /** Sets the mean round trips. Each message varies by half of the delay within a site. */
  public void setRoundTrips(Duration withinSite, Duration betweenSites) {
    localDelayNanos = withinSite.toNanos() / 2;
    siteDelayNanos = betweenSites.toNanos() / 2;
  }

  public void setFaults(NetworkFaults faults) {
    this.faults = faults;
  }

  /** Drops what {@code from} sends to {@code to}, messages in flight included. */
  public void cutOneWay(int from, int to) {
    cutLinks.add(new Link(from, to));
  }

  /** Cuts every link between the two sides, in both directions. */
  public void partition(Collection<Integer> side, Collection<Integer> otherSide) {
    for (int id : side) {
      for (int otherId : otherSide) {
        cutOneWay(id, otherId);
        cutOneWay(otherId, id);
      }
    }
  }

  /** Cuts process {@code id} off from every other process started so far. */
  public void isolate(int id) {
    partition(List.of(id), processes.keySet());
  }

  public void setSiteLinkCut(boolean siteLinkCut) {
    this.siteLinkCut = siteLinkCut;
  }

  /** Restores every cut link. Filters and {@link NetworkFaults} stay. */
  public void heal() {
    cutLinks.clear();
    siteLinkCut = false;
  }

  /** Holds matching messages until the returned filter releases them. */
  public MessageFilter hold(Predicate<Envelope> predicate) {
    return addFilter(new MessageFilter(this, predicate, true));
  }

  /** Drops matching messages until the returned filter is removed. */
  public MessageFilter drop(Predicate<Envelope> predicate) {
    return addFilter(new MessageFilter(this, predicate, false));
  }

  /** Shows {@code observer} each sent message that no earlier filter has matched. */
  public MessageFilter observe(Consumer<Envelope> observer) {
    return drop(
        envelope -> {
          observer.accept(envelope);
          return false;
        });
  }

  private MessageFilter addFilter(MessageFilter filter) {
    filters.add(filter);
    return filter;
  }

  void removeFilter(MessageFilter filter) {
    filters.remove(filter);
  }

  public Traffic getTraffic(int protocolId) {
    Traffic traffic = trafficByProtocol.get(protocolId);
    if (traffic == null) {
      traffic = new Traffic();
      trafficByProtocol.put(protocolId, traffic);
    }
    return traffic;
  }

  /** Tells {@code observer} that its connection to {@code peer} closed, which need not be true. */
  public void sendDisconnectHint(SimProcess observer, SimProcess peer) {
    if (isReachable(peer, observer)) {
      observer.scheduleAt(
          world.nanoTime() + drawDelayNanos(peer, observer),
          () -> observer.getEndpoint().reportDisconnect(peer.getId()));
    }
  }

  void attach(SimProcess process) {
    SimProcess previous = processes.put(process.getId(), process);
    if (previous != null && previous.isAlive()) {
      throw new IllegalStateException("process " + process.getId() + " is already running");
    }
    refusingIds.remove(process.getId());
  }

  void closeConnections(SimProcess crashed) {
    refusingIds.add(crashed.getId());
    for (SimProcess other : processes.values()) {
      if (other.getEndpoint().isConnectedTo(crashed.getId())
          || crashed.getEndpoint().isConnectedTo(other.getId())) {
        sendDisconnectHint(other, crashed);
      }
    }
  }

  void send(SimProcess sender, Envelope envelope) {
    getTraffic(envelope.protocol().id()).countMessage(envelope.bytes().length);
    world.addToFingerprint(Arrays.hashCode(envelope.bytes()));
    for (MessageFilter filter : filters) {
      if (filter.intercept(envelope, () -> transmit(sender, envelope))) {
        return;
      }
    }
    if (drawChance(faults.lossRate())) {
      world.trace(() -> "lost " + envelope);
      return;
    }
    transmit(sender, envelope);
    if (drawChance(faults.duplicationRate())) {
      transmit(sender, envelope);
    }
  }

  private void transmit(SimProcess sender, Envelope envelope) {
    long departureNanos = sender.chargeMessage();
    SimProcess receiver = processes.get(envelope.to());
    if (receiver == null) {
      return;
    }
    if (!receiver.isAlive()) {
      if (envelope.to() > 0 && refusingIds.contains(envelope.to())) {
        sendDisconnectHint(sender, receiver);
      }
      return;
    }
    SimEndpoint.Connection connection =
        sender.getEndpoint().openConnection(envelope.to(), envelope.protocol());
    long arrivalNanos =
        Math.max(connection.lastArrivalNanos, departureNanos + drawDelayNanos(sender, receiver));
    connection.lastArrivalNanos = arrivalNanos;
    if (drawChance(faults.delayRate())) {
      arrivalNanos += world.getRandom().nextLong(faults.delayMax().toNanos() + 1);
    }
    world.scheduleAt(arrivalNanos, () -> deliver(sender, envelope));
  }

  private void deliver(SimProcess sender, Envelope envelope) {
    SimProcess receiver = Objects.requireNonNull(processes.get(envelope.to()));
    if (!isReachable(sender, receiver)) {
      world.trace(() -> "cut " + envelope);
      return;
    }
    receiver.runTask(
        () -> {
          world.trace(envelope::toString);
          receiver.chargeMessage();
          receiver.getEndpoint().receive(sender.getPeer(), envelope);
        });
  }

  void runHandshake(SimProcess initiator, int peerId) {
    SimProcess acceptor = processes.get(peerId);
    if (acceptor != null) {
      initiator.runHandshake(acceptor);
      acceptor.runHandshake(initiator);
    }
  }

  boolean canConnect(SimProcess initiator, int nodeId) {
    SimProcess listener = processes.get(nodeId);
    return listener != null
        && listener.isAlive()
        && !listener.isPaused()
        && isReachable(initiator, listener)
        && isReachable(listener, initiator);
  }

  private boolean isReachable(SimProcess from, SimProcess to) {
    if (siteLinkCut && from.getSite() != to.getSite()) {
      return false;
    }
    return cutLinks.isEmpty()
        || from.getId() == to.getId()
        || !cutLinks.contains(new Link(from.getId(), to.getId()));
  }

  private long drawDelayNanos(SimProcess from, SimProcess to) {
    long meanNanos = from.getSite() == to.getSite() ? localDelayNanos : siteDelayNanos;
    return Math.max(
        0, meanNanos - localDelayNanos / 2 + world.getRandom().nextLong(localDelayNanos + 1));
  }

  private boolean drawChance(double probability) {
    return probability > 0 && world.getRandom().nextDouble() < probability;
  }
}
