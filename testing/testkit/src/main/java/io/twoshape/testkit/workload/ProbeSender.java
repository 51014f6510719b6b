package io.twoshape.testkit.workload;

import io.twoshape.checker.history.Event;
import io.twoshape.checker.history.Outcome;
import io.twoshape.core.epoch.EpochSummary;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import io.twoshape.orchestrator.api.Status;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Sends single attempts that bypass a {@link WorkloadClient}'s routing and retries, on its event
 * loop.
 */
public interface ProbeSender {
  /** Directs all further probes at the nodes that lead in {@code status}. It is called first. */
  void selectTargets(Status status);

  /** Returns a write whose key starts with {@code keyPrefix}, or empty to omit {@code probe}. */
  default Optional<Mutation> prepareWrite(Event.Probe probe, String keyPrefix) {
    return Optional.of(
        new Mutation(
            Mutation.Kind.PUT, keyPrefix, Row.of("status", "probe"), Mutation.ANY_VERSION));
  }

  /**
   * Sends {@code mutation} in the new shape to the probe's site, with the probe's epoch. Without a
   * response, the reported epoch is empty.
   */
  void sendWrite(
      Event.Probe probe, Mutation mutation, BiConsumer<Outcome, Optional<EpochSummary>> onOutcome);

  /** Requests the epoch of a node at the primary site. Without a response, nothing is called. */
  void pollEpoch(Consumer<EpochSummary> onEpoch);
}
