package io.twoshape.testkit.rowstore;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.runtime.Network;
import io.twoshape.core.runtime.Peer;
import io.twoshape.core.runtime.Protocol;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;

/** A client's network that can defer incoming messages, as the sockets of a paused process do. */
final class PausableNetwork implements Network {
  private final Network delegate;

  /** Empty unless paused. */
  private final List<Runnable> deferredTasks = new ArrayList<>();

  PausableNetwork(Network delegate) {
    this.delegate = delegate;
  }

  /** Defers {@code task}, and after it all incoming messages, until {@link #resume}. */
  void pauseBefore(Runnable task) {
    deferredTasks.add(task);
  }

  void resume() {
    List<Runnable> tasks = List.copyOf(deferredTasks);
    deferredTasks.clear();
    tasks.forEach(Runnable::run);
  }

  @Override
  public <M> void register(Protocol<M> protocol, BiConsumer<Peer, M> handler) {
    delegate.register(
        protocol,
        (sender, message) -> {
          if (deferredTasks.isEmpty()) {
            handler.accept(sender, message);
          } else {
            deferredTasks.add(() -> handler.accept(sender, message));
          }
        });
  }

  @Override
  public <M> void send(int peerId, Protocol<M> protocol, M message) {
    delegate.send(peerId, protocol, message);
  }

  @Override
  public void connect(int nodeId, Protocol<?> protocol) {
    delegate.connect(nodeId, protocol);
  }

  @Override
  public void addDisconnectListener(IntConsumer listener) {
    delegate.addDisconnectListener(listener);
  }

  @Override
  public void probeConnection(int nodeId, Runnable onConnected) {
    delegate.probeConnection(nodeId, onConnected);
  }

  @Override
  public void updateNodes(List<NodeInfo> nodes) {
    delegate.updateNodes(nodes);
  }
}
