package io.twoshape.orchestrator.log;

import io.twoshape.core.cluster.ClusterMembership;
import io.twoshape.core.driver.ShapeUsage;
import io.twoshape.core.driver.WorkPriority;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.schema.Table;
import io.twoshape.orchestrator.api.HistoryEntry;
import io.twoshape.orchestrator.api.Status;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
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
  private List<Table> catalogTables = List.of();
  private Change.@Nullable Scope scope;
  private Change.@Nullable Decider decider;
  private Change.@Nullable Delegation delegation;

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

  public List<Table> getCatalogTables() {
    return catalogTables;
  }

  public @Nullable Goal getGoal() {
    return goal;
  }

  public Change.@Nullable Decider findDecider() {
    return decider;
  }

  /** Returns null unless the epoch is a delegated seal. */
  public Change.@Nullable Delegation findDelegation() {
    return delegation != null && getEpoch().number() == delegation.previous().number() + 1
        ? delegation
        : null;
  }

  /** Returns the last delegation, also after its decision. */
  public Change.@Nullable Delegation findLastDelegation() {
    return delegation;
  }

  /**
   * Returns the epoch that the shards get from this log. A delegated seal comes from its decider.
   */
  public Epoch getPublishedEpoch() {
    Change.Delegation pending = findDelegation();
    return pending == null ? getEpoch() : pending.previous();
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
      case Change.CatalogTable value -> catalogTables = value.listTables();
      case Change.Scope value -> scope = value;
      case Change.Decider value -> decider = value;
      case Change.Delegation value -> delegation = value;
      case Change.Pacing value -> pacing = value;
      case Change.CutoverCounts value -> switches = value.switches();
      case Change.MembershipChange value -> membership = value.membership();
      case LegacyTopology value -> membership = value.toMembership();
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
    if (!catalogTables.isEmpty()) {
      changes.add(new Change.CatalogTable(catalogTables));
    }
    if (scope != null) {
      changes.add(scope);
    }
    Stream.of(decider, delegation).filter(Objects::nonNull).forEach(changes::add);
    changes.addAll(requests.exportChanges());
    changes.addAll(usages.values());
    history.forEach(entry -> changes.add(new Change.Event(entry)));
    return changes;
  }
}
