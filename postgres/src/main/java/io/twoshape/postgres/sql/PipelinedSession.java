package io.twoshape.postgres.sql;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/**
 * A connection on which no query delays a notification, or another thread's query by a round trip.
 * It is thread-safe, and does not reconnect.
 */
public final class PipelinedSession {
  private final QueryStream stream;
  private final Queue<CompletableFuture<QueryResult>> pendingResults =
      new ConcurrentLinkedQueue<>();
  private final CompletableFuture<String> failure = new CompletableFuture<>();

  /**
   * Takes over the connection of {@code session}, whose only further use is to close it. Both
   * consumers run on the receiving thread, and must not block.
   *
   * @param onUnawaitedResult receives the results of {@link #sendQueries}
   */
  public PipelinedSession(
      SqlSession session,
      Consumer<String> onNotification,
      Consumer<QueryResult> onUnawaitedResult) {
    stream = session.openStream();
    Thread.startVirtualThread(() -> receiveResults(onNotification, onUnawaitedResult));
  }

  /** Runs each query as a transaction of its own, and all in one round trip. */
  public List<QueryResult> executeQueries(List<String> queries, Duration timeout)
      throws InterruptedException {
    List<CompletableFuture<QueryResult>> futures =
        queries.stream().map(_ -> new CompletableFuture<QueryResult>()).toList();
    synchronized (this) {
      pendingResults.addAll(futures);
      sendQueries(queries);
    }
    List<QueryResult> results = new ArrayList<>();
    try {
      for (CompletableFuture<QueryResult> future : futures) {
        results.add(future.get(timeout.toNanos(), TimeUnit.NANOSECONDS));
      }
      return results;
    } catch (ExecutionException e) {
      throw new DatabaseException(failure.join());
    } catch (TimeoutException e) {
      throw new DatabaseException("no answer within " + timeout.toMillis() + " ms");
    }
  }

  /** For a server that may omit results. Do not mix it with {@link #executeQueries}. */
  public synchronized void sendQueries(List<String> queries) {
    try {
      if (!failure.isDone()) {
        stream.sendQueries(queries);
      }
    } catch (IOException e) {
      failure.complete("the connection failed: " + e.getMessage());
    }
    requireConnection();
  }

  /** Throws {@link DatabaseException} if the connection has failed. */
  public void requireConnection() {
    if (failure.isDone()) {
      throw new DatabaseException(failure.join());
    }
  }

  /** Waits for {@code duration}, and throws as soon as the connection fails. */
  public void sleepWhileConnected(Duration duration) throws InterruptedException {
    try {
      var _ = failure.get(duration.toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException | TimeoutException _) {
      // The connection is intact.
    }
    requireConnection();
  }

  private void receiveResults(
      Consumer<String> onNotification, Consumer<QueryResult> onUnawaitedResult) {
    try {
      while (true) {
        QueryResult result = stream.receiveResult(onNotification);
        Optional.ofNullable(pendingResults.poll())
            .ifPresentOrElse(
                future -> future.complete(result), () -> onUnawaitedResult.accept(result));
      }
    } catch (IOException | RuntimeException e) {
      failure.complete("the connection failed: " + e.getMessage());
      pendingResults.forEach(future -> future.completeExceptionally(e));
    }
  }
}
