package io.twoshape.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.postgres.sql.SqlSession;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The rate limit of a move's copy. */
final class CopyThrottleIT extends ShapeFixture {
  CopyThrottleIT() throws Exception {}

  @Test
  void throttleSlowsTheDriversCopy() throws InterruptedException {
    shard.createTables(WEIGHT_TABLE + "; INSERT INTO t SELECT generate_series(2, 21200)");
    shard.setRateLimit(0.001);
    shard.startMigration("{name: move, table: t, from: v1, target_site: b}");
    SqlSession standby = shard.connect(Site.B, "admin", "public");
    shard.waitUntil(
        () ->
            standby.queryBoolean("SELECT EXISTS (TABLE twoshape.copy_tables)")
                && standby.queryLong("SELECT count(*) FROM t") > 0);
    Thread.sleep(500);
    assertThat(standby.queryLong("SELECT count(*) FROM t"))
        .as("the copied rows, a page per worker at most")
        .isLessThan(1200);

    Stopwatch stopwatch = Stopwatch.createStarted();
    shard.setRateLimit(10_000);
    shard.waitUntil(() -> standby.queryBoolean("SELECT EXISTS (TABLE pg_subscription_rel)"));
    assertThat(stopwatch.elapsed()).isGreaterThan(Duration.ofMillis(1900));
    assertThat(standby.queryLong("SELECT count(*) FROM t")).isEqualTo(21_200);
  }

  @Test
  void throttleSlowsTheSubscriptionsCopyAndNotTheStream() throws InterruptedException {
    // The check fails the driver's own copy of this table.
    shard.createTables(
        WEIGHT_TABLE
            + "; INSERT INTO t SELECT generate_series(2, 20000); CREATE TABLE notes (id int PRIMARY KEY)"
            + "; ALTER TABLE t ADD CHECK (current_query() !~ '^COPY')");
    shard.setRateLimit(1000);
    shard.startMigration("{name: move, table: t, from: v1, target_site: b}");
    SqlSession standby = shard.connect(Site.B, "admin", "public");
    shard.waitUntil(() -> standby.queryBoolean("SELECT EXISTS (TABLE pg_subscription_rel)"));
    shard.setRateLimit(0.001);
    shard.waitUntil(
        () ->
            standby
                .queryTexts(
                    "SELECT srrelid::regclass FROM pg_subscription_rel WHERE srsubstate <> 'r'")
                .equals(List.of("t")));
    oldApp.execute("INSERT INTO notes VALUES (1), (2)");
    shard.waitUntil(() -> standby.queryLong("SELECT count(*) FROM notes") == 2);
    Thread.sleep(500);
    assertThat(standby.queryLong("SELECT count(*) FROM t")).as("the copied rows").isZero();

    Stopwatch stopwatch = Stopwatch.createStarted();
    shard.setRateLimit(10_000);
    shard.waitUntil(() -> standby.queryLong("SELECT count(*) FROM t") == 20_000);
    assertThat(stopwatch.elapsed()).isGreaterThan(Duration.ofMillis(1900));
    shard.advanceTo(Phase.BACKFILL);
    assertThat(shard.verifyRows().mismatch()).isEmpty();
    assertThat(standby.queryTexts("SELECT tgname FROM pg_trigger WHERE tgrelid = 't'::regclass"))
        .containsExactly("twoshape_fence");
  }
}
