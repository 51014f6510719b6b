package io.twoshape.storenode.gateway;

import io.netty.handler.codec.http.HttpMethod;
import io.twoshape.client.routing.RequestRouter;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.runtime.Peer;
import io.twoshape.rpc.loop.NettyEventLoop;
import io.twoshape.server.http.CommittedEpochSource;
import io.twoshape.server.http.HttpExchange;
import io.twoshape.server.http.HttpRoutes;
import io.twoshape.server.http.RouteInputs;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * The routes of a store node. Each HTTP thread has its own router, so a request stays on one
 * thread.
 */
public final class Gateway {
  private static final String ROWS_PATH = "/v1/tables/{table}/rows";
  private static final String ROW_PATH = ROWS_PATH + "/{key}";
  private static final RouteInputs ROW_INPUTS = new RouteInputs(List.of("shape", "epoch"), true);
  private static final RouteInputs SCAN_INPUTS =
      new RouteInputs(List.of("shape", "epoch", "limit", "cursor", "unparsed"), false);

  private final Function<NettyEventLoop, RequestRouter> routerFactory;
  private final Map<NettyEventLoop, RequestRouter> routers = new ConcurrentHashMap<>();
  private final BodyParser bodyParser;
  private final LongSupplier clockMillis;

  /** Creates a gateway that calls {@code routerFactory} on each HTTP loop's first row request. */
  public Gateway(
      Function<NettyEventLoop, RequestRouter> routerFactory,
      CommittedEpochSource epochs,
      LongSupplier clockMillis) {
    this.clockMillis = clockMillis;
    this.routerFactory = routerFactory;
    bodyParser = new BodyParser(epochs);
  }

  public void addRoutes(HttpRoutes routes) {
    routes.add(
        HttpMethod.GET,
        ROW_PATH,
        Peer.Role.APP,
        ROW_INPUTS,
        exchange -> createRequest(exchange).readRow());
    for (Mutation.Kind kind :
        List.of(Mutation.Kind.PUT, Mutation.Kind.PATCH, Mutation.Kind.DELETE)) {
      routes.add(
          HttpMethod.valueOf(kind.name()),
          ROW_PATH,
          Peer.Role.APP,
          ROW_INPUTS,
          exchange -> createRequest(exchange).writeRow(kind, bodyParser));
    }
    routes.add(
        HttpMethod.GET,
        ROWS_PATH,
        Peer.Role.APP,
        SCAN_INPUTS,
        exchange -> new ScanRequest(exchange, getRouter(exchange)).startScan());
    routes.add(
        HttpMethod.POST,
        "/v1/idempotency-keys",
        Peer.Role.APP,
        exchange ->
            exchange.sendJson(
                Map.of("idempotency_key", IdempotencyKeys.generateKey(clockMillis.getAsLong()))));
  }

  private RowRequest createRequest(HttpExchange exchange) {
    return new RowRequest(exchange, getRouter(exchange));
  }

  private RequestRouter getRouter(HttpExchange exchange) {
    return routers.computeIfAbsent(exchange.getLoop(), routerFactory);
  }
}
