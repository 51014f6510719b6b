package io.twoshape.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.codec.ByteSlice;
import io.twoshape.raft.CommittedLog;
import io.twoshape.store.state.ShardCommand;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.lifecycle.BeforeTry;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class RetainedChangesTest {
  private static final int WINDOW_CHANGE_COUNT = 7;

  private MemoryLog log;
  private RetainedChanges retained;

  /** Completes reads when the test says so. Entry 0 is unused. */
  private static final class MemoryLog implements CommittedLog {
    final List<byte[]> commands = new ArrayList<>(List.of(new byte[0]));
    final Queue<Runnable> reads = new ArrayDeque<>();
    long retainedAfterIndex;
    long releasedIndex;
    long lostIndex;

    @Override
    public void retainAfter(long index) {
      retainedAfterIndex = index;
    }

    @Override
    public void setReaderActive(boolean active) {}

    @Override
    public long getReleasedIndex() {
      return releasedIndex;
    }

    @Override
    public boolean isLost(long index) {
      return index <= lostIndex;
    }

    @Override
    public void readCommands(long firstIndex, Consumer<List<byte[]>> onRead) {
      assertThat(firstIndex).isGreaterThan(retainedAfterIndex);
      List<byte[]> batch = commands.stream().skip(firstIndex).limit(3).toList();
      reads.add(() -> onRead.accept(batch));
    }
  }

  @BeforeEach
  @BeforeTry
  void createLog() {
    log = new MemoryLog();
    retained = new RetainedChanges(log, () -> 0);
  }

  @Test
  void anHourOfChangesTakesFewMarks() {
    LongStream.rangeClosed(1, 940 * 3600).forEach(retained::addChange);

    assertThat(retained.createImage().marks()).hasSizeLessThan(800);
    assertThat(retained.findMark(3_000_000).position()).isBetween(2_950_000L, 3_000_000L);
  }

  @Test
  void followsWhatTheLogReleasesAndLoses() {
    LongStream.rangeClosed(1, 30).forEach(retained::addChange);

    log.releasedIndex = 10;
    retained.trimToLog();
    assertCoverageStartsAfter(10);

    log.lostIndex = 20;
    assertThat(retained.covers(19)).isFalse();
    retained.trimToLog();
    assertCoverageStartsAfter(20);

    log.releasedIndex = 30;
    retained.trimToLog();
    assertThat(log.retainedAfterIndex).isEqualTo(Long.MAX_VALUE);
  }

  @Property(tries = 50, seed = "1")
  void windowHoldsTheCommittedChangesAfterTheConfirmedPosition(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    SendWindow window =
        new SendWindow(
            log, retained, new SendWindow.Budget(WINDOW_CHANGE_COUNT * Long.BYTES), () -> {});
    ShardCommand.Changes uncommitted = appendCommand(1);
    long confirmedPosition = 0;
    for (int step = 0; step < 500 || confirmedPosition + 1 < retained.getEndPosition(); step++) {
      assertThat(step).as("steps until the standby has caught up").isLessThan(20_000);
      if (step < 500 && random.nextInt(step % 200 < 100 ? 1 : 20) == 0) {
        for (ByteSlice change : uncommitted.changes()) {
          retained.addChange(log.commands.size() - 1L);
          window.offerChange(retained.getEndPosition() - 1, change.toByteArray());
        }
        log.commands.add(new byte[0]);
        uncommitted = appendCommand(random.nextInt(1, 10));
      }
      if (random.nextBoolean() && !log.reads.isEmpty()) {
        log.reads.remove().run();
      }
      assertThat(window.getEndPosition())
          .isLessThanOrEqualTo(retained.getEndPosition())
          .isLessThanOrEqualTo(confirmedPosition + 1 + WINDOW_CHANGE_COUNT);
      while (random.nextInt(4) > 0 && confirmedPosition + 1 < window.getEndPosition()) {
        confirmedPosition++;
        assertThat(window.getChange(confirmedPosition)).isEqualTo(encodeChange(confirmedPosition));
      }
      retained.trimThrough(confirmedPosition);
      retained.restoreImage(retained.createImage(), retained.getEndPosition() - 1);
      window.moveAfter(confirmedPosition);
      window.loadChanges();
    }
  }

  private void assertCoverageStartsAfter(long position) {
    assertThat(retained.covers(position - 1)).isFalse();
    assertThat(retained.covers(position)).isTrue();
    assertThat(log.retainedAfterIndex).isEqualTo(position);
  }

  private ShardCommand.Changes appendCommand(int changeCount) {
    long position = retained.getEndPosition();
    ShardCommand.Changes command =
        new ShardCommand.Changes(
            position,
            0,
            LongStream.range(position, position + changeCount)
                .mapToObj(RetainedChangesTest::encodeChange)
                .map(ByteSlice::of)
                .toList());
    log.commands.add(ShardCommand.CODEC.encode(command));
    return command;
  }

  private static byte[] encodeChange(long position) {
    return ByteBuffer.allocate(Long.BYTES).putLong(position).array();
  }
}
