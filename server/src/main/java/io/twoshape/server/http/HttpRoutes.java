package io.twoshape.server.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.runtime.Peer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A node's routes. Add them all before the server starts. */
public final class HttpRoutes {
  private record Route(
      HttpMethod method,
      List<String> pattern,
      Peer.@Nullable Role requiredRole,
      Consumer<HttpExchange> handler) {
    boolean matchesPath(String[] segments) {
      if (segments.length != pattern.size()) {
        return false;
      }
      for (int i = 0; i < segments.length; i++) {
        if (!pattern.get(i).startsWith("{") && !pattern.get(i).equals(segments[i])) {
          return false;
        }
      }
      return true;
    }
  }

  private final List<Route> routes = new ArrayList<>();

  /**
   * Adds a route. The handler runs on an HTTP thread and must not block. It answers once, from any
   * thread, or throws {@link RefusalException}.
   *
   * @param pattern a path in which a segment such as <code>{key}</code> is a parameter
   * @param requiredRole the least role of the bearer token, or null if none is needed. With a role,
   *     query parameters and conditions are refused.
   */
  public void add(
      HttpMethod method,
      String pattern,
      Peer.@Nullable Role requiredRole,
      Consumer<HttpExchange> handler) {
    if (requiredRole == null) {
      addRoute(method, pattern, null, handler);
    } else {
      add(method, pattern, requiredRole, RouteInputs.NONE, handler);
    }
  }

  /** Adds a route that accepts {@code inputs}. */
  public void add(
      HttpMethod method,
      String pattern,
      Peer.Role requiredRole,
      RouteInputs inputs,
      Consumer<HttpExchange> handler) {
    addRoute(
        method,
        pattern,
        requiredRole,
        exchange -> {
          inputs.checkRequest(exchange);
          handler.accept(exchange);
        });
  }

  private void addRoute(
      HttpMethod method,
      String pattern,
      Peer.@Nullable Role requiredRole,
      Consumer<HttpExchange> handler) {
    routes.add(new Route(method, List.of(pattern.split("/", -1)), requiredRole, handler));
  }

  void dispatchRequest(HttpExchange exchange) {
    String[] segments = exchange.getPath().split("/", -1);
    for (Route route : routes) {
      if (route.method().equals(exchange.getMethod()) && route.matchesPath(segments)) {
        checkRole(exchange.getRole(), route.requiredRole());
        exchange.bindPathParameters(route.pattern(), segments);
        route.handler().accept(exchange);
        return;
      }
    }
    String allowedMethods =
        routes.stream()
            .filter(route -> route.matchesPath(segments))
            .map(route -> route.method().name())
            .collect(Collectors.joining(", "));
    if (allowedMethods.isEmpty()) {
      throw new RefusalException(
          ErrorCode.NOT_FOUND,
          "no such path; store nodes serve /v1/tables/{table}/rows/{key}, and control nodes the operator API");
    }
    exchange.setResponseHeader(HttpHeaderNames.ALLOW, allowedMethods);
    exchange.sendError(
        HttpResponseStatus.METHOD_NOT_ALLOWED,
        ErrorCode.BAD_REQUEST,
        "this path accepts " + allowedMethods);
  }

  private static void checkRole(Peer.@Nullable Role role, Peer.@Nullable Role requiredRole) {
    if (requiredRole == null) {
      return;
    }
    if (role == null) {
      throw new RefusalException(
          ErrorCode.UNAUTHENTICATED,
          "send a token of this cluster as 'Authorization: Bearer TOKEN'");
    }
    if (!role.includesRole(requiredRole)) {
      throw new RefusalException(ErrorCode.FORBIDDEN, "this request needs the operator token");
    }
  }
}
