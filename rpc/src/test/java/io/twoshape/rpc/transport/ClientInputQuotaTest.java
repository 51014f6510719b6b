package io.twoshape.rpc.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.rpc.loop.NettyEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ClientInputQuotaTest {
  @Test
  void timerRunsBeforeABacklogEndsAndEveryReaderRunsInOrder() {
    List<Integer> served = new ArrayList<>();
    CompletableFuture<Integer> servedAtTimer = new CompletableFuture<>();
    CompletableFuture<List<Integer>> finished = new CompletableFuture<>();
    try (NettyEventLoop loop = new NettyEventLoop("test", finished::completeExceptionally)) {
      ClientInputQuota quota = new ClientInputQuota(loop);
      loop.execute(
          () -> {
            quota.deferReader(
                () -> loop.schedule(Duration.ZERO, () -> servedAtTimer.complete(served.size())));
            IntStream.range(0, 2000)
                .forEach(
                    index ->
                        quota.deferReader(
                            () -> {
                              served.add(index);
                              quota.chargeFrame(100);
                              loop.getNettyLoop()
                                  .executeAfterEventLoopIteration(quota.createRefund());
                            }));
            quota.deferReader(() -> finished.complete(served));
          });
      assertThat(finished)
          .succeedsWithin(Duration.ofMinutes(1))
          .isEqualTo(IntStream.range(0, 2000).boxed().toList());
      assertThat(servedAtTimer.join()).isBetween(1, 500);
    }
  }
}
