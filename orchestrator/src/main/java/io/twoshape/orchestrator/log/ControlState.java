package io.twoshape.orchestrator.log;

import io.twoshape.core.cluster.ClusterMembership;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.ShapeUsage;
import io.twoshape.core.driver.WorkPriority;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.schema.Table;
import io.twoshape.orchestrator.api.HistoryEntry;
import io.twoshape.orchestrator.api.Status;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The committed control state. Only {@link ControlLog} changes it. */
public final class ControlState {

  private static final int HISTORY_LENGTH_MAX = 4096;

  private final RequestTable requests = new RequestTable();
  private final List<HistoryEntry> history = new ArrayList<>();
  private final LinkedHashMap<ShapeUsage.Key, Change.Usage> usages = new LinkedHashMap<>();
  private Change.EpochChange epoch = new Change.EpochChange(Epoch.INITIAL, false);
  private Change.Pacing pacing = new Change.Pacing(false, 0, WorkPriority.LATENCY, 0);
  private Status.Cutovers switches = new Status.Cutovers(0, 0, 0);
  private WorkState work = new WorkState(0, 0, 0, 0, null, null, 0, false);
  private ClusterMembership membership;
  private @Nullable Goal goal;
  private @Nullable Table catalogTable;
  private Change.@Nullable Scope scope;

  ControlState(ClusterMembership membership) {
    this.membership = membership;
  }

  public Epoch getEpoch() {
    return epoch.epoch();
  }

  public boolean isEpochSupersedable() {
    return epoch.supersedable();
  }

  public ClusterMembership getMembership() {
    return membership;
  }

  public WorkState getWork() {
    return work;
  }

  public Change.Pacing getPacing() {
    return pacing;
  }

  public Status.Cutovers getCutovers() {
    return switches;
  }

  public @Nullable Table getCatalogTable() {
    return catalogTable;
  }

  public @Nullable Goal getGoal() {
    return goal;
  }

  /** Returns where the control voters belong. Only a goal can keep them from the primary site. */
  public Site getVoterSite() {
    return goal == null || goal.voterSite() == null ? getEpoch().primarySite() : goal.voterSite();
  }

  public Change.@Nullable Scope getScope() {
    return scope;
  }

  public Change.@Nullable DeduplicationEntry findDeduplicationEntry(String requestId) {
    return requests.findEntry(requestId);
  }

  public Change.@Nullable RequestDigest findRequestDigest(String requestId) {
    return requests.findDigest(requestId);
  }

  public Change.@Nullable Usage findUsage(ShapeUsage.Key key) {
    return usages.get(key);
  }

  public List<Change.Usage> getUsages() {
    return List.copyOf(usages.values());
  }

  public List<HistoryEntry> getHistory() {
    return List.copyOf(history);
  }

  /**
   * Returns the wall-clock time at which the current phase began, or 0 if it predates the history.
   */
  public long findPhaseStartMillis() {
    long startMillis = 0;
    for (HistoryEntry entry : history.reversed()) {
      if (entry.epoch().phase() != getEpoch().phase()) {
        return startMillis;
      }
      startMillis = entry.timeMillis();
    }
    return 0;
  }

  void applyChange(Change change) {
    switch (change) {
      case Change.EpochChange value -> epoch = value;
      case Change.GoalChange value -> goal = value.goal();
      case Change.CatalogTable value -> catalogTable = value.table();
      case Change.Scope value -> scope = value;
      case Change.Pacing value -> pacing = value;
      case Change.CutoverCounts value -> switches = value.switches();
      case Change.MembershipChange value -> membership = value.membership();
      case ReleasedTopology value -> membership = value.toMembership();
      case WorkState value -> work = value;
      case Change.RequestDigest value -> requests.addDigest(value);
      case Change.DeduplicationEntry value -> requests.addEntry(value);
      case Change.Usage value -> {
        usages.putLast(value.usage().createKey(), value);
        if (usages.size() > ShapeUsage.ENTRY_COUNT_MAX) {
          usages.pollFirstEntry();
        }
      }
      case Change.Timeline value ->
          history.replaceAll(
              entry ->
                  entry.cutover() != null && entry.epoch().number() == value.epochNumber()
                      ? entry.withCutover(value.timeline())
                      : entry);
      case Change.Event event -> {
        history.add(event.entry());
        if (history.size() > HISTORY_LENGTH_MAX) {
          history.removeFirst();
        }
      }
    }
  }

  /** Returns the changes that rebuild this state from an empty one. */
  List<Change> exportChanges() {
    List<Change> changes =
        new ArrayList<>(
            List.of(
                epoch,
                pacing,
                work,
                new Change.MembershipChange(membership),
                new Change.GoalChange(goal),
                new Change.CutoverCounts(switches)));
    if (catalogTable != null) {
      changes.add(new Change.CatalogTable(catalogTable));
    }
    if (scope != null) {
      changes.add(scope);
    }
    changes.addAll(requests.exportChanges());
    changes.addAll(usages.values());
    history.forEach(entry -> changes.add(new Change.Event(entry)));
    return changes;
  }
}
