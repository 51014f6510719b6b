package io.twoshape.postgres.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.IllegalTransitionException;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transition;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.core.schema.Column;
import io.twoshape.core.schema.ColumnType;
import io.twoshape.core.schema.Migration;
import io.twoshape.core.schema.Migration.Stage;
import io.twoshape.core.schema.Shape;
import io.twoshape.core.schema.Table;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Replays random histories of two tables, from each epoch into each later one. */
final class ReplayStepsTest {
  private static final Set<Stage> WRITABLE_STAGES =
      EnumSet.of(Stage.DUAL, Stage.FLIPPED, Stage.SOURCE_DISABLED, Stage.CONTRACTED);

  @Test
  void eachReplayEndsInTimeAndSkipsNoStep() {
    for (int seed = 0; seed < Integer.getInteger("seedCount", 100); seed++) {
      List<Epoch> history = createHistory(new Random(seed));
      for (int later = 1; later < history.size(); later++) {
        for (Epoch recorded : history.subList(0, later)) {
          Epoch current = history.get(later);
          if (lacksPlan(recorded, current)) {
            assertThatThrownBy(() -> ReplaySteps.planNextEpoch(recorded, current, 0))
                .hasMessageContaining("lacks the plan");
          } else {
            checkReplay(recorded, current, "seed " + seed);
          }
        }
      }
    }
  }

  private static void checkReplay(Epoch recorded, Epoch current, String description) {
    Epoch installed = recorded;
    String step =
        "%s, into %s: %s".formatted(description, describeEpoch(current), describeEpoch(recorded));
    while (!installed.equals(current)) {
      Epoch next = ReplaySteps.planNextEpoch(installed, current, installed.number() + 1);
      step += " -> " + describeEpoch(next);
      assertThat(next.equals(current) || next.number() < current.number()).as(step).isTrue();
      assertThat(
              Transitions.listChangingTables(next).stream()
                  .map(ReplayStepsTest::getAttempt)
                  .distinct())
          .as(step)
          .hasSizeLessThan(2);
      for (Table table : next.tables()) {
        assertThat(canFollow(installed.findTable(table.name()), table)).as(step).isTrue();
      }
      installed = next;
    }
  }

  /** Returns whether one epoch's script can make {@code next} of {@code stored}. */
  private static boolean canFollow(Table stored, Table next) {
    Migration before = stored == null ? null : stored.migration();
    Migration after = next.migration();
    if (before != null
        && (before.stage() == Stage.CONTRACTED || before.stage() == Stage.DISCARDED)) {
      return after == null || after.equals(before);
    }
    if (after == null) {
      return before == null;
    }
    if (after.stage() == Stage.DISCARDED) {
      return before == null || before.stage() == Stage.RETAINED;
    }
    if (!WRITABLE_STAGES.contains(after.stage())) {
      return before == null || before.stage() != Stage.SOURCE_DISABLED;
    }
    return before != null
        && before.attempt() == after.attempt()
        && (WRITABLE_STAGES.contains(before.stage())
            || after.stage() == Stage.DUAL
            || after.stage() == Stage.FLIPPED);
  }

  private static boolean lacksPlan(Epoch recorded, Epoch current) {
    return current.tables().stream().anyMatch(table -> table.shapeAttempt() > recorded.number());
  }

  private static List<Epoch> createHistory(Random random) {
    List<Epoch> history = new ArrayList<>(List.of(Epoch.INITIAL));
    while (history.size() < 40) {
      try {
        history.add(
            Transitions.applyTransition(
                history.getLast(), drawTransition(history.getLast(), random)));
      } catch (IllegalTransitionException _) {
        // Another one is drawn.
      }
    }
    return history;
  }

  private static Transition drawTransition(Epoch epoch, Random random) {
    List<Integer> ids = List.of(List.of(1), List.of(2), List.of(1, 2)).get(random.nextInt(3));
    List<Table> tables = ids.stream().map(id -> findTable(epoch, id)).toList();
    return switch (random.nextInt(12)) {
      case 0 ->
          tables.stream().anyMatch(Table::needsCleanup)
              ? new Transition.Cleanup(null)
              : new Transition.Expand(attachPlan(tables, epoch), false);
      case 1 ->
          epoch.phase() == Phase.EXPAND
              ? new Transition.Amend(attachPlan(Transitions.listChangingTables(epoch), epoch))
              : new Transition.FinishPurge();
      case 2 -> new Transition.Discard(null);
      case 3 -> new Transition.DisableOldShape();
      case 4 -> new Transition.EnableOldShape();
      case 5, 6, 7 -> new Transition.Rollback(false, false);
      default -> new Transition.Advance(false);
    };
  }

  private static Table findTable(Epoch epoch, int id) {
    Table known = epoch.findTable("t" + id);
    Column key = new Column(0, "id", ColumnType.TEXT, false);
    return known != null
        ? known
        : new Table(id, "t" + id, key, new Shape("v0", List.of()), null, List.of(), 1);
  }

  private static List<Table> attachPlan(List<Table> tables, Epoch epoch) {
    return tables.stream()
        .map(
            table -> {
              Migration previous = table.migration();
              Migration migration =
                  new Migration(
                      "plan",
                      "",
                      "",
                      epoch.number() + 1,
                      new Shape("v" + (table.retiredShapes().size() + 1), List.of()),
                      Stage.EXPANDED,
                      Map.of(),
                      0,
                      previous == null
                          ? List.of()
                          : Stream.concat(
                                  Stream.of(previous.describeAttempt()),
                                  previous.earlierAttempts().stream())
                              .toList(),
                      0,
                      true);
              return new Table(
                  table.id(),
                  table.name(),
                  table.key(),
                  table.shape(),
                  migration,
                  table.retiredShapes(),
                  1,
                  table.shapeAttempt());
            })
        .toList();
  }

  private static String describeEpoch(Epoch epoch) {
    return epoch.number()
        + " "
        + epoch.tables().stream()
            .map(
                table ->
                    table.shape().name()
                        + (table.cleanedUp() ? " cleaned" : "")
                        + (table.migration() == null
                            ? ""
                            : " " + table.migration().stage() + " " + getAttempt(table)))
            .toList();
  }

  private static long getAttempt(Table table) {
    return table.migration().attempt();
  }
}
