package io.twoshape.server.monitoring;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import io.twoshape.core.driver.DatabaseStatistics;
import io.twoshape.orchestrator.ControlNode;
import io.twoshape.orchestrator.api.HistoryEntry;
import io.twoshape.orchestrator.api.Status;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects what the dashboard shows. Use it on the node's loop. */
final class DashboardFeed {
  private static final int EPOCH_COUNT_MAX = 200;

  /** The reply to {@code GET /v1/dashboard}. */
  record State(
      @JsonIgnoreProperties("shards") Status status,
      List<ShardCell> shards,
      List<HistoryEntry> epochs,
      List<ChartSeries.Sample> samples) {}

  private final ControlNode control;
  private final ChartSeries series = new ChartSeries();

  DashboardFeed(ControlNode control) {
    this.control = control;
  }

  void takeSample() {
    // A status visits every shard, which must not delay the decision that ends a write pause.
    if (control.getEpoch().sealed()) {
      return;
    }
    Status status = control.getStatus();
    if (status == null) {
      series.clearReadings();
    } else {
      series.addReading(
          new ChartSeries.Reading(
              status.timeMillis(),
              status.replicating() ? status.lagMillis() : Status.UNKNOWN,
              status.nodes().stream().filter(Status.NodeHealth::live).count(),
              status.traffic(),
              new ChartSeries.RowRates(
                  status.sumPrimaryDatabases(DatabaseStatistics::rowsReadPerSecond).orElse(null),
                  status
                      .sumPrimaryDatabases(DatabaseStatistics::rowsWrittenPerSecond)
                      .orElse(null))));
    }
  }

  /** Returns the state with the samples after {@code afterMillis}, or null on a follower. */
  @Nullable State getState(long afterMillis) {
    Status status = control.getStatus();
    if (status == null) {
      return null;
    }

    return new State(
        status,
        status.shards().stream().map(ShardCell::of).toList(),
        listEpochChanges(),
        series.getSamplesAfter(afterMillis));
  }

  private List<HistoryEntry> listEpochChanges() {
    List<HistoryEntry> changes = new ArrayList<>();
    for (HistoryEntry entry : control.getHistory()) {
      if (changes.isEmpty() || changes.getLast().epoch().number() != entry.epoch().number()) {
        changes.add(entry);
      }
    }
    return changes.subList(Math.max(0, changes.size() - EPOCH_COUNT_MAX), changes.size());
  }
}
