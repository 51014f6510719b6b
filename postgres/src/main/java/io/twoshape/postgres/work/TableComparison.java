package io.twoshape.postgres.work;

import com.google.common.hash.Hashing;
import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.catalog.CatalogTable;
import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.SqlSession;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares one table between the sites. If it is equal, each site records the fingerprint that the
 * table had before, so that a change during the comparison leaves it unverified.
 */
final class TableComparison {
  /** Bounds the memory for a table without a key, whose rows cannot be read in ranges. */
  private static final int PART_ROW_COUNT = 200_000;

  private static final Duration WRITER_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration WRITER_POLL_INTERVAL = Duration.ofMillis(20);

  private final Site primarySite;
  private final VerificationRun.Sessions sessions;
  private final String name;
  private final Map<Site, String> fingerprints = new EnumMap<>(Site.class);
  private final @Nullable ShapeLayout layout;
  private @Nullable CatalogTable table;
  private boolean startedAgain;

  /** With the table's {@code layout}, it checks the rows' shapes too. */
  TableComparison(
      Site primarySite,
      VerificationRun.Sessions sessions,
      String name,
      @Nullable ShapeLayout layout) {
    this.layout = layout;
    this.primarySite = primarySite;
    this.sessions = sessions;
    this.name = name;
  }

  /** Returns the tables that are in both streams. The catalog gate names any other. */
  static List<String> listTables(SqlSession session) {
    return session.queryTexts("SELECT table_name FROM twoshape.list_fingerprints() ORDER BY 1");
  }

  /**
   * Compares the rows after {@code cursor}, which is empty or a round's end, possibly of an earlier
   * term. It starts again if that round had other fingerprints.
   */
  RangeWorkers.Round<Findings> runRound(RangeWorkers<Findings> workers, List<String> cursor)
      throws InterruptedException {
    try {
      if (table == null) {
        table = startComparison();
      }
      if (table == null) {
        return new RangeWorkers.Round<>(List.of(), List.of());
      }
      String prefix = Hashing.sha256().hashUnencodedChars(fingerprints.toString()).toString();
      boolean continues = !cursor.isEmpty() && cursor.getFirst().equals(prefix);
      startedAgain = !continues;
      RangeWorkers.Round<Findings> round =
          compareRows(table, workers, continues ? cursor.subList(1, cursor.size()) : List.of());
      boolean isEqual =
          round.results().stream().allMatch(findings -> findings.mismatch().isEmpty());
      if (!isEqual) {
        recordMismatch();
      }
      if (!round.end().isEmpty()) {
        return new RangeWorkers.Round<>(
            round.results(), Stream.concat(Stream.of(prefix), round.end().stream()).toList());
      }
      if (isEqual) {
        fingerprints.forEach(this::recordFingerprint);
      }
      return round;
    } catch (DatabaseException e) {
      // After DDL, the table or a column is undefined.
      if (e.getSqlState().startsWith("42")) {
        table = null;
      }
      throw e;
    }
  }

  /** Returns whether the last round began at the table's first row. */
  boolean hasStartedAgain() {
    return startedAgain;
  }

  /** Returns null if the table has left the stream at the primary. */
  private @Nullable CatalogTable startComparison() throws InterruptedException {
    for (Site site : List.of(primarySite, primarySite.getOther())) {
      List<String> values =
          sessions
              .getSession(site, 0)
              .queryTexts(
                  """
                  SELECT twoshape.check_dropped_objects();
                  SELECT current_fingerprint FROM twoshape.list_fingerprints(coalesce(to_regclass(?)::oid, 0))
                  """,
                  name);
      if (values.isEmpty() && site == primarySite) {
        return null;
      }
      if (values.isEmpty()) {
        throw new DatabaseException(
            "table " + name + " is not replicated here; repeat its DDL, or create it here, empty");
      }
      fingerprints.put(site, values.getFirst());
      sessions
          .getSession(site, 0)
          .execute(
              """
              INSERT INTO twoshape.verified_tables (table_id, pending_fingerprint) VALUES (?::regclass, ?)
              ON CONFLICT (table_id) DO UPDATE SET pending_fingerprint = excluded.pending_fingerprint
              """,
              name,
              values.getFirst());
    }
    awaitSpanningWriters();
    // A change from before the DDL could still overwrite what that has written at the standby.
    createVerifier(0).awaitReplication();
    return CatalogTable.readTable(sessions.getSession(primarySite, 0), name);
  }

  /** A row that was written before a rename of its schema or label arrives with the old name. */
  private void awaitSpanningWriters() throws InterruptedException {
    SqlSession primary = sessions.getSession(primarySite, 0);
    String query = "SELECT twoshape.list_spanning_writers(to_regclass(?))";
    List<String> writers = new ArrayList<>(primary.queryTexts(query, name));
    long deadlineNanos = System.nanoTime() + WRITER_TIMEOUT.toNanos();
    while (!writers.isEmpty()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new DatabaseException(
            "table %s cannot be compared until %s at site %s has ended, because it may have written a row before DDL on a schema or type"
                .formatted(name, writers.getFirst(), primarySite));
      }
      Thread.sleep(WRITER_POLL_INTERVAL);
      writers.retainAll(primary.queryTexts(query, name));
    }
  }

  private RangeWorkers.Round<Findings> compareRows(
      CatalogTable current, RangeWorkers<Findings> workers, List<String> start)
      throws InterruptedException {
    if (!current.key().isEmpty()) {
      return workers.runRound(
          index -> sessions.getSession(primarySite, index),
          sessions.getSession(primarySite.getOther(), 0),
          current,
          start,
          (index, range) -> createVerifier(index).compareRange(range, layout));
    }
    int partIndex = start.isEmpty() ? 0 : Integer.parseInt(start.getFirst());
    int partCount = start.isEmpty() ? countParts(current) : Integer.parseInt(start.getLast());
    return new RangeWorkers.Round<>(
        List.of(createVerifier(0).comparePart(current, partIndex, partCount)),
        partIndex + 1 == partCount
            ? List.of()
            : List.of(Integer.toString(partIndex + 1), Integer.toString(partCount)));
  }

  private int countParts(CatalogTable current) {
    SqlSession primary = sessions.getSession(primarySite, 0);
    long rowCount = primary.queryLong("SELECT count(*) FROM " + current.formatSource());
    return Math.toIntExact(rowCount / PART_ROW_COUNT + 1);
  }

  /** A promotion must know of it after the loss of the primary site and its control nodes. */
  private void recordMismatch() {
    sessions
        .getSession(primarySite.getOther(), 0)
        .execute(
            "UPDATE twoshape.verified_tables SET has_mismatch = true WHERE table_id = to_regclass(?)",
            name);
  }

  private void recordFingerprint(Site site, String fingerprint) {
    sessions
        .getSession(site, 0)
        .execute(
            "INSERT INTO twoshape.verified_tables VALUES (?::regclass, ?) ON CONFLICT (table_id) DO UPDATE SET fingerprint = excluded.fingerprint, pending_fingerprint = NULL, has_mismatch = false",
            name,
            fingerprint);
  }

  private CopyVerifier createVerifier(int workerIndex) {
    return new CopyVerifier(
        primarySite,
        sessions.getSession(primarySite, workerIndex),
        sessions.getSession(primarySite, -1 - workerIndex),
        sessions.getSession(primarySite.getOther(), workerIndex));
  }
}
