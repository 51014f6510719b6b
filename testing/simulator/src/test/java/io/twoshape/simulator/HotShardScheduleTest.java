package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.protocol.ClientMessage;
import io.twoshape.protocol.Result;
import io.twoshape.simruntime.MessageFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Shard 0 receives more requests at once than the event loop handles without delay. */
class HotShardScheduleTest extends ScriptedCluster {
  private static final int REQUEST_COUNT = 900;
  private static final String KEY = findKey(0);

  @Test
  void offloadedGetsReturnAWriteThatCommitsBeforeTheyRun() {
    long oldVersion = writeRow(createPut(KEY, "status", "old")).version();
    Runnable release = holdPool(Site.A, EventLoop.Pool.READ);
    List<CompletableFuture<Result>> offloaded = startOffloadedGets("v1");

    long version = writeRow(createPut(KEY, "status", "new")).version();
    release.run();

    assertThat(version).isGreaterThan(oldVersion);
    for (CompletableFuture<Result> get : offloaded) {
      assertThat(awaitResult(get, Result.Found.class).version()).isEqualTo(version);
    }
  }

  @Test
  void offloadedGetsAreReadAgainInALaterEpoch() {
    advanceTo(Phase.EXPAND);
    writeRow(createPut(KEY, "status", "new"));
    Runnable release = holdPool(Site.A, EventLoop.Pool.READ);
    List<CompletableFuture<Result>> offloaded = startOffloadedGets("v2");
    MessageFilter retries =
        network.hold(message -> message.protocol().equals(ClientMessage.PROTOCOL));

    rollBackTo(Phase.BASELINE);
    harness.submitCommand(new Command.Discard(true));
    waitUntil(() -> !getShardEpoch(Site.A, 0).tables().getFirst().hasTwoReadableShapes());
    release.run();
    runMillis(20);
    retries.release();

    for (CompletableFuture<Result> get : offloaded) {
      assertThat(awaitResult(get, Result.Refused.class).code()).isEqualTo(ErrorCode.SHAPE_RETIRED);
    }
  }

  @Test
  void queuedWritesApplyOnceEach() {
    List<CompletableFuture<Result>> writes =
        IntStream.range(0, REQUEST_COUNT)
            .mapToObj(index -> startWrite(client, createPut(KEY, "status", "s" + index)))
            .toList();

    assertThat(writes.stream().map(write -> awaitResult(write, Result.Written.class).version()))
        .doesNotHaveDuplicates();
  }

  /** Returns the gets of a burst that wait for the held pool. */
  private List<CompletableFuture<Result>> startOffloadedGets(String shape) {
    List<CompletableFuture<Result>> gets = new ArrayList<>();
    for (int index = 0; index < REQUEST_COUNT; index++) {
      gets.add(new CompletableFuture<>());
      client.read(shape, KEY, gets.getLast()::complete);
    }
    runMillis(50);
    gets.removeIf(CompletableFuture::isDone);
    assertThat(gets).hasSizeBetween(1, REQUEST_COUNT - 1);
    return gets;
  }
}
