package io.twoshape.testkit.database;

import io.twoshape.checker.history.Event;
import io.twoshape.core.epoch.Phase;

/** A migration that runs in place of the cluster's, for comparison. */
public interface MigrationScript {
  /** Returns when {@code phase}, which follows the current one, is in effect. */
  void enterPhase(Phase phase);

  Phase getPhase();

  /** Returns {@code event} without the columns whose values the checker cannot predict. */
  Event removeUncheckedColumns(Event event);
}
