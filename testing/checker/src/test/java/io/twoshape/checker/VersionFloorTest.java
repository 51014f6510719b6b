package io.twoshape.checker;

import static io.twoshape.checker.HistoryScript.createPatch;
import static io.twoshape.checker.HistoryScript.createRow;

import io.twoshape.checker.history.Event;
import io.twoshape.checker.history.Event.Step.Kind;
import io.twoshape.checker.history.HistoryHeader;
import io.twoshape.checker.history.Outcome;
import io.twoshape.checker.report.Promise;
import io.twoshape.checker.report.Violation;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A row may get one version without a write for each step that raises the floor, and no other. */
class VersionFloorTest {
  private static final String PLAN =
      """
      name: scale
      table: people
      from: v1
      to: v2
      operations:
        - transform: {columns: [score], into: [{name: points, type: integer}], up: {points: score * %1$d}, down: {score: points / %1$d}}
      """;
  private static final String RENAME_PLAN =
      "{name: rename, table: people, from: v1, to: v2, operations: [rename_column: {from: score, to: rank}]}";

  private final HistoryScript script =
      new HistoryScript(
          new HistoryHeader(
              ReferenceRow.SCHEMA,
              List.of(PLAN.formatted(10), PLAN.formatted(100), RENAME_PLAN),
              0));

  @BeforeEach
  void startFirstAttempt() {
    script.addEvent(new Event.Load("people", "v1", "k", 3, createRow("score", 5)));
    script.advanceTo(Phase.EXPAND);
    script.advanceTo(Phase.DUAL_SHAPE);
  }

  @Test
  void amendmentDerivesValuesAgainAtANewVersion() {
    script.addRead("v2", 3, createRow("points", 50));
    script.addStep(
        Kind.AMEND,
        Phase.DUAL_SHAPE,
        2,
        () -> {
          script.addRead("v2", 3, createRow("points", 50));
          script.addRead("v2", 8, createRow("points", 500));
        });
    script.addRead("v1", 8, createRow("score", 5));
    script.addWrite(
        "v1", createConditionalPatch(3), new Outcome.Refused(ErrorCode.VERSION_MISMATCH, 8));
    script.addWrite("v1", createConditionalPatch(8), 10);
    script.assertPassed();
  }

  @Test
  void compareAndSetMayExpectTheLaterOfTwoFloors() {
    amendPlan();
    script.addStep(
        Kind.AMEND, Phase.DUAL_SHAPE, 1, () -> script.addRead("v1", 9, createRow("score", 5)));
    script.addWrite("v1", createConditionalPatch(9), 10);
    script.assertPassed();
  }

  @Test
  void newValueAtTheOldVersionIsAViolation() {
    script.addStep(
        Kind.AMEND, Phase.DUAL_SHAPE, 2, () -> script.addRead("v2", 3, createRow("points", 500)));
    script.assertViolation(Promise.P2, Violation.Kind.WRONG_VALUE);
  }

  @Test
  void oldValueAtTheNewVersionIsAViolation() {
    amendPlan();
    script.addRead("v2", 8, createRow("points", 50));
    script.assertViolation(Promise.P2, Violation.Kind.WRONG_VALUE);
  }

  @Test
  void oldVersionInTheUnchangedShapeIsAViolation() {
    amendPlan();
    script.addRead("v1", 3, createRow("score", 5));
    script.assertViolation(Promise.P2, Violation.Kind.WRONG_VALUE);
  }

  @Test
  void staleCompareAndSetIsAViolation() {
    amendPlan();
    script.addWrite("v1", createConditionalPatch(3), 10);
    script.assertViolation(Promise.P2, Violation.Kind.WRONG_PRECONDITION);
  }

  @Test
  void riseAtTheFirstExpandOrBeforeTheStepIsAViolation() {
    script.addRead("v1", 8, createRow("score", 5));
    amendPlan();
    script.assertViolation(Promise.P2, Violation.Kind.UNKNOWN_VERSION);
  }

  @Test
  void secondRiseForOneStepIsAViolation() {
    script.addStep(
        Kind.AMEND,
        Phase.DUAL_SHAPE,
        2,
        () -> {
          script.addRead("v1", 8, createRow("score", 5));
          script.addRead("v1", 9, createRow("score", 5));
        });
    script.assertViolation(Promise.P2, Violation.Kind.UNKNOWN_VERSION);
  }

  @Test
  void riseAfterTheStepIsAViolation() {
    script.addStep(Kind.ROLLBACK, Phase.BASELINE);
    script.advanceTo(Phase.EXPAND);
    script.addRead("v1", 3, createRow("score", 5));
    script.assertPassed();
    script.addRead("v1", 8, createRow("score", 5));
    script.assertViolation(Promise.P2, Violation.Kind.UNKNOWN_VERSION);
  }

  @Test
  void riseInALaterPhaseIsAViolation() {
    script.advanceTo(Phase.CONTRACT);
    script.addRead("v2", 8, createRow("points", 50));
    script.assertViolation(Promise.P2, Violation.Kind.UNKNOWN_VERSION);
  }

  @Test
  void floorThatEndsAtContractIsAViolation() {
    amendPlan();
    script.addRead("v2", 8, createRow("points", 500));
    script.advanceTo(Phase.CONTRACT);
    script.addRead("v2", 3, createRow("points", 500));
    script.assertViolation(Promise.P2, Violation.Kind.STALE_READ);
  }

  @Test
  void missingRowKeepsVersionZero() {
    script.addWrite("v1", new Mutation(Mutation.Kind.DELETE, "k", Row.EMPTY, 3), 4);
    amendPlan();
    script.addRead("v1", 0, Row.EMPTY);
    script.assertPassed();
    script.addWrite(
        "v1", createConditionalPatch(3), new Outcome.Refused(ErrorCode.VERSION_MISMATCH, 8));
    script.assertViolation(Promise.P2, Violation.Kind.RESURRECTED_ROW);
  }

  @Test
  void amendmentMustKeepAWrittenValue() {
    script.addWrite("v2", createPatch("points", 705), 4);
    amendPlan();
    script.addRead("v1", 8, createRow("score", 7));
    script.addRead("v2", 8, createRow("points", 705));
    script.assertPassed();
    script.addRead("v2", 8, createRow("points", 700));
    script.assertViolation(Promise.P1, Violation.Kind.DIVERGING_SHAPES);
  }

  @Test
  void discardMustKeepTheCorrectedValue() {
    script.addWrite("v2", createPatch("points", 700), 4);
    amendPlan();
    discardShape();
    script.addRead("v1", 9, createRow("score", 70));
    script.assertViolation(Promise.P1, Violation.Kind.WRONG_VALUE);
  }

  @Test
  void discardThatChangesAValueAtTheOldVersionIsAViolation() {
    script.addWrite("v2", createPatch("points", 705), 4);
    discardShape();
    script.advanceTo(Phase.EXPAND);
    script.addRead("v2", 4, createRow("points", 700));
    script.assertViolation(Promise.P2, Violation.Kind.WRONG_VALUE);
  }

  @Test
  void reusedShapeNameHasOnlyItsNewColumns() {
    discardShape();
    script.addStep(Kind.ADVANCE, Phase.DUAL_SHAPE, 3, () -> {});
    script.addRead("v2", 8, createRow("rank", 5));
    script.assertPassed();
    script.addWrite("v2", createPatch("points", 700), 9);
    script.assertViolation(Promise.P2, Violation.Kind.INVALID_ROW_ACCEPTED);
  }

  private void amendPlan() {
    script.addStep(Kind.AMEND, Phase.DUAL_SHAPE);
  }

  private void discardShape() {
    script.addStep(Kind.ROLLBACK, Phase.BASELINE);
    script.addStep(Kind.DISCARD, Phase.BASELINE);
  }

  private static Mutation createConditionalPatch(long expectedVersion) {
    return new Mutation(Mutation.Kind.PATCH, "k", createRow("score", 6), expectedVersion);
  }
}
