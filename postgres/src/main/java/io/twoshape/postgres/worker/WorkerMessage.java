package io.twoshape.postgres.worker;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.codec.Codecs;
import io.twoshape.core.codec.Tag;
import io.twoshape.core.driver.DatabaseProbe.Database;
import io.twoshape.core.runtime.Peer;
import io.twoshape.core.runtime.Protocol;
import io.twoshape.postgres.work.WorkAssignment;
import io.twoshape.postgres.work.WorkReport;
import java.util.List;

/**
 * What the control leader and its workers exchange. Any message may be lost, repeated or reordered.
 *
 * <p>A <em>job</em> is one shard's bulk work on one worker. Its number rises within a term, and the
 * databases refuse a job whose successor they have seen.
 */
sealed interface WorkerMessage {
  Protocol<WorkerMessage> PROTOCOL =
      new Protocol<>(
          23,
          Codecs.derive(WorkerMessage.class),
          Peer.Role.NODE,
          Protocol.TrafficClass.REPLICATION);

  long term();

  /** Starts a job, or gives it a later {@code revision} of its assignment. */
  @Tag(1)
  record Assign(long term, int shard, long jobNumber, long revision, WorkAssignment assignment)
      implements WorkerMessage {}

  /**
   * Ends the worker's jobs up to {@code lastJobNumber} that are not in {@code jobNumbers}.
   *
   * @param checksLogins whether a cutover may make the worker's node the leader
   * @param loginRequestId changes when a cutover begins to wait for a new login
   */
  @Tag(2)
  record Ping(
      long term,
      long pingId,
      long lastJobNumber,
      List<Long> jobNumbers,
      boolean checksLogins,
      long loginRequestId)
      implements WorkerMessage {}

  /** Ends the statements that may be waiting on a dead connection. */
  @Tag(3)
  record Cancel(long term, int shard, Site site, long waitMillisMin) implements WorkerMessage {}

  /**
   * All of a worker's jobs. {@code pingId} and then {@code sequence} order these messages, also
   * across the worker's restart.
   *
   * @param unreachable the databases to which the worker cannot connect
   * @param failedLogins the result of its {@link LoginChecker}
   * @param loginRequestId the request of a ping that preceded that result's login
   */
  @Tag(4)
  record Reports(
      long term,
      long pingId,
      long sequence,
      List<JobReport> jobs,
      List<Database> unreachable,
      List<Database> failedLogins,
      long loginRequestId)
      implements WorkerMessage {}

  record JobReport(int shard, long jobNumber, long revision, WorkReport report) {}
}
