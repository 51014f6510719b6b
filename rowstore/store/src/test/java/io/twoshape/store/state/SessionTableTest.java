package io.twoshape.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.codec.Codec;
import io.twoshape.core.codec.Codecs;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.protocol.Result;
import io.twoshape.protocol.SessionId;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

final class SessionTableTest {
  private static final Codec<SessionTable.Image> CODEC = Codecs.derive(SessionTable.Image.class);

  @Property(seed = "1", tries = 100)
  void recordedWriteNeverLooksNew(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    SessionTable table = new SessionTable(SessionTable.Image.EMPTY);
    SessionTable neverRestored = new SessionTable(SessionTable.Image.EMPTY);
    List<ShardChange.DeduplicationEntry> recorded = new ArrayList<>();
    for (int i = 1; i <= 100; i++) {
      SessionId session = new SessionId(i / 5 + random.nextInt(10), random.nextInt(2));
      long sequence = 1L + random.nextInt(5);
      if (table.findResult(session, sequence, 0) == null) {
        recorded.add(createDeduplicationEntry(random, session, sequence, i));
        table.addEntry(recorded.getLast());
        neverRestored.addEntry(recorded.getLast());
      }
      if (random.nextInt(10) == 0) {
        table.expireSessions(table.selectOldestSessions(100));
        neverRestored.expireSessions(neverRestored.selectOldestSessions(100));
      }
      SessionTable restored = new SessionTable(CODEC.decode(CODEC.encode(table.createImage())));
      assertThat(restored.estimateBytes()).isEqualTo(table.estimateBytes());
      assertThat(restored.estimateBytes()).isEqualTo(neverRestored.estimateBytes());
      assertThat(restored.createImage()).isEqualTo(neverRestored.createImage());
      table = restored;
    }
    for (ShardChange.DeduplicationEntry entry : recorded) {
      Result result = table.findResult(entry.session(), entry.sequence(), 0);
      if (!(result instanceof Result.Refused refused
          && refused.code() == ErrorCode.OUTCOME_UNKNOWN)) {
        assertThat(result).isEqualTo(entry.result());
      }
    }
  }

  @Property(seed = "1", tries = 50)
  void idleSessionsBehaveLikeActiveOnes(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    SessionTable table = new SessionTable(SessionTable.Image.EMPTY, 1 + random.nextInt(20));
    SessionTable expected = new SessionTable(SessionTable.Image.EMPTY, Integer.MAX_VALUE);
    for (int i = 1; i <= 2000; i++) {
      SessionId session = new SessionId(i / 10 + random.nextInt(30), random.nextInt(4));
      long sequence = i / 100L + random.nextInt(5);
      Result result = expected.findResult(session, sequence, 0);
      assertThat(table.findResult(session, sequence, 0)).isEqualTo(result);
      if (result == null) {
        ShardChange.DeduplicationEntry entry =
            createDeduplicationEntry(random, session, sequence, i);
        table.addEntry(entry);
        expected.addEntry(entry);
      }
      if (random.nextInt(50) == 0) {
        List<SessionId> oldest = expected.selectOldestSessions(1000);
        assertThat(table.selectOldestSessions(1000)).isEqualTo(oldest);
        table.expireSessions(oldest);
        expected.expireSessions(oldest);
        assertThat(table.listSessionsCreatedAfter(i / 10))
            .isEqualTo(expected.listSessionsCreatedAfter(i / 10));
        assertThat(CODEC.decode(CODEC.encode(table.createImage())))
            .isEqualTo(expected.createImage());
      }
      assertThat(table.estimateBytes()).isEqualTo(expected.estimateBytes());
    }
  }

  @Test
  void checkpointOfAFullTableCreatesNoObjectPerSession() {
    SessionTable table = new SessionTable(SessionTable.Image.EMPTY);
    for (int i = 0; i < 60_000; i++) {
      table.addEntry(
          new ShardChange.DeduplicationEntry(
              new SessionId(i, -i), 0, 0, i, new Result.Written(i, 1, Site.A)));
    }
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    int imageBytes = CODEC.encode(table.createImage()).length;
    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(4L * imageBytes);
  }

  @Test
  void requestIdAnswersOnlyItsOwnWrite() {
    SessionTable table = new SessionTable(SessionTable.Image.EMPTY);
    SessionId session = new SessionId(5, 5);
    Result written = new Result.Written(9, 1, Site.A);
    table.addEntry(new ShardChange.DeduplicationEntry(session, 1, 1, 42, written));
    assertThat(table.findResult(session, 1, 42)).isEqualTo(written);
    assertThat(table.findResult(session, 2, 42)).isNull();
    assertThat(table.findResult(session, 1, 43))
        .isInstanceOfSatisfying(
            Result.Refused.class,
            refused -> assertThat(refused.code()).isEqualTo(ErrorCode.BAD_REQUEST));
  }

  private static ShardChange.DeduplicationEntry createDeduplicationEntry(
      SplittableRandom random, SessionId session, long sequence, int version) {
    return new ShardChange.DeduplicationEntry(
        session,
        sequence,
        random.nextLong(sequence + 1),
        0,
        random.nextBoolean()
            ? new Result.Written(version, version / 2, Site.B)
            : new Result.Refused(ErrorCode.NOT_FOUND, "no such row", version));
  }
}
