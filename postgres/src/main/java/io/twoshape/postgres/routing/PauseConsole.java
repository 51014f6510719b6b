package io.twoshape.postgres.routing;

import io.twoshape.postgres.sql.PipelinedSession;
import io.twoshape.postgres.sql.QueryResult;
import java.util.List;
import java.util.Optional;

/**
 * The console connection that carries one process's PAUSE commands. PgBouncer applies each at once,
 * and reads the next. For all busy pools together it sends one answer, when every paused pool is
 * idle. That answer could split a long SHOW result, so this connection carries nothing else.
 */
final class PauseConsole implements AutoCloseable {
  private final PoolerConsole console;
  private final PipelinedSession session;
  private volatile Optional<String> refusal = Optional.empty();

  /** {@code onAnswer} runs when a pool may have become idle, and must not block. */
  PauseConsole(PoolerConsole console, Runnable onAnswer) {
    this.console = console;
    session =
        console.openPipeline(
            (QueryResult result) -> {
              refusal = result.error().or(() -> refusal);
              onAnswer.run();
            });
  }

  /** Does not wait for PgBouncer. {@code pools} must fit one packet. */
  void sendPauses(List<String> pools) {
    refusal = Optional.empty();
    session.sendQueries(
        pools.stream().map(pool -> PoolerConsole.formatCommand("PAUSE", pool)).toList());
  }

  /** Returns PgBouncer's error since the last {@link #sendPauses}. It throws if that is gone. */
  Optional<String> findRefusal() {
    session.requireConnection();
    return refusal;
  }

  @Override
  public void close() {
    console.close();
  }
}
