package io.twoshape.orchestrator.log;

import io.twoshape.core.codec.Since;
import io.twoshape.core.codec.Tag;
import io.twoshape.orchestrator.api.Status;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The running background work and the results of finished work. No id is used twice, so a result of
 * an earlier attempt never counts.
 *
 * @param rewriteId the running backfill or purge, or 0
 * @param verificationId the running verification, or 0
 * @param backfill null until this attempt's backfill has finished
 * @param verdict null until a verification of this attempt has finished or found a mismatch
 * @param lossFenceId the fence that keeps the shards from adding lossy rows before contract, or 0
 * @param sitesMatchedEarlier whether {@link #haveSitesMatched} held when an amendment began this
 *     attempt
 */
@Tag(9)
public record WorkState(
    int tableId,
    long lastId,
    long rewriteId,
    long verificationId,
    @Nullable BackfillTotals backfill,
    @Nullable Verdict verdict,
    @Since(2) long lossFenceId,
    @Since(3) boolean sitesMatchedEarlier)
    implements Change {
  /** The sums over all shards. */
  public record BackfillTotals(long scannedCount, long lostRaceCount) {}

  /**
   * The result of verification {@code id}.
   *
   * @param mismatch describes the untranslatable rows or the difference; empty if it was clean
   * @param skipped names the replicas and the site that were not compared; empty if there are none
   */
  public record Verdict(
      long id,
      long checkedCount,
      long unparsedCount,
      String mismatch,
      @Since(2) long untranslatableCount,
      @Since(2) String skipped) {
    public boolean isClean() {
      return mismatch.isEmpty();
    }

    public String formatResult() {
      if (!isClean()) {
        return (untranslatableCount > 0
                ? "the plan cannot translate "
                : "verification found a mismatch in ")
            + mismatch;
      }
      return "verification is clean: "
          + checkedCount
          + " rows checked"
          + (unparsedCount == Status.UNKNOWN ? "" : ", " + unparsedCount + " unparsed")
          + (skipped.isEmpty() ? "" : "; it skipped " + skipped);
    }
  }

  public String getMismatch() {
    return verdict == null ? "" : verdict.mismatch();
  }

  /** Returns the last verification's result unless it was clean. */
  public Optional<String> findFault() {
    return Optional.ofNullable(verdict)
        .filter(result -> !result.isClean())
        .map(Verdict::formatResult);
  }

  /** Returns whether the last comparison of the sites, under any plan, found no difference. */
  public boolean haveSitesMatched() {
    return verdict == null
        ? sitesMatchedEarlier
        : verificationId == 0 && (verdict.isClean() || verdict.untranslatableCount() > 0);
  }

  /** An amendment cancels a running verification, so the last result counts. */
  public WorkState resetForAmendment() {
    return new WorkState(tableId, lastId, 0, 0, null, null, 0, stopWork().haveSitesMatched());
  }

  /** Stops all work and forgets all results. */
  public WorkState resetForTable(int newTableId) {
    return new WorkState(newTableId, lastId, 0, 0, null, null, 0, false);
  }

  /** Skips the ids that lost log entries may have used. */
  public WorkState skipIds() {
    return skipIdsThrough(lastId + (1 << 20));
  }

  public WorkState skipIdsThrough(long id) {
    return new WorkState(
        tableId,
        Math.max(lastId, id),
        rewriteId,
        verificationId,
        backfill,
        verdict,
        lossFenceId,
        sitesMatchedEarlier);
  }

  public WorkState startRewrite() {
    return new WorkState(
        tableId,
        lastId + 1,
        lastId + 1,
        verificationId,
        backfill,
        verdict,
        lossFenceId,
        sitesMatchedEarlier);
  }

  public WorkState startVerification() {
    return new WorkState(
        tableId,
        lastId + 1,
        rewriteId,
        lastId + 1,
        backfill,
        verdict,
        lossFenceId,
        sitesMatchedEarlier);
  }

  public WorkState stopWork() {
    return new WorkState(
        tableId, lastId, 0, 0, backfill, verdict, lossFenceId, sitesMatchedEarlier);
  }

  public WorkState startLossFence() {
    return new WorkState(
        tableId,
        lastId + 1,
        rewriteId,
        verificationId,
        backfill,
        verdict,
        lastId + 1,
        sitesMatchedEarlier);
  }

  public WorkState removeLossFence() {
    return new WorkState(
        tableId, lastId, rewriteId, verificationId, backfill, verdict, 0, sitesMatchedEarlier);
  }

  public WorkState withBackfill(BackfillTotals totals) {
    return new WorkState(
        tableId,
        lastId,
        rewriteId,
        verificationId,
        totals,
        verdict,
        lossFenceId,
        sitesMatchedEarlier);
  }

  public WorkState withVerdict(Verdict newVerdict) {
    return new WorkState(
        tableId,
        lastId,
        rewriteId,
        verificationId,
        backfill,
        newVerdict,
        lossFenceId,
        sitesMatchedEarlier);
  }
}
