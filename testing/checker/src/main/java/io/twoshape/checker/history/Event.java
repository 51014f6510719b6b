package io.twoshape.checker.history;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.codec.Since;
import io.twoshape.core.epoch.EpochSummary;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One entry of a history. Events may be recorded in any order. Times are microseconds from an
 * origin that all recorders of the run share.
 */
public sealed interface Event {
  long UNKNOWN_VERSION = -1;

  /** Returns this event with {@code mapper} applied to the row that it reads or writes. */
  default Event mapColumns(UnaryOperator<Row> mapper) {
    return switch (this) {
      case Load e -> new Load(e.table, e.shape, e.key, e.version, mapper.apply(e.columns));
      case Read e ->
          new Read(
              e.client,
              e.sentMicros,
              e.completedMicros,
              e.table,
              e.shape,
              e.key,
              e.version,
              mapper.apply(e.columns));
      case AuditRow e ->
          new AuditRow(e.auditId, e.table, e.shape, e.key, e.version, mapper.apply(e.columns));
      case Write e ->
          new Write(
              e.client,
              e.intendedMicros,
              e.sentMicros,
              e.completedMicros,
              e.table,
              e.shape,
              new Mutation(
                  e.mutation.kind(),
                  e.mutation.key(),
                  mapper.apply(e.mutation.columns()),
                  e.mutation.expectedVersion()),
              e.outcome,
              e.frozen,
              e.probe,
              e.pauseMicros);
      case RefusedRead _, Step _, Audit _ -> this;
    };
  }

  /** A row that existed before every other event. Its version may be {@link #UNKNOWN_VERSION}. */
  record Load(String table, String shape, String key, long version, Row columns) implements Event {}

  /** An answered read. A missing row has version {@link Mutation#ABSENT} and no columns. */
  record Read(
      int client,
      long sentMicros,
      long completedMicros,
      String table,
      String shape,
      String key,
      long version,
      Row columns)
      implements Event {}

  /** A read that was refused with SHAPE_RETIRED by a shard at {@code epoch}. */
  record RefusedRead(
      int client,
      long sentMicros,
      long completedMicros,
      String table,
      String shape,
      String key,
      long epoch)
      implements Event {}

  /**
   * A write with all its retries.
   *
   * @param intendedMicros when the workload scheduled it, which is where its pause starts
   * @param sentMicros a time at or before its first attempt
   * @param frozen whether the client itself was suspended, which exempts it from the pause limit
   * @param probe the target of a single direct attempt, or null for a routed write
   * @param pauseMicros how long the client waited from {@code intendedMicros}. That ends before
   *     {@code completedMicros} if it timed out and learned the outcome later.
   */
  record Write(
      int client,
      long intendedMicros,
      long sentMicros,
      long completedMicros,
      String table,
      String shape,
      Mutation mutation,
      Outcome outcome,
      boolean frozen,
      @Nullable Probe probe,
      long pauseMicros)
      implements Event {
    /** A write whose client waited until {@code completedMicros}. */
    public Write(
        int client,
        long intendedMicros,
        long sentMicros,
        long completedMicros,
        String table,
        String shape,
        Mutation mutation,
        Outcome outcome,
        boolean frozen,
        @Nullable Probe probe) {
      this(
          client,
          intendedMicros,
          sentMicros,
          completedMicros,
          table,
          shape,
          mutation,
          outcome,
          frozen,
          probe,
          completedMicros - intendedMicros);
    }

    /** A routed write that was sent on schedule. */
    public Write(
        int client,
        long sentMicros,
        long completedMicros,
        String table,
        String shape,
        Mutation mutation,
        Outcome outcome) {
      this(
          client,
          sentMicros,
          sentMicros,
          completedMicros,
          table,
          shape,
          mutation,
          outcome,
          false,
          null);
    }
  }

  /** The site that a write was sent to and the epoch that it carried, with no retry at another. */
  record Probe(Site site, long epoch) {}

  /**
   * One operator command.
   *
   * @param cutoverAttempted whether it tried to change the primary site, even if it was aborted
   * @param before an epoch that was active when the command was sent
   * @param after the newest epoch known to be active, not just pending, when it returned
   * @param planNumber the header's plan, counted from 1, that it starts, amends to or discards. 0
   *     means the last one used, or for an amendment and after contract the next
   */
  record Step(
      Kind kind,
      long sentMicros,
      long completedMicros,
      boolean cutoverAttempted,
      EpochSummary before,
      EpochSummary after,
      @Since(2) int planNumber)
      implements Event {
    /**
     * ADVANCE includes the start of a migration. AMEND includes a start whose earlier attempt
     * precedes the history. DISABLE and ENABLE concern the old shape.
     */
    public enum Kind {
      ADVANCE,
      ROLLBACK,
      DISCARD,
      OTHER,
      AMEND,
      DISABLE,
      ENABLE
    }

    public Step(
        Kind kind,
        long sentMicros,
        long completedMicros,
        boolean cutoverAttempted,
        EpochSummary before,
        EpochSummary after) {
      this(kind, sentMicros, completedMicros, cutoverAttempted, before, after, 0);
    }

    public Step widenInterval(long micros) {
      return new Step(
          kind,
          sentMicros - micros,
          completedMicros + micros,
          cutoverAttempted,
          before,
          after,
          planNumber);
    }
  }

  /** A row returned by the scan {@code auditId}. */
  record AuditRow(int auditId, String table, String shape, String key, long version, Row columns)
      implements Event {}

  /**
   * A finished scan of a whole table in one shape, which may run under load. A key without an
   * {@link AuditRow} was missing. Record it once, even if several recorders shared the scan.
   */
  record Audit(int auditId, String table, String shape, long sentMicros, long completedMicros)
      implements Event {
    public Audit widenInterval(long micros) {
      return new Audit(auditId, table, shape, sentMicros - micros, completedMicros + micros);
    }
  }
}
