package io.twoshape.postgres.work;

import io.twoshape.core.driver.ShardStatus;
import java.util.List;

/**
 * Everything that a shard's controller learns from its {@link BulkJobs}.
 *
 * @param readiness whether every reader sees every row converted
 * @param newObjects whether the new shape's indexes and constraints are built
 * @param mismatches the differences that a repeated comparison has found, each with its remedy
 * @param problems why a job has failed or is stuck
 */
public record WorkReport(
    ShardStatus.Work status,
    Progress progress,
    Readiness readiness,
    Readiness newObjects,
    List<String> mismatches,
    List<String> problems) {
  /** The report of jobs that have not started. */
  public static final WorkReport UNKNOWN =
      new WorkReport(
          new ShardStatus.Work(
              0,
              0,
              0,
              ShardStatus.Rewrite.NONE,
              ShardStatus.Verification.NONE,
              ShardStatus.Loss.NONE,
              ""),
          Progress.UNKNOWN,
          Readiness.UNKNOWN,
          Readiness.UNKNOWN,
          List.of(),
          List.of());

  /** {@code blocker} is empty once a job's work for {@code epoch} is done. */
  public record Readiness(long epoch, String blocker) {
    static final Readiness UNKNOWN = new Readiness(0, "");
  }
}
