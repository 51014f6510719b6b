package io.twoshape.postgres.work;

import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Orders;
import io.twoshape.postgres.work.Checkpoint.Position;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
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

  /**
   * A pass checks the shapes of {@code layout}, compares {@code comparedTable} between the sites,
   * or does both in one scan.
   */
  private record Pass(@Nullable ShapeLayout layout, @Nullable String comparedTable) {
    /** Returns the name by which a {@link Position} lists it. */
    String formatName() {
      return (layout == null ? "" : " " + layout.table().id() + " ")
          + Objects.requireNonNullElse(comparedTable, "");
    }
  }

  /** A range is long enough to make the round trip to the standby a small part of it. */
  private static final RangeWorkers.RangeSize RANGE_SIZE =
      new RangeWorkers.RangeSize(Duration.ofMillis(100), 4000, 16_000, true);

  private final Site site;
  private final Sessions sessions;
  private final List<ShapeLayout> layouts;
  private final List<String> allPasses;
  private final Checkpoint checkpoint;
  private final RangeWorkers<Findings> workers;
  private Position position;
  private @Nullable TableComparison comparison;
  private String mismatch = "";

  /** Checks the shapes of {@code layouts}, and then the copies of {@code comparedTables}. */
  VerificationRun(
      Site site,
      Supplier<Orders> orders,
      Sessions sessions,
      Checkpoint checkpoint,
      List<ShapeLayout> layouts,
      List<String> comparedTables) {
    this.site = site;
    workers = new RangeWorkers<>(orders, RANGE_SIZE);
    this.sessions = sessions;
    this.checkpoint = checkpoint;
    this.layouts = layouts;
    SqlSession session = sessions.getSession(site, 0);
    allPasses = new ArrayList<>(comparedTables);
    for (ShapeLayout layout : layouts.reversed()) {
      String name = session.queryTexts("SELECT " + layout.stored().formatId()).getFirst();
      allPasses.addFirst(new Pass(layout, allPasses.remove(name) ? name : null).formatName());
    }
    Position stored = checkpoint.findPosition(session).orElse(null);
    if (stored == null) {
      checkpoint.startScan(session, allPasses);
    }
    position = stored == null ? createFirstPosition() : stored;
  }

  private Position createFirstPosition() {
    return new Position(List.copyOf(allPasses), List.of(), Findings.NONE);
  }

  private Pass parsePass(String name) {
    for (ShapeLayout layout : layouts) {
      String prefix = new Pass(layout, null).formatName();
      if (name.startsWith(prefix)) {
        return new Pass(layout, name.equals(prefix) ? null : name.substring(prefix.length()));
      }
    }
    return new Pass(null, name);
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
  void runRound() throws InterruptedException {
    List<String> passes = position.passes();
    Pass pass = parsePass(passes.getFirst());
    RangeWorkers.Round<Findings> round =
        pass.comparedTable() == null
            ? checkShapes(Objects.requireNonNull(pass.layout()))
            : compareTable(pass.comparedTable(), pass.layout());
    if (pass.layout() != null && comparison != null) {
      // The table has left the stream, and its shapes still need a check.
      boolean hasLeftStream = round.results().isEmpty();
      if (hasLeftStream) {
        Collections.replaceAll(
            allPasses, pass.formatName(), new Pass(pass.layout(), null).formatName());
      }
      // The findings include rows that this pass would count again, and those of the earlier
      // passes.
      if (hasLeftStream || (comparison.hasStartedAgain() && !position.cursor().isEmpty())) {
        comparison = null;
        position = createFirstPosition();
        return;
      }
    }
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
    checkpoint.storePosition(sessions.getSession(site, 0), position);
  }

  private RangeWorkers.Round<Findings> checkShapes(ShapeLayout shapes) throws InterruptedException {
    // The comparisons count the rows, if there are any.
    boolean countsRows =
        allPasses.stream().allMatch(name -> parsePass(name).comparedTable() == null);
    return workers.runRound(
        index -> sessions.getSession(site, index),
        null,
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

  private RangeWorkers.Round<Findings> compareTable(String name, @Nullable ShapeLayout layout)
      throws InterruptedException {
    if (comparison == null) {
      comparison = new TableComparison(site, sessions, name, layout);
    }
    return comparison.runRound(workers, position.cursor());
  }
}
