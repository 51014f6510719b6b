package io.twoshape.checker;

import static io.twoshape.checker.HistoryScript.createPatch;
import static io.twoshape.checker.HistoryScript.createRow;

import io.twoshape.checker.history.Event;
import io.twoshape.checker.history.HistoryHeader;
import io.twoshape.checker.report.Promise;
import io.twoshape.checker.report.Violation;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TranslationRulesTest {
  private static final String SPLIT_PLAN =
      """
      name: split
      table: people
      from: v1
      to: v2
      operations:
        - split_column: {column: status, into: [street, unit, city, region, postal_code, country], unparsed: text, translator: postal-address}
        - add_column: {column: tier, type: integer, default: 1}
      """;
  private static final String MOVE_PLAN = "{name: move, table: people, from: v2, target_site: b}";
  private static final String RENAME_PLAN =
      "{name: rename, table: people, from: v2, to: v3, operations: [rename_column: {from: tier, to: level}]}";

  private final HistoryScript script =
      new HistoryScript(
          new HistoryHeader(ReferenceRow.SCHEMA, List.of(SPLIT_PLAN, MOVE_PLAN, RENAME_PLAN), 0));

  @BeforeEach
  void writeTargetOnlyColumn() {
    script.addEvent(
        new Event.Load("people", "v1", "k", Event.UNKNOWN_VERSION, createRow("first", null)));
    script.advanceTo(Phase.DUAL_SHAPE);
    script.addRead("v2", 3, createRow("first", null, "tier", 1));
    script.addWrite("v2", createPatch("tier", 2), 5);
  }

  @Test
  void nullDiffersFromAbsent() {
    script.addRead("v1", 5, Row.EMPTY);
    script.assertViolation(Promise.P2, Violation.Kind.WRONG_VALUE);
  }

  @Test
  void nullDiffersFromEmpty() {
    script.addRead("v1", 5, createRow("first", ""));
    script.assertViolation(Promise.P2, Violation.Kind.WRONG_VALUE);
  }

  @Test
  void sourcePutKeepsAColumnThatItCannotSee() {
    script.addWrite(
        "v1", new Mutation(Mutation.Kind.PUT, "k", createRow("score", 4), Mutation.ANY_VERSION), 6);
    script.addRead("v2", 6, createRow("score", 4, "tier", 2));
    script.assertPassed();
    script.addRead("v2", 6, createRow("score", 4, "tier", 1));
    script.assertViolation(Promise.P1, Violation.Kind.WRONG_VALUE);
  }

  @Test
  void rejectsIncompleteFieldsThatReplaceUnparsedText() {
    script.addWrite("v1", createPatch("status", "ask at the gate"), 6);
    script.addWrite("v2", createPatch("city", "Oslo", "text", null), 7);
    script.assertViolation(Promise.P2, Violation.Kind.INVALID_ROW_ACCEPTED);
  }

  @Test
  void rejectsFieldBesideUnparsedText() {
    script.addWrite("v1", createPatch("status", "ask at the gate"), 6);
    script.addWrite("v2", createPatch("city", "Oslo"), 7);
    script.assertViolation(Promise.P2, Violation.Kind.INVALID_ROW_ACCEPTED);
  }

  @Test
  void rollbackOfExpandMustKeepTargetColumns() {
    script.addStep(Event.Step.Kind.ROLLBACK, Phase.BASELINE);
    script.addRead("v2", 5, createRow("first", null, "tier", 1));
    script.assertViolation(Promise.P6, Violation.Kind.OVERWRITTEN_VALUE);
  }

  @Test
  void discardMustDropTargetColumns() {
    script.addStep(Event.Step.Kind.ROLLBACK, Phase.BASELINE);
    script.addRead("v2", 5, createRow("first", null, "tier", 2));
    script.addStep(Event.Step.Kind.DISCARD, Phase.BASELINE);
    script.advanceTo(Phase.EXPAND);
    script.addRead("v2", 6, createRow("first", null, "tier", 1));
    script.addWrite("v1", createPatch("first", "Ada"), 7);
    script.addRead("v2", 7, createRow("first", "Ada", "tier", 1));
    script.assertPassed();
    script.addRead("v2", 7, createRow("first", "Ada", "tier", 2));
    script.assertViolation(Promise.P2, Violation.Kind.WRONG_VALUE);
  }

  @Test
  void valuesPassThroughASequenceOfPlans() {
    for (int i = 0; i < 2; i++) {
      script.advanceTo(Phase.CONTRACT);
      script.advanceTo(Phase.DUAL_SHAPE);
    }
    script.addWrite("v2", createPatch("first", "Ada"), 6);
    script.addRead("v3", 6, createRow("first", "Ada", "level", 2));
    script.addWrite("v3", createPatch("level", 3), 7);
    script.addRead("v2", 7, createRow("first", "Ada", "tier", 3));
    script.advanceTo(Phase.CONTRACT);
    script.assertPassed();
    script.addWrite("v2", createPatch("tier", 4), 8);
    script.assertViolation(Promise.P3, Violation.Kind.RETIRED_SHAPE_ACCEPTED);
  }
}
