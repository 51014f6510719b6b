package io.twoshape.storedriver;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.WorkOrder;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Network;
import io.twoshape.store.control.ControlMessage;
import io.twoshape.store.control.ControlMessage.Order;
import io.twoshape.store.control.ControlMessage.Report;
import io.twoshape.store.control.PublishedEpoch;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Delivers one control term's current order to every store node, until each acknowledges it. */
final class OrderPublisher {
  // The first resend is early because a lost seal or decision extends the write pause.
  private static final long RESEND_MILLIS_MIN = 60;
  private static final long RESEND_MILLIS_MAX = 240;

  private record Acknowledgement(long sequence, long epoch, boolean mayLeadShard) {
    static final Acknowledgement NONE = new Acknowledgement(0, 0, true);
  }

  private final long term;
  private final EventLoop loop;
  private final Network network;
  private final Map<Integer, Acknowledgement> acknowledgements = new HashMap<>();

  private List<NodeInfo> storeNodes = List.of();
  private PublishedEpoch published = PublishedEpoch.INITIAL;
  private WorkOrder work = WorkOrder.NONE;
  private long sequence;
  private long refreshId;
  private long mapVersion;
  private boolean pushQueued;
  private EventLoop.Timer resendTimer = () -> {};

  OrderPublisher(long term, EventLoop loop, Network network) {
    this.term = term;
    this.loop = loop;
    this.network = network;
  }

  void setStoreNodes(List<NodeInfo> storeNodes, long mapVersion) {
    this.mapVersion = mapVersion;
    if (!storeNodes.equals(this.storeNodes)) {
      this.storeNodes = storeNodes;
      queuePush();
    }
  }

  void setEpoch(PublishedEpoch published) {
    this.published = published;
    queuePush();
  }

  void setWork(WorkOrder work) {
    if (!work.equals(this.work)) {
      this.work = work;
      queuePush();
    }
  }

  /** Asks every node for a complete report, and returns the id that those reports carry. */
  long requestRefresh() {
    queuePush();
    return ++refreshId;
  }

  void recordAcknowledgement(int nodeId, Report report) {
    boolean ledShard = getAcknowledgement(nodeId).mayLeadShard();
    // Only a report with a heartbeat lists every shard that the node leads.
    boolean leadsShard = !report.shards().isEmpty() || (ledShard && report.heartbeat() == null);
    acknowledgements.put(
        nodeId, new Acknowledgement(report.orderSequence(), report.epoch(), leadsShard));
    if (leadsShard && !ledShard && published.epoch().sealed()) {
      sendOrder(nodeId, report.epoch());
    }
  }

  /** Sends the order to a node that is at {@code nodeEpoch}. */
  void sendOrder(int nodeId, long nodeEpoch) {
    network.send(
        nodeId,
        ControlMessage.PROTOCOL,
        new Order(term, sequence, refreshId, mapVersion, published.findUpdate(nodeEpoch), work));
  }

  void close() {
    storeNodes = List.of();
    resendTimer.cancel();
  }

  private void queuePush() {
    sequence++;
    if (!pushQueued) {
      pushQueued = true;
      loop.execute(
          () -> {
            pushQueued = false;
            pushOrder(RESEND_MILLIS_MIN);
          });
    }
  }

  private void pushOrder(long resendMillis) {
    resendTimer.cancel();
    // The leaders that seal or open go first: the write pause waits for them alone.
    Site primary = published.epoch().primarySite();
    int sentCount = pushToNodes(primary, true) + pushToNodes(primary.getOther(), true);
    // A follower has no use for a seal, and its acknowledgement would delay the drain proofs.
    if (!published.epoch().sealed()) {
      sentCount += pushToNodes(primary, false) + pushToNodes(primary.getOther(), false);
    }
    if (sentCount > 0) {
      resendTimer =
          loop.schedule(
              Duration.ofMillis(resendMillis),
              () -> pushOrder(Math.min(2 * resendMillis, RESEND_MILLIS_MAX)));
    }
  }

  private int pushToNodes(Site site, boolean shardLeaders) {
    int sentCount = 0;
    for (NodeInfo node : storeNodes) {
      Acknowledgement acknowledged = getAcknowledgement(node.id());
      if (node.site() == site
          && acknowledged.mayLeadShard() == shardLeaders
          && acknowledged.sequence() < sequence) {
        // A node that has not reported in this term probably has the tables, or else asks for them.
        sendOrder(
            node.id(),
            acknowledgements.containsKey(node.id())
                ? acknowledged.epoch()
                : published.epoch().number() - 1);
        sentCount++;
      }
    }
    return sentCount;
  }

  private Acknowledgement getAcknowledgement(int nodeId) {
    return acknowledgements.getOrDefault(nodeId, Acknowledgement.NONE);
  }
}
