package io.twoshape.postgres.routing;

import io.twoshape.postgres.routing.PoolerRegistry.Entry;
import io.twoshape.postgres.routing.PoolerRegistry.Report;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The state of one shard's PgBouncers. Each message names its PgBouncer and its remedy.
 *
 * @param blockers why a cutover would abort, or leave applications without a route
 * @param delays why its write pause would be too long
 * @param problems the faults, also those that hold no cutover
 */
public record RouteStatus(List<String> blockers, List<String> delays, List<String> problems) {
  static final Duration REPORT_AGE_MAX = Duration.ofSeconds(3);
  private static final Duration LATE_LISTING_TIME = Duration.ofMinutes(1);

  static RouteStatus evaluateEntries(int shardIndex, List<Entry> entries) {
    List<String> blockers = new ArrayList<>();
    List<String> delays = new ArrayList<>();
    List<String> problems = new ArrayList<>();
    boolean hasTarget = entries.stream().anyMatch(entry -> entry.report().duty() == Duty.TARGET);
    for (Entry entry : entries) {
      Report report = entry.report();
      Optional<String> fault = findFault(entry);
      fault.or(() -> findLateness(entry)).ifPresent(problems::add);
      // A cutover away from a failed PgBouncer must stay possible.
      fault.filter(_ -> report.duty() != Duty.SOURCE).ifPresent(blockers::add);
      if (report.usesLink() && !hasTarget) {
        // The gate shows its first blocker, and this is the cause of the others.
        blockers.addFirst(
            "PgBouncer %s uses --via, but no 'twoshape route --beside' serves the standby of shard %s"
                .formatted(report.name(), shardIndex));
      }
      if (!report.delay().isEmpty()) {
        delays.add(
            "PgBouncer %s, shard %s: %s".formatted(report.name(), shardIndex, report.delay()));
      }
    }
    return new RouteStatus(List.copyOf(blockers), List.copyOf(delays), List.copyOf(problems));
  }

  /** Returns what closes the gate. {@code force} accepts a long pause. */
  public List<String> listGateBlockers(boolean force) {
    return force ? blockers : Stream.concat(blockers.stream(), delays.stream()).toList();
  }

  private static Optional<String> findFault(Entry entry) {
    Report report = entry.report();
    String remedy =
        "restart it or, if that PgBouncer is gone, run 'twoshape route --deregister %s'"
            .formatted(report.name());
    if (entry.reportAge().compareTo(REPORT_AGE_MAX) > 0) {
      return Optional.of(
          "no router of PgBouncer %s has reported for over %s s; %s"
              .formatted(report.name(), REPORT_AGE_MAX.toSeconds(), remedy));
    }
    return Optional.of(report.problem())
        .filter(problem -> !problem.isEmpty())
        .map(problem -> "PgBouncer %s: %s".formatted(report.name(), problem));
  }

  private static Optional<String> findLateness(Entry entry) {
    return entry
        .lateAge()
        .filter(age -> age.compareTo(LATE_LISTING_TIME) < 0)
        .map(
            _ ->
                "PgBouncer %s did not acknowledge a seal in time within the last minute; see its router's log or, to accept a longer write pause, raise drain_timeout_ms"
                    .formatted(entry.report().name()));
  }
}
