package io.twoshape.core.schema;

import io.twoshape.core.codec.Since;
import java.util.List;
import java.util.Map;

/**
 * A table's second shape and the plan that relates it to the first.
 *
 * @param planText the plan file, which each node compiles
 * @param attempt the number of the epoch that entered expand or amended the plan; values derived by
 *     another attempt are not trusted
 * @param translatorVersions the version of each translator that this attempt uses. Release 0.1.0
 *     stored none, so an unlisted translator has its oldest version
 * @param floorEpoch the number of the last epoch that could change a derived value, or 0: a later
 *     attempt or a discard. A shard that reaches it raises the table's version floor
 * @param earlierAttempts the attempts whose columns this one keeps, newest first. Releases before
 *     0.3.0 stored none
 * @param timeZoneChecksum covers the rules of the time zones that the plan names, or is 0
 * @param hasAllPlans false if a release before 0.3.0 began it, and so may have lost a plan
 */
public record Migration(
    String planName,
    String planText,
    String planHash,
    long attempt,
    Shape target,
    Stage stage,
    @Since(2) Map<String, Integer> translatorVersions,
    @Since(2) long floorEpoch,
    @Since(3) List<Attempt> earlierAttempts,
    @Since(3) long timeZoneChecksum,
    @Since(3) boolean hasAllPlans) {

  /** What is needed to repeat the translations of the attempt {@code number}. */
  public record Attempt(
      long number,
      String planName,
      String planText,
      Map<String, Integer> translatorVersions,
      long timeZoneChecksum) {}

  /** Which shapes are served and stored. */
  public enum Stage {
    /** Both shapes are stored and readable; only the source is writable. */
    EXPANDED,
    /** Both shapes are writable. */
    DUAL,
    /** As DUAL, and the target is the default read shape. */
    FLIPPED,
    /** Only the target is served. Source columns are being purged. */
    CONTRACTED,
    /** Expand was rolled back. Rows behave as in EXPANDED. */
    RETAINED,
    /** Only the source is served. Target columns are being purged. */
    DISCARDED,
    /** Rows behave as in FLIPPED, but requests in the source shape are refused. */
    SOURCE_DISABLED
  }

  Migration withStage(Stage newStage, long newFloorEpoch) {
    return new Migration(
        planName,
        planText,
        planHash,
        attempt,
        target,
        newStage,
        translatorVersions,
        newFloorEpoch,
        earlierAttempts,
        timeZoneChecksum,
        hasAllPlans);
  }

  /** Returns the current attempt. */
  public Attempt describeAttempt() {
    return new Attempt(attempt, planName, planText, translatorVersions, timeZoneChecksum);
  }
}
