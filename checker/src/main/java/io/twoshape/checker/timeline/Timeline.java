package io.twoshape.checker.timeline;

import io.twoshape.checker.history.Event;
import io.twoshape.core.epoch.EpochSummary;
import io.twoshape.core.epoch.Phase;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What the operator's steps prove about epochs, and when switches, backfills and rollbacks ran. */
public final class Timeline {
  /**
   * An epoch that a step reported.
   *
   * @param expandedPlanCount the plans whose target shape had been made readable
   * @param contractedPlanCount the plans whose source shape had been retired
   */
  record KnownEpoch(EpochSummary summary, int expandedPlanCount, int contractedPlanCount) {}

  /**
   * A step that dropped the target shape of plan {@code planIndex}, or an expand, which drops only
   * derived values.
   */
  public record Discard(int planIndex, Event.Step step) {}

  private final TreeMap<Long, KnownEpoch> knownEpochs = new TreeMap<>();
  private final TreeMap<Long, Long> activeEpochsByTime = new TreeMap<>();
  private final List<Discard> discards = new ArrayList<>();
  private final Intervals switches = new Intervals();
  private final Intervals backfills = new Intervals();
  private final Intervals rollbacks = new Intervals();

  public Timeline(List<Event.Step> unorderedSteps) {
    List<Event.Step> steps =
        unorderedSteps.stream().sorted(Comparator.comparingLong(Event.Step::sentMicros)).toList();
    indexIntervals(steps);
    indexEpochs(steps);
    long activeEpoch = 0;
    for (Event.Step step :
        steps.stream().sorted(Comparator.comparingLong(Event.Step::completedMicros)).toList()) {
      activeEpoch = Math.max(activeEpoch, step.after().number());
      activeEpochsByTime.put(step.completedMicros(), activeEpoch);
    }
  }

  public Intervals getSwitches() {
    return switches;
  }

  public Intervals getBackfills() {
    return backfills;
  }

  public Intervals getRollbacks() {
    return rollbacks;
  }

  /** Returns the discards in epoch order. */
  public List<Discard> getDiscards() {
    return discards;
  }

  /** Returns the newest epoch that every primary shard provably had before {@code timeMicros}. */
  long getActiveEpochBefore(long timeMicros) {
    Map.Entry<Long, Long> entry = activeEpochsByTime.lowerEntry(timeMicros);
    return entry == null ? 0 : entry.getValue();
  }

  /** Returns the newest reported epoch whose number is at most {@code epoch}. */
  @Nullable KnownEpoch findEpochAtOrBefore(long epoch) {
    Map.Entry<Long, KnownEpoch> entry = knownEpochs.floorEntry(epoch);
    return entry == null ? null : entry.getValue();
  }

  private void indexIntervals(List<Event.Step> steps) {
    for (int i = 0; i < steps.size(); i++) {
      Event.Step step = steps.get(i);
      if (step.switchAttempted() || step.before().primarySite() != step.after().primarySite()) {
        switches.addInterval(step.sentMicros(), step.completedMicros());
      }
      if (isEffective(step, Event.Step.Kind.ROLLBACK)) {
        rollbacks.addInterval(step.sentMicros(), step.completedMicros());
      }
      if (step.before().phase().compareTo(Phase.BACKFILL) < 0
          && step.after().phase().compareTo(Phase.BACKFILL) >= 0) {
        long endMicros =
            steps.subList(i, steps.size()).stream()
                .filter(later -> later.after().phase() != Phase.BACKFILL)
                .mapToLong(Event.Step::completedMicros)
                .findFirst()
                .orElse(Long.MAX_VALUE);
        backfills.addInterval(step.sentMicros(), endMicros);
      }
    }
  }

  private void indexEpochs(List<Event.Step> steps) {
    Map<Long, EpochSummary> summaries = new TreeMap<>();
    Map<Long, Event.Step> discardSteps = new HashMap<>();
    Map<Long, Event.Step> expandSteps = new HashMap<>();
    for (Event.Step step : steps) {
      summaries.put(step.before().number(), step.before());
      summaries.put(step.after().number(), step.after());
      if (isEffective(step, Event.Step.Kind.DISCARD)) {
        discardSteps.put(step.after().number(), step);
      } else if (isEffective(step, Event.Step.Kind.ADVANCE)
          && step.after().phase() == Phase.EXPAND
          && step.before().phase() != Phase.EXPAND) {
        expandSteps.put(step.after().number(), step);
      }
    }
    int expandedCount = 0;
    int contractedCount = 0;
    for (EpochSummary summary : summaries.values()) {
      Event.Step discardStep = discardSteps.get(summary.number());
      if (discardStep != null) {
        discards.add(new Discard(contractedCount, discardStep));
        expandedCount = contractedCount;
      } else if (summary.phase() == Phase.CONTRACT) {
        Map.Entry<Long, KnownEpoch> previous = knownEpochs.lastEntry();
        if (previous != null && previous.getValue().summary().phase() != Phase.CONTRACT) {
          expandedCount = ++contractedCount;
        }
      } else if (summary.phase() != Phase.BASELINE) {
        expandedCount = contractedCount + 1;
        Event.Step expandStep = expandSteps.get(summary.number());
        if (expandStep != null) {
          discards.add(new Discard(contractedCount, expandStep));
        }
      }
      knownEpochs.put(summary.number(), new KnownEpoch(summary, expandedCount, contractedCount));
    }
  }

  private static boolean isEffective(Event.Step step, Event.Step.Kind kind) {
    return step.kind() == kind && step.after().number() > step.before().number();
  }
}
