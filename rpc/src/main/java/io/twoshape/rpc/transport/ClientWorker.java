package io.twoshape.rpc.transport;

import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import io.twoshape.core.row.RefusalException;
import io.twoshape.rpc.loop.NettyEventLoop;
import io.twoshape.rpc.transport.FrameCodec.Frame;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * Does the socket, TLS and decoding work of authenticated clients on an I/O loop, and exchanges
 * batches with the protocol loop. On a small machine, the two are the same loop.
 */
final class ClientWorker implements Connection.Listener {
  /** The network's side of a worker. Its listeners run on {@code loop}. */
  record Owner(
      NettyEventLoop loop,
      LocalIdentity self,
      ProtocolRegistry protocols,
      IntConsumer onDisconnected,
      Consumer<RefusalException> onRejected) {}

  private final Owner owner;
  private final ConnectionGroup group;
  private final ClientInputQuota quota;
  private final InputBudget inputBudget;
  private final ClientOutputQueue output;
  private final IntObjectMap<Connection> clients = new IntObjectHashMap<>();
  private final Set<Integer> congestedClientIds = ConcurrentHashMap.newKeySet();
  private List<Runnable> deliveries = new ArrayList<>();

  /** {@code bytesMax} is the budget for input, and again for output. */
  ClientWorker(Owner owner, NettyEventLoop ioLoop, long bytesMax) {
    inputBudget = new InputBudget(bytesMax);
    this.owner = owner;
    group = new ConnectionGroup(ioLoop, owner.self, bytesMax, this);
    quota = new ClientInputQuota(ioLoop);
    output = new ClientOutputQueue(owner.loop, ioLoop, this::writeFrame);
  }

  ConnectionGroup getGroup() {
    return group;
  }

  /** Queues {@code frame}, from the protocol loop. */
  void send(int clientId, Frame frame) {
    output.addFrame(clientId, frame);
  }

  boolean isCongested(int clientId) {
    return output.isCongested()
        || (!congestedClientIds.isEmpty() && congestedClientIds.contains(clientId));
  }

  long getBacklogNanos() {
    return quota.getBacklogNanos();
  }

  @Override
  public void onAuthenticated(Connection connection, Remote remote) {
    clients.put(remote.peer().id(), connection);
  }

  @Override
  public InputBudget getInputBudget() {
    return inputBudget;
  }

  @Override
  public boolean acceptsInput() {
    return quota.isAvailable();
  }

  @Override
  public void deferInput(Runnable reader) {
    quota.deferReader(reader);
  }

  @Override
  public void onFrame(Remote remote, Frame frame) {
    Runnable delivery = owner.protocols.decodeDelivery(remote.peer(), frame);
    int payloadBytes = frame.length();
    TrafficShaper.Action action = group.shaper.classifyInput(remote);
    if (action == TrafficShaper.Action.PASS) {
      addDelivery(delivery, payloadBytes);
    } else if (action == TrafficShaper.Action.DELAY) {
      group.shaper.delayInput(() -> addDelivery(delivery, payloadBytes));
    }
  }

  @Override
  public void onRejected(RefusalException reason) {
    addDelivery(() -> owner.onRejected.accept(reason), 0);
  }

  @Override
  public void onClosed(Connection connection, Remote remote) {
    int clientId = remote.peer().id();
    clients.remove(clientId);
    congestedClientIds.remove(clientId);
    addDelivery(() -> owner.onDisconnected.accept(clientId), 0);
  }

  private void addDelivery(Runnable delivery, int payloadBytes) {
    if (deliveries.isEmpty()) {
      group.loop.execute(this::submitDeliveries);
    }
    deliveries.add(delivery);
    quota.chargeFrame(payloadBytes);
  }

  private void submitDeliveries() {
    List<Runnable> batch = deliveries;
    deliveries = new ArrayList<>();
    Runnable refund = quota.createRefund();
    owner.loop.execute(
        () -> {
          owner.loop.countClientRequests(batch.size());
          batch.forEach(Runnable::run);
          owner.loop.getNettyLoop().executeAfterEventLoopIteration(refund);
        });
  }

  private void writeFrame(int clientId, Frame frame) {
    Connection client = clients.get(clientId);
    if (client == null) {
      return;
    }
    client.send(frame);
    // The refusal that a congested client gets passes here too, so the mark cannot become stale.
    if (client.isCongested()) {
      congestedClientIds.add(clientId);
    } else if (!congestedClientIds.isEmpty()) {
      congestedClientIds.remove(clientId);
    }
  }
}
