package io.twoshape.postgres.health;

import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.term.Shard;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;

/**
 * Answers a request for {@code /primary/SHARD/SITE} with 200 while that site has the shard's open
 * primary, and otherwise with 503. No request causes a query.
 */
public final class HealthCheckServer implements AutoCloseable {
  private static final int NO_BODY = -1;

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Map<String, BooleanSupplier> checksByPath = new HashMap<>();
  private final HttpServer server;

  public HealthCheckServer(List<Shard> shards, InetSocketAddress address) throws IOException {
    server = HttpServer.create(address, 0);
    for (Shard shard : shards) {
      PrimaryTracker tracker = new PrimaryTracker(shard);
      for (Site site : shard.listSites()) {
        checksByPath.put("/primary/" + shard.index() + "/" + site, () -> tracker.isPrimary(site));
        threads.execute(() -> tracker.followDatabase(site));
      }
    }
    server.createContext("/", this::answerRequest);
    server.setExecutor(threads);
    server.start();
  }

  public int getPort() {
    return server.getAddress().getPort();
  }

  @Override
  public void close() {
    server.stop(0);
    threads.shutdownNow();
    threads.close();
  }

  private void answerRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      BooleanSupplier check = checksByPath.get(exchange.getRequestURI().getPath());
      exchange.getResponseHeaders().set("Cache-Control", "no-store");
      exchange.sendResponseHeaders(
          check == null ? HTTP_NOT_FOUND : check.getAsBoolean() ? HTTP_OK : HTTP_UNAVAILABLE,
          NO_BODY);
    }
  }
}
