package io.twoshape.store.serving;

import static io.twoshape.store.serving.TestCalls.createWrite;
import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.simruntime.SimProcess;
import io.twoshape.simruntime.SimWorld;
import io.twoshape.store.mirror.MirrorMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WriteSchedulerTest {
  private static final int BURST_COUNT = LoopBudget.BURST_MILLIS;

  private final SimWorld world = new SimWorld(1);
  private final List<Integer> handledShards = new ArrayList<>();
  private final SimProcess process = world.startNode(1, Site.A);
  private long inputBacklogNanos;
  private final WriteScheduler scheduler =
      new WriteScheduler(
          process.getLoop(),
          () -> inputBacklogNanos,
          1,
          call -> handledShards.add(call.request().shard()));

  @Test
  void neighbourOvertakesTheBacklogOfAHotShard() {
    scheduleWrites(0, 1000);
    scheduleWrites(1, BURST_COUNT + 1);
    assertThat(handledShards).hasSize(2 * BURST_COUNT);

    world.runFor(Duration.ofMillis(1));

    assertThat(handledShards).hasSize(1000 + BURST_COUNT + 1);
    assertThat(handledShards.lastIndexOf(1))
        .isEqualTo(2 * BURST_COUNT + WriteScheduler.ITERATION_ROW_COUNT);
  }

  @Test
  void fullQueueRefusesOnlyItsShardAndCountsAsABacklog() {
    process.pause();
    scheduleWrites(0, BURST_COUNT + WriteScheduler.SHARD_CALL_COUNT_MAX);
    assertThat(scheduler.trySchedule(createWrite(0, 10), 1)).isFalse();
    scheduleWrites(1, 100);
    world.runFor(Duration.ofSeconds(1));
    assertThat(scheduler.getBacklogNanos()).isEqualTo(world.nanoTime());

    process.resume();
    world.runFor(Duration.ofMillis(1));

    assertThat(scheduler.getBacklogNanos()).isZero();
    scheduleWrites(0, 1);
  }

  @Test
  void noWriteIsQueuedWhileTheQueuesExceedTheirMemory() {
    scheduleWrites(0, BURST_COUNT);
    scheduler.trySchedule(createWrite(0, (int) WriteScheduler.QUEUED_BYTES_MAX), 1);

    assertThat(scheduler.trySchedule(createWrite(0, 10), 1)).isFalse();
    scheduleWrites(1, BURST_COUNT + 5);
    assertThat(handledShards).hasSize(2 * BURST_COUNT + 5);

    world.runFor(Duration.ofMillis(1));
    assertThat(handledShards).hasSize(2 * BURST_COUNT + 6);
    scheduleWrites(0, 1);
  }

  @Test
  void neighborOvertakesAHotShardThatHasFilledTheQueues() {
    scheduleWrites(0, BURST_COUNT);
    scheduler.trySchedule(createWrite(0, (int) WriteScheduler.QUEUED_BYTES_MAX), 1);
    for (int index = 0; index < 1000; index++) {
      scheduler.trySchedule(createWrite(0, 10), 1);
    }

    scheduleWrites(1, 1);

    assertThat(handledShards.indexOf(1)).as("writes ahead of the neighbor").isEqualTo(BURST_COUNT);
  }

  @Test
  void inputBacklogShortensTheTurnOfAHotShard() {
    inputBacklogNanos = WriteScheduler.INPUT_BACKLOG_NANOS_MAX + 1;
    scheduleWrites(0, 1000);
    scheduleWrites(1, BURST_COUNT + 1);

    world.runFor(Duration.ofMillis(1));

    assertThat(handledShards.lastIndexOf(1))
        .isEqualTo(2 * BURST_COUNT + WriteScheduler.BACKLOGGED_ITERATION_ROW_COUNT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shardWithABacklogYieldsOnlyToOtherShards(boolean hasNeighbor) {
    int iterationMillis = 10;
    world.runFor(Duration.ofNanos(WriteScheduler.NEIGHBOR_IDLE_NANOS));
    scheduler.recordRead(createCall(hasNeighbor ? 1 : 0));
    inputBacklogNanos = WriteScheduler.INPUT_BACKLOG_NANOS_MAX + 1;
    process.setMessageCost(Duration.ofMillis(iterationMillis));
    scheduleWrites(0, BURST_COUNT + 500);
    // Other work fills each iteration of the loop.
    process.getLoop().execute(this::occupyLoop);

    world.runFor(Duration.ofMillis(500 + 2 * iterationMillis));

    assertThat(scheduler.getBacklogNanos() > 0).as("writes remain queued").isEqualTo(hasNeighbor);
  }

  /** Its own burst of reads leaves it 4 rows in each of the 80 iterations. */
  @ParameterizedTest
  @CsvSource({"0, 500", "1, 320"})
  void shardWithNeighborsKeepsTheRateThatItHadBeforeItsBacklog(
      int readsPerMilli, int expectedCount) {
    int iterationMillis = 10;
    for (int millis = 0; millis < 1100; millis += 2) {
      scheduleWrites(0, 1);
      world.runFor(Duration.ofMillis(2));
    }
    scheduler.recordRead(createCall(1));
    inputBacklogNanos = WriteScheduler.INPUT_BACKLOG_NANOS_MAX + 1;
    process.setMessageCost(Duration.ofMillis(iterationMillis));
    scheduleWrites(0, BURST_COUNT + 1000);
    process.getLoop().execute(this::occupyLoop);
    handledShards.clear();

    for (int millis = 0; millis < 800; millis++) {
      IntStream.range(0, readsPerMilli).forEach(_ -> scheduler.recordRead(createCall(0)));
      world.runFor(Duration.ofMillis(1));
    }

    assertThat(handledShards.size())
        .as("writes in 800 ms, after 500 a second")
        .isBetween(expectedCount - 20, expectedCount + 20);
  }

  private void occupyLoop() {
    process.getNetwork().send(2, MirrorMessage.PROTOCOL, new MirrorMessage.DeferTransfer(0));
    process.getLoop().schedule(Duration.ZERO, this::occupyLoop);
  }

  private void scheduleWrites(int shard, int count) {
    for (int index = 0; index < count; index++) {
      assertThat(scheduler.trySchedule(createCall(shard), 1)).isTrue();
    }
  }

  private ServerCall createCall(int shard) {
    ServerCall call = createWrite(shard, 10);
    return new ServerCall(
        call.client(), call.request(), process.getLoop().nanoTime(), call.origin());
  }
}
