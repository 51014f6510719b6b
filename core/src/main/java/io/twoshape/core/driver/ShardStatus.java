package io.twoshape.core.driver;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.codec.Since;
import java.util.List;

/**
 * What a shard's leader at one site reports, from committed state only. A standby whose {@code
 * epoch} is a seal's number has drained that seal.
 *
 * @param term orders reports from successive leaders
 * @param position the shard's last committed write sequence number
 */
public record ShardStatus(
    Site site,
    int shard,
    int leaderId,
    long term,
    long epoch,
    long position,
    Replication replication,
    Work work) {
  /**
   * The stream between the sites, as this side sees it.
   *
   * @param lagMillis on the primary, the age of the oldest change that the standby has not
   *     committed, or {@link #LAG_UNKNOWN}
   * @param peerReachable whether the other site's leader recently answered a message from this one;
   *     on a standby, that is the reverse path
   */
  public record Replication(State state, long lagMillis, boolean peerReachable, long copiedBytes) {
    public static final long LAG_UNKNOWN = Long.MAX_VALUE;

    /** What this side is doing. */
    public enum State {
      OFF,
      CONNECTING,
      COPYING,
      STREAMING,
      STANDBY,
      /** Each site has changes that the other lacks, so the primary sends nothing. */
      DIVERGED,
      /** The shard has stopped for a promotion that has not opened it yet. */
      PREPARED,
      /** The shard knows of a promotion that its epoch lacks. It keeps its rows and serves none. */
      FENCED
    }
  }

  /**
   * Background work.
   *
   * @param tableRowCount the rows of the {@link WorkOrder}'s table; {@code rowCount} covers all
   * @param throttleReason why work is slowed or stopped; empty if it is not
   */
  public record Work(
      long rowCount,
      long tableRowCount,
      long estimatedBytes,
      Rewrite rewrite,
      Verification verification,
      Loss loss,
      String throttleReason) {}

  /**
   * The progress of one backfill or purge.
   *
   * @param lostRaceCount rows skipped because a client wrote them after they were scanned
   * @param failure names the first row that could not be translated; empty if there is none. A
   *     backfill still finishes, and its verification counts all such rows. A purge does not
   *     finish.
   */
  public record Rewrite(
      long id,
      boolean done,
      long scannedCount,
      long rewrittenCount,
      long lostRaceCount,
      String failure) {
    public static final Rewrite NONE = new Rewrite(0, false, 0, 0, 0, "");
  }

  /**
   * The progress of one verification.
   *
   * @param mismatch how replicas or shapes differ; empty if they do not
   * @param skippedNodeIds the nodes whose replica was not compared
   * @param standbySkipped whether no standby site was attached
   */
  public record Verification(
      long id,
      boolean done,
      long checkedCount,
      long unparsedCount,
      String mismatch,
      @Since(2) FailedRows untranslatable,
      @Since(2) List<Integer> skippedNodeIds,
      @Since(2) boolean standbySkipped) {
    public static final Verification NONE = createRunning(0, 0);

    public boolean isClean() {
      return done && mismatch.isEmpty() && untranslatable.count() == 0;
    }

    public static Verification createRunning(long id, long checkedCount) {
      return new Verification(id, false, checkedCount, 0, "", FailedRows.NONE, List.of(), false);
    }
  }

  /**
   * The rows of the migrating table whose source values contract would lose.
   *
   * @param verificationId the last verification that counted them, or 0
   * @param lossyCount that count, updated by every later write
   * @param fenceId if not 0, no write increases {@code lossyCount} until the epoch changes or a
   *     later {@link WorkOrder} removes this fence
   */
  public record Loss(long verificationId, long lossyCount, long fenceId) {
    public static final Loss NONE = new Loss(0, 0, 0);
  }
}
