package io.twoshape.postgres.term;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.WorkOrder;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.postgres.sql.DatabaseUrl;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class StartDelaysTest {
  private static final Epoch OPEN = createEpoch(5, 0, false);
  private static final Epoch SEAL = createEpoch(6, 0, true);
  private static final Epoch HANDOVER = createEpoch(7, 7, false);

  @Test
  void onlyShardOfAHostWaitsOnlyFromASealUntilItsRelease() {
    StartDelays delays = new StartDelays(0, createOrders(OPEN, false), 0);
    assertThat(delays.computePollDelayNanos(0)).isZero();
    assertThat(delays.computeWorkDelayNanos(0)).isZero();
    for (Epoch epoch : List.of(SEAL, HANDOVER)) {
      delays.followOrders(createOrders(epoch, true), 100);
      assertThat(delays.computePollDelayNanos(100)).isEqualTo(Long.MAX_VALUE);
      assertThat(delays.computeWorkDelayNanos(100)).isEqualTo(Long.MAX_VALUE);
    }
    delays.followOrders(createOrders(HANDOVER, false), 200);
    assertThat(delays.computePollDelayNanos(200)).isZero();
    assertThat(delays.computeWorkDelayNanos(200)).isBetween(1L, Duration.ofSeconds(1).toNanos());
  }

  @Test
  void releasedPollsKeepTheQuietPeriod() {
    for (int hostIndex = 0; hostIndex < 4096; hostIndex++) {
      StartDelays delays = new StartDelays(hostIndex, createOrders(SEAL, true), 0);
      delays.followOrders(createOrders(HANDOVER, false), 0);
      assertThat(delays.computePollDelayNanos(0)).isBetween(0L, Duration.ofSeconds(1).toNanos());
    }
  }

  @Test
  void termAfterAHandoverWaitsAndItsPollsKeepTheQuietPeriod() {
    long stepNanos = Duration.ofMillis(1).toNanos();
    for (int hostIndex = 0; hostIndex < 4096; hostIndex++) {
      InstallerPriority priority = new InstallerPriority(1, HANDOVER, 0);
      StartDelays delays =
          new StartDelays(hostIndex, createOrders(HANDOVER, priority.isActive()), 0);
      long nowNanos = 0;
      while (delays.computePollDelayNanos(nowNanos) > 0 && nowNanos < 10_000 * stepNanos) {
        nowNanos += stepNanos;
        priority.updateState(HANDOVER, 1, nowNanos);
        delays.followOrders(createOrders(HANDOVER, priority.isActive()), nowNanos);
      }
      assertThat(nowNanos).isBetween(1L, Duration.ofMillis(1500).toNanos());
    }
  }

  @Test
  void shardsThatShareAHostStartInTurn() {
    List<Shard> shards = new ArrayList<>();
    for (String host : List.of("127.0.0.1:1", "127.0.0.2:1", "127.0.0.1:2")) {
      DatabaseUrl url = DatabaseUrl.parse("postgresql://twoshape@" + host + "/unused");
      shards.add(Shard.createNext("test", shards, Map.of(Site.A, url)));
    }
    assertThat(shards)
        .map(
            shard ->
                new StartDelays(shard.hostIndex(), createOrders(OPEN, false), 0)
                        .computeWorkDelayNanos(0)
                    > 0)
        .containsExactly(false, false, true);
  }

  private static Orders createOrders(Epoch epoch, boolean installersOnly) {
    return new Orders(epoch, WorkOrder.NONE, 0).withInstallersOnly(installersOnly);
  }

  static Epoch createEpoch(long number, long primarySince, boolean sealed) {
    return new Epoch(
        number, Phase.READ_FLIP, Site.A, primarySince, sealed, true, Phase.READ_FLIP, List.of());
  }
}
