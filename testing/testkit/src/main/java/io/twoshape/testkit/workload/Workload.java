package io.twoshape.testkit.workload;

import io.twoshape.checker.history.Event;
import io.twoshape.testkit.data.ShipmentGenerator;
import io.twoshape.testkit.scenario.Scenario;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * What every part of one generator process shares.
 *
 * @param history records an event
 * @param roundTrip of the link between the sites
 */
public record Workload(
    Scenario scenario,
    long seed,
    GeneratorShare share,
    int shardCount,
    Duration roundTrip,
    KeySpace keys,
    ShipmentGenerator rows,
    Consumer<Event> history) {}
