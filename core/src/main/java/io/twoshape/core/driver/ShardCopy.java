package io.twoshape.core.driver;

import io.twoshape.core.epoch.Promotions;
import java.util.List;
import java.util.Optional;

/**
 * What one site holds of one shard, as a promotion needs to know it.
 *
 * @param term orders the reports of successive leaders
 * @param epoch the number of the shard's committed epoch
 * @param position the shard's last commit
 * @param sharedPosition below {@code position} if a restored primary has reported that it reuses
 *     the later positions
 * @param endPositions the last commit before each of the shard's promotions
 * @param timelines the newest ones, oldest first. The timeline of an earlier commit is unknown.
 * @param attemptId the last promotion that was prepared or cancelled, or 0
 * @param detached whether the shard has recorded that the stream to its copy ended
 * @param serving whether the shard accepts writes
 * @param incompleteReason why the rows are not the state at {@code position}; empty if they are
 * @param mismatch the difference that the shard's last verification found; empty if none
 * @param contactAgeMillis the time since the primary was last heard, or {@link #AGE_UNKNOWN}
 */
public record ShardCopy(
    int shard,
    long term,
    long epoch,
    long position,
    long sharedPosition,
    List<Long> endPositions,
    List<Timeline> timelines,
    int attemptId,
    Preparation preparation,
    boolean detached,
    boolean serving,
    String incompleteReason,
    String mismatch,
    long contactAgeMillis) {
  public static final long AGE_UNKNOWN = -1;

  /** The commits of one leader. A restored primary uses their positions again. */
  public record Timeline(long firstPosition, long id) {}

  /** Whether the shard has stopped for promotion {@code attemptId}. */
  public enum Preparation {
    NONE,
    CANCELLABLE,
    /** A control node may commit this promotion or an earlier one. Only shard 0 records that. */
    IRREVOCABLE
  }

  public boolean isPreparedFor(int promotionId) {
    return preparation != Preparation.NONE && attemptId == promotionId;
  }

  /**
   * Returns whether the shard has the commit {@code version} of {@code lost}, which it has
   * replaced.
   */
  public boolean hasInherited(ShardCopy lost, long version) {
    // Histories that agree at one position also agree at all earlier ones.
    long position = Math.max(version, Math.max(getKnownPositionMin(), lost.getKnownPositionMin()));
    return endPositions.stream()
            .anyMatch(end -> version <= end && Promotions.haveSameId(version, end))
        && findTimelineId(position).equals(lost.findTimelineId(position));
  }

  private long getKnownPositionMin() {
    return timelines.isEmpty() ? 0 : timelines.get(0).firstPosition();
  }

  private Optional<Long> findTimelineId(long version) {
    return timelines.stream()
        .filter(timeline -> timeline.firstPosition() <= version)
        .map(Timeline::id)
        .reduce((earlier, later) -> later);
  }
}
