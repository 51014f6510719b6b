package io.twoshape.postgres.usage;

import io.twoshape.core.driver.ShapeUsage;
import java.util.List;

/**
 * The use of one database since its previous sample.
 *
 * @param hasStatistics whether pg_stat_statements shows the statements between two samples
 */
public record UsageSample(List<ShapeUsage> usages, boolean hasStatistics) {
  public static final UsageSample EMPTY = new UsageSample(List.of(), false);
}
