package io.twoshape.rpc.transport;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.runtime.Protocol;
import io.twoshape.rpc.loop.NettyEventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Admits one process per node id: the one that listens at the node's address. A copy of a node has
 * the same id and credentials, so a process that connects for the first time is compared with the
 * one that answers there (journal/node-identity.md).
 */
final class PeerVerifier {
  /** A refused process reconnects at once, and each attempt costs two handshakes. */
  private static final Duration REFUSAL_DELAY = Duration.ofMillis(500);

  /** The connections that claim one node id. */
  private static final class Claimants {
    final Map<Connection, Remote> waiting = new LinkedHashMap<>();
    final Set<Connection> admitted = new HashSet<>();
    long verifiedProcessId;
    boolean probing;
  }

  private final AddressBook addresses;
  private final BiConsumer<Connection, Remote> onAdmitted;
  private final ConnectionGroup probes;
  private final Connector connector;
  private final Map<Integer, Claimants> claimantsByNodeId = new HashMap<>();

  PeerVerifier(
      NettyEventLoop loop,
      LocalIdentity self,
      AddressBook addresses,
      BiConsumer<Connection, Remote> onAdmitted) {
    this.addresses = addresses;
    this.onAdmitted = onAdmitted;
    // A probe connects as a client, so that it is not probed in turn.
    LocalIdentity prober =
        new LocalIdentity("", NodeInfo.NO_NODE, self.name(), null, self.credentials());
    probes = new ConnectionGroup(loop, prober, 0, new ProbeListener());
    connector = new Connector(probes, prober);
  }

  void verifyConnection(Connection connection, Remote remote) {
    Claimants claimants = getClaimants(remote);
    NodeInfo node = addresses.findNode(remote.peer().id());
    // An unknown node may be the one that delivers the shard map.
    if (!remote.inbound() || node == null) {
      setVerifiedProcess(remote);
    }
    if (node == null || remote.processId() == claimants.verifiedProcessId) {
      admitConnection(connection, remote);
    } else {
      connection.suspendInput();
      claimants.waiting.put(connection, remote);
      startProbe(node, claimants);
    }
  }

  void onClosed(Connection connection, Remote remote) {
    getClaimants(remote).waiting.remove(connection);
    getClaimants(remote).admitted.remove(connection);
  }

  void close() {
    probes.close();
  }

  private void startProbe(NodeInfo node, Claimants claimants) {
    if (claimants.probing || claimants.waiting.isEmpty()) {
      return;
    }
    claimants.probing = true;
    List<Connection> probed = List.copyOf(claimants.waiting.keySet());
    connector.connect(
        node,
        Protocol.TrafficClass.INTERACTIVE,
        () -> {
          claimants.probing = false;
          for (Connection connection : probed) {
            if (claimants.waiting.remove(connection) != null) {
              refuseConnection(connection, node);
            }
          }
          startProbe(node, claimants);
        });
  }

  private void refuseConnection(Connection connection, NodeInfo node) {
    String reason =
        "the process that claims to be node %d does not answer at that node's address %s:%d"
            .formatted(node.id(), node.host(), node.port());
    probes.loop.schedule(REFUSAL_DELAY, () -> connection.reject(ErrorCode.FORBIDDEN, reason));
  }

  private void setVerifiedProcess(Remote listening) {
    Claimants claimants = getClaimants(listening);
    if (claimants.verifiedProcessId == listening.processId()) {
      return;
    }
    claimants.verifiedProcessId = listening.processId();
    claimants.admitted.forEach(Connection::close);
    new LinkedHashMap<>(claimants.waiting)
        .forEach(
            (connection, remote) -> {
              if (remote.processId() == listening.processId()) {
                claimants.waiting.remove(connection);
                admitConnection(connection, remote);
                connection.resumeInput();
              }
            });
  }

  private void admitConnection(Connection connection, Remote remote) {
    getClaimants(remote).admitted.add(connection);
    onAdmitted.accept(connection, remote);
  }

  private Claimants getClaimants(Remote remote) {
    return claimantsByNodeId.computeIfAbsent(remote.peer().id(), unused -> new Claimants());
  }

  private final class ProbeListener implements Connection.Listener {
    @Override
    public void onAuthenticated(Connection connection, Remote remote) {
      connection.close();
      setVerifiedProcess(remote);
    }

    @Override
    public void onFrame(Remote remote, FrameCodec.Frame frame) {}

    @Override
    public void onRejected(RefusalException reason) {}

    @Override
    public void onClosed(Connection connection, Remote remote) {}
  }
}
