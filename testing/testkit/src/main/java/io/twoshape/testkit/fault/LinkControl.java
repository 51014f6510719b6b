package io.twoshape.testkit.fault;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.rpc.emulation.LinkConditions;
import io.twoshape.server.config.NodeEntry;
import io.twoshape.server.launcher.LocalCluster;
import io.twoshape.testkit.database.BenchDatabase;
import io.twoshape.testkit.measure.RunRecorder;
import io.twoshape.testkit.scenario.Scenario;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Layers temporary conditions over a cluster's emulated link. It is thread-safe. */
public final class LinkControl {
  private final BenchDatabase database;
  private final LocalCluster cluster;
  private final RunRecorder recorder;
  private final LinkConditions normal;
  private final List<UnaryOperator<LinkConditions>> overrides = new ArrayList<>();

  public LinkControl(BenchDatabase database, RunRecorder recorder) {
    this.recorder = recorder;
    this.database = database;
    cluster = database.getCluster();
    normal = cluster.getDirectory().readLinkConditions();
  }

  /**
   * Divides the link's bandwidth among the store nodes of a site, since each caps its own traffic.
   */
  public static LinkConditions convertLink(Scenario.Link link, int storeNodesPerSite) {
    return new LinkConditions(
        TimeUnit.MICROSECONDS.convert(link.roundTrip()),
        (long) Math.ceil(link.replicationMbitPerSecond() * 1e6 / Math.max(1, storeNodesPerSite)),
        0,
        List.of());
  }

  public static Duration convertRoundTrip(LinkConditions conditions) {
    return Duration.ofNanos(1000 * conditions.roundTripMicros());
  }

  public Duration getNormalRoundTrip() {
    return convertRoundTrip(normal);
  }

  /** Sets the delay and the bandwidth, and returns the task that undoes it. */
  public Runnable slowLink(Scenario.Link link) {
    LinkConditions slow =
        convertLink(
            link,
            selectNodeIds(node -> node.role() == NodeInfo.Role.STORE && node.site() == Site.A)
                .size());
    return addOverride(
        current ->
            new LinkConditions(
                slow.roundTripMicros(),
                slow.replicationBitsPerSecond(),
                current.replicationDelayMicros(),
                current.cuts()));
  }

  /** Cuts the sites apart, clients included, and returns the task that undoes it. */
  Runnable cutLink() {
    return addCuts(LinkConditions.Cut.between(listEndpoints(Site.A), listEndpoints(Site.B)));
  }

  /** Cuts a node off from all nodes and clients, and returns the task that undoes it. */
  Runnable isolateNode(int nodeId) {
    List<Integer> others =
        Stream.of(Site.values())
            .flatMap(site -> listEndpoints(site).stream())
            .filter(id -> id != nodeId)
            .toList();
    return addCuts(LinkConditions.Cut.between(List.of(nodeId), others));
  }

  private Runnable addCuts(List<LinkConditions.Cut> cuts) {
    return addOverride(
        current ->
            new LinkConditions(
                current.roundTripMicros(),
                current.replicationBitsPerSecond(),
                current.replicationDelayMicros(),
                Stream.concat(current.cuts().stream(), cuts.stream()).toList()));
  }

  private Runnable addOverride(UnaryOperator<LinkConditions> override) {
    updateOverrides(() -> overrides.add(override));
    return () -> updateOverrides(() -> overrides.remove(override));
  }

  private synchronized void updateOverrides(Runnable change) {
    change.run();
    LinkConditions conditions = normal;
    for (UnaryOperator<LinkConditions> override : overrides) {
      conditions = override.apply(conditions);
    }
    database.setLinkConditions(conditions);
    cluster.setLinkConditions(conditions).forEach(recorder::addFaultWarning);
  }

  private List<Integer> listEndpoints(Site site) {
    return Stream.concat(
            selectNodeIds(node -> node.site() == site).stream(),
            Stream.of(LinkConditions.getClientsId(site)))
        .toList();
  }

  private List<Integer> selectNodeIds(Predicate<NodeEntry> filter) {
    return cluster.getDirectory().getConfig().nodes().stream()
        .filter(filter)
        .map(NodeEntry::id)
        .toList();
  }
}
