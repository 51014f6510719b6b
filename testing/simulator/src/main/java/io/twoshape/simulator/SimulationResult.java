package io.twoshape.simulator;

import io.twoshape.simulator.cluster.Coverage;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one seed.
 *
 * @param failure the broken invariant or the exception from a node; null if the seed passed
 * @param fingerprint a hash of all event times and messages, which a replay reproduces
 */
public record SimulationResult(
    long seed,
    @Nullable Throwable failure,
    long fingerprint,
    long eventCount,
    Duration simulatedTime,
    Coverage coverage) {}
