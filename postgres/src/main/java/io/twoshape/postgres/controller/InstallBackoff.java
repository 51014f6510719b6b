package io.twoshape.postgres.controller;

import com.google.common.collect.Comparators;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.SqlSession;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Limits the share of the time in which the failing attempts of one epoch block a table's clients.
 * It also lets DDL finish that needs longer than a statement's usual timeout, as it does with
 * thousands of partitions.
 */
final class InstallBackoff {
  static final Duration TIMEOUT = Duration.ofSeconds(5);
  static final Duration TIMEOUT_MAX = Duration.ofMinutes(1);

  private static final int BREAK_FACTOR = 4;
  private static final Duration BREAK_MAX = Duration.ofSeconds(8);

  private long epochNumber;
  private @Nullable DatabaseException failure;
  private long breakEndNanos;
  private boolean hasTimedOut;

  /** Returns the time without a lock that follows an attempt of {@code attemptNanos}. */
  static Duration computeBreak(long attemptNanos) {
    return Comparators.min(Duration.ofNanos(BREAK_FACTOR * attemptNanos), BREAK_MAX);
  }

  /** Throws the last failure of epoch {@code number} again, until its break has ended. */
  void requireEndedBreak(long number) {
    if (number != epochNumber) {
      epochNumber = number;
      failure = null;
      hasTimedOut = false;
    }
    if (failure != null && System.nanoTime() - breakEndNanos < 0) {
      throw failure;
    }
  }

  /** Runs {@code transaction}, which locks tables in {@code session}. */
  void runAttempt(SqlSession session, Runnable transaction) {
    long startNanos = System.nanoTime();
    failure = null;
    session.setTimeout(hasTimedOut ? TIMEOUT_MAX : TIMEOUT);
    try {
      transaction.run();
    } catch (DatabaseException e) {
      hasTimedOut |= e.getSqlState().equals(DatabaseException.QUERY_CANCELED);
      if (!e.hasEndedSession()) {
        failure = e;
        breakEndNanos = System.nanoTime() + computeBreak(System.nanoTime() - startNanos).toNanos();
      }
      throw e;
    } finally {
      session.setTimeout(TIMEOUT);
    }
  }
}
