package io.twoshape.store.control;

import io.twoshape.core.driver.ShardStatus;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Network;
import java.util.List;

/** Sends a target node's drain proofs to the decider of a delegated seal. */
final class DrainReporter {
  private static final long NO_SEAL = 0;

  private final EventLoop loop;
  private final Network network;
  private final ControlLink.Node node;
  private long sealNumber = NO_SEAL;
  private int deciderId;
  private boolean reportQueued;
  private List<Integer> reportedShards = List.of();

  DrainReporter(EventLoop loop, Network network, ControlLink.Node node) {
    this.loop = loop;
    this.network = network;
    this.node = node;
  }

  void startReports(int newDeciderId, long newSealNumber) {
    deciderId = newDeciderId;
    sealNumber = newSealNumber;
    repeatReport();
  }

  /** Sends the proofs even if they are unchanged, in case they were lost. */
  void repeatReport() {
    reportedShards = List.of();
    reportNow();
  }

  void stopReports() {
    sealNumber = NO_SEAL;
  }

  /** Sends the proofs if they have changed. Calls within one loop turn share a message. */
  void reportNow() {
    if (sealNumber != NO_SEAL && !reportQueued) {
      reportQueued = true;
      loop.execute(this::sendProof);
    }
  }

  private void sendProof() {
    reportQueued = false;
    List<Integer> shards =
        node.getLeaderStatuses().stream().filter(this::hasSeal).map(ShardStatus::shard).toList();
    if (sealNumber != NO_SEAL && !shards.isEmpty() && !shards.equals(reportedShards)) {
      reportedShards = shards;
      network.send(
          deciderId, ControlMessage.PROTOCOL, new ControlMessage.DrainProof(sealNumber, shards));
    }
  }

  /** A later epoch may be the abort, from a source shard that has refused the seal. */
  private boolean hasSeal(ShardStatus status) {
    return status.epoch() == sealNumber;
  }
}
