package io.twoshape.postgres.usage;

import io.twoshape.core.driver.ShapeUsage;
import java.util.List;

/**
 * The use of one database since its previous sample.
 *
 * @param followsReset whether the server has lost counts since then, which may hide any use
 */
public record UsageSample(List<ShapeUsage> usages, Evidence evidence, boolean followsReset) {
  /** What shows the statements between two samples, weakest first. */
  public enum Evidence {
    SAMPLED,
    /** One role's statements on the table and on the view can share an entry of the statistics. */
    COUNTED_BY_ROLE,
    COUNTED
  }

  public static final UsageSample EMPTY = new UsageSample(List.of(), Evidence.SAMPLED, false);

  public boolean hasStatistics() {
    return evidence != Evidence.SAMPLED;
  }
}
