package io.twoshape.simulator.cluster;

import io.twoshape.orchestrator.ControlSettings;
import io.twoshape.raft.RaftSettings;
import io.twoshape.store.shard.StoreSettings;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The size and the settings of a simulated cluster.
 *
 * @param offloadLatencyMax the longest time that a disk operation or a background step takes
 * @param sitesShareHosts whether each initial node has the host of a node of the other site
 */
public record ClusterSettings(
    int shardCount,
    int replicationFactor,
    int storeNodesPerSite,
    int controlNodesPerSite,
    Duration siteRoundTrip,
    Duration offloadLatencyMax,
    RaftSettings raft,
    StoreSettings store,
    ControlSettings control,
    boolean sitesShareHosts) {

  /**
   * Draws limits so small that a few hundred writes cause snapshots, evictions and repeated copies.
   */
  public static ClusterSettings draw(RandomGenerator random) {
    int replicationFactor = RandomChoices.pickOne(random, List.of(3, 3, 3, 5));
    int shardCount = random.nextInt(1, 5);
    return new ClusterSettings(
        shardCount,
        replicationFactor,
        replicationFactor + random.nextInt(2),
        RandomChoices.pickOne(random, List.of(3, replicationFactor)),
        Duration.ofMillis(RandomChoices.pickOne(random, List.of(1, 10, 30, 80))),
        Duration.ofMillis(RandomChoices.pickOne(random, List.of(1, 5, 20))),
        RaftSettings.DEFAULTS
            .withLogSize(
                RandomChoices.pickOne(random, List.of(1 << 10, 4 << 10, 32 << 10)),
                random.nextInt(2, 7))
            .withArchiveBytesMax(
                RandomChoices.pickOne(random, List.of(12 << 10, 32 << 10, 1 << 30))),
        new StoreSettings(
            RandomChoices.pickOne(random, List.of(8 << 10, 32 << 10, 1 << 20)),
            RandomChoices.pickOne(random, List.of(400, 1500, 1 << 20)),
            RandomChoices.pickOne(random, List.of(1, 300, 256 << 10)),
            // The load is light, so only a rate of 0 makes a shard hot.
            shardCount % 2 == 0 ? 0 : StoreSettings.DEFAULTS.shardRowsPerMilli(),
            RandomChoices.pickOne(random, List.of(1, 3, 1000)),
            random.nextInt(1, 3),
            0.5),
        new ControlSettings(
            Duration.ofMillis(300),
            ControlSettings.DEFAULTS.cutoverLagMax(),
            RandomChoices.pickOne(
                random, List.of(Duration.ofMillis(200), ControlSettings.DEFAULTS.drainTimeout())),
            // Switches in quick succession overlap more of each other's messages.
            random.nextInt(4) == 0 ? ControlSettings.DEFAULTS.cutoverInterval() : Duration.ZERO,
            Duration.ofSeconds(RandomChoices.pickOne(random, List.of(1, 2, 60)))),
        shardCount == 3);
  }

  /**
   * Returns these settings with the default timeouts of a cutover, which the bound on its write
   * pause assumes.
   */
  public ClusterSettings withDefaultCutoverTimeouts() {
    return new ClusterSettings(
        shardCount,
        replicationFactor,
        storeNodesPerSite,
        controlNodesPerSite,
        siteRoundTrip,
        offloadLatencyMax,
        raft,
        store,
        new ControlSettings(
            control.quietPeriod(),
            control.cutoverLagMax(),
            ControlSettings.DEFAULTS.drainTimeout(),
            ControlSettings.DEFAULTS.cutoverInterval(),
            control.deadNodeTimeout()),
        sitesShareHosts);
  }
}
