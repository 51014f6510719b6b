package io.twoshape.server.monitoring;

import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmThreadMetrics;
import io.micrometer.core.instrument.binder.system.DiskSpaceMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Peer;
import io.twoshape.orchestrator.ControlNode;
import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.http.HttpExchange;
import io.twoshape.server.http.HttpRoutes;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The routes that the read-only monitor token opens. */
public final class MonitoringApi {
  private static final String DASHBOARD_PATH = "/v1/dashboard";
  private static final String METRICS_CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  private final ClusterDirectory directory;
  private final int nodeId;
  private final EventLoop loop;
  private final Path dataDirectory;
  private final String monitorToken;

  public MonitoringApi(ClusterDirectory directory, int nodeId, EventLoop loop) {
    this.directory = directory;
    this.nodeId = nodeId;
    this.loop = loop;
    dataDirectory = directory.resolveDataDirectory(nodeId);
    monitorToken = directory.getCredentials().readMonitorToken();
  }

  public void addControlRoutes(HttpRoutes routes, ControlNode control) {
    addMetricsRoute(
        routes,
        () ->
            List.of(
                new ReplicaMetrics(
                    nodeId, control.getEpoch().number(), List.of(control.getGroupStatus())),
                new ClusterMetrics(control.getStatus())));
    DashboardAssets.addRoutes(routes);
    addDashboardRoute(routes, control);
  }

  private void addDashboardRoute(HttpRoutes routes, ControlNode control) {
    DashboardFeed feed = new DashboardFeed(control);
    LeaderForwarder forwarder = new LeaderForwarder(directory);
    loop.execute(() -> loop.scheduleRepeating(ChartSeries.SAMPLE_INTERVAL, feed::takeSample));
    addRoute(
        routes,
        DASHBOARD_PATH,
        exchange -> {
          long afterMillis = parseTime(exchange.findQueryParameter("after"));
          boolean forwarded = exchange.findQueryParameter("forwarded") != null;
          loop.execute(
              () -> {
                DashboardFeed.State state = feed.getState(afterMillis);
                if (state != null) {
                  exchange.sendJson(state);
                } else if (forwarded || control.getLeaderId() == NodeInfo.NO_NODE) {
                  exchange.sendError(ErrorCode.UNAVAILABLE, "the control group has no leader");
                } else {
                  forwarder.forwardRequest(
                      exchange,
                      control.getLeaderId(),
                      DASHBOARD_PATH + "?forwarded=true&after=" + afterMillis);
                }
              });
        });
  }

  /** Serves {@code /metrics}. {@code snapshotSupplier} runs on the node's loop. */
  public void addMetricsRoute(HttpRoutes routes, Supplier<List<MetricSource>> snapshotSupplier) {
    addRoute(
        routes,
        "/metrics",
        exchange ->
            loop.execute(
                () -> {
                  List<MetricSource> snapshot = snapshotSupplier.get();
                  // Formatting reads /proc and the disk, so it runs on neither the node's loop nor
                  // an HTTP loop.
                  Thread.startVirtualThread(
                      () ->
                          exchange.send(
                              HttpResponseStatus.OK,
                              METRICS_CONTENT_TYPE,
                              formatMetrics(snapshot)));
                }));
  }

  private byte[] formatMetrics(List<MetricSource> snapshot) {
    MetricSet metrics = new MetricSet();
    snapshot.forEach(source -> source.addMetrics(metrics));
    new HeapMetrics().addMetrics(metrics);
    List.of(
            new JvmMemoryMetrics(),
            new JvmThreadMetrics(),
            new ProcessorMetrics(),
            new UptimeMetrics(),
            new FileDescriptorMetrics(),
            new DiskSpaceMetrics(dataDirectory.toFile()))
        .forEach(metrics::addBinder);
    return metrics.formatText().getBytes(StandardCharsets.UTF_8);
  }

  private void addRoute(HttpRoutes routes, String path, Consumer<HttpExchange> handler) {
    routes.add(
        HttpMethod.GET,
        path,
        null,
        exchange -> {
          if (!exchange.hasBearerToken(monitorToken) && exchange.getRole() != Peer.Role.OPERATOR) {
            throw new RefusalException(
                ErrorCode.UNAUTHENTICATED,
                "send the monitor token or the operator token as 'Authorization: Bearer TOKEN'");
          }
          exchange.setResponseHeader(HttpHeaderNames.CACHE_CONTROL, "no-store");
          handler.accept(exchange);
        });
  }

  private static long parseTime(@Nullable String text) {
    try {
      return text == null ? 0 : Long.parseLong(text);
    } catch (NumberFormatException e) {
      throw HttpExchange.createBadRequest("parameter 'after' must be a Unix time in milliseconds");
    }
  }
}
