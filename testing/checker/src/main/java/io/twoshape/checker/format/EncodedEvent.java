package io.twoshape.checker.format;

import io.twoshape.checker.history.Event;
import io.twoshape.checker.history.Outcome;
import io.twoshape.checker.model.PlanChain;
import io.twoshape.checker.model.RowState;
import io.twoshape.checker.model.ShapeModel;
import io.twoshape.core.row.Mutation;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * An event on one key as the binary format keeps it: with digests in place of values, and with its
 * interval widened by its recorder's clock error.
 */
public sealed interface EncodedEvent {
  ShapeModel shape();

  /** An entry that took effect at one instant of an interval. */
  sealed interface Timed extends EncodedEvent {
    long sentMicros();

    long completedMicros();

    /** Returns a noun phrase that identifies the operation. */
    String describeOperation();

    default String describeInterval() {
      return "[" + sentMicros() + ", " + completedMicros() + "] us";
    }
  }

  /** See {@link Event.Load}. */
  record Load(ShapeModel shape, long version, byte[] columns) implements EncodedEvent {}

  /** See {@link Event.AuditRow}. */
  record AuditRow(ShapeModel shape, int auditId, long version, long digest)
      implements EncodedEvent {}

  /** See {@link Event.RefusedRead}. */
  record RefusedRead(
      ShapeModel shape, int client, long sentMicros, long completedMicros, long epoch)
      implements Timed {
    @Override
    public String describeOperation() {
      return "the " + shape + " read by client " + client + " at " + describeInterval();
    }
  }

  /**
   * An answer that reveals the row's version, and its content unless it is a failed write.
   *
   * @param client the audit's id if {@code source} is AUDIT
   */
  record Observation(
      Source source,
      ShapeModel shape,
      int client,
      long sentMicros,
      long completedMicros,
      long version,
      long digest)
      implements Timed {
    /** The kind of request that was answered. */
    public enum Source {
      READ,
      AUDIT,
      FAILED_WRITE
    }

    @Override
    public String describeOperation() {
      String request =
          switch (source) {
            case READ -> " read by client ";
            case AUDIT -> " scan of audit ";
            case FAILED_WRITE -> " failed write by client ";
          };
      return "the " + shape + request + client + " at " + describeInterval();
    }
  }

  /**
   * See {@link Event.Write}.
   *
   * @param pauseMicros the time from intended send to the answer or the timeout, or {@link #FROZEN}
   * @param resolutionDelayMicros the time from a timeout until the outcome was known, or 0
   */
  record Write(
      ShapeModel shape,
      int client,
      long sentMicros,
      long completedMicros,
      long pauseMicros,
      Mutation.Kind kind,
      long expectedVersion,
      byte[] columns,
      Outcome outcome,
      Event.@Nullable Probe probe,
      long resolutionDelayMicros)
      implements Timed {
    public static final long FROZEN = -1;

    /** Returns the row after this write, whether or not its precondition holds. */
    public @Nullable RowState applyTo(@Nullable RowState row, PlanChain chain) {
      return kind == Mutation.Kind.DELETE ? null : chain.applyWrite(row, shape, kind, columns);
    }

    @Override
    public String describeOperation() {
      return "the "
          + shape
          + " "
          + kind.name().toLowerCase(Locale.ROOT)
          + " by client "
          + client
          + " at "
          + describeInterval();
    }
  }
}
