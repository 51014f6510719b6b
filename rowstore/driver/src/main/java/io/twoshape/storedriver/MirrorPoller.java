package io.twoshape.storedriver;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.MirrorReport;
import io.twoshape.core.driver.ShardDriver;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Network;
import io.twoshape.store.mirror.MirrorMessage;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Renews every store node's {@link MirrorLease} from the control leader, and keeps the reports. */
public final class MirrorPoller implements ShardDriver.Mirroring {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** A client that has stopped or frozen is no longer judged after this time. */
  private static final Duration REPORT_AGE_MAX = Duration.ofMillis(1500);

  /** Requests without a report for this long come from clients that cannot mirror. */
  private static final Duration FIRST_REPORT_TIMEOUT = Duration.ofSeconds(3);

  private record Entry(MirrorReport report, long arrivalNanos) {}

  private final EventLoop loop;
  private final Network network;
  private final Supplier<List<NodeInfo>> liveNodes;
  private final Site source;
  private final Duration delayMax;
  private final Map<Integer, Long> roundTripNanosByNode = new HashMap<>();
  private final Map<Long, Entry> entriesByClient = new LinkedHashMap<>();
  private final Set<Integer> idleNodeIds = new HashSet<>();
  private EventLoop.Timer timer = () -> {};
  private long lastReportNanos;

  public MirrorPoller(
      EventLoop loop,
      Network network,
      Supplier<List<NodeInfo>> liveNodes,
      Site source,
      Duration delayMax) {
    this.loop = loop;
    this.network = network;
    this.liveNodes = liveNodes;
    this.source = source;
    this.delayMax = delayMax;
    lastReportNanos = loop.nanoTime();
    pollNodes();
  }

  public void onReports(int nodeId, MirrorMessage.Reports message) {
    roundTripNanosByNode.merge(nodeId, loop.nanoTime() - message.pollSentNanos(), Math::min);
    if (message.serving()) {
      idleNodeIds.remove(nodeId);
    } else {
      idleNodeIds.add(nodeId);
    }
    for (MirrorReport report : message.reports()) {
      lastReportNanos = loop.nanoTime();
      entriesByClient.merge(
          report.statistics().clientId(),
          new Entry(report, lastReportNanos),
          MirrorPoller::selectEntry);
    }
  }

  /** One poll can return a client's reports from several nodes, and none may hide an overload. */
  private static Entry selectEntry(Entry earlier, Entry later) {
    boolean samePoll = later.arrivalNanos - earlier.arrivalNanos < POLL_INTERVAL.toNanos() / 2;
    return samePoll && !earlier.report.statistics().source().isWithinLimit() ? earlier : later;
  }

  @Override
  public @Nullable List<MirrorReport> listReports() {
    boolean awaitingReport =
        entriesByClient.isEmpty()
            && loop.nanoTime() - lastReportNanos < FIRST_REPORT_TIMEOUT.toNanos()
            && !idleNodeIds.containsAll(listSourceNodeIds());
    return awaitingReport ? null : entriesByClient.values().stream().map(Entry::report).toList();
  }

  @Override
  public void stop() {
    timer.cancel();
    // Queued, so that the seal that ends the mirroring is sent first.
    List<Integer> nodeIds = listSourceNodeIds();
    loop.execute(() -> nodeIds.forEach(nodeId -> sendPoll(nodeId, 0)));
  }

  private List<Integer> listSourceNodeIds() {
    return liveNodes.get().stream()
        .filter(node -> node.site() == source)
        .map(NodeInfo::id)
        .toList();
  }

  private void pollNodes() {
    entriesByClient
        .values()
        .removeIf(entry -> loop.nanoTime() - entry.arrivalNanos >= REPORT_AGE_MAX.toNanos());
    int latencyMaxMillis =
        (int)
            delayMax
                .plusNanos(Math.max(findRoundTripNanos(Site.A), findRoundTripNanos(Site.B)))
                .toMillis();
    // A client reports to a node of the target if that is its relay.
    liveNodes
        .get()
        .forEach(node -> sendPoll(node.id(), node.site() == source ? latencyMaxMillis : 0));
    timer = loop.schedule(POLL_INTERVAL, this::pollNodes);
  }

  /** Returns the shortest round trip to {@code site}, or 0 before the first. */
  private long findRoundTripNanos(Site site) {
    return liveNodes.get().stream()
        .filter(node -> node.site() == site)
        .flatMap(node -> Stream.ofNullable(roundTripNanosByNode.get(node.id())))
        .min(Long::compare)
        .orElse(0L);
  }

  private void sendPoll(int nodeId, int limitMillis) {
    network.send(
        nodeId, MirrorMessage.PROTOCOL, new MirrorMessage.Poll(loop.nanoTime(), limitMillis));
  }
}
