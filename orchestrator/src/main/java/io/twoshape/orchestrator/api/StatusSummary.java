package io.twoshape.orchestrator.api;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;

/**
 * The fields of {@link Status} that a waiting client polls. Its size does not grow with the number
 * of shards, nodes or app servers.
 */
public record StatusSummary(
    long epoch,
    Phase phase,
    Site primarySite,
    boolean replicating,
    String goal,
    Status.BackgroundWork work,
    long lagMillis,
    Status.Cutovers switches) {}
