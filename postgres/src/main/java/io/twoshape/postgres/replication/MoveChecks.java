package io.twoshape.postgres.replication;

import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.catalog.ServerVersion;
import io.twoshape.postgres.check.Check;
import io.twoshape.postgres.check.Finding;
import io.twoshape.postgres.check.Trial;
import io.twoshape.postgres.check.Waivers;
import io.twoshape.postgres.copy.ExtensionTable;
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
      "for a new copy, run 'migrate recopy --shard' with this shard's number";

  private static final Pattern DRIVER_TRIGGER = Pattern.compile("trigger (\"[!~])?twoshape_");

  /** Returns the blockers of a first copy, which starts together with those of {@code shards}. */
  public List<Finding> listCopyBlockers(List<Shard> shards, Waivers waivers)
      throws InterruptedException {
    Site target = source.getOther();
    List<Finding> blockers = new ArrayList<>();
    for (Site site : Site.values()) {
      if (sessions.apply(site).getMajorVersion() < ServerVersion.MOVE_MIN) {
        blockers.add(
            Check.SERVER_VERSION
                .createFinding("server_version", ServerVersion.MOVE_MIN)
                .addLocation(shard, site));
      }
    }
    if (!blockers.isEmpty()) {
      return blockers;
    }
    blockers.addAll(
        addLocations(
            target,
            PrivilegedExtensions.listFindings(sessions.apply(source), sessions.apply(target))));
    blockers.addAll(listCommonBlockers(/* rollback= */ false));
    blockers.addAll(queryBlockers(source, "copy-blockers"));
    blockers.addAll(createConsumerChecks().listUnseenConsumers());
    blockers.addAll(listDefaultDifferences());
    if (isEmpty(sessions.apply(target))) {
      var _ = DriverSchema.readControlRow(sessions.apply(target), shard.formatIdentity(target));
    } else {
      blockers.add(
          Check.TARGET_NOT_EMPTY.createFinding(shard.getUrl(target)).addLocation(shard, target));
    }
    for (Site site : Site.values()) {
      DatabaseUrl url = shard.getUrl(site);
      if (sessions.apply(site).findServerUrl().findPassword().isEmpty()
          && !sessions.apply(site.getOther()).queryBoolean("SHOW is_superuser")) {
        blockers.add(Check.SUBSCRIPTION_PASSWORD.createFinding(url).addLocation(shard, site));
      }
      blockers.addAll(
          queryBlockers(
              site,
              "capacity-blockers",
              shard.countShardsOnServer(site, shards),
              countConsumerSlots(site)));
    }
    if (blockers.stream().allMatch(waivers::isWaived)) {
      blockers.addAll(addLocations(target, tryRestore()));
      blockers.addAll(createConsumerChecks().listMissingPlugins());
      for (Site site : Site.values()) {
        blockers.addAll(addLocations(site, tryWalFunctions(sessions.apply(site))));
        blockers.addAll(
            addLocations(
                site, new Subscription(shard, site.getOther(), sessions).listConnectionFindings()));
      }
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
    boolean hasEventTriggers =
        sessions
            .apply(source)
            .queryBoolean("SELECT EXISTS (SELECT FROM pg_event_trigger WHERE evtenabled <> 'D')");
    return Stream.of(
            queryBlockers(source, "server-blockers", DriverSchema.RELATION_NAMES),
            queryBlockers(source, "content-blockers"),
            queryBlockers(source, "consumer-blockers"),
            createConsumerChecks().listNameConflicts(),
            queryBlockers(source.getOther(), "server-blockers", DriverSchema.RELATION_NAMES),
            queryBlockers(source, "event-trigger-blockers", hasEventTriggers),
            queryBlockers(source.getOther(), "event-trigger-blockers", hasEventTriggers),
            addLocations(
                source.getOther(), RoleComparison.listDifferences(source, sessions, rollback)))
        .flatMap(List::stream)
        .toList();
  }

  /** Returns what a seal could not end, or make durable. */
  List<Finding> listSealBlockers() {
    return Stream.of(
            queryBlockers(source, "seal-blockers"),
            addLocations(source.getOther(), listUnpopulatedViews()),
            queryBlockers(source, "replica-blockers"),
            queryBlockers(source.getOther(), "replica-blockers"))
        .flatMap(List::stream)
        .toList();
  }

  ConsumerChecks createConsumerChecks() {
    return new ConsumerChecks(
        shard, source, sessions.apply(source), sessions.apply(source.getOther()));
  }

  /** The target needs a mirror of each user's slot, and {@link SlotMover} one more at each site. */
  private int countConsumerSlots(Site site) {
    int slotCount = UserSlot.readSlots(sessions.apply(source)).size();
    return Math.min(slotCount, 1) + (site == source ? 0 : slotCount);
  }

  private List<Finding> listUnpopulatedViews() {
    String query = "SELECT view_name FROM twoshape.list_materialized_views() WHERE own_version %s";
    List<String> populated = sessions.apply(source).queryTexts(query.formatted("<> 'unpopulated'"));
    return sessions.apply(source.getOther()).queryTexts(query.formatted("= 'unpopulated'")).stream()
        .filter(populated::contains)
        .map(Check.MATERIALIZED_VIEW::createFinding)
        .toList();
  }

  private List<Finding> listExtensionDifferences() {
    SqlSession target = sessions.apply(source.getOther());
    return ExtensionTable.listDifferences(sessions.apply(source), target).stream()
        .map(
            table ->
                (table.writable() ? Check.EXTENSION_ROWS_PENDING : Check.EXTENSION_WRITE_PRIVILEGE)
                    .createFinding(table.name(), source, Sql.quoteName(target.getUrl().user())))
        .toList();
  }

  /**
   * Compares the servers' defaults and, unless {@code hasEqualCatalogs}, the schemas. That is too
   * slow to repeat each second.
   */
  List<Finding> listDifferences(boolean rollback, boolean hasEqualCatalogs)
      throws InterruptedException {
    List<Finding> differences = new ArrayList<>(listDefaultDifferences());
    // DDL may have added what the start would have refused.
    if (!rollback) {
      differences.addAll(queryBlockers(source, "copy-blockers"));
    }
    if (hasEqualCatalogs) {
      return differences;
    }
    for (String name : compareCatalog(CatalogComparison.readObjects(sessions.apply(source)))) {
      Check check =
          DRIVER_TRIGGER.matcher(name).lookingAt() ? Check.TRIGGER_PENDING : Check.CATALOG_DIFFERS;
      differences.add(check.createFinding(name, source).addLocation(shard, source.getOther()));
    }
    EventTriggers eventTriggers =
        new EventTriggers(sessions.apply(source), sessions.apply(source.getOther()));
    differences.addAll(addLocations(source.getOther(), eventTriggers.listDifferences()));
    differences.addAll(addLocations(source.getOther(), listExtensionDifferences()));
    return differences;
  }

  /** A standby has the driver's schema before its copy, but none of the replicated rows. */
  public static boolean isEmpty(SqlSession session) {
    // An extension's indexes and composite types are not its members.
    String query = "SELECT count(*) FROM user_relations WHERE relkind NOT IN ('i', 'I', 'c')";
    return session.queryLong(Sql.withUserRelations(query)) == 0
        && (!DriverSchema.isCreated(session)
            || session.queryBoolean(
                "SELECT NOT EXISTS (SELECT FROM twoshape.heartbeats UNION ALL SELECT FROM twoshape.control WHERE copy_id IS NOT NULL)"));
  }

  private List<Finding> listDefaultDifferences() throws InterruptedException {
    return addLocations(
        source.getOther(), new SettingsComparison(source, sessions).listDefaultDifferences());
  }

  /** A provider with storage of its own may refuse them. */
  private static List<Finding> tryWalFunctions(SqlSession session) {
    return Trial.findFailure(
            session,
            "SELECT pg_current_wal_lsn(), pg_current_wal_insert_lsn(), pg_current_wal_flush_lsn()")
        .map(
            failure ->
                Check.WAL_FUNCTIONS.createFinding(session.getUrl().user(), failure.message()))
        .stream()
        .toList();
  }

  /** Finds the rest, such as a missing extension, tablespace or privilege. */
  private List<Finding> tryRestore() throws InterruptedException {
    Map<String, CatalogComparison.Definition> objects =
        CatalogComparison.readObjects(sessions.apply(source));
    List<Finding> blockers;
    try {
      blockers = restoreSchema(objects);
    } catch (DatabaseException e) {
      requireUnchanged(objects);
      throw e;
    }
    if (!blockers.isEmpty()) {
      requireUnchanged(objects);
    }
    return blockers;
  }

  /** The dump has its own snapshot, and the driver may be dropping an earlier attempt's objects. */
  private void requireUnchanged(Map<String, CatalogComparison.Definition> objects) {
    if (!objects.equals(CatalogComparison.readObjects(sessions.apply(source)))) {
      throw DatabaseException.createConflict("the schema has changed during the check; try again");
    }
  }

  private List<Finding> restoreSchema(Map<String, CatalogComparison.Definition> objects)
      throws InterruptedException {
    SqlSession target = sessions.apply(source.getOther());
    String schema = SchemaDump.dumpSchema(sessions.apply(source));
    String creation =
        DriverSchema.isCreated(target) ? "" : DriverSchema.formatCreation("", 0, 0, false);
    try {
      return target.callAndRollBack(
          () -> {
            target.execute(creation + "SELECT twoshape.run_script(?)", schema);
            List<Finding> blockers =
                new ArrayList<>(queryScript(source.getOther(), "content-blockers"));
            compareCatalog(objects).forEach(name -> blockers.add(describeRestoreDifference(name)));
            listExtensionDifferences().stream()
                .filter(finding -> finding.check() == Check.EXTENSION_WRITE_PRIVILEGE)
                .forEach(blockers::add);
            new Publications(sessions.apply(source), target)
                .findCreationFailure()
                .ifPresent(
                    failure -> blockers.add(Check.RESTORE_FAILS.createFinding(source, failure)));
            return blockers;
          });
    } catch (DatabaseException e) {
      return List.of(Check.RESTORE_FAILS.createFinding(source, e.getMessage()));
    }
  }

  /** Returns the names of the target's objects that differ from the source's {@code expected}. */
  private List<String> compareCatalog(Map<String, CatalogComparison.Definition> expected) {
    SqlSession target = sessions.apply(source.getOther());
    boolean comparesMaintain =
        ServerVersion.readOlderVersion(sessions.apply(source), target).hasMaintainPrivilege();
    return CatalogComparison.listDifferences(expected, target).stream()
        .filter(name -> comparesMaintain || !name.startsWith("the grant of MAINTAIN on "))
        .toList();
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
