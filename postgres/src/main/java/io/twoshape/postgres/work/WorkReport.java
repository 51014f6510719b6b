package io.twoshape.postgres.work;

import io.twoshape.core.driver.ShardStatus;
import java.util.List;

/**
 * Everything that a shard's controller learns from its {@link BulkJobs}.
 *
 * @param mismatches the differences that a repeated comparison has found, each with its remedy
 * @param problems why a job has failed or is stuck
 */
public record WorkReport(
    ShardStatus.Work status,
    Progress progress,
    Readiness readiness,
    List<String> mismatches,
    List<String> problems) {
  /** {@code blocker} is empty once every reader in {@code epoch} sees every row converted. */
  public record Readiness(long epoch, String blocker) {
    static final Readiness UNKNOWN = new Readiness(0, "");
  }
}
