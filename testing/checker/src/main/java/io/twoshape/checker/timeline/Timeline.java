package io.twoshape.checker.timeline;

import io.twoshape.checker.history.Event;
import io.twoshape.checker.model.HistoryModel;
import io.twoshape.checker.model.ShapeModel;
import io.twoshape.checker.model.TableModel;
import io.twoshape.core.epoch.EpochSummary;
import io.twoshape.core.epoch.Phase;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What the operator's steps prove about epochs, and when switches, backfills and rollbacks ran. */
public final class Timeline {
  /**
   * An epoch that a step reported.
   *
   * @param expandedShapes the target shapes that had been made readable, and not discarded
   * @param retiredShapes the source shapes of the contracted plans
   * @param disabledShape refused in exactly this epoch; the next may be an unreported enable
   */
  record KnownEpoch(
      EpochSummary summary,
      Set<ShapeModel> expandedShapes,
      Set<ShapeModel> retiredShapes,
      @Nullable ShapeModel disabledShape) {
    boolean isReadable(ShapeModel shape) {
      return (shape.isInitial() || expandedShapes.contains(shape))
          && !retiredShapes.contains(shape)
          && !shape.equals(disabledShape);
    }
  }

  private final TreeMap<Long, KnownEpoch> knownEpochs = new TreeMap<>();
  private final TreeMap<Long, Long> activeEpochsByTime = new TreeMap<>();
  private final AttemptTracker attempts;
  private final Intervals switches = new Intervals();
  private final Intervals backfills = new Intervals();
  private final Intervals rollbacks = new Intervals();

  public Timeline(HistoryModel model, List<Event.Step> unorderedSteps) {
    attempts = new AttemptTracker(model);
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

  public Intervals getCutovers() {
    return switches;
  }

  public Intervals getBackfills() {
    return backfills;
  }

  public Intervals getRollbacks() {
    return rollbacks;
  }

  /** Returns the revisions of {@code table} in epoch order. */
  public List<Revision> getRevisions(TableModel table) {
    return attempts.getRevisions(table);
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
      if (step.cutoverAttempted() || step.before().primarySite() != step.after().primarySite()) {
        switches.addInterval(step.sentMicros(), step.completedMicros());
      }
      if (isEffective(step, Event.Step.Kind.ROLLBACK)) {
        rollbacks.addInterval(step.sentMicros(), step.completedMicros());
      }
      if ((step.before().phase().compareTo(Phase.BACKFILL) < 0
              || isEffective(step, Event.Step.Kind.AMEND))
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
    TreeMap<Long, EpochSummary> summaries = new TreeMap<>();
    Map<Long, Long> activeMicrosByEpoch = new HashMap<>();
    for (Event.Step step : steps) {
      summaries.put(step.before().number(), step.before());
      summaries.put(step.after().number(), step.after());
      activeMicrosByEpoch.merge(step.after().number(), step.completedMicros(), Math::min);
      activeMicrosByEpoch.merge(step.before().number(), step.completedMicros(), Math::min);
    }

    Map<Long, List<Event.Step>> causesByEpoch = new HashMap<>();
    for (Event.Step step : steps) {
      // A command that returned without a new epoch may still have caused the next one.
      Long caused =
          summaries.ceilingKey(Math.max(step.after().number(), step.before().number() + 1));
      if (caused != null) {
        causesByEpoch.computeIfAbsent(caused, _ -> new ArrayList<>()).add(step);
      }
    }
    summaries.forEach(
        (number, summary) ->
            knownEpochs.put(
                number,
                attempts.enterEpoch(
                    summary,
                    causesByEpoch.getOrDefault(number, List.of()),
                    Objects.requireNonNull(activeMicrosByEpoch.get(number)))));
  }

  private static boolean isEffective(Event.Step step, Event.Step.Kind kind) {
    return step.kind() == kind && step.after().number() > step.before().number();
  }
}
