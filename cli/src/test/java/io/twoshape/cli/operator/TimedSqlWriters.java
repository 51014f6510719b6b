package io.twoshape.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.twoshape.cli.support.TestCluster;
import io.twoshape.postgres.TestServer;
import io.twoshape.postgres.sql.SqlSession;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;

/** Writers of one shard that record the time of each acknowledgement, on the servers' clock. */
final class TimedSqlWriters implements AutoCloseable {
  static final String TABLE =
      """
      CREATE TABLE public.commits (id bigserial PRIMARY KEY, token text, note text);
      GRANT ALL ON public.commits, public.commits_id_seq TO app
      """;

  private static final Duration INTERVAL = Duration.ofMillis(20);

  /** {@code port} is that of the server that committed it. */
  record Write(String url, long id, String token, int port, Instant time) {}

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Queue<Write> writes = new ConcurrentLinkedQueue<>();
  private final List<String> urls;

  /** Starts one writer for each JDBC URL. */
  TimedSqlWriters(List<String> urls) {
    this.urls = urls;
    urls.forEach(url -> threads.execute(() -> repeatWrites(url)));
  }

  /** Returns the time by which each writer had a commit at {@code port} after {@code since}. */
  Instant awaitWrites(int port, Instant since) {
    return urls.stream()
        .map(
            url ->
                await("a write through " + url)
                    .atMost(TestCluster.TIMEOUT)
                    .until(
                        () ->
                            writes.stream()
                                .filter(write -> write.url().equals(url) && write.port() == port)
                                .map(Write::time)
                                .filter(since::isBefore)
                                .findFirst(),
                        time -> time.isPresent())
                    .orElseThrow())
        .max(Comparator.naturalOrder())
        .orElseThrow();
  }

  /**
   * Returns the acknowledged writes that {@code survivor} lacks. Requires that the server at {@code
   * lostPort} acknowledged each of them from {@code lossStart} until {@code lossEnd}.
   */
  List<Write> checkLostWrites(
      SqlSession survivor, int lostPort, Instant lossStart, Instant lossEnd) {
    List<Write> history = List.copyOf(writes);
    assertThat(history)
        .extracting(Write::id)
        .as("the values of the sequence")
        .doesNotHaveDuplicates();
    Set<String> tokens = Set.copyOf(survivor.queryTexts("SELECT token FROM public.commits"));
    List<Write> lost = history.stream().filter(write -> !tokens.contains(write.token())).toList();
    assertThat(lost)
        .allMatch(
            write ->
                write.port() == lostPort
                    && write.time().isAfter(lossStart)
                    && write.time().isBefore(lossEnd));
    return lost;
  }

  @Override
  public void close() {
    threads.shutdownNow();
    threads.close();
  }

  private void repeatWrites(String url) {
    while (!Thread.currentThread().isInterrupted()) {
      try (Connection connection = DriverManager.getConnection(url, "app", TestServer.PASSWORD);
          Statement statement = connection.createStatement()) {
        while (!Thread.currentThread().isInterrupted()) {
          String token = UUID.randomUUID().toString();
          try (ResultSet row =
              statement.executeQuery(
                  "INSERT INTO public.commits (token) VALUES ('%s') RETURNING id, inet_server_port()"
                      .formatted(token))) {
            assertThat(row.next()).isTrue();
            writes.add(new Write(url, row.getLong(1), token, row.getInt(2), Instant.now()));
          }
          LockSupport.parkNanos(INTERVAL.toNanos());
        }
      } catch (SQLException _) {
        LockSupport.parkNanos(5 * INTERVAL.toNanos());
      }
    }
  }
}
