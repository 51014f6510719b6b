package io.twoshape.simulator.workload;

import io.twoshape.checker.CheckOptions;
import io.twoshape.checker.HistoryChecker;
import io.twoshape.checker.history.Event;
import io.twoshape.checker.history.HistoryHeader;
import io.twoshape.checker.report.CheckReport;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.core.row.VersionedRow;
import io.twoshape.core.schema.Migration;
import io.twoshape.simruntime.SimWorld;
import io.twoshape.simulator.invariant.EpochInvariants;
import io.twoshape.simulator.invariant.Invariant;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;

/** The events of one simulation, for the history checker. */
public final class RecordedHistory {
  private final List<String> plans;
  private final List<String> attemptedPlans = new ArrayList<>();
  private final SimWorld world;
  private final List<Event> events = new ArrayList<>();
  private final Queue<Long> commitTimesMicros = new ArrayDeque<>();
  private int startedPlanCount;
  private CheckOptions options = CheckOptions.DEFAULT.withPauseLimit(Duration.ofDays(1));
  private int auditCount;

  /** Records each epoch as one step, from its commit to its activation. */
  public RecordedHistory(SimWorld world, EpochInvariants epochs, List<String> plans) {
    this.plans = plans;
    this.world = world;
    epochs.addCommitListener(_ -> commitTimesMicros.add(getTimeMicros()));
    epochs.addActivationListener(epoch -> recordStep(epochs.getEpoch(epoch.number() - 1), epoch));
  }

  public List<Event> getEvents() {
    return Collections.unmodifiableList(events);
  }

  /** Also checks the bound on the write pause, which arbitrary faults can exceed. */
  public void enablePauseLimit() {
    options = CheckOptions.DEFAULT;
  }

  public void requireValid() {
    // Clients also name the shapes of plans that never started.
    Stream<String> unstartedPlans = plans.stream().skip(startedPlanCount);
    HistoryHeader header =
        new HistoryHeader(
            Shipments.SCHEMA, Stream.concat(attemptedPlans.stream(), unstartedPlans).toList(), 0);
    CheckReport report = HistoryChecker.checkEvents(header, events, options);
    Invariant.VALID_HISTORY.require(
        report.isPassed(), () -> report.violations() + " " + report.undecidedReasons());
  }

  long getTimeMicros() {
    return world.nanoTime() / 1000;
  }

  /** Adds {@code event} and returns its index. */
  int addEvent(Event event) {
    events.add(event);
    return events.size() - 1;
  }

  void replaceEvent(int index, Event event) {
    events.set(index, event);
  }

  void recordAudit(String shape, long sentMicros, List<VersionedRow> rows) {
    int auditId = ++auditCount;
    rows.forEach(
        row ->
            events.add(
                new Event.AuditRow(
                    auditId, Shipments.TABLE, shape, row.key(), row.version(), row.columns())));
    events.add(new Event.Audit(auditId, Shipments.TABLE, shape, sentMicros, getTimeMicros()));
  }

  private void recordStep(Epoch before, Epoch after) {
    Event.Step.Kind kind = Event.Step.Kind.OTHER;
    if (after.phase() != before.phase()) {
      boolean forward =
          after.phase().compareTo(before.phase()) > 0 || before.phase() == Phase.CONTRACT;
      kind = forward ? Event.Step.Kind.ADVANCE : Event.Step.Kind.ROLLBACK;
    } else if (Transitions.isPurging(after) && !Transitions.isPurging(before)) {
      kind = Event.Step.Kind.DISCARD;
    } else if (Transitions.isOldShapeDisabled(after) != Transitions.isOldShapeDisabled(before)) {
      kind =
          Transitions.isOldShapeDisabled(after) ? Event.Step.Kind.DISABLE : Event.Step.Kind.ENABLE;
    }
    Migration migration = after.tables().getFirst().migration();
    if (migration != null && migration.attempt() == after.number()) {
      attemptedPlans.add(migration.planText());
      startedPlanCount = Shipments.countContractedPlans(after) + 1;
      kind = Transitions.isMigrating(before) ? Event.Step.Kind.AMEND : kind;
    }
    events.add(
        new Event.Step(
            kind,
            commitTimesMicros.remove(),
            getTimeMicros(),
            before.sealed() || after.sealed(),
            before.summarize(),
            after.summarize(),
            attemptedPlans.size()));
  }
}
