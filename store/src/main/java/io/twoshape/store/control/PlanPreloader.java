package io.twoshape.store.control;

import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Network;
import io.twoshape.core.schema.Migration.Stage;
import io.twoshape.core.schema.RecordMapper;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.RecordMappers;
import io.twoshape.plan.input.InvalidInputException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compiles a plan off the event loop before expand. A process's first compilation loads the
 * expression library, which takes longer than an election timeout; later ones are quick.
 */
final class PlanPreloader {
  private static final Logger LOG = LoggerFactory.getLogger(PlanPreloader.class);

  private static final List<Stage> FORWARD_STAGES =
      List.of(Stage.EXPANDED, Stage.DUAL, Stage.FLIPPED, Stage.CONTRACTED);

  private final EventLoop loop;
  private final Network network;
  private final Consumer<Map<Table, RecordMapper>> onCompiled;
  private boolean compiling;

  PlanPreloader(EventLoop loop, Network network, Consumer<Map<Table, RecordMapper>> onCompiled) {
    this.onCompiled = onCompiled;
    this.loop = loop;
    this.network = network;
  }

  /** Drops a request that arrives during a compilation, since the sender repeats it. */
  void onRequest(int senderId, ControlMessage.Prepare request) {
    if (compiling) {
      return;
    }
    compiling = true;
    loop.offload(
        EventLoop.Pool.BACKGROUND,
        () -> compilePlan(request.table()),
        mappers -> {
          compiling = false;
          if (!mappers.isEmpty()) {
            onCompiled.accept(mappers);
            network.send(
                senderId,
                ControlMessage.PROTOCOL,
                new ControlMessage.Prepared(request.requestId()));
          }
        });
  }

  /** Returns no mapper if the plan is invalid on this node. */
  private static Map<Table, RecordMapper> compilePlan(Table table) {
    try {
      RecordMappers.preloadPlan(table);
      Map<Table, RecordMapper> mappers = new LinkedHashMap<>();
      FORWARD_STAGES.forEach(
          stage -> mappers.computeIfAbsent(table.withStage(stage), RecordMappers::create));
      return mappers;
    } catch (InvalidInputException e) {
      LOG.warn("cannot compile the plan of table {}: {}", table.name(), e.getMessage());
      return Map.of();
    }
  }
}
