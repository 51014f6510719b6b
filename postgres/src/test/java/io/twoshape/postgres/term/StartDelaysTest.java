package io.twoshape.postgres.term;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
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
  void onlyShardOfAHostWaitsOnlyAfterASeal() {
    StartDelays delays = new StartDelays(0, OPEN, 0);
    delays.followEpoch(SEAL, 100);
    assertThat(delays.getPollStartNanos()).isZero();
    assertThat(delays.getWorkStartNanos()).isZero();
    delays.followEpoch(HANDOVER, 200);
    assertThat(delays.getPollStartNanos()).isGreaterThan(200);
    assertThat(delays.getWorkStartNanos()).isGreaterThan(delays.getPollStartNanos());
  }

  @Test
  void termAfterAHandoverWaitsAndItsPollsKeepTheQuietPeriod() {
    for (int hostIndex = 0; hostIndex < 4096; hostIndex++) {
      assertThat(new StartDelays(hostIndex, HANDOVER, 0).getPollStartNanos())
          .isBetween(1L, Duration.ofMillis(1500).toNanos());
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
        .map(shard -> new StartDelays(shard.hostIndex(), OPEN, 0).getWorkStartNanos() > 0)
        .containsExactly(false, false, true);
  }

  private static Epoch createEpoch(long number, long primarySince, boolean sealed) {
    return new Epoch(
        number, Phase.READ_FLIP, Site.A, primarySince, sealed, true, Phase.READ_FLIP, List.of());
  }
}
