package io.twoshape.testkit.run;

import io.twoshape.checker.history.Outcome;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import io.twoshape.core.row.VersionedRow;
import io.twoshape.server.ClusterException;
import io.twoshape.server.Deadline;
import io.twoshape.testkit.data.ShipmentGenerator;
import io.twoshape.testkit.task.TaskGroup;
import io.twoshape.testkit.workload.GeneratorShare;
import io.twoshape.testkit.workload.KeySpace;
import io.twoshape.testkit.workload.ToolClient;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Keeps the generators of a run in step through the cluster itself. Each one stores the number of
 * the stage that it has reached in a row of its own, and rewrites that row as a heartbeat.
 */
final class ProgressRows implements AutoCloseable {
  static final long LOADED = 1;
  static final long RUNNING = 2;

  /** Stage {@code FIRST_STEP + i} means that step {@code i} has started. */
  static final long FIRST_STEP = 3;

  static final long STOPPING = 1L << 40;
  static final long AUDITING = STOPPING + 1;
  static final long FINISHED = STOPPING + 2;

  private static final long FAILED = -1;
  private static final int CONCURRENT_POLL_COUNT = 32;
  private static final String STAGE_COLUMN = "weight_grams";
  private static final String ORIGIN_COLUMN = "notes";
  private static final int POLL_INTERVAL_MILLIS_MIN = 100;
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(2);
  private static final Duration HEARTBEAT_TIMEOUT = Duration.ofMinutes(5);

  /** Once the steps have ended no fault is injected, so a silent generator has failed. */
  private static final Duration FINAL_HEARTBEAT_TIMEOUT = Duration.ofMinutes(1);

  private final ToolClient client;
  private final KeySpace keys;
  private final GeneratorShare share;
  private final TaskGroup heartbeat = new TaskGroup();
  private volatile long stage;
  private volatile long originMicros;

  /** Creates this generator's row, which also claims the seed's keys for this run. */
  ProgressRows(ToolClient client, KeySpace keys, GeneratorShare share) {
    this.client = client;
    this.keys = keys;
    this.share = share;
    ToolClient.WriteResult result = writeRow(Mutation.ABSENT);
    if (result.outcome() instanceof Outcome.Refused refused
        && refused.code() == ErrorCode.VERSION_MISMATCH) {
      throw new ClusterException(
          "the cluster holds the rows of an earlier run with this seed; choose another --seed");
    }
    var _ = result.requireVersion("writing the progress row");
    if (share.count() > 1) {
      heartbeat.startRepeating(
          HEARTBEAT_INTERVAL,
          () -> {
            var _ = writeRow(Mutation.ANY_VERSION);
          });
    }
  }

  /** Announces a stage. If the write fails, the next heartbeat repeats it. */
  void publishStage(long newStage) {
    stage = newStage;
    if (share.count() > 1) {
      var _ = writeRow(Mutation.ANY_VERSION);
    }
  }

  /** Announces {@link #RUNNING}, and the time from which every generator's measurements count. */
  void publishStart(long startMicros) {
    originMicros = startMicros;
    publishStage(RUNNING);
  }

  /** Waits until generator 1 has called {@link #publishStart}, and returns its time. */
  long awaitStart() {
    return Long.parseLong(String.valueOf(awaitGenerator(0, RUNNING).get(ORIGIN_COLUMN)));
  }

  /** Waits until generator 1 is at {@code stageMin} or later, and returns its stage. */
  long awaitCoordinator(long stageMin) {
    return (Long) Objects.requireNonNull(awaitGenerator(0, stageMin).get(STAGE_COLUMN));
  }

  void awaitFollowers(long stageMin) {
    TaskGroup.runForEach(
        IntStream.range(1, share.count()).toArray(),
        CONCURRENT_POLL_COUNT,
        index -> {
          var _ = awaitGenerator(index, stageMin);
        });
  }

  @Override
  public void close() {
    heartbeat.close();
    if (stage != FINISHED) {
      publishStage(FAILED);
    }
  }

  private Row awaitGenerator(int index, long stageMin) {
    String name = "generator %d/%d".formatted(index + 1, share.count());
    Duration timeout = stage >= STOPPING ? FINAL_HEARTBEAT_TIMEOUT : HEARTBEAT_TIMEOUT;
    Deadline deadline = Deadline.after(timeout);
    long lastVersion = Mutation.ABSENT;
    // All generators together read the row of generator 1 at most 1,000 times a second.
    Duration pollInterval = Duration.ofMillis(Math.max(POLL_INTERVAL_MILLIS_MIN, share.count()));
    while (true) {
      VersionedRow row = client.readRow(keys.formatProgressKey(index)).orElse(null);
      if (row != null
          && row.version() != lastVersion
          && row.columns().get(STAGE_COLUMN) instanceof Long reached) {
        if (reached == FAILED) {
          throw new ClusterException(name + " has failed");
        }
        if (reached >= stageMin) {
          return row.columns();
        }
        lastVersion = row.version();
        deadline = Deadline.after(timeout);
      }
      deadline.sleepOrFail(
          pollInterval, name + " sends no heartbeat; is it running with the same --seed?");
    }
  }

  // The row is used in the default read shape, so it holds up neither contract nor a rollback.
  private synchronized ToolClient.WriteResult writeRow(long expectedVersion) {
    Phase phase = client.getKnownEpoch().phase();
    String shape =
        phase.compareTo(Phase.READ_FLIP) >= 0
            ? ShipmentGenerator.NEW_SHAPE
            : ShipmentGenerator.OLD_SHAPE;
    return client.writeRows(
        shape,
        List.of(
            new Mutation(
                Mutation.Kind.PUT,
                keys.formatProgressKey(share.index()),
                Row.builder()
                    .set(STAGE_COLUMN, stage)
                    .set(ORIGIN_COLUMN, Long.toString(originMicros))
                    .build(),
                expectedVersion)));
  }
}
