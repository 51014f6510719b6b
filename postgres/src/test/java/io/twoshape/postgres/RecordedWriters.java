package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.sql.SqlSession;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * Clients that insert into notes (id int, note text) through a route. Each then reads the last row
 * that any client has had acknowledged, and records every answer and error.
 */
public final class RecordedWriters implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final Duration THINK_TIME = Duration.ofMillis(10);
  private static final int CLIENT_COUNT = 4;

  /** The last client logs in for each write, so that logins meet every step of a cutover. */
  private static final int RECONNECTING_INDEX = CLIENT_COUNT - 1;

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final AtomicInteger nextId = new AtomicInteger();
  private final Set<Integer> acknowledgedIds = ConcurrentHashMap.newKeySet();
  private final Queue<Integer> staleReadIds = new ConcurrentLinkedQueue<>();
  private final Queue<String> errors = new ConcurrentLinkedQueue<>();
  private volatile int lastAcknowledgedId;
  private volatile boolean stopped;

  /** Returns once the route at {@code url} works. */
  public RecordedWriters(DatabaseUrl url) {
    this(List.of(url));
  }

  /** After an error, a client tries the next of {@code urls}. The first one must work now. */
  RecordedWriters(List<DatabaseUrl> urls) {
    try (SqlSession probe = SqlSession.createWithoutSettings(urls.getFirst(), TIMEOUT)) {
      await().atMost(TIMEOUT).ignoreExceptions().untilAsserted(probe::connect);
    }
    for (int index = 0; index < CLIENT_COUNT; index++) {
      boolean reconnects = index == RECONNECTING_INDEX;
      threads.execute(
          () -> {
            for (int attempt = 0; !stopped; attempt++) {
              runClient(urls.get(attempt % urls.size()), reconnects);
            }
          });
    }
  }

  /** Waits until several more writes have been acknowledged. */
  public void awaitWrites() {
    int expectedCount = acknowledgedIds.size() + 5 * CLIENT_COUNT;
    await("writes, after the errors " + Set.copyOf(errors))
        .atMost(TIMEOUT)
        .pollInterval(THINK_TIME)
        .until(() -> acknowledgedIds.size() >= expectedCount);
  }

  public List<String> listErrors() {
    return List.copyOf(errors);
  }

  /** Requires that no read was stale, and that {@code primary} has every acknowledged row. */
  public void assertHistory(SqlSession primary) {
    Set<Integer> expectedIds = Set.copyOf(acknowledgedIds);
    assertThat(staleReadIds).as("the ids of stale reads").isEmpty();
    assertThat(Set.copyOf(primary.queryRows("SELECT id FROM public.notes", row -> row.getInt(1))))
        .containsAll(expectedIds);
  }

  @Override
  public void close() {
    stopped = true;
    threads.shutdownNow();
    threads.close();
  }

  /** Returns after an error. */
  private void runClient(DatabaseUrl url, boolean reconnects) {
    try (SqlSession session = SqlSession.createWithoutSettings(url, TIMEOUT)) {
      while (!stopped) {
        LockSupport.parkNanos(THINK_TIME.toNanos());
        writeAndRead(session);
        if (reconnects) {
          session.close();
        }
      }
    } catch (DatabaseException e) {
      errors.add(e.getMessage());
    }
  }

  /** Distinct texts keep pgJDBC from preparing a statement, which PgBouncer 1.18 would lose. */
  private void writeAndRead(SqlSession session) {
    int id = nextId.incrementAndGet();
    session.execute("INSERT INTO public.notes (id, note) VALUES (" + id + ", 'text')");
    acknowledgedIds.add(id);
    lastAcknowledgedId = id;
    int readId = lastAcknowledgedId;
    if (session.queryTexts("SELECT " + id + " FROM public.notes WHERE id = " + readId).isEmpty()) {
      staleReadIds.add(readId);
    }
  }
}
