package io.twoshape.postgres.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.WorkOrder;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.term.Orders;
import io.twoshape.postgres.term.Shard;
import io.twoshape.postgres.term.ShardTerm;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class EpochInstallerTest {
  @Test
  void retriesSoonerOnlyWhileTheInstallersHavePriority() {
    assertThat(listRetryMillis(true)).containsExactly(20L, 40L, 250L);
    assertThat(listRetryMillis(false)).containsExactly(250L, 250L, 250L);
  }

  private static List<Long> listRetryMillis(boolean installersOnly) {
    Shard shard =
        new Shard("test", 0, Map.of(Site.A, DatabaseUrl.parse("postgresql://a@127.0.0.1:1/a")));
    Orders orders = new Orders(Epoch.INITIAL, WorkOrder.NONE, 0).withInstallersOnly(installersOnly);
    EpochInstaller installer =
        new EpochInstaller(
            new ShardTerm(shard, 1, () -> orders, () -> {}),
            Site.A,
            Duration.ofSeconds(1),
            () -> null,
            null,
            () -> {});
    return IntStream.of(1, 2, 100)
        .mapToObj(failureCount -> installer.computeRetryDelay(failureCount).toMillis())
        .toList();
  }
}
