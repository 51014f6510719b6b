package io.twoshape.postgres.ddl;

import com.google.common.collect.Maps;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.postgres.replication.DdlLock;
import io.twoshape.postgres.replication.HeartbeatWriter;
import io.twoshape.postgres.replication.SchemaDump;
import io.twoshape.postgres.replication.StandbyObserver;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Orders;
import io.twoshape.postgres.term.Reconciler;
import io.twoshape.postgres.term.ShardTerm;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Repeats at the standby what a job has done to partitions at the primary. The subscription then
 * copies the rows of a new one. The stream addresses a partition by its name, so it may need a
 * creation or a detach to go on, whereas a drop or an attach must follow its earlier writes. {@link
 * PartitionRenamer} orders a rename.
 */
public final class PartitionFollower extends Reconciler {
  /** A job may add indexes and grants in later transactions, or change the standby itself. */
  private static final Duration SETTLE_TIME = Duration.ofSeconds(3);

  private static final Duration STATEMENT_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final Duration LAG_TIMEOUT = Duration.ofSeconds(10);
  private static final String RUN_SCRIPT = "SELECT twoshape.run_script(?)";
  private static final String SHARE_ID =
      "SELECT twoshape.write_followed_tables(pg_catalog.jsonb_build_object(?::text, ?::text)); ";

  /** A row of list_partition_states(). */
  private record Table(
      String name,
      String rootName,
      String placement,
      List<String> checkNames,
      boolean isFollowed,
      boolean isPublished,
      @Nullable String sharedId) {}

  /** One name's tables, which differ. */
  private record Difference(String name, @Nullable Table original, @Nullable Table copy) {
    /** The primary publishes a table first, so an unpublished one has replaced the original. */
    boolean isCopyObsolete() {
      return copy != null
          && (original == null
              || (copy.isPublished() && !original.isPublished())
              || (copy.sharedId() != null
                  && original.sharedId() != null
                  && !copy.sharedId().equals(original.sharedId())));
    }
  }

  /** The two names of one table. */
  private record Rename(Difference source, Difference target) {
    boolean changesPlacement() {
      return !Objects.requireNonNull(source.copy())
          .placement()
          .equals(Objects.requireNonNull(target.original()).placement());
    }
  }

  private Map<String, Long> firstSeenNanos = Map.of();

  public PartitionFollower(ShardTerm term) {
    super(term, STATEMENT_TIMEOUT);
  }

  @Override
  protected Duration runStep(Orders orders) throws InterruptedException {
    Epoch epoch = orders.epoch();
    if (!epoch.replicating() || epoch.sealed() || !hasStream(epoch.primarySite().getOther())) {
      return IDLE_DELAY;
    }
    if (listDifferences(epoch).isEmpty()
        && !PartitionRenamer.hasUnconfirmedRename(getSession(epoch.primarySite().getOther()))) {
      firstSeenNanos = Map.of();
      return IDLE_DELAY;
    }
    if (!DdlLock.tryExcludingFiles(getSession(epoch.primarySite()), () -> followTables(epoch))) {
      followRenamesBesideFile(epoch);
    }
    return INTERVAL;
  }

  /** The copy of one table may be waiting for its detach, so this asks for less than streaming. */
  private boolean hasStream(Site standbySite) {
    return getSession(standbySite)
        .queryBoolean(
            "SELECT EXISTS (SELECT FROM pg_subscription_rel WHERE srrelid = to_regclass('twoshape.heartbeats') AND srsubstate = 'r')");
  }

  private void followTables(Epoch epoch) throws InterruptedException {
    Site primarySite = epoch.primarySite();
    SqlSession primary = getSession(primarySite);
    SqlSession standby = getSession(primarySite.getOther());
    StandbyObserver observer = createObserver(epoch);
    if (!observer.hasCopy()) {
      return;
    }
    if (observer.findPendingTransaction().isPresent()) {
      followRenamesBesideFile(epoch);
      return;
    }
    PartitionRenamer renamer = createRenamer(epoch);
    renamer.confirmEarlierRenames();
    List<Difference> allDifferences = listDifferences(epoch);
    List<Difference> differences = new ArrayList<>(selectSettled(allDifferences));
    List<Rename> renames = new ArrayList<>();
    for (Rename each : listRenames(allDifferences)) {
      differences.remove(each.source());
      if (differences.remove(each.target())) {
        renames.add(each);
      }
    }
    if (differences.isEmpty() && renames.isEmpty()) {
      return;
    }
    List<String> failures = new ArrayList<>();
    for (Difference each : differences) {
      if (each.copy() != null) {
        String function = each.isCopyObsolete() ? "retire_partition" : "detach_partition";
        changeStandby(
            epoch, each, failures, "SELECT twoshape." + function + "(?::regclass)", each.name());
      }
    }
    for (Difference each : differences) {
      if (each.copy() == null) {
        createTable(epoch, each, failures);
      }
    }
    if (!renames.isEmpty()) {
      detachRenamedTables(epoch, renames, failures);
      long heartbeat = renamer.writeHeartbeat();
      renamer.awaitWritesToOldNames(heartbeat);
      renameTables(epoch, renames, /* matchesIndexes= */ true, failures);
      renamer.confirmRenames(heartbeat);
      // An undone rename stops the stream, so the other differences wait for a later step.
      if (failures.isEmpty()) {
        return;
      }
    }
    Map<Difference, String> scripts =
        Maps.toMap(differences, each -> formatFinalScript(primary, each));
    // This also shows that the primary is no restored server, which would lack the dropped rows.
    try {
      HeartbeatWriter.awaitReplication(primarySite, primary, standby, LAG_TIMEOUT);
    } catch (DatabaseException e) {
      createPlaceholders(epoch);
      throw failures.isEmpty() ? e : new DatabaseException(failures.getFirst());
    }
    if (standby.queryBoolean("SELECT copy_failure IS NOT NULL FROM twoshape.control")) {
      return;
    }
    scripts.forEach((each, script) -> runScript(epoch, each, failures, script));
    if (!failures.isEmpty()) {
      throw new DatabaseException(failures.getFirst());
    }
  }

  /**
   * A file's statements make differences that only the stream may remove. But if the stream has
   * stopped at a job's new name, they cannot arrive before that rename.
   */
  private void followRenamesBesideFile(Epoch epoch) throws InterruptedException {
    StandbyObserver observer = createObserver(epoch);
    if (!observer.hasCopy()) {
      return;
    }
    PartitionRenamer renamer = createRenamer(epoch);
    renamer.confirmEarlierRenames();
    List<Rename> renames = listRenames(selectSettled(listDifferences(epoch)));
    if (renames.isEmpty()) {
      return;
    }
    long heartbeat = renamer.writeHeartbeat();
    if (!renamer.hasStoppedBefore(heartbeat)
        || StandbyObserver.findFailedStep(observer.standby()).isPresent()
        || !listRenames(listDifferences(epoch)).containsAll(renames)) {
      return;
    }

    List<String> failures = new ArrayList<>();
    detachRenamedTables(epoch, renames, failures);
    // The stream may still bring the file's indexes.
    renameTables(epoch, renames, /* matchesIndexes= */ false, failures);
    renamer.confirmRenames(heartbeat);
    if (!failures.isEmpty()) {
      throw new DatabaseException(failures.getFirst());
    }
  }

  private StandbyObserver createObserver(Epoch epoch) {
    Site standbySite = epoch.primarySite().getOther();
    return new StandbyObserver(
        term.shard(), standbySite, getSession(epoch.primarySite()), getSession(standbySite));
  }

  private PartitionRenamer createRenamer(Epoch epoch) {
    Site site = epoch.primarySite();
    return new PartitionRenamer(
        site, getSession(site), getSession(site.getOther()), term.formatCommand(epoch));
  }

  /**
   * Leaves out a table that is being copied, and one with a name under which the stream may have
   * carried another table's writes. The standby replaces those.
   */
  private static List<Rename> listRenames(List<Difference> differences) {
    Map<String, Difference> sourcesById = new HashMap<>();
    for (Difference each : differences) {
      Table copy = each.copy();
      if (copy != null
          && copy.isPublished()
          && copy.sharedId() != null
          && (each.original() == null || !each.original().isPublished())) {
        sourcesById.put(copy.sharedId(), each);
      }
    }
    List<Rename> renames = new ArrayList<>();
    for (Difference each : differences) {
      Table original = each.original();
      if (each.copy() == null && original != null && original.isPublished()) {
        Difference source = sourcesById.get(original.sharedId());
        if (source != null) {
          renames.add(new Rename(source, each));
        }
      }
    }
    return renames;
  }

  private void detachRenamedTables(Epoch epoch, List<Rename> renames, List<String> failures) {
    for (Rename each : renames) {
      if (each.changesPlacement()) {
        Difference source = each.source();
        changeStandby(
            epoch,
            source,
            failures,
            "SELECT twoshape.detach_partition(?::regclass)",
            source.name());
      }
    }
  }

  private void renameTables(
      Epoch epoch, List<Rename> renames, boolean matchesIndexes, List<String> failures) {
    for (Rename each : renames) {
      String script =
          createRenamer(epoch)
              .formatRename(each.source().name(), each.target().name(), matchesIndexes);
      runScript(epoch, each.target(), failures, script);
    }
  }

  /**
   * A job may have renamed and written a partition, and then dropped or renamed it before a step,
   * so that only the stream has that name. A later step drops the placeholder as an obsolete copy.
   */
  private void createPlaceholders(Epoch epoch) {
    Site primarySite = epoch.primarySite();
    List<String> replacedIds =
        getSession(primarySite.getOther())
            .queryTexts(
                "SELECT former_shared_id FROM twoshape.followed_tables JOIN pg_class ON oid = table_id WHERE former_shared_id IS NOT NULL");
    for (RelationMessage table :
        getSession(primarySite)
            .queryRows(
                "SELECT twoshape.list_skippable_relations(?, ?::text[]::uuid[])",
                row -> RelationMessage.parseMessage(row.getBytes(1)),
                term.shard().formatSlotName(primarySite),
                replacedIds)) {
      getSession(primarySite.getOther())
          .execute(
              "SELECT twoshape.disable_event_triggers(), twoshape.create_placeholder(?, ?, ?); "
                  + term.formatCommand(epoch),
              table.schemaName(),
              table.tableName(),
              table.columnNames());
    }
  }

  private static String formatFinalScript(SqlSession primary, Difference difference) {
    return difference.isCopyObsolete()
        ? "SELECT twoshape.retain_rows(to_regclass(%s), %s); DROP TABLE IF EXISTS %s"
            .formatted(
                Sql.quoteText(difference.name()),
                Sql.quoteText(
                    primary.queryTexts("SELECT twoshape.read_followed_tables()").getFirst()),
                difference.name())
        : primary
            .queryTexts(
                "SELECT coalesce(twoshape.format_partition_script(to_regclass(?)), '')",
                difference.name())
            .getFirst();
  }

  private void createTable(Epoch epoch, Difference difference, List<String> failures)
      throws InterruptedException {
    try {
      String script =
          SchemaDump.dumpDetachedTable(getSession(epoch.primarySite()), difference.name());
      // The dump changes session settings.
      runWithoutTimeout(
          epoch.primarySite().getOther(),
          session ->
              session.execute(
                  RUN_SCRIPT + "; " + SHARE_ID + term.formatCommand(epoch),
                  "SELECT twoshape.disable_event_triggers(); " + script,
                  difference.name(),
                  Objects.requireNonNull(difference.original()).sharedId()));
    } catch (DatabaseException e) {
      failures.add(describeFailure(difference, e));
    }
  }

  /** The script may read the whole table. */
  private void runScript(Epoch epoch, Difference difference, List<String> failures, String script) {
    try {
      runWithoutTimeout(
          epoch.primarySite().getOther(),
          session ->
              session.execute(
                  "SET lock_timeout = %d; ".formatted(STATEMENT_TIMEOUT.toMillis())
                      + formatChange(epoch, RUN_SCRIPT),
                  script));
    } catch (DatabaseException e) {
      failures.add(describeFailure(difference, e));
    }
  }

  private void changeStandby(
      Epoch epoch, Difference difference, List<String> failures, String sql, String parameter) {
    try {
      getSession(epoch.primarySite().getOther()).execute(formatChange(epoch, sql), parameter);
    } catch (DatabaseException e) {
      failures.add(describeFailure(difference, e));
    }
  }

  /** The fence comes last, so that no command waits for a table's scan. */
  private String formatChange(Epoch epoch, String sql) {
    return "SELECT twoshape.disable_event_triggers(); " + sql + "; " + term.formatCommand(epoch);
  }

  private static String describeFailure(Difference difference, DatabaseException error) {
    return "the standby cannot follow partition " + difference.name() + ": " + error.getMessage();
  }

  private List<Difference> selectSettled(List<Difference> differences) {
    long nowNanos = System.nanoTime();
    Map<String, Long> previous = firstSeenNanos;
    firstSeenNanos =
        Maps.toMap(
            differences.stream().map(Difference::name).toList(),
            name -> previous.getOrDefault(name, nowNanos));
    return differences.stream()
        .filter(
            each ->
                nowNanos - previous.getOrDefault(each.name(), nowNanos) >= SETTLE_TIME.toNanos())
        .toList();
  }

  private List<Difference> listDifferences(Epoch epoch) {
    // The standby is read first, because it publishes a table after the primary has.
    Map<String, Table> copies = readTables(epoch.primarySite().getOther(), false);
    Map<String, Table> originals = readTables(epoch.primarySite(), true);
    shareIds(epoch, originals, copies);
    List<Difference> differences = new ArrayList<>();
    copies.forEach(
        (name, copy) -> {
          if (copy.isFollowed() && !originals.containsKey(name)) {
            differences.add(new Difference(name, null, copy));
          }
        });
    originals.forEach(
        (name, original) -> {
          Difference difference = new Difference(name, original, copies.get(name));
          Table root = originals.get(original.rootName());
          // DDL on a partitioned table itself is the operator's.
          boolean hasRoot =
              copies.containsKey(original.rootName()) || (root != null && root.isFollowed());
          if (hasRoot && isOutdated(difference, original)) {
            differences.add(difference);
          }
        });
    return differences;
  }

  /** Pairs the tables that a file or the operator has created at both sites. */
  private void shareIds(Epoch epoch, Map<String, Table> originals, Map<String, Table> copies) {
    copies.forEach(
        (name, copy) -> {
          Table original = originals.get(name);
          if (copy.sharedId() == null && original != null && original.sharedId() != null) {
            getSession(epoch.primarySite().getOther())
                .execute(SHARE_ID + term.formatCommand(epoch), name, original.sharedId());
          }
        });
  }

  private static boolean isOutdated(Difference difference, Table original) {
    Table copy = difference.copy();
    if (copy == null) {
      return original.isFollowed();
    }
    return (original.isFollowed() || copy.isFollowed())
        && (difference.isCopyObsolete()
            || !original.placement().equals(copy.placement())
            || !copy.checkNames().containsAll(original.checkNames()));
  }

  private Map<String, Table> readTables(Site site, boolean isPrimary) {
    Map<String, Table> tables = new LinkedHashMap<>();
    getSession(site)
        .queryRows(
            "SELECT twoshape.record_partitions(?); SELECT * FROM twoshape.list_partition_states()",
            row ->
                new Table(
                    row.getString(1),
                    row.getString(2),
                    row.getString(3),
                    SqlSession.readTexts(row, 4),
                    row.getBoolean(5),
                    row.getBoolean(6),
                    row.getString(7)),
            isPrimary)
        .forEach(table -> tables.put(table.name(), table));
    return tables;
  }
}
