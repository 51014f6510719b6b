package io.twoshape.checker;

import static io.twoshape.checker.HistoryScript.createPatch;
import static io.twoshape.checker.HistoryScript.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.checker.format.PartitionRange;
import io.twoshape.checker.history.Event;
import io.twoshape.checker.history.Outcome;
import io.twoshape.checker.report.CheckReport;
import io.twoshape.checker.report.Counter;
import io.twoshape.checker.report.FindingCollector;
import io.twoshape.checker.report.Promise;
import io.twoshape.checker.report.Verdict;
import io.twoshape.checker.report.Violation.Kind;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.EpochSummary;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import io.twoshape.core.row.VersionedRow;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each history starts in dual-shape, at epoch 3, with one row at version 1. */
class PlantedViolationTest {
  private static final Mutation DELETE =
      new Mutation(Mutation.Kind.DELETE, "k", Row.EMPTY, Mutation.ANY_VERSION);

  private final HistoryScript script = new HistoryScript(ReferenceRow.HEADER);

  @BeforeEach
  void loadRow() {
    script.addEvent(new Event.Load("people", "v1", "k", 1, createSource("new")));
    script.advanceTo(Phase.EXPAND);
    script.advanceTo(Phase.DUAL_SHAPE);
  }

  @Test
  void correctMigrationPassesEveryPromise() {
    script.advanceTo(Phase.BACKFILL);
    script.addWrite("v2", createPatch("status", "sent"), 5);
    script.advanceTo(Phase.READ_FLIP);
    addWriteAcrossCutover(30, false);
    script.addStep(Event.Step.Kind.ROLLBACK, Phase.READ_FLIP);
    script.addAudit("v1", new VersionedRow("k", 9, createSource("held")));
    script.addAudit(
        "v2", new VersionedRow("k", 9, createRow("name", "Ada King", "status", "held")));

    assertThat(script.checkHistory().results())
        .hasSize(6)
        .allMatch(result -> result.verdict() == Verdict.PASS);
  }

  @Test
  void promisesWithoutEventsAreNotExercised() {
    script.addRead("v1", 1, createSource("new"));

    assertThat(script.checkHistory().results())
        .allMatch(
            result ->
                result.verdict()
                    == (result.promise() == Promise.P2 ? Verdict.PASS : Verdict.NOT_EXERCISED));
  }

  @Test
  void rejectsLostWrite() {
    script.addWrite("v1", createPatch("status", "sent"), 5);
    script.addAudit("v1", new VersionedRow("k", 1, createSource("new")));
    script.assertViolation(Promise.P1, Kind.LOST_WRITE);
  }

  @Test
  void rejectsLostWriteBehindALaterPatch() {
    script.addWrite("v1", createPatch("score", 7), 5);
    script.addWrite("v1", createPatch("status", "sent"), 6);
    script.addRead("v1", 6, createSource("sent"));
    script.assertViolation(Promise.P1, Kind.WRONG_VALUE);
  }

  @Test
  void rejectsVersionAssignedTwice() {
    script.addWrite("v1", createPatch("score", 7), 5);
    script.addWrite("v1", createPatch("score", 8), 5);
    script.assertViolation(Promise.P1, Kind.DUPLICATE_VERSION);
  }

  @Test
  void rejectsRowMissingFromAudit() {
    script.addAudit("v2");
    script.assertViolation(Promise.P1, Kind.MISSING_ROW);
  }

  @Test
  void rejectsRowThatNobodyWrote() {
    script.addAudit(
        "v1",
        new VersionedRow("k", 1, createSource("new")),
        new VersionedRow("other", 2, createSource("new")));
    script.assertViolation(Promise.P2, Kind.EXTRA_ROW);
  }

  @Test
  void unfinishedAuditIsUndecided() {
    script.addEvent(new Event.AuditRow(7, "people", "v1", "k", 1, createSource("new")));
    assertThat(script.checkHistory().getVerdict(Promise.P1)).isEqualTo(Verdict.UNDECIDED);
  }

  @Test
  void rejectsUnreadableShapeOnlyBeforeContract() {
    script.advanceTo(Phase.CONTRACT);
    script.addEvent(new Event.RefusedRead(1, 0, 100, "people", "v1", "k", 4));
    script.assertPassed();
    script.addEvent(new Event.RefusedRead(1, 0, 100, "people", "v1", "k", 3));
    script.assertViolation(Promise.P1, Kind.SHAPE_UNREADABLE);
  }

  @Test
  void disabledShapeIsUnreadableOnlyUntilItIsEnabled() {
    script.advanceTo(Phase.SITE_CUTOVER);
    script.addStep(Event.Step.Kind.DISABLE, Phase.SITE_CUTOVER);
    script.addStep(Event.Step.Kind.ENABLE, Phase.SITE_CUTOVER);
    script.addWrite("v1", createPatch("status", "sent"), 5);
    script.addEvent(new Event.RefusedRead(1, 0, 100, "people", "v1", "k", 5));
    script.assertPassed();
    script.addEvent(new Event.RefusedRead(1, 0, 100, "people", "v1", "k", 6));
    script.assertViolation(Promise.P1, Kind.SHAPE_UNREADABLE);
  }

  @Test
  void rejectsWriteOfADisabledShape() {
    script.advanceTo(Phase.SITE_CUTOVER);
    script.addStep(Event.Step.Kind.DISABLE, Phase.SITE_CUTOVER);
    script.addWrite("v1", createPatch("status", "sent"), 5);
    assertThat(script.checkHistory().violations())
        .singleElement()
        .satisfies(
            violation -> assertThat(violation.kind()).isEqualTo(Kind.RETIRED_SHAPE_ACCEPTED));
  }

  @Test
  void explainsStaleReadWithoutColumnValues() {
    script.addWrite("v2", createPatch("status", "sent"), 5);
    script.addRead("v1", 1, createSource("new"));

    assertThat(script.checkHistory().violations())
        .singleElement()
        .hasToString(
            "stale read [P2]: row people/k: the v1 read by client 2 at [70, 80] us found version 1"
                + " after the v2 patch by client 1 at [50, 60] us wrote version 5");
  }

  @Test
  void rejectsStaleFailedCompareAndSet() {
    script.addWrite("v1", createPatch("status", "sent"), 5);
    script.addWrite(
        "v1",
        new Mutation(Mutation.Kind.PATCH, "k", Row.EMPTY, 5),
        new Outcome.Refused(ErrorCode.VERSION_MISMATCH, 1));
    script.assertViolation(Promise.P2, Kind.STALE_READ);
  }

  @Test
  void rejectsCompareAndSetAppliedToAnotherVersion() {
    script.addWrite("v1", createPatch("status", "sent"), 5);
    script.addWrite("v1", new Mutation(Mutation.Kind.PATCH, "k", Row.EMPTY, 1), 6);
    script.assertViolation(Promise.P2, Kind.WRONG_PRECONDITION);
  }

  @Test
  void rejectsDivergingShapes() {
    script.addWrite("v1", createPatch("last", "Byron"), 5);
    script.addRead("v1", 5, createRow("first", "Ada", "last", "Byron", "status", "new"));
    script.addRead("v2", 5, createRow("name", "Ada King", "status", "new"));
    script.assertViolation(Promise.P2, Kind.DIVERGING_SHAPES);
  }

  @Test
  void rejectsRefusedWriteThatApplied() {
    script.addWrite(
        "v1", createPatch("status", "late"), new Outcome.Refused(ErrorCode.STALE_EPOCH));
    script.addRead("v1", 4, createSource("late"));
    script.assertViolation(Promise.P3, Kind.REFUSED_WRITE_APPLIED);
  }

  @Test
  void rejectsTwoWritableSitesOnDifferentKeys() {
    script.addWrite(
        "v1",
        new Mutation(Mutation.Kind.PUT, "other", Row.EMPTY, Mutation.ANY_VERSION),
        new Outcome.Acknowledged(2, 5, Site.B));
    script.assertPassed();
    script.addWrite("v1", createPatch("status", "sent"), 5);
    script.assertViolation(Promise.P3, Kind.TWO_WRITABLE_SITES);
  }

  @Test
  void rejectsWriteAcceptedByTheStandby() {
    script.addWrite("v1", createPatch("status", "sent"), new Outcome.Acknowledged(5, 3, Site.B));
    script.assertViolation(Promise.P3, Kind.TWO_WRITABLE_SITES);
  }

  @Test
  void rejectsWriteInASupersededEpoch() {
    script.addWrite("v1", createPatch("status", "sent"), new Outcome.Acknowledged(5, 2, Site.A));
    script.assertViolation(Promise.P3, Kind.STALE_EPOCH_ACCEPTED);
  }

  @Test
  void rejectsAcceptedProbeWithStaleEpoch() {
    script.addEvent(
        new Event.Write(
            1,
            50,
            50,
            60,
            "people",
            "v1",
            createPatch("score", 1),
            script.createAcknowledgement(5),
            false,
            new Event.Probe(Site.A, 2)));
    script.assertViolation(Promise.P3, Kind.STALE_EPOCH_ACCEPTED);
  }

  @Test
  void rejectsStragglerAcceptedAfterContract() {
    script.advanceTo(Phase.CONTRACT);
    script.addWrite("v1", createPatch("status", "late"), 5);
    script.assertViolation(Promise.P3, Kind.RETIRED_SHAPE_ACCEPTED);
  }

  @Test
  void rejectsResurrectedRow() {
    script.addWrite("v1", DELETE, 5);
    script.addAudit("v1", new VersionedRow("k", 1, createSource("new")));
    script.assertViolation(Promise.P4, Kind.RESURRECTED_ROW);
  }

  @Test
  void rejectsRowResurrectedUnderANewVersion() {
    script.addWrite("v1", DELETE, 5);
    script.addRead("v1", 6, createSource("new"));
    script.assertViolation(Promise.P4, Kind.RESURRECTED_ROW);
  }

  @Test
  void rejectsBackfillThatOverwritesANewerValue() {
    script.advanceTo(Phase.BACKFILL);
    script.addWrite("v1", createPatch("last", "Byron"), 5);
    script.addRead("v2", 5, createRow("name", "Ada King", "status", "new"));
    script.assertViolation(Promise.P4, Kind.OVERWRITTEN_VALUE);
  }

  @Test
  void rejectsAcknowledgedWriteAppliedTwice() {
    script.addWrite("v1", createPatch("status", "sent"), 5);
    script.addWrite("v1", createPatch("status", "held"), 6);
    script.addRead("v1", 7, createSource("sent"));
    script.assertViolation(Promise.P5, Kind.DOUBLE_APPLY);
  }

  @Test
  void rejectsUnansweredWriteAppliedTwice() {
    script.addWrite("v1", createPatch("status", "sent"), new Outcome.Unanswered());
    script.addRead("v1", 5, createSource("sent"));
    script.addWrite("v1", createPatch("status", "held"), 6);
    script.assertPassed();
    script.addRead("v1", 7, createSource("sent"));
    script.assertViolation(Promise.P5, Kind.DOUBLE_APPLY);
  }

  @Test
  void rejectsLongPause() {
    addWriteAcrossCutover(2_000_001, false);
    script.assertViolation(Promise.P5, Kind.LONG_PAUSE);
    assertThat(script.checkHistory().getCount(Counter.WORST_PAUSE_MICROS)).isEqualTo(2_000_001);
  }

  @Test
  void keepsEveryViolationAndPrintsFive() {
    FindingCollector findings = new FindingCollector();
    for (int index = 0; index < 600; index++) {
      findings.addViolation(Kind.LONG_PAUSE, List.of(Promise.P5), "write " + index);
    }
    CheckReport report =
        HistoryChecker.mergeReports(
            List.of(new Evidence().createReport(PartitionRange.ALL, findings)));

    assertThat(report.violations()).hasSize(600);
    assertThat(report.formatText()).contains("595 more violations are not shown");
  }

  @Test
  void judgesThePauseOfAResolvedWriteOnlyUntilItsTimeout() {
    addResolvedWrite(100, 3_000_000);
    addCutover(5_000_000, 6_000_000);
    script.assertPassed();
    addCutover(2_000_000, 4_000_000);
    script.assertViolation(Promise.P5, Kind.LONG_PAUSE);
  }

  @Test
  void acceptsACutoverAfterTheTimeoutOfAWriteThatWasSentLate() {
    addResolvedWrite(10_000_000, 13_000_000);
    addCutover(13_000_101, 14_000_000);
    script.assertPassed();
    addCutover(13_000_100, 14_000_000);
    script.assertViolation(Promise.P5, Kind.LONG_PAUSE);
  }

  @Test
  void rejectsAResolvedWriteWhoseSendDelayOverlapsACutover() {
    addResolvedWrite(10_000_000, 13_000_000);
    addCutover(5_000_000, 6_000_000);
    script.assertViolation(Promise.P5, Kind.LONG_PAUSE);
  }

  @Test
  void acceptsLongPauseOfAFrozenClient() {
    addWriteAcrossCutover(30_000_000, true);
    script.assertPassed();
  }

  @Test
  void rejectsLossAtRollback() {
    script.advanceTo(Phase.SITE_CUTOVER);
    script.addWrite("v2", createPatch("status", "sent"), 5);
    script.addStep(Event.Step.Kind.ROLLBACK, Phase.READ_FLIP);
    script.addAudit("v1", new VersionedRow("k", 1, createSource("new")));
    script.assertViolation(Promise.P6, Kind.LOST_WRITE);
  }

  /** Adds a write that was due at 100 us, timed out, and was resolved at 90 s. */
  private void addResolvedWrite(long sentMicros, long pauseMicros) {
    script.addEvent(
        new Event.Write(
            1,
            100,
            sentMicros,
            90_000_000,
            "people",
            "v1",
            createPatch("score", 1),
            script.createAcknowledgement(5),
            false,
            null,
            pauseMicros));
  }

  private void addCutover(long sentMicros, long completedMicros) {
    EpochSummary epoch = new EpochSummary(3, Phase.DUAL_SHAPE, Site.A, false);
    script.addEvent(
        new Event.Step(Event.Step.Kind.OTHER, sentMicros, completedMicros, true, epoch, epoch));
  }

  private void addWriteAcrossCutover(long pauseMicros, boolean frozen) {
    long intendedMicros = script.advanceClock();
    script.advanceTo(Phase.SITE_CUTOVER);
    script.addEvent(
        new Event.Write(
            1,
            intendedMicros,
            intendedMicros + 25,
            intendedMicros + pauseMicros,
            "people",
            "v1",
            createPatch("status", "held"),
            script.createAcknowledgement(9),
            frozen,
            null));
  }

  private static Row createSource(String status) {
    return createRow("first", "Ada", "last", "King", "status", status);
  }
}
