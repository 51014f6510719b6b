package io.twoshape.server.monitoring;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.twoshape.server.disk.UncheckedIo;
import io.twoshape.server.http.HttpRoutes;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;

/** The dashboard's static files. They hold no data, so they need no token. */
final class DashboardAssets {
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self';"
          + " base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'";

  private DashboardAssets() {}

  static void addRoutes(HttpRoutes routes) {
    addRoute(routes, "/", "index.html", "text/html");
    addRoute(routes, "/assets/dashboard.css", "dashboard.css", "text/css");
    addRoute(routes, "/assets/icon.svg", "icon.svg", "image/svg+xml");
    for (String script :
        List.of(
            "main.js", "chart.js", "dom.js", "format.js", "panels.js", "shards.js", "sites.js")) {
      addRoute(routes, "/assets/" + script, script, "text/javascript");
    }
  }

  private static void addRoute(
      HttpRoutes routes, String path, String resourceName, String mediaType) {
    byte[] content =
        UncheckedIo.call(
            () -> {
              try (InputStream input = DashboardAssets.class.getResourceAsStream(resourceName)) {
                return Objects.requireNonNull(input, resourceName).readAllBytes();
              }
            });
    routes.add(
        HttpMethod.GET,
        path,
        null,
        exchange -> {
          exchange.setResponseHeader(
              HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY);
          exchange.setResponseHeader(HttpHeaderNames.CACHE_CONTROL, "no-cache");
          exchange.send(HttpResponseStatus.OK, mediaType + "; charset=utf-8", content);
        });
  }
}
