package io.twoshape.protocol;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.codec.Interned;
import io.twoshape.core.codec.Tag;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Row;
import io.twoshape.core.row.VersionedRow;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The answer to an {@link Operation}. */
public sealed interface Result {
  /** A row. A missing row is {@link Refused} with NOT_FOUND. */
  @Tag(1)
  record Found(long version, @Interned String shape, long shapeDefinitionId, Row columns)
      implements Result {}

  /** One page of a scan, perhaps empty. {@code resumeAfterKey} is null at the end of the shard. */
  @Tag(2)
  record Page(
      String shape,
      long shapeDefinitionId,
      List<VersionedRow> rows,
      @Nullable String resumeAfterKey)
      implements Result {}

  /** A committed write, with the epoch and the site at which it first applied. */
  @Tag(3)
  record Written(long version, long epoch, Site site) implements Result {}

  /**
   * The final answer: no attempt of this request will apply from now on.
   *
   * @param detail the row's version for VERSION_MISMATCH; for OUTCOME_UNKNOWN, the watermark that a
   *     new {@link SessionId} must exceed
   */
  @Tag(4)
  record Refused(ErrorCode code, String message, long detail) implements Result {}

  /**
   * This attempt was not served: NOT_LEADER, NOT_PRIMARY, STALE_EPOCH, EPOCH_AHEAD, SEALED or
   * OVERLOADED.
   *
   * @param leaderId the shard's leader at the replying site, or 0 if unknown
   */
  @Tag(5)
  record Retry(ErrorCode code, int leaderId) implements Result {}
}
