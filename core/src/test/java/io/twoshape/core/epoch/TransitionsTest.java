package io.twoshape.core.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.schema.Column;
import io.twoshape.core.schema.ColumnType;
import io.twoshape.core.schema.Migration;
import io.twoshape.core.schema.Shape;
import io.twoshape.core.schema.Table;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class TransitionsTest {
  private static final Table TABLE =
      new Table(
          1,
          "orders",
          new Column(0, "id", ColumnType.TEXT, false),
          new Shape("v1", List.of()),
          null,
          List.of(),
          1);

  /**
   * Visits every legal sequence that is long enough for a migration, a detach and the next expand.
   */
  @Test
  void everyTransitionSequenceKeepsTheInvariants() {
    Epoch first =
        Transitions.applyTransition(Epoch.INITIAL, new Transition.CreateTables(List.of(TABLE)));
    Set<String> visited = new TreeSet<>();

    visitSuccessors(first, 13, visited);

    assertThat(visited)
        .hasSize(2 * Phase.values().length - 2)
        .contains("contract b", "read-flip b");
  }

  private static void visitSuccessors(Epoch current, int depth, Set<String> visited) {
    visited.add(current.phase() + " " + current.primarySite());
    if (depth == 0) {
      return;
    }
    int legalCount = 0;
    for (Transition transition : listTransitions(current)) {
      try {
        Epoch next = Transitions.applyTransition(current, transition);
        assertInvariants(current, transition, next);
        visitSuccessors(next, depth - 1, visited);
        legalCount++;
      } catch (IllegalTransitionException e) {
        assertThat(e)
            .hasMessageContaining("epoch " + current.number() + ", phase " + current.phase());
      }
    }
    assertThat(legalCount).isPositive();
  }

  private static void assertInvariants(Epoch current, Transition transition, Epoch next) {
    assertThat(next.number()).isEqualTo(current.number() + 1);
    if (next.primarySite() == current.primarySite()) {
      assertThat(next.primarySince()).isEqualTo(current.primarySince());
    } else {
      assertThat(next).isEqualTo(current.handOver());
    }
    if (current.sealed() || next.sealed()) {
      assertThat(next.sealed()).isNotEqualTo(current.sealed());
      assertThat(next.replicating()).isTrue();
      assertThat(next.tables()).isEqualTo(current.tables());
    }
    boolean contracting = current.phase() == Phase.SITE_CUTOVER && next.phase() == Phase.CONTRACT;
    if (!contracting
        && !(transition instanceof Transition.Discard)
        && !(transition instanceof Transition.Expand)) {
      assertThat(next.tables().get(0).getReadableShapes())
          .containsAll(current.tables().get(0).getReadableShapes());
    }
    Table table = current.tables().get(0);
    Table nextTable = next.tables().get(0);
    if (nextTable.isOldShapeDisabled()) {
      assertThat(next.phase()).isEqualTo(Phase.SITE_CUTOVER);
      assertThat(next.sealed()).isFalse();
      assertThat(nextTable.getServedShapes()).doesNotContain(nextTable.shape());
      assertThat(nextTable.getWritableShapes()).doesNotContain(nextTable.shape());
    }
    if (nextTable.retiredShapes().size() > table.retiredShapes().size()) {
      assertThat(nextTable.needsCleanup()).isTrue();
    } else {
      assertThat(nextTable.cleanedUp())
          .isEqualTo(table.cleanedUp() || transition instanceof Transition.Cleanup);
    }
    // An app server can always keep writing across one epoch change.
    assertThat(next.tables().get(0).getWritableShapes())
        .containsAnyElementsOf(current.tables().get(0).getWritableShapes());
  }

  private static List<Transition> listTransitions(Epoch current) {
    Table table = current.tables().get(0);
    Migration migration =
        new Migration(
            "plan",
            "",
            "",
            current.number() + 1,
            new Shape(table.shape().name() + "x", List.of()),
            Migration.Stage.EXPANDED,
            Map.of(),
            0,
            List.of(),
            0,
            true);
    return List.of(
        new Transition.Expand(
            new Table(
                1, table.name(), table.key(), table.shape(), migration, table.retiredShapes(), 1),
            true),
        new Transition.Advance(true),
        new Transition.Rollback(true, false),
        new Transition.HandOver(),
        new Transition.Abort(),
        new Transition.Discard(null),
        new Transition.FinishPurge(),
        new Transition.DisableOldShape(),
        new Transition.EnableOldShape(),
        new Transition.Cleanup(null),
        new Transition.Detach());
  }
}
