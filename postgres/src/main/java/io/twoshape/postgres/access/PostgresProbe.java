package io.twoshape.postgres.access;

import com.google.common.collect.Streams;
import io.twoshape.core.driver.DatabaseProbe;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Shard;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Reaches the databases on demand, from virtual threads that end when they have no work. */
public final class PostgresProbe implements DatabaseProbe {
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final EventLoop loop;
  private final List<Shard> shards;
  private final List<ConfirmationWorker> workers;

  public PostgresProbe(EventLoop loop, List<Shard> shards) {
    this.loop = loop;
    this.shards = shards;
    workers = shards.stream().map(ConfirmationWorker::new).toList();
  }

  @Override
  public void findUnreachable(
      List<Database> databases, Duration timeout, Consumer<List<Database>> onUnreachable) {
    threads.execute(
        () -> {
          try {
            List<Database> unreachable = listUnreachable(databases, timeout);
            loop.execute(() -> onUnreachable.accept(unreachable));
          } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
          }
        });
  }

  @Override
  public void confirmPrimary(int shard, Epoch knownEpoch) {
    workers.get(shard).requestConfirmation(knownEpoch);
  }

  private List<Database> listUnreachable(List<Database> databases, Duration timeout)
      throws InterruptedException {
    List<List<Database>> servers =
        List.copyOf(
            databases.stream()
                .collect(Collectors.groupingBy(database -> getUrl(database).addresses()))
                .values());
    // The timeout interrupts each unfinished task, which closes its socket.
    List<Future<List<Database>>> results =
        threads.invokeAll(
            servers.stream()
                .<Callable<List<Database>>>map(server -> () -> probeServer(server, timeout))
                .toList(),
            timeout.toNanos(),
            TimeUnit.NANOSECONDS);
    return Streams.zip(
            servers.stream(),
            results.stream(),
            (server, result) ->
                result.state() == Future.State.SUCCESS ? result.resultNow() : server)
        .flatMap(List::stream)
        .toList();
  }

  /**
   * Returns those of one server's {@code databases} that fail before the first one answers. One
   * login shows the route, and more would slow a server that is merely busy.
   */
  private List<Database> probeServer(List<Database> databases, Duration timeout) {
    return databases.stream()
        .takeWhile(
            database -> Thread.currentThread().isInterrupted() || !isReachable(database, timeout))
        .toList();
  }

  private DatabaseUrl getUrl(Database database) {
    return shards.get(database.shard()).getUrl(database.site());
  }

  private boolean isReachable(Database database, Duration timeout) {
    try (SqlSession session = new SqlSession(getUrl(database), "twoshape probe", timeout)) {
      return session.queryBoolean("SELECT true");
    } catch (DatabaseException _) {
      return false;
    }
  }
}
