package io.twoshape.testkit.workload;

import io.twoshape.checker.history.Outcome;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.EpochSummary;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import io.twoshape.core.row.VersionedRow;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One client of the table {@code shipments}: the load generator's only access to the database.
 * Every method and callback runs on the client's event loop and must not block. A request is
 * retried until the client's timeout, and calls back exactly once.
 */
public interface WorkloadClient {
  /**
   * An attempt that failed, and that the client repeats.
   *
   * @param mayHaveApplied whether it was a write whose outcome the client cannot learn
   */
  record FailedAttempt(long completedMicros, boolean mayHaveApplied, String cause) {}

  /** Receives the failed attempts of a client whose database cannot recognize a retry. */
  interface RetryListener {
    default void onRetry(FailedAttempt attempt) {}
  }

  /** Receives the end of a read, with the epoch that served it or else the newest one known. */
  interface ReadListener extends RetryListener {
    void onRow(long version, Row columns, EpochSummary epoch);

    /** The row awaits its refinement, which will give it {@code columns}. */
    default void onUnrefinedRow(long version, Row columns, EpochSummary epoch) {
      onRow(version, columns, epoch);
    }

    /** An absent row is NOT_FOUND, and a timeout is UNAVAILABLE. */
    void onRefusal(ErrorCode code, String message, EpochSummary epoch);
  }

  /** Receives the end of a write. */
  interface WriteListener extends RetryListener {
    /**
     * Reports the outcome that the history records.
     *
     * @param message the error message; empty for an acknowledged write
     * @param unanswered set if {@link #resolveWrite} may still find the outcome
     */
    void onOutcome(
        Outcome outcome, String message, EpochSummary epoch, @Nullable UnansweredWrite unanswered);
  }

  /** Identifies a write that timed out to any client of the same database. */
  interface UnansweredWrite {}

  /** The response to {@link #scanPage}. */
  sealed interface ScanResult {}

  /** Rows in key order, perhaps none. {@code resumeAfterKey} is null at the end of the shard. */
  record Page(List<VersionedRow> rows, @Nullable String resumeAfterKey) implements ScanResult {}

  /** A scan that was refused or timed out. */
  record ScanFailure(ErrorCode code, String message) implements ScanResult {}

  /** Reads one row. A null {@code shape} selects the default read shape. */
  void readRow(@Nullable String shape, String key, ReadListener listener);

  /** Applies {@code mutations}, which belong to one shard, atomically and at most once. */
  void writeRows(String shape, List<Mutation> mutations, WriteListener listener);

  /**
   * Applies {@code mutation} and, if that finds its row, stores an event in the same transaction.
   */
  default void writeWithEvent(
      String shape, Mutation mutation, String eventKey, WriteListener listener) {
    throw new UnsupportedOperationException("this database has no transactions over two tables");
  }

  /** Reports the outcome of {@code write}, and prevents it from applying later. */
  void resolveWrite(UnansweredWrite write, WriteListener listener);

  void scanPage(
      String table, String shape, int shard, String afterKey, Consumer<ScanResult> onResult);

  /** Fetches the current epoch with its tables. The result is empty after the timeout. */
  void fetchEpoch(Consumer<Optional<Epoch>> onResult);

  /** Returns the newest epoch that this client has seen. */
  EpochSummary getKnownEpoch();

  /**
   * Emulates a process that pauses just before {@code sendRequest}. The client receives nothing
   * until {@link #resume} has run that task, so the request carries the state from before the
   * pause.
   */
  void freezeBefore(Runnable sendRequest);

  /** Ends the pause, if there is one. */
  void resume();

  ProbeSender createProbeSender();

  void close();
}
