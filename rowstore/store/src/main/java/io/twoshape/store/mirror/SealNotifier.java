package io.twoshape.store.mirror;

import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.runtime.Network;
import io.twoshape.protocol.ClientMessage;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Tells subscribed clients of a seal. A client at the target's site would otherwise learn of it a
 * link round trip later, from the source, and then send all the requests of that time again.
 */
public final class SealNotifier {
  private static final int SUBSCRIBER_COUNT_MAX = 4096;

  private final Network network;
  private final Set<Integer> subscriberIds = new LinkedHashSet<>();

  public SealNotifier(Network network) {
    this.network = network;
  }

  /** Subscribes {@code clientId} until the next epoch. */
  public void addSubscriber(int clientId) {
    if (subscriberIds.size() < SUBSCRIBER_COUNT_MAX) {
      subscriberIds.add(clientId);
    }
  }

  public void onEpoch(Epoch committed) {
    if (committed.sealed()) {
      var notification = new ClientMessage.SealNotification(committed.summarize());
      subscriberIds.forEach(id -> network.send(id, ClientMessage.PROTOCOL, notification));
    }
    subscriberIds.clear();
  }
}
