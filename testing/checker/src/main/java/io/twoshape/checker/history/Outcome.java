package io.twoshape.checker.history;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.codec.Tag;
import io.twoshape.core.row.ErrorCode;

/** How a write ended, after all its retries. */
public sealed interface Outcome {
  /** The write applied, at this version, epoch and site. */
  @Tag(1)
  record Acknowledged(long version, long epoch, Site site) implements Outcome {
    /** The epoch in a reply of a database that does not name it, such as PostgreSQL. */
    public static final long UNKNOWN_EPOCH = 0;

    public boolean hasEpoch() {
      return epoch != UNKNOWN_EPOCH;
    }
  }

  /**
   * No attempt applied or will apply.
   *
   * @param actualVersion for VERSION_MISMATCH, the version that the row had; otherwise ignored
   */
  @Tag(2)
  record Refused(ErrorCode code, long actualVersion) implements Outcome {
    public Refused {
      if (code == ErrorCode.OUTCOME_UNKNOWN) {
        throw new IllegalArgumentException(
            "code OUTCOME_UNKNOWN is an unanswered write, not a refusal");
      }
    }

    public Refused(ErrorCode code) {
      this(code, Event.UNKNOWN_VERSION);
    }
  }

  /** The write may apply, at most once, at any time after it was sent. */
  @Tag(3)
  record Unanswered() implements Outcome {}
}
