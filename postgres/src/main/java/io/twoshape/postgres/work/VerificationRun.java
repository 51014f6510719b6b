package io.twoshape.postgres.work;

import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.work.Checkpoint.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One verification, which proceeds in short rounds so that it can be paced and superseded. A run
 * with the same {@link Checkpoint} continues after its last round.
 */
final class VerificationRun {
  /** Returns a worker's session. */
  interface Sessions {
    SqlSession getSession(Site site, int workerIndex);
  }

  /** Each other pass compares the table of its name between the sites. */
  private static final String SHAPES_PASS = "";

  private final Site site;
  private final Sessions sessions;
  private final @Nullable ShapeLayout layout;
  private final Checkpoint checkpoint;
  private final List<Site> comparedSites;
  private Position position;
  private @Nullable TableComparison comparison;
  private String mismatch = "";

  /** Checks the shapes of {@code layout}, if any, and the copies of {@code comparedTables}. */
  VerificationRun(
      Site site,
      Sessions sessions,
      Checkpoint checkpoint,
      @Nullable ShapeLayout layout,
      List<String> comparedTables) {
    this.site = site;
    this.sessions = sessions;
    this.checkpoint = checkpoint;
    this.layout = layout;
    comparedSites = comparedTables.isEmpty() ? List.of() : List.of(Site.values());
    SqlSession session = sessions.getSession(site, 0);
    Position stored = checkpoint.findPosition(session, readDropCounts()).orElse(null);
    if (stored == null) {
      List<String> passes = new ArrayList<>(layout == null ? List.of() : List.of(SHAPES_PASS));
      passes.addAll(comparedTables);
      checkpoint.startScan(session, passes);
      stored = new Position(passes, List.of(), Findings.NONE);
    }
    position = stored;
  }

  Checkpoint getCheckpoint() {
    return checkpoint;
  }

  boolean isDone() {
    return position.passes().isEmpty() || !mismatch.isEmpty();
  }

  Findings getFindings() {
    return position.findings().add(new Findings(0, 0, 0, mismatch));
  }

  /** After a mismatch, the next round checks the same rows again. */
  void clearMismatch() {
    mismatch = "";
  }

  /** A round that throws can be repeated. */
  void runRound(RangeWorkers workers) throws InterruptedException {
    List<String> passes = position.passes();
    RangeWorkers.Round<Findings> round =
        passes.getFirst().equals(SHAPES_PASS) ? checkShapes(workers) : compareTable(workers);
    Findings findings = round.results().stream().reduce(position.findings(), Findings::add);
    mismatch = findings.mismatch();
    if (!mismatch.isEmpty()) {
      position = new Position(passes, position.cursor(), findings.withoutMismatch());
      return;
    }
    if (round.end().isEmpty()) {
      passes = passes.subList(1, passes.size());
      comparison = null;
    }
    position = new Position(List.copyOf(passes), round.end(), findings);
    checkpoint.storePosition(sessions.getSession(site, 0), position, readDropCounts());
  }

  /**
   * A trigger or an index can make the sites differ. If one was created and dropped while there was
   * no leader, only these counts show it.
   */
  private String readDropCounts() {
    return comparedSites.stream()
        .flatMap(
            each ->
                sessions
                    .getSession(each, 0)
                    .queryTexts(
                        "SELECT pg_stat_get_tuples_deleted(unnest('{pg_trigger, pg_index}'::regclass[]))")
                    .stream())
        .collect(Collectors.joining(" "));
  }

  private RangeWorkers.Round<Findings> checkShapes(RangeWorkers workers)
      throws InterruptedException {
    ShapeLayout shapes = Objects.requireNonNull(layout);
    // The comparisons count the rows, if there are any.
    boolean countsRows = position.passes().size() == 1;
    return workers.runRound(
        sessions.getSession(site, 0),
        shapes.stored(),
        position.cursor(),
        (index, range) -> {
          Findings found =
              ShapeVerifier.checkRange(sessions.getSession(site, index), shapes, range);
          return countsRows
              ? found
              : new Findings(0, found.unparsedCount(), found.lossyCount(), found.mismatch());
        });
  }

  private RangeWorkers.Round<Findings> compareTable(RangeWorkers workers)
      throws InterruptedException {
    if (comparison == null) {
      comparison = new TableComparison(site, sessions, position.passes().getFirst());
    }
    return comparison.runRound(workers, position.cursor());
  }
}
