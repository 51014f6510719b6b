package io.twoshape.postgres.replication;

import com.google.common.collect.Sets;
import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Shard;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** Tells how far a shard's standby is from the primary's tables. It changes no database. */
public record StandbyObserver(
    Shard shard, Site standbySite, SqlSession primary, SqlSession standby) {
  private static final String TABLES =
      "SELECT name FROM twoshape.user_relations WHERE relkind = 'r'";
  private static final String PROGRESS =
      "SELECT statement_count || ' ' || name FROM twoshape.ddl_files";
  private static final String READY_TABLES =
      "SELECT srrelid::regclass FROM pg_subscription_rel WHERE srsubstate = 'r'";
  private static final String PUBLISHED_TABLES =
      "SELECT format('%I.%I', schemaname, tablename) FROM pg_publication_tables WHERE pubname = 'twoshape'";

  /** Returns why the stream has stopped, if a step of a file keeps failing in {@code standby}. */
  public static Optional<String> findFailedStep(SqlSession standby) {
    return standby
        .queryRows(
            "SELECT * FROM twoshape.find_failed_step()",
            row ->
                "the stream has stopped, because %s of 'twoshape ddl' fails at the standby with SQLSTATE %s; that server's log has the error; correct its cause there%s"
                    .formatted(
                        row.getInt(1) == 0 ? "a step" : "the statement in line " + row.getInt(1),
                        row.getString(2),
                        row.getInt(1) == 0
                            ? ""
                            : ", or make the change there by hand and run SELECT twoshape.skip_failed_statement()"))
        .stream()
        .findFirst();
  }

  /** Returns false without a move, before its copy, and after that copy was abandoned. */
  public boolean hasCopy() {
    List<String> copyIds =
        primary.queryTexts("SELECT copy_id FROM twoshape.control WHERE copy_id IS NOT NULL");
    return !copyIds.isEmpty()
        && DriverSchema.readControlRow(standby, shard.formatIdentity(standbySite))
            .filter(row -> copyIds.contains(row.copyId()))
            .isPresent();
  }

  /** Returns why the standby lacks a transaction of some file. */
  public Optional<String> findPendingTransaction() {
    if (!hasCopy()
        || !readSet(standby, READY_TABLES).contains("twoshape.ddl_files")
        || readSet(standby, PROGRESS).containsAll(readSet(primary, PROGRESS))) {
      return Optional.empty();
    }
    return findFailedStep(standby).or(() -> Optional.of("the standby is still applying DDL"));
  }

  /** Returns why a statement could find other tables at the standby than at the primary. */
  public Optional<String> findUnsettledTable() {
    if (!hasCopy()) {
      return Optional.empty();
    }
    Set<String> readyTables = readSet(standby, READY_TABLES);
    if (standby.queryBoolean("SELECT EXISTS (TABLE twoshape.site_copy)")
        || !readyTables.containsAll(DriverSchema.PUBLISHED_TABLES)) {
      return Optional.of("the standby's copy has not finished");
    }
    return findPendingTransaction()
        .or(
            () ->
                describeFirst(
                    Sets.symmetricDifference(readSet(primary, TABLES), readSet(standby, TABLES)),
                    "table %s exists at only one site; unless it is a partition, create or drop it by hand"))
        .or(
            () ->
                describeFirst(
                    Sets.symmetricDifference(readSet(primary, PUBLISHED_TABLES), readyTables),
                    "table %s is being copied"));
  }

  /** Returns why the standby lacks a file's statements, or the rows of a new table. */
  public Optional<String> findUnfinishedWork() {
    return findPendingTransaction()
        .or(
            () ->
                describeFirst(
                    hasCopy()
                        ? Sets.difference(readSet(standby, TABLES), readSet(standby, READY_TABLES))
                        : Set.of(),
                    "table %s is not copied yet; 'migrate status' names any obstacle"));
  }

  /**
   * Returns what a standby with a copy must finish before a script drops a column. A table's copy
   * replays the whole stream from its own snapshot on, and fails for good on a missing column.
   */
  public Optional<String> findWorkBeforeDrop() {
    String scriptEpoch = "SELECT script_epoch FROM twoshape.control";
    if (standby.queryBoolean("SELECT EXISTS (TABLE twoshape.site_copy)")) {
      return Optional.of("the standby's copy has not finished");
    }
    return describeFirst(
            readSet(
                standby,
                "SELECT srrelid::regclass FROM pg_subscription_rel JOIN pg_subscription ON oid = srsubid WHERE subname = 'twoshape' AND srsubstate <> 'r'"),
            "table %s is being copied")
        .or(
            () ->
                standby.queryLong(scriptEpoch) < primary.queryLong(scriptEpoch)
                    ? Optional.of("the standby has not applied the previous step yet")
                    : Optional.empty());
  }

  private static Optional<String> describeFirst(Set<String> tables, String format) {
    return tables.stream().findFirst().map(format::formatted);
  }

  private static Set<String> readSet(SqlSession session, String query) {
    return new TreeSet<>(session.queryTexts(query));
  }
}
