package io.twoshape.postgres.replication;

import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.check.Check;
import io.twoshape.postgres.check.Finding;
import io.twoshape.postgres.check.Waivers;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Shard;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds what stops a shard from leaving site {@code source}. It changes no database. */
public record MoveChecks(Shard shard, Site source, Function<Site, SqlSession> sessions) {
  static final String NOT_EMPTY = Check.TARGET_NOT_EMPTY.createFinding("database").formatLine();

  /** The remedy for a standby that cannot be repaired in place. */
  public static final String NEW_COPY =
      "for a new copy, run SELECT twoshape.abandon_copy() in the standby database, drop it WITH (FORCE), create it again, and run 'migrate verify'";

  private static final int VERSION_MIN = 17;
  private static final Pattern DRIVER_TRIGGER = Pattern.compile("trigger (\"[!~])?twoshape_");

  /** Returns the blockers of a first copy, which starts together with those of {@code shards}. */
  public List<Finding> listCopyBlockers(List<Shard> shards, Waivers waivers)
      throws InterruptedException {
    Site target = source.getOther();
    List<Finding> blockers = new ArrayList<>();
    for (Site site : Site.values()) {
      if (sessions.apply(site).queryLong("SHOW server_version_num") < VERSION_MIN * 10_000L) {
        blockers.add(
            Check.SERVER_VERSION
                .createFinding("server_version", VERSION_MIN)
                .addLocation(shard, site));
      }
    }
    if (!blockers.isEmpty()) {
      return blockers;
    }
    blockers.addAll(listCommonBlockers(/* rollback= */ false));
    blockers.addAll(queryBlockers(source, "copy-blockers"));
    blockers.addAll(listDefaultDifferences());
    if (isEmpty(sessions.apply(target))) {
      var _ = DriverSchema.readControlRow(sessions.apply(target), shard.formatIdentity(target));
    } else {
      blockers.add(
          Check.TARGET_NOT_EMPTY.createFinding(shard.getUrl(target)).addLocation(shard, target));
    }
    for (Site site : Site.values()) {
      DatabaseUrl url = shard.getUrl(site);
      if (url.findPassword().isEmpty()
          && !sessions.apply(site.getOther()).queryBoolean("SHOW is_superuser")) {
        blockers.add(Check.SUBSCRIPTION_PASSWORD.createFinding(url).addLocation(shard, site));
      }
      blockers.addAll(
          queryBlockers(site, "capacity-blockers", shard.countShardsOnServer(site, shards)));
    }
    if (blockers.stream().allMatch(waivers::isWaived)) {
      blockers.addAll(addLocations(target, tryRestore()));
    }
    return blockers;
  }

  /** Returns why the target could not convert or refine rows of {@code table} after a cutover. */
  public List<Finding> listConversionBlockers(String table) {
    if (!sessions
        .apply(source)
        .queryBoolean(
            "SELECT EXISTS (SELECT FROM pg_trigger WHERE coalesce(pg_partition_root(tgrelid), tgrelid) = ?::regclass AND NOT tgisinternal AND tgname !~ 'twoshape_')",
            table)) {
      return List.of();
    }
    return addLocations(
        source.getOther(),
        Finding.queryFindings(
            sessions.apply(source.getOther()),
            """
        SELECT 'target-replication-role-privilege', ARRAY[?::text, quote_ident(current_user)]
        WHERE NOT has_parameter_privilege('session_replication_role', 'SET')
        """,
            table));
  }

  /** Returns why the source's tables must not be published now. */
  List<Finding> listContentBlockers() {
    return Stream.of("content-blockers", "copy-blockers")
        .flatMap(scriptName -> queryScript(source, scriptName).stream())
        .toList();
  }

  /** Returns the blockers of both a copy and a cutover. */
  List<Finding> listCommonBlockers(boolean rollback) {
    return Stream.of(
            queryBlockers(source, "server-blockers", DriverSchema.RELATION_NAMES),
            queryBlockers(source, "content-blockers"),
            queryBlockers(source.getOther(), "server-blockers", DriverSchema.RELATION_NAMES),
            addLocations(
                source.getOther(),
                new SettingsComparison(source, sessions).listRoleDifferences(rollback)))
        .flatMap(List::stream)
        .toList();
  }

  /** Returns what a seal could not end, or make durable. */
  List<Finding> listSealBlockers() {
    return Stream.of(
            queryBlockers(source, "seal-blockers"),
            queryBlockers(source, "replica-blockers"),
            queryBlockers(source.getOther(), "replica-blockers"))
        .flatMap(List::stream)
        .toList();
  }

  /** Compares the schemas and the servers' defaults, which is too slow to repeat each second. */
  List<Finding> listDifferences(boolean rollback) throws InterruptedException {
    List<Finding> differences = new ArrayList<>(listDefaultDifferences());
    // DDL may have added what the start would have refused.
    if (!rollback) {
      differences.addAll(queryBlockers(source, "copy-blockers"));
    }
    for (String name :
        CatalogComparison.listDifferences(
            CatalogComparison.readObjects(sessions.apply(source)),
            sessions.apply(source.getOther()))) {
      Check check =
          DRIVER_TRIGGER.matcher(name).lookingAt() ? Check.TRIGGER_PENDING : Check.CATALOG_DIFFERS;
      differences.add(check.createFinding(name, source).addLocation(shard, source.getOther()));
    }
    return differences;
  }

  /** A standby has the driver's schema before its copy, but none of the replicated rows. */
  static boolean isEmpty(SqlSession session) {
    return session.queryLong(Sql.withUserRelations("SELECT count(*) FROM user_relations")) == 0
        && (!DriverSchema.isCreated(session)
            || session.queryBoolean(
                "SELECT NOT EXISTS (SELECT FROM twoshape.heartbeats UNION ALL SELECT FROM twoshape.control WHERE copy_id IS NOT NULL)"));
  }

  private List<Finding> listDefaultDifferences() throws InterruptedException {
    return addLocations(
        source.getOther(), new SettingsComparison(source, sessions).listDefaultDifferences());
  }

  /** Finds the rest, such as a missing extension, tablespace or privilege. */
  private List<Finding> tryRestore() throws InterruptedException {
    SqlSession target = sessions.apply(source.getOther());
    Map<String, CatalogComparison.Definition> objects =
        CatalogComparison.readObjects(sessions.apply(source));
    String schema = SchemaDump.dumpSchema(sessions.apply(source));
    String creation =
        DriverSchema.isCreated(target) ? "" : DriverSchema.formatCreation("", 0, 0, false);
    try {
      return target.callAndRollBack(
          () -> {
            target.execute(creation + "SELECT twoshape.run_script(?)", schema);
            List<Finding> blockers =
                new ArrayList<>(queryScript(source.getOther(), "content-blockers"));
            CatalogComparison.listDifferences(objects, target)
                .forEach(name -> blockers.add(describeRestoreDifference(name)));
            return blockers;
          });
    } catch (DatabaseException e) {
      return List.of(Check.RESTORE_FAILS.createFinding(source, e.getMessage()));
    }
  }

  private Finding describeRestoreDifference(String name) {
    return (name.startsWith("the column order")
            ? Check.INHERITED_COLUMN_ORDER
            : Check.RESTORE_DIFFERS)
        .createFinding(name, source);
  }

  private List<Finding> queryBlockers(Site site, String scriptName, Object... parameters) {
    return addLocations(site, queryScript(site, scriptName, parameters));
  }

  private List<Finding> queryScript(Site site, String scriptName, Object... parameters) {
    return Finding.queryFindings(
        sessions.apply(site), Sql.withUserRelations(Sql.loadScript(scriptName)), parameters);
  }

  private List<Finding> addLocations(Site site, List<Finding> findings) {
    return findings.stream().map(finding -> finding.addLocation(shard, site)).toList();
  }
}
