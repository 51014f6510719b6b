package io.twoshape.checker.row;

import io.twoshape.checker.format.EncodedEvent;
import io.twoshape.checker.report.Promise;
import io.twoshape.checker.report.Violation;

/**
 * A contradiction in one row's history.
 *
 * @param promise the promise that it breaks besides linearizability, or P2
 * @param startMicros with {@code endMicros}, the interval in which the fault happened
 */
record Anomaly(
    Violation.Kind kind, Promise promise, long startMicros, long endMicros, String explanation) {
  Anomaly(
      Violation.Kind kind,
      Promise promise,
      EncodedEvent.Timed cause,
      EncodedEvent.Timed witness,
      String explanation) {
    this(kind, promise, cause.sentMicros(), witness.completedMicros(), explanation);
  }
}
