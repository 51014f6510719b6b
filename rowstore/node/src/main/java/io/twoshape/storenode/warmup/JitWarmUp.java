package io.twoshape.storenode.warmup;

import io.twoshape.orchestrator.api.Status;
import io.twoshape.rpc.emulation.LinkConditions;
import io.twoshape.rpc.loop.NettyEventLoop;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;

/**
 * One migration of a {@link WarmUpCluster}, on its own loop. It has no reference to the real node,
 * so it cannot change what that node stores or sends.
 */
final class JitWarmUp {
  static final String THREAD_NAME = "rehearsal";
  private static final Duration TERMINATION_TIMEOUT = Duration.ofMinutes(1);

  private JitWarmUp() {}

  /**
   * Blocks until the migration has ended and about {@code requestCount} requests were served,
   * deletes {@code directory}, and returns the final status.
   *
   * @throws CompletionException if a task of the JIT warm-up fails, or after {@code timeout}
   */
  static Status runMigration(
      Path directory, int requestCount, LinkConditions link, Duration timeout) {
    CompletableFuture<Status> finalStatus = new CompletableFuture<>();
    NettyEventLoop loop = new NettyEventLoop(THREAD_NAME, finalStatus::completeExceptionally);
    NettyEventLoop ioLoop =
        new NettyEventLoop(THREAD_NAME + "-io", finalStatus::completeExceptionally);
    WarmUpCluster cluster = new WarmUpCluster(loop, directory);
    try (ioLoop;
        loop) {
      cluster.bindPorts(ioLoop);
      loop.execute(
          () -> {
            WarmUpTable table = new WarmUpTable();
            cluster.startNodes(table.parseSchema(), link);
            WarmUpWorkload workload = new WarmUpWorkload(loop, cluster::createRouter, table);
            new WarmUpOperator(loop, cluster.getControlNodes(), workload, finalStatus::complete)
                .startMigration(table.formatPlan(), requestCount);
          });
      return finalStatus.orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS).join();
    } finally {
      // A stalled thread may still use the stores.
      if (loop.awaitTermination(TERMINATION_TIMEOUT)) {
        cluster.deleteData();
      }
    }
  }
}
