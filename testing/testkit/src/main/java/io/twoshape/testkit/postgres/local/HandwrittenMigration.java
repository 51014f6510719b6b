package io.twoshape.testkit.postgres.local;

import com.google.common.collect.Maps;
import com.google.common.io.Closer;
import io.twoshape.checker.history.Event;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.row.Row;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.term.Shard;
import io.twoshape.server.Deadline;
import io.twoshape.testkit.data.ShipmentGenerator;
import io.twoshape.testkit.database.MigrationScript;
import io.twoshape.testkit.postgres.Logins;
import io.twoshape.testkit.postgres.PostgresDatabase;
import io.twoshape.testkit.postgres.ScriptSession;
import io.twoshape.testkit.task.TaskGroup;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a user would do without twoshape: a trigger, a batched backfill, logical replication, and a
 * pause of the pools. It is not throttled, verifies nothing, and has no way back.
 */
final class HandwrittenMigration implements MigrationScript {
  private static final int BACKFILL_CONNECTION_COUNT = 8;
  private static final int BATCH_ROW_COUNT = 1000;
  private static final Set<String> CHECKED_COLUMNS =
      Set.of("status", "recipient", "weight_grams", "notes", ShipmentGenerator.EVENT_COLUMN);

  private final List<Shard> shards;
  private final LocalRoute route;
  private final Logins logins;
  private final Duration timeout;
  private volatile Phase phase = Phase.BASELINE;

  HandwrittenMigration(List<Shard> shards, LocalRoute route, Logins logins, Duration timeout) {
    this.shards = shards;
    this.route = route;
    this.logins = logins;
    this.timeout = timeout;
  }

  @Override
  public void enterPhase(Phase next) {
    switch (next) {
      case EXPAND -> runOnShards(this::expandTable);
      case DUAL_SHAPE -> runOnShards(this::backfillRows);
      case READ_FLIP -> runOnShards(this::copyTables);
      case SITE_CUTOVER -> runCutover();
      case CONTRACT -> runOnShards(this::contractTable);
      case BASELINE, BACKFILL -> {}
    }
    phase = next;
  }

  @Override
  public Phase getPhase() {
    return phase;
  }

  @Override
  public Event removeUncheckedColumns(Event event) {
    return event.mapColumns(
        row -> Row.copyOf(Maps.filterKeys(row.toMap(), CHECKED_COLUMNS::contains)));
  }

  private void expandTable(Shard shard) {
    String expand = PostgresDatabase.readResource("handwritten-expand.sql");
    logins.runSql(shard.getUrl(Site.B), PostgresDatabase.readResource("tables.sql") + expand);
    logins.runSql(shard.getUrl(Site.A), expand);
  }

  /** Each connection takes the next range of keys, and updates it in a transaction of its own. */
  private void backfillRows(Shard shard) {
    DatabaseUrl url = shard.getUrl(Site.A);
    AtomicReference<@Nullable String> lastKey = new AtomicReference<>("");
    runConcurrently(
        BACKFILL_CONNECTION_COUNT,
        _ -> {
          try (ScriptSession session = new ScriptSession(logins, url)) {
            for (String range = takeRange(session, lastKey);
                range != null;
                range = takeRange(session, lastKey)) {
              session.runSql(
                  "UPDATE public.shipments SET needs_backfill = false WHERE needs_backfill AND "
                      + range);
            }
          }
        });
  }

  /** Returns the condition on the next batch's keys, or null after the last batch. */
  private static @Nullable String takeRange(
      ScriptSession session, AtomicReference<@Nullable String> lastKey) {
    synchronized (lastKey) {
      String afterKey = lastKey.get();
      if (afterKey == null) {
        return null;
      }
      String range = "id > " + Sql.quoteText(afterKey);
      String endKey =
          session.runSql(
              "SELECT id FROM public.shipments WHERE %s ORDER BY id OFFSET %d LIMIT 1"
                  .formatted(range, BATCH_ROW_COUNT - 1));
      lastKey.set(endKey.isEmpty() ? null : endKey);
      return endKey.isEmpty() ? range : range + " AND id <= " + Sql.quoteText(endKey);
    }
  }

  private void copyTables(Shard shard) {
    DatabaseUrl sourceUrl = shard.getUrl(Site.A);
    try (ScriptSession source = new ScriptSession(logins, sourceUrl);
        ScriptSession target = new ScriptSession(logins, shard.getUrl(Site.B))) {
      source.runSql(
          "CREATE PUBLICATION move FOR TABLE public.shipments, public.shipment_events, public.bench_progress");
      target.runSql(
          "CREATE SUBSCRIPTION %s CONNECTION %s PUBLICATION move WITH (binary, streaming = off)"
              .formatted(
                  formatSubscription(shard),
                  Sql.quoteText(
                      sourceUrl.formatConnectionString() + " password=" + logins.password())));
      awaitCondition(
          target,
          "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel",
          Duration.ofMillis(50));
      awaitApply(shard, source);
    }
  }

  private void runCutover() {
    try (Closer sessions = Closer.create()) {
      List<ScriptSession> sources = openSessions(Site.A, sessions);
      List<ScriptSession> targets = openSessions(Site.B, sessions);
      route.switchPools(
          shards,
          () ->
              runOnShards(
                  shard ->
                      drainShard(shard, sources.get(shard.index()), targets.get(shard.index()))));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<ScriptSession> openSessions(Site site, Closer closer) {
    List<ScriptSession> sessions =
        shards.stream()
            .gather(
                Gatherers.mapConcurrent(
                    shards.size(), shard -> new ScriptSession(logins, shard.getUrl(site))))
            .toList();
    sessions.forEach(closer::register);
    return sessions;
  }

  private void drainShard(Shard shard, ScriptSession source, ScriptSession target) {
    source.runSql("REVOKE ALL ON public.shipments, shipments_v2.shipments FROM app_v1, app_v2");
    String version = source.runSql("SELECT last_value FROM public.shipment_versions");
    awaitApply(shard, source);
    target.runSql("SELECT setval('public.shipment_versions', " + version + ")");
  }

  /** With one apply worker and no streaming, write_lsn is what the target has applied. */
  private void awaitApply(Shard shard, ScriptSession source) {
    awaitCondition(
        source,
        "SELECT write_lsn >= '%s' FROM pg_stat_replication WHERE application_name = '%s'"
            .formatted(
                source.runSql("SELECT pg_current_wal_flush_lsn()"), formatSubscription(shard)),
        Duration.ofMillis(1));
  }

  private void contractTable(Shard shard) {
    logins.runSql(shard.getUrl(Site.B), "DROP SUBSCRIPTION " + formatSubscription(shard));
    logins.runSql(
        shard.getUrl(Site.B),
        """
        DROP TRIGGER translate_address ON public.shipments;
        ALTER TABLE public.shipments DROP address, DROP needs_backfill
        """);
  }

  private void awaitCondition(ScriptSession session, String query, Duration interval) {
    Deadline deadline = Deadline.after(timeout);
    while (!session.runSql(query).equals("t")) {
      deadline.sleepOrFail(interval, "this is still not true: " + query);
    }
  }

  private static String formatSubscription(Shard shard) {
    return "move_" + shard.index();
  }

  private void runOnShards(Consumer<Shard> task) {
    runConcurrently(shards.size(), index -> task.accept(shards.get(index)));
  }

  private static void runConcurrently(int taskCount, IntConsumer task) {
    TaskGroup.runForEach(IntStream.range(0, taskCount).toArray(), taskCount, task);
  }
}
