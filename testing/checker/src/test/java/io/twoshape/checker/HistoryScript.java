package io.twoshape.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.checker.history.Event;
import io.twoshape.checker.history.HistoryHeader;
import io.twoshape.checker.history.LostBranch;
import io.twoshape.checker.history.Outcome;
import io.twoshape.checker.report.CheckReport;
import io.twoshape.checker.report.Promise;
import io.twoshape.checker.report.Verdict;
import io.twoshape.checker.report.Violation;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.EpochSummary;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Promotions;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import io.twoshape.core.row.VersionedRow;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Builds a sequential history of row "k". Each call takes place after the previous one. */
final class HistoryScript {
  private final HistoryHeader header;
  private final List<Event> events = new ArrayList<>();
  private EpochSummary epoch = new EpochSummary(1, Phase.BASELINE, Site.A, false);
  private long nowMicros;
  private UnaryOperator<List<Event>> lossFilter = UnaryOperator.identity();

  HistoryScript(HistoryHeader header) {
    this.header = header;
  }

  static Row createRow(@Nullable Object... namesAndValues) {
    Row.Builder row = Row.builder();
    for (int i = 0; i < namesAndValues.length; i += 2) {
      row.set((String) namesAndValues[i], namesAndValues[i + 1]);
    }
    return row.build();
  }

  static Mutation createPatch(@Nullable Object... namesAndValues) {
    return new Mutation(Mutation.Kind.PATCH, "k", createRow(namesAndValues), Mutation.ANY_VERSION);
  }

  long advanceClock() {
    return nowMicros += 10;
  }

  void addEvent(Event event) {
    events.add(event);
  }

  Outcome createAcknowledgement(long version) {
    return new Outcome.Acknowledged(version, epoch.number(), epoch.primarySite());
  }

  void addWrite(String shape, Mutation mutation, long version) {
    addWrite(shape, mutation, createAcknowledgement(version));
  }

  void addWrite(String shape, Mutation mutation, Outcome outcome) {
    events.add(
        new Event.Write(1, advanceClock(), advanceClock(), "people", shape, mutation, outcome));
  }

  void addRead(String shape, long version, Row row) {
    events.add(
        new Event.Read(2, advanceClock(), advanceClock(), "people", shape, "k", version, row));
  }

  void addAudit(String shape, VersionedRow... rows) {
    int auditId = events.size();
    for (VersionedRow row : rows) {
      events.add(
          new Event.AuditRow(auditId, "people", shape, row.key(), row.version(), row.columns()));
    }
    events.add(new Event.Audit(auditId, "people", shape, advanceClock(), advanceClock()));
  }

  void advanceTo(Phase phase) {
    addStep(Event.Step.Kind.ADVANCE, phase);
  }

  void addStep(Event.Step.Kind kind, Phase phase) {
    addStep(kind, phase, 0, () -> {});
  }

  /** Adds a step that overlaps the calls of {@code concurrentCalls}. */
  void addStep(Event.Step.Kind kind, Phase phase, int planNumber, Runnable concurrentCalls) {
    long sentMicros = advanceClock();
    concurrentCalls.run();
    EpochSummary before = epoch;
    epoch =
        new EpochSummary(
            before.number() + 1,
            phase,
            phase.compareTo(Phase.SITE_CUTOVER) >= 0 ? Site.B : Site.A,
            false);
    events.add(new Event.Step(kind, sentMicros, advanceClock(), false, before, epoch, planNumber));
  }

  /** Promotes site B from phase expand, in the epoch of its only shard. */
  void promoteSiteB(LostBranch.SurvivingShard shard) {
    Epoch base =
        new Epoch(shard.epoch(), Phase.EXPAND, Site.A, 0, false, true, Phase.EXPAND, List.of());
    Epoch promoted = base.promoteSite(Promotions.NONE.addId(Promotions.NONE.computeNextId(Site.B)));
    epoch = promoted.summarize();
    long sentMicros = advanceClock();
    events.add(
        new Event.Step(
            Event.Step.Kind.OTHER, sentMicros, advanceClock(), true, base.summarize(), epoch));
    lossFilter =
        new LostBranch(Site.A, base.number(), promoted, List.of(shard), _ -> 0, sentMicros)
            ::removeFrom;
  }

  CheckReport checkHistory() {
    return HistoryChecker.checkEvents(header, lossFilter.apply(events), CheckOptions.DEFAULT);
  }

  void assertPassed() {
    CheckReport report = checkHistory();
    assertThat(report.isPassed()).as(report::formatText).isTrue();
  }

  void assertViolation(Promise promise, Violation.Kind kind) {
    CheckReport report = checkHistory();
    assertThat(report.violations())
        .as(report::formatText)
        .extracting(Violation::kind)
        .contains(kind);
    assertThat(report.getVerdict(promise)).as(report::formatText).isEqualTo(Verdict.VIOLATED);
    assertThat(report.isPassed()).isFalse();
  }
}
