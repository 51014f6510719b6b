package io.twoshape.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.postgres.TestServer;
import io.twoshape.postgres.sql.SqlSession;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Writers that increment one counter, so that all commits have one order, and record each answer.
 */
final class RecordedSqlWriters implements AutoCloseable {
  static final String TABLES =
      """
      CREATE TABLE public.counter (id int PRIMARY KEY, value bigint); INSERT INTO public.counter VALUES (1, 0);
      CREATE TABLE public.commits (id bigserial PRIMARY KEY, token bigint, value bigint, port int DEFAULT inet_server_port());
      GRANT ALL ON public.counter, public.commits, public.commits_id_seq TO app
      """;

  private static final String WRITE =
      "WITH next AS (UPDATE counter SET value = value + 1 RETURNING value) INSERT INTO commits (token, value) SELECT $TOKEN, value FROM next RETURNING token, value, port";
  private static final Duration INTERVAL = Duration.ofMillis(20);

  /** {@code port} is that of the server that committed it. */
  private record Commit(long token, long value, int port) {}

  private record Acknowledgement(String url, Commit commit, long nanos) {}

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final Queue<Acknowledgement> acknowledgements = new ConcurrentLinkedQueue<>();
  private final AtomicLong tokens = new AtomicLong();

  /** Starts one writer for each JDBC URL. */
  RecordedSqlWriters(List<String> urls) {
    urls.forEach(url -> threads.execute(() -> repeatWrites(url)));
  }

  boolean hasWritten(String url, int port, long sinceNanos) {
    return acknowledgements.stream()
        .anyMatch(
            each ->
                each.url().equals(url)
                    && each.commit().port() == port
                    && each.nanos() > sinceNanos);
  }

  /**
   * Returns a writer's longest time between two acknowledgements, the second after {@code
   * sinceNanos}.
   */
  Duration measurePause(String url, long sinceNanos) {
    long[] nanos =
        acknowledgements.stream()
            .filter(each -> each.url().equals(url))
            .mapToLong(Acknowledgement::nanos)
            .toArray();
    return Duration.ofNanos(
        IntStream.range(1, nanos.length)
            .filter(index -> nanos[index] > sinceNanos)
            .mapToLong(index -> nanos[index] - nanos[index - 1])
            .max()
            .orElseThrow());
  }

  /** Stops the writers. Two writable sites would have repeated a value, or alternated too often. */
  void assertHistory(SqlSession primary, int cutoverCount) {
    close();
    List<Commit> commits =
        primary.queryRows(
            "SELECT token, value, port FROM public.commits ORDER BY value",
            RecordedSqlWriters::readCommit);
    assertThat(commits)
        .containsAll(acknowledgements.stream().map(Acknowledgement::commit).toList());
    assertThat(IntStream.range(0, commits.size()).filter(i -> commits.get(i).value() != i + 1L))
        .as("the indexes of repeated or skipped counter values")
        .isEmpty();
    assertThat(
            IntStream.range(1, commits.size())
                .filter(i -> commits.get(i).port() != commits.get(i - 1).port()))
        .as("the changes of the committing site")
        .hasSize(cutoverCount);
  }

  @Override
  public void close() {
    threads.close();
  }

  private void repeatWrites(String url) {
    while (!threads.isShutdown()) {
      try (Connection connection =
              DriverManager.getConnection(url + "?socketTimeout=20", "app", TestServer.PASSWORD);
          Statement statement = connection.createStatement()) {
        while (!threads.isShutdown()) {
          try (ResultSet row =
              statement.executeQuery(
                  WRITE.replace("$TOKEN", Long.toString(tokens.incrementAndGet())))) {
            row.next();
            acknowledgements.add(new Acknowledgement(url, readCommit(row), System.nanoTime()));
          }
          LockSupport.parkNanos(INTERVAL.toNanos());
        }
      } catch (SQLException e) {
        LockSupport.parkNanos(INTERVAL.multipliedBy(3).toNanos());
      }
    }
  }

  private static Commit readCommit(ResultSet row) throws SQLException {
    return new Commit(row.getLong(1), row.getLong(2), row.getInt(3));
  }
}
