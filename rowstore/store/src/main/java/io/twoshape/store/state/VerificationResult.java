package io.twoshape.store.state;

import io.twoshape.core.codec.Since;
import io.twoshape.core.driver.FailedRows;
import io.twoshape.core.driver.ShardStatus;
import java.util.List;

/** The stored form of a {@link ShardStatus.Verification}. */
public record VerificationResult(
    long id,
    boolean done,
    long checkedCount,
    long unparsedCount,
    String mismatch,
    @Since(2) UntranslatableRows untranslatable,
    @Since(2) List<Integer> skippedNodeIds,
    @Since(2) boolean standbySkipped) {
  static final VerificationResult NONE =
      new VerificationResult(
          0, false, 0, 0, "", UntranslatableRows.copyOf(FailedRows.NONE), List.of(), false);

  /** The stored form of {@link FailedRows}. */
  public record UntranslatableRows(long count, List<String> sampleKeys, String firstReason) {
    public static UntranslatableRows copyOf(FailedRows rows) {
      return new UntranslatableRows(rows.count(), rows.sampleKeys(), rows.firstReason());
    }
  }

  public ShardStatus.Verification toStatus() {
    return new ShardStatus.Verification(
        id,
        done,
        checkedCount,
        unparsedCount,
        mismatch,
        new FailedRows(untranslatable.count, untranslatable.sampleKeys, untranslatable.firstReason),
        skippedNodeIds,
        standbySkipped);
  }
}
