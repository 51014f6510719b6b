package io.twoshape.checker.row;

import io.twoshape.checker.model.TableModel;
import io.twoshape.checker.report.FindingCollector;
import io.twoshape.checker.report.Promise;
import io.twoshape.checker.report.Violation;
import io.twoshape.checker.timeline.Timeline;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Checks one row at a time, and attributes its first anomaly to promises. It is thread-safe. */
public final class RowChecker {
  private static final List<Promise> ROW_PROMISES =
      List.of(Promise.P1, Promise.P2, Promise.P4, Promise.P5, Promise.P6);

  private final Timeline timeline;
  private final FindingCollector findings;
  private final int searchStateCountMax;

  public RowChecker(Timeline timeline, FindingCollector findings, int searchStateCountMax) {
    this.timeline = timeline;
    this.findings = findings;
    this.searchStateCountMax = searchStateCountMax;
  }

  public void checkRow(TableModel table, String key, RowHistory history) {
    List<VersionGroup> groups = VersionGroup.groupOperations(history);
    Anomaly anomaly = VersionOrder.findOrderAnomaly(groups);
    if (anomaly == null) {
      anomaly = VersionOrder.findWrongRefusal(history.getRefusedWrites());
    }
    if (anomaly != null) {
      reportAnomaly(table.describeRow(key), anomaly);
      return;
    }
    Replay replay =
        new Replay(
            new RowRevisions(table.getInitialChain(), timeline.getRevisions(table)),
            groups,
            history);
    SearchResult.Failure failure =
        findFailure(replay, replay.createInitialPrefix(history.getLoad()));
    if (failure == null) {
      return;
    }
    anomaly = new Diagnosis(replay, history, failure.longestPrefix()).explainFailure();
    if (failure.exhaustive()) {
      reportAnomaly(table.describeRow(key), anomaly);
    } else {
      findings.addUndecided(
          ROW_PROMISES,
          "%s: the search over %d unanswered writes reached its limit; unexplained so far: %s"
              .formatted(
                  table.describeRow(key),
                  history.getUnansweredWrites().size(),
                  anomaly.explanation()));
    }
  }

  /** Returns null if {@code initial} can be extended to a whole linearization. */
  private SearchResult.@Nullable Failure findFailure(Replay replay, Prefix initial) {
    Prefix start = replay.appendForcedGroups(initial);
    if (replay.isComplete(start)) {
      return null;
    }
    Prefix longest = new IncrementalSearch(replay, start, searchStateCountMax).findLongestPrefix();
    if (replay.isComplete(longest)) {
      return null;
    }
    // Only a search over all unanswered writes can prove a violation.
    int[] allWrites = IntStream.range(0, replay.getUnansweredWrites().size()).toArray();
    return switch (new LinearizationSearch(replay, allWrites, start, searchStateCountMax)
        .findPrefix(Integer.MAX_VALUE)) {
      case SearchResult.Solution _ -> null;
      case SearchResult.Failure failure ->
          failure.longestPrefix().groupCount() >= longest.groupCount()
              ? failure
              : new SearchResult.Failure(longest, false);
    };
  }

  // Clients cannot see which component damaged a row, so whatever ran at the time is not cleared.
  private void reportAnomaly(String rowName, Anomaly anomaly) {
    Set<Promise> promises = EnumSet.of(Promise.P2, anomaly.promise());
    if (anomaly.kind() == Violation.Kind.RESURRECTED_ROW
        || timeline.getBackfills().overlapsInterval(anomaly.startMicros(), anomaly.endMicros())) {
      promises.add(Promise.P4);
    }
    if (timeline.getCutovers().overlapsInterval(anomaly.startMicros(), anomaly.endMicros())) {
      promises.add(Promise.P1);
    }
    if (timeline.getRollbacks().overlapsInterval(anomaly.startMicros(), anomaly.endMicros())) {
      promises.add(Promise.P6);
    }
    findings.addViolation(anomaly.kind(), promises, rowName + ": " + anomaly.explanation());
  }
}
