package io.twoshape.postgres.work;

import com.google.common.collect.Sets;
import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.catalog.CatalogTable;
import io.twoshape.postgres.replication.HeartbeatWriter;
import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.ParallelCalls;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Compares rows between the sites while clients write them. A row that differs is only a suspect.
 * It is a mismatch if it still differs after the standby has caught up with an unchanged primary.
 *
 * @param locker a second session at the primary
 */
record CopyVerifier(Site primarySite, SqlSession primary, SqlSession locker, SqlSession standby) {
  private static final Duration LAG_TIMEOUT = Duration.ofSeconds(10);

  /** After these rounds, a row is written faster than it replicates, so it is locked. */
  private static final int UNLOCKED_ROUND_COUNT = 3;

  /** How long the writers of a table without a key wait for the standby. */
  private static final Duration TABLE_LOCK_LAG_MAX = Duration.ofMillis(800);

  /** The lock is taken only if the lag is this far below that limit. */
  private static final Duration TABLE_LOCK_LAG_MARGIN = Duration.ofMillis(100);

  /** Each site's transaction is idle during the other's scan. */
  private static final String TAKE_SNAPSHOT =
      "BEGIN ISOLATION LEVEL REPEATABLE READ; SET LOCAL idle_in_transaction_session_timeout = '5min'; SELECT";

  /** The rows with one key. Only a table without a key has several, and uses their hash as one. */
  private record Version(String content, String xmin) {}

  /** The rows of one table that {@code clauses} select. */
  private record Selection(CatalogTable table, String clauses, Object... parameters) {}

  void awaitReplication() throws InterruptedException {
    HeartbeatWriter.awaitReplication(primarySite, primary, standby, LAG_TIMEOUT);
  }

  /** Also checks the rows' shapes if there is a {@code layout}, in the same scan. */
  Findings compareRange(KeyRange range, @Nullable ShapeLayout layout) throws InterruptedException {
    Selection rows = new Selection(range.table(), range.formatClauses(), range.listParameters());
    AtomicReference<Findings> shapes = new AtomicReference<>(Findings.NONE);
    Callable<RowDigest> readOriginal = () -> readDigest(primary, rows);
    Callable<RowDigest> readCopy = () -> readDigest(standby, rows);
    Callable<RowDigest> checkOriginal =
        layout == null
            ? readOriginal
            : () -> {
              Optional<RangeSummary> summary =
                  RangeSummary.querySummary(primary, layout, range, true);
              shapes.set(ShapeVerifier.checkRange(primary, layout, range, summary));
              return summary.map(RangeSummary::digest).orElseGet(() -> readDigest(primary, rows));
            };
    List<RowDigest> digests = ParallelCalls.runAll(List.of(checkOriginal, readCopy));
    if (!digests.getFirst().equals(digests.getLast())) {
      // Most differences are writes on their way, and a digest costs much less than the rows.
      digests = ParallelCalls.runAll(List.of(readOriginal, readCopy));
    }
    Findings found = Objects.requireNonNull(shapes.get());
    return new Findings(0, found.unparsedCount(), found.lossyCount(), found.mismatch())
        .add(describeRows(rows, digests.getFirst(), digests.getFirst().equals(digests.getLast())));
  }

  /** Compares one of the parts of a table without a key. Each part scans the whole table. */
  Findings comparePart(CatalogTable table, int partIndex, int partCount)
      throws InterruptedException {
    Selection rows =
        new Selection(
            table,
            "FROM %s WHERE abs(mod(%s, %s)) = %s"
                .formatted(
                    table.formatSource(), RowDigest.formatHash(table), partCount, partIndex));
    RowDigest expected = readDigest(primary, rows);
    // A newer equal row at the standby could take the place of a missing one.
    return describeRows(
        rows,
        expected,
        expected.equals(readDigest(standby, rows)) && expected.equals(readDigest(primary, rows)));
  }

  private static RowDigest readDigest(SqlSession session, Selection rows) {
    return session
        .queryRows(
            "SELECT " + RowDigest.formatAggregates(rows.table()) + " " + rows.clauses(),
            row -> new RowDigest(row.getLong(1), row.getString(2)),
            rows.parameters())
        .getFirst();
  }

  private Findings describeRows(Selection rows, RowDigest original, boolean isEqual)
      throws InterruptedException {
    CatalogTable table = rows.table();
    Optional<String> key = isEqual ? Optional.empty() : findMismatch(rows);
    return new Findings(
        original.rowCount(),
        0,
        0,
        key.map(
                text ->
                    (table.key().isEmpty() ? "a row" : "row " + text)
                        + " of table "
                        + table.quoteName()
                        + " differs between the sites")
            .orElse(""));
  }

  private Optional<String> findMismatch(Selection rows) throws InterruptedException {
    Map<String, Version> originals = readVersions(primary, rows);
    Map<String, Version> copies = readVersions(standby, rows);
    boolean hasKey = !rows.table().key().isEmpty();
    Map<String, Version> later = hasKey ? originals : readVersions(primary, rows);
    List<String> suspects = new ArrayList<>();
    for (String key : Sets.union(originals.keySet(), copies.keySet())) {
      if (!haveEqualContent(originals.get(key), copies.get(key))
          || !haveEqualContent(originals.get(key), later.get(key))) {
        suspects.add(key);
      }
    }
    for (int round = 0; !suspects.isEmpty(); round++) {
      boolean locking = round >= UNLOCKED_ROUND_COUNT;
      if (locking && !hasKey) {
        return compareSnapshots(selectKeys(rows.table(), suspects));
      }
      // One row at a time, so that no lock can be part of a deadlock.
      List<String> keys = List.copyOf(locking ? suspects.subList(0, 1) : suspects);
      Selection selection = selectKeys(rows.table(), keys);
      if (locking) {
        // The server releases the lock if this thread freezes or the standby lags.
        locker.execute(
            "BEGIN; SET LOCAL idle_in_transaction_session_timeout = '500ms'; SELECT "
                + selection.clauses()
                + " FOR SHARE OF t",
            selection.parameters());
      }
      Map<String, Version> before = readVersions(primary, selection);
      awaitReplication();
      Map<String, Version> newCopies = readVersions(standby, selection);
      Map<String, Version> after = readVersions(primary, selection);
      locker.close();
      for (String key : keys) {
        Version copy = newCopies.get(key);
        Version original = before.get(key);
        if (hasKey
            ? haveEqualContent(copy, original) || haveEqualContent(copy, after.get(key))
            : haveEqualContent(copy, original) && haveEqualContent(copy, after.get(key))) {
          suspects.remove(key);
        } else if ((original == null || original.equals(after.get(key)))
            && (hasKey || original != null || !after.containsKey(key))
            && ((original != null && hasKey) || Objects.equals(copy, copies.get(key)))) {
          // A row that was inserted and deleted between the reads leaves no version at the primary,
          // unless it has replaced one with its key. So the copy must be unchanged too.
          return Optional.of(key);
        }
        copies.compute(key, (_, _) -> copy);
      }
    }
    return Optional.empty();
  }

  /** No row lock stops the insert of an equal row, so this compares one state of both sites. */
  private Optional<String> compareSnapshots(Selection rows) throws InterruptedException {
    try (locker) {
      lockUntilReplicated(rows.table().quoteName());
      try (primary;
          standby) {
        primary.execute(TAKE_SNAPSHOT);
        standby.execute(TAKE_SNAPSHOT);
        locker.execute("COMMIT");
        Map<String, Version> originals = readVersions(primary, rows);
        Map<String, Version> copies = readVersions(standby, rows);
        return Sets.union(originals.keySet(), copies.keySet()).stream()
            .filter(key -> !haveEqualContent(originals.get(key), copies.get(key)))
            .findFirst();
      }
    }
  }

  private void lockUntilReplicated(String tableName) throws InterruptedException {
    try {
      HeartbeatWriter.awaitReplication(
          primarySite, primary, standby, TABLE_LOCK_LAG_MAX.minus(TABLE_LOCK_LAG_MARGIN));
      // The server releases the lock if this thread freezes, and the COMMIT then fails.
      locker.execute(
          "BEGIN; SET LOCAL idle_in_transaction_session_timeout = '1s'; SELECT twoshape.change_table(?::regclass, ?)",
          tableName,
          "LOCK ONLY " + tableName + " IN SHARE MODE");
      HeartbeatWriter.awaitReplication(primarySite, primary, standby, TABLE_LOCK_LAG_MAX);
    } catch (DatabaseException e) {
      throw new DatabaseException(
          "table %s has no key, so its comparison needs a pause of the inserts of equal rows, or a lock at site %s until the standby has caught up: %s"
              .formatted(tableName, primarySite, e.getMessage()));
    }
  }

  private static Selection selectKeys(CatalogTable table, List<String> keys) {
    return new Selection(
        table,
        "FROM "
            + table.formatSource()
            + (table.key().isEmpty()
                ? " WHERE " + RowDigest.formatHash(table) + " IN (SELECT unnest(?::bigint[]))"
                : ", unnest(?::jsonb[]) AS suspect (key) WHERE "
                    + table.formatKeyMatch("twoshape.unescape_key(suspect.key)")),
        keys);
  }

  private static Map<String, Version> readVersions(SqlSession session, Selection rows) {
    CatalogTable table = rows.table();
    return session
        .queryRows(
            "SELECT %s::text, sum(%s), sum(t.xmin::text::bigint) %s GROUP BY 1"
                .formatted(
                    table.key().isEmpty() ? RowDigest.formatHash(table) : table.formatJsonKey("t"),
                    RowDigest.formatHash(table),
                    rows.clauses()),
            row -> Map.entry(row.getString(1), new Version(row.getString(2), row.getString(3))),
            rows.parameters())
        .stream()
        .collect(
            Collectors.toMap(
                Map.Entry::getKey, Map.Entry::getValue, (first, _) -> first, HashMap::new));
  }

  private static boolean haveEqualContent(@Nullable Version left, @Nullable Version right) {
    return left == null ? right == null : right != null && left.content().equals(right.content());
  }
}
