package io.twoshape.server.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.List;

/**
 * The query parameters and conditions that a route's handler obeys.
 *
 * @param conditional whether it evaluates {@code If-Match} and {@code If-None-Match}
 */
public record RouteInputs(List<String> queryParameters, boolean conditional) {
  static final RouteInputs NONE = new RouteInputs(List.of(), false);

  /** Refuses any other input, since ignoring it would answer a different request. */
  void checkRequest(HttpExchange exchange) {
    for (String name : exchange.getQuery().keySet()) {
      if (!queryParameters.contains(name)) {
        throw HttpExchange.createBadRequest(
            "unknown query parameter '%s'; this request accepts %s"
                .formatted(
                    name, queryParameters.isEmpty() ? "none" : String.join(", ", queryParameters)));
      }
    }
    refuseHeader(exchange, HttpHeaderNames.IF_UNMODIFIED_SINCE);
    if (!conditional) {
      refuseHeader(exchange, HttpHeaderNames.IF_MATCH);
      refuseHeader(exchange, HttpHeaderNames.IF_NONE_MATCH);
    }
  }

  private static void refuseHeader(HttpExchange exchange, CharSequence name) {
    if (exchange.findHeader(name) != null) {
      throw HttpExchange.createBadRequest("this request cannot evaluate header '" + name + "'");
    }
  }
}
