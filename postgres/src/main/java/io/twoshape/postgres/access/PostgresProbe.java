package io.twoshape.postgres.access;

import io.twoshape.core.driver.DatabaseProbe;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.postgres.sql.DatabaseException;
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
import java.util.stream.IntStream;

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
    // The timeout interrupts each unfinished task, which closes its socket.
    List<Future<Boolean>> results =
        threads.invokeAll(
            databases.stream()
                .<Callable<Boolean>>map(database -> () -> isReachable(database, timeout))
                .toList(),
            timeout.toNanos(),
            TimeUnit.NANOSECONDS);
    return IntStream.range(0, databases.size())
        .filter(
            index ->
                results.get(index).state() != Future.State.SUCCESS
                    || !results.get(index).resultNow())
        .mapToObj(databases::get)
        .toList();
  }

  private boolean isReachable(Database database, Duration timeout) {
    try (SqlSession session =
        new SqlSession(
            shards.get(database.shard()).getUrl(database.site()), "twoshape probe", timeout)) {
      return session.queryBoolean("SELECT true");
    } catch (DatabaseException _) {
      return false;
    }
  }
}
