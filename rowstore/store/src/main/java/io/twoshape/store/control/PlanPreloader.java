package io.twoshape.store.control;

import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Network;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.RecordMappers;
import io.twoshape.plan.input.InvalidInputException;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compiles a plan off the event loop before expand. A process's first compilation loads the
 * expression library, which takes longer than an election timeout; later ones are quick.
 */
public final class PlanPreloader {
  private static final Logger LOG = LoggerFactory.getLogger(PlanPreloader.class);

  private final EventLoop loop;
  private final Network network;
  private boolean compiling;
  private boolean libraryLoaded;

  PlanPreloader(EventLoop loop, Network network) {
    this.loop = loop;
    this.network = network;
  }

  /** Drops a request that arrives during a compilation, since the sender repeats it. */
  void onRequest(int senderId, ControlMessage.Prepare request) {
    startCompilation(
        request.table(),
        () ->
            network.send(
                senderId,
                ControlMessage.PROTOCOL,
                new ControlMessage.Prepared(request.requestId())));
  }

  public boolean isLibraryLoaded() {
    return libraryLoaded;
  }

  /**
   * Returns whether the loop may compile the plans of {@code epoch}. Otherwise it compiles one in
   * the background, for a node that has missed the request before expand.
   */
  public boolean tryPrepareEpoch(Epoch epoch) {
    Optional<Table> unprepared =
        libraryLoaded
            ? Optional.empty()
            : epoch.tables().stream().filter(table -> table.migration() != null).findFirst();
    unprepared.ifPresent(table -> startCompilation(table, () -> {}));
    return unprepared.isEmpty();
  }

  private void startCompilation(Table table, Runnable onCompiled) {
    if (compiling) {
      return;
    }
    compiling = true;
    loop.offload(
        EventLoop.Pool.BACKGROUND,
        () -> compilePlan(table),
        compiled -> {
          compiling = false;
          libraryLoaded = true;
          if (compiled) {
            onCompiled.run();
          }
        });
  }

  private static boolean compilePlan(Table table) {
    try {
      RecordMappers.preloadPlan(table);
      return true;
    } catch (InvalidInputException e) {
      LOG.warn("cannot compile the plan of table {}: {}", table.name(), e.getMessage());
      return false;
    }
  }
}
