package io.twoshape.postgres;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.postgres.sql.SqlSession;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Takes pg_dump's backups of a shard, and restores them from template databases. */
final class RestoreFixture implements AutoCloseable {
  /** {@code contents} is the primary's schema and rows. */
  record Backup(Epoch epoch, Map<Site, String> templates, List<String> contents) {}

  /** The origins and stamps differ between two conversions. */
  private static final String CONTENTS_QUERY =
      """
      WITH relations AS (
        SELECT pg_class.oid, relkind, nspname, oid::regclass::text AS name FROM pg_class, LATERAL (SELECT nspname FROM pg_namespace WHERE oid = relnamespace) AS schema
        WHERE nspname !~ '^(pg_|twoshape|information_schema)' AND relkind IN ('r', 'v'))
      SELECT concat_ws(' ', name, relkind, attname, format_type(atttypid, atttypmod), attnotnull)
      FROM relations JOIN pg_attribute ON attrelid = oid WHERE attnum > 0 AND NOT attisdropped
      UNION ALL SELECT concat_ws(' ', name, pg_get_constraintdef(pg_constraint.oid)) FROM relations JOIN pg_constraint ON conrelid = relations.oid
      UNION ALL SELECT pg_get_indexdef(indexrelid) FROM relations JOIN pg_index ON indrelid = oid
      UNION ALL SELECT concat_ws(' ', name, tgname) FROM relations JOIN pg_trigger ON tgrelid = relations.oid
        JOIN pg_proc ON pg_proc.oid = tgfoid WHERE pronamespace <> 'twoshape'::regnamespace
      UNION ALL SELECT concat_ws(' ', nspname, split_part(obj_description(oid, 'pg_namespace'), ' ', 2)) FROM pg_namespace WHERE nspname ~ '^twoshape_table|_v[0-9]$'
      UNION ALL SELECT name || query_to_xml(format(
        $$SELECT t.id, key, value FROM (SELECT %s FROM %s) AS t, jsonb_each_text(to_jsonb(t)) WHERE key !~ '^twoshape_(origin|stamp)' ORDER BY 1, 2$$,
        (SELECT string_agg(quote_ident(attname), ', ') FROM pg_attribute WHERE attrelid = name::regclass AND attnum > 0 AND NOT attisdropped AND attgenerated <> 'v'), name), false, true, '')
      FROM relations WHERE relkind = 'r'
      ORDER BY 1
      """;

  final DrivenShard shard = new DrivenShard();
  final MoveFixture move = new MoveFixture(shard);
  final List<Backup> backups = new ArrayList<>();

  RestoreFixture() throws Exception {
    shard.acceptsLoss = false;
  }

  Backup takeBackup() throws InterruptedException {
    Epoch epoch = shard.getEpoch();
    Map<Site, String> templates = new EnumMap<>(Site.class);
    for (Site site : epoch.replicating() ? List.of(Site.values()) : List.of(epoch.primarySite())) {
      TestServer server = shard.getServer(site);
      String template = server.createDatabase();
      String dump = server.directory.resolve(template + ".dump").toString();
      server.runProgram(
          "pg_dump",
          "-U",
          "admin",
          "-Fc",
          "--no-sync",
          "--no-subscriptions",
          "-f",
          dump,
          move.getDatabase(site));
      server.runProgram("pg_restore", "-U", "admin", "-1", "-d", template, dump);
      templates.put(site, template);
    }
    backups.add(new Backup(epoch, templates, readContents(epoch.primarySite())));
    return backups.getLast();
  }

  /** The driver must be stopped if the database replicates. */
  void restoreBackup(Site site, Backup backup) {
    String name = move.getDatabase(site);
    try (SqlSession admin = shard.getServer(site).connect("postgres", "admin")) {
      if (admin.queryBoolean(
          "SELECT EXISTS (SELECT FROM pg_replication_slots WHERE database = ? UNION ALL SELECT FROM pg_subscription JOIN pg_database ON pg_database.oid = subdbid WHERE datname = ?)",
          name,
          name)) {
        move.runSql(
            site,
            "admin",
            "SELECT twoshape.stop_replication('%s')".formatted(shard.shard.formatSlotName(site)));
      }
      admin.execute("DROP DATABASE " + name + " WITH (FORCE)");
      admin.execute(
          "CREATE DATABASE %s OWNER owner TEMPLATE %s"
              .formatted(name, backup.templates().get(site)));
    }
  }

  List<String> readContents(Site site) {
    return shard.queryAsAdmin(site, CONTENTS_QUERY);
  }

  /** Runs the statement with which the problem that contains {@code text} ends. */
  void runPrintedStatement(Site site, String text) {
    String problem = awaitProblem(text);
    move.runSql(site, "twoshape", problem.substring(problem.indexOf("UPDATE ")));
  }

  String awaitProblem(String text) {
    List<String> found = new ArrayList<>();
    shard.waitUntil(
        () -> found.addAll(shard.listProblems().stream().filter(p -> p.contains(text)).toList()));
    return found.getFirst();
  }

  @Override
  public void close() {
    shard.close();
    for (Backup backup : backups) {
      backup.templates().forEach((site, name) -> shard.getServer(site).releaseDatabase(name));
    }
  }
}
