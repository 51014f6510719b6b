package io.twoshape.simulator.workload;

import io.twoshape.checker.CheckOptions;
import io.twoshape.checker.HistoryChecker;
import io.twoshape.checker.history.Event;
import io.twoshape.checker.history.HistoryHeader;
import io.twoshape.checker.history.LostBranch;
import io.twoshape.checker.report.CheckReport;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.core.row.VersionedRow;
import io.twoshape.core.schema.Migration;
import io.twoshape.orchestrator.promotion.PromotionPlan;
import io.twoshape.protocol.ShardMap;
import io.twoshape.simruntime.SimWorld;
import io.twoshape.simulator.invariant.EpochInvariants;
import io.twoshape.simulator.invariant.Invariant;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The events of one simulation, for the history checker. */
public final class RecordedHistory {
  private final List<String> plans;
  private final NavigableMap<Long, Epoch> attemptEpochs = new TreeMap<>();
  private final SimWorld world;
  private final List<Event> events = new ArrayList<>();
  private final NavigableMap<Long, Long> commitMicrosByEpoch = new TreeMap<>();
  private final List<LostBranch> lostBranches = new ArrayList<>();
  private final EpochInvariants epochs;
  private CheckOptions options = CheckOptions.DEFAULT.withPauseLimit(Duration.ofDays(1));
  private int auditCount;

  /** Records each epoch as one step, from its commit to its activation. */
  public RecordedHistory(SimWorld world, EpochInvariants epochs, List<String> plans) {
    this.plans = plans;
    this.world = world;
    this.epochs = epochs;
    epochs.addCommitListener(epoch -> commitMicrosByEpoch.put(epoch.number(), getTimeMicros()));
    epochs.addActivationListener(epoch -> recordStep(epochs.getPrevious(epoch), epoch));
  }

  public List<Event> getEvents() {
    return Collections.unmodifiableList(events);
  }

  /** Also checks the bound on the write pause, which arbitrary faults can exceed. */
  public void enablePauseLimit() {
    options = CheckOptions.DEFAULT;
  }

  /**
   * Call it before {@link EpochInvariants#beginPromotion} forgets the epochs after {@code
   * baseNumber}.
   */
  public void abandonEpochs(long baseNumber) {
    for (long number : List.copyOf(commitMicrosByEpoch.tailMap(baseNumber, false).keySet())) {
      Epoch pending = epochs.getEpoch(number);
      recordStep(epochs.getPrevious(pending), pending);
    }
    attemptEpochs.tailMap(baseNumber, false).clear();
  }

  /**
   * Permits the losses that {@code plan} names, of the writes that were sent until now. Returns the
   * number of those that were acknowledged.
   */
  public int recordLosses(PromotionPlan plan) {
    int shardCount = plan.shards().size();
    lostBranches.add(
        new LostBranch(
            plan.promoted().primarySite().getOther(),
            plan.base().number(),
            plan.promoted(),
            plan.shards().stream()
                .map(
                    shard ->
                        new LostBranch.SurvivingShard(
                            shard.copy().epoch(),
                            shard.copy().position(),
                            shard.loss() != PromotionPlan.Loss.NONE))
                .toList(),
            key -> ShardMap.computeShard(key, shardCount),
            getTimeMicros()));
    return lostBranches.getLast().listLostWrites(events).size();
  }

  public void requireValid() {
    List<Event> surviving = events;
    for (LostBranch branch : lostBranches) {
      surviving = branch.removeFrom(surviving);
    }
    Stream<String> attemptedPlans =
        attemptEpochs.values().stream()
            .map(epoch -> Objects.requireNonNull(epoch.tables().getFirst().migration()).planText());
    int startedPlanCount =
        attemptEpochs.isEmpty()
            ? 0
            : Shipments.countContractedPlans(attemptEpochs.lastEntry().getValue()) + 1;
    // Clients also name the shapes of plans that never started.
    Stream<String> unstartedPlans = plans.stream().skip(startedPlanCount);
    HistoryHeader header =
        new HistoryHeader(
            Shipments.SCHEMA, Stream.concat(attemptedPlans, unstartedPlans).toList(), 0);
    CheckReport report = HistoryChecker.checkEvents(header, surviving, options);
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
      attemptEpochs.put(after.number(), after);
      kind = Transitions.isMigrating(before) ? Event.Step.Kind.AMEND : kind;
    }
    events.add(
        new Event.Step(
            kind,
            Objects.requireNonNull(commitMicrosByEpoch.remove(after.number())),
            getTimeMicros(),
            before.sealed() || after.sealed(),
            before.summarize(),
            after.summarize(),
            attemptEpochs.size()));
  }
}
