package io.twoshape.rpc.transport;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.rpc.loop.NettyEventLoop;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/** The connections of one network on one thread, and what they share. */
final class ConnectionGroup {
  final NettyEventLoop loop;
  final OutputBudget budget;
  final Connection.Listener listener;
  final boolean ownedByClient;
  TrafficShaper shaper = TrafficShaper.NONE;

  private final Set<Connection> connections = new HashSet<>();
  private boolean closed;

  ConnectionGroup(
      NettyEventLoop loop, LocalIdentity self, long outputBytesMax, Connection.Listener listener) {
    this.loop = loop;
    this.budget = new OutputBudget(outputBytesMax);
    this.listener = listener;
    ownedByClient = self.nodeId() == NodeInfo.NO_NODE;
    // A random phase keeps the many clients of one loop from delaying it with simultaneous ticks.
    long phaseNanos = ThreadLocalRandom.current().nextLong(LivenessMonitor.TICK_INTERVAL.toNanos());
    loop.schedule(Duration.ofNanos(phaseNanos), this::onTick);
  }

  void addConnection(Connection connection) {
    connections.add(connection);
    if (closed) {
      loop.execute(connection::close);
    }
  }

  void removeConnection(Connection connection) {
    connections.remove(connection);
  }

  boolean isClosed() {
    return closed;
  }

  void close() {
    closed = true;
    connections.forEach(Connection::close);
  }

  private void onTick() {
    if (!closed) {
      connections.forEach(Connection::onTick);
      loop.schedule(LivenessMonitor.TICK_INTERVAL, this::onTick);
    }
  }
}
