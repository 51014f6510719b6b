package io.twoshape.server.rehearsal;

import io.twoshape.orchestrator.api.Status;
import io.twoshape.rpc.loop.NettyEventLoop;
import io.twoshape.rpc.transport.LinkConditions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;

/**
 * One migration of a {@link RehearsalCluster}, on its own loop. It has no reference to the real
 * node, so it cannot change what that node stores or sends.
 */
final class Rehearsal {
  static final String THREAD_NAME = "rehearsal";

  private Rehearsal() {}

  /**
   * Blocks until the migration has ended and about {@code requestCount} requests were served,
   * deletes {@code directory}, and returns the final status.
   *
   * @throws CompletionException if a task of the rehearsal fails, or after {@code timeout}
   */
  static Status runMigration(
      Path directory, int requestCount, LinkConditions link, Duration timeout) {
    CompletableFuture<Status> finalStatus = new CompletableFuture<>();
    NettyEventLoop loop = new NettyEventLoop(THREAD_NAME, finalStatus::completeExceptionally);
    NettyEventLoop ioLoop =
        new NettyEventLoop(THREAD_NAME + "-io", finalStatus::completeExceptionally);
    RehearsalCluster cluster = new RehearsalCluster(loop, directory);
    try (ioLoop;
        loop) {
      cluster.bindPorts(ioLoop);
      loop.execute(
          () -> {
            RehearsalTable table = new RehearsalTable();
            cluster.startNodes(table.parseSchema(), link);
            RehearsalWorkload workload = new RehearsalWorkload(loop, cluster::createRouter, table);
            new RehearsalOperator(loop, cluster.getControlNodes(), workload, finalStatus::complete)
                .startMigration(table.formatPlan(), requestCount);
          });
      return finalStatus.orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS).join();
    } finally {
      // A stalled thread may still use the stores.
      if (loop.isTerminated()) {
        cluster.deleteData();
      }
    }
  }
}
