package io.twoshape.postgres.work;

import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.catalog.CatalogTable;
import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.sql.SqlSession;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One verification, which proceeds in short rounds so that it can be paced and superseded. */
final class VerificationRun {
  /** Bounds the memory for a table without a key, whose rows cannot be read in ranges. */
  private static final int PART_ROW_COUNT = 200_000;

  /** Returns a worker's session. */
  interface Sessions {
    SqlSession getSession(Site site, int workerIndex);
  }

  /** Checks the next rows after {@code start}. */
  private interface Pass {
    RangeWorkers.Round<Findings> runRound(RangeWorkers workers, List<String> start)
        throws InterruptedException;
  }

  private final Site site;
  private final Sessions sessions;
  private final Queue<Pass> passes = new ArrayDeque<>();
  private List<String> lastKey = List.of();
  private Findings findings = Findings.NONE;

  /**
   * Checks the shapes of {@code layout}, if any, and with {@code comparesCopy} every table's copy.
   */
  VerificationRun(
      Site site, Sessions sessions, @Nullable ShapeLayout layout, boolean comparesCopy) {
    this.site = site;
    this.sessions = sessions;
    SqlSession session = sessions.getSession(site, 0);
    if (layout != null) {
      passes.add(
          (workers, start) ->
              workers.runRound(
                  session,
                  layout.stored(),
                  start,
                  (index, range) -> {
                    Findings shapes =
                        ShapeVerifier.checkRange(sessions.getSession(site, index), layout, range);
                    // The comparison counts these rows.
                    return comparesCopy
                        ? new Findings(
                            0, shapes.unparsedCount(), shapes.lossyCount(), shapes.mismatch())
                        : shapes;
                  }));
    }
    if (comparesCopy) {
      CatalogTable.listTables(session).forEach(table -> addComparison(session, table));
    }
  }

  boolean isDone() {
    return passes.isEmpty() || !findings.mismatch().isEmpty();
  }

  Findings getFindings() {
    return findings;
  }

  /** A round that throws can be repeated. */
  void runRound(RangeWorkers workers) throws InterruptedException {
    RangeWorkers.Round<Findings> round = passes.element().runRound(workers, lastKey);
    findings = round.results().stream().reduce(findings, Findings::add);
    lastKey = round.end();
    if (lastKey.isEmpty()) {
      passes.remove();
    }
  }

  private void addComparison(SqlSession session, CatalogTable table) {
    if (!table.key().isEmpty()) {
      passes.add(
          (workers, start) ->
              workers.runRound(
                  session,
                  table,
                  start,
                  (index, range) -> createVerifier(index).compareRange(range)));
      return;
    }
    int partCount =
        Math.toIntExact(
            session.queryLong("SELECT count(*) FROM " + table.formatSource()) / PART_ROW_COUNT + 1);
    IntStream.range(0, partCount)
        .forEach(
            index ->
                passes.add(
                    (_, _) ->
                        new RangeWorkers.Round<>(
                            List.of(createVerifier(0).comparePart(table, index, partCount)),
                            List.of())));
  }

  private CopyVerifier createVerifier(int workerIndex) {
    return new CopyVerifier(
        site,
        sessions.getSession(site, workerIndex),
        sessions.getSession(site, -1 - workerIndex),
        sessions.getSession(site.getOther(), workerIndex));
  }
}
