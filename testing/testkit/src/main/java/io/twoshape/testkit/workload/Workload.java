package io.twoshape.testkit.workload;

import io.twoshape.checker.format.HistoryRecorder;
import io.twoshape.testkit.data.ShipmentGenerator;
import io.twoshape.testkit.scenario.Scenario;
import java.time.Duration;

/**
 * What every part of one generator process shares.
 *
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
    HistoryRecorder history) {}
