package io.twoshape.checker;

import static io.twoshape.checker.HistoryScript.createPatch;
import static io.twoshape.checker.HistoryScript.createRow;

import io.twoshape.checker.history.Event;
import io.twoshape.checker.history.LostBranch;
import io.twoshape.checker.history.Outcome;
import io.twoshape.checker.report.Promise;
import io.twoshape.checker.report.Violation.Kind;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Promotions;
import io.twoshape.core.row.Row;
import io.twoshape.core.row.VersionedRow;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Site A has written versions 5 and 9 of one row, and is lost. Site B has the changes up to
 * position 7.
 */
class LostBranchTest {
  private static final long NEW_VERSION = Promotions.computeFirstVersion(3) + 2;

  private final HistoryScript script = new HistoryScript(ReferenceRow.HEADER);

  @BeforeEach
  void writeRow() {
    script.addEvent(new Event.Load("people", "v1", "k", 1, createSource("new")));
    script.advanceTo(Phase.EXPAND);
    script.addWrite("v1", createPatch("status", "kept"), 5);
    script.addWrite("v1", createPatch("status", "lost"), 9);
    script.addRead("v1", 9, createSource("lost"));
  }

  @Test
  void permitsTheNamedLoss() {
    script.advanceTo(Phase.DUAL_SHAPE);
    script.promoteSiteB(new LostBranch.SurvivingShard(2, 7, true));
    script.addRead("v1", 5, createSource("kept"));
    script.addWrite("v1", createPatch("status", "later"), NEW_VERSION);
    script.addAudit("v1", new VersionedRow("k", NEW_VERSION, createSource("later")));

    script.assertPassed();
  }

  @Test
  void rejectsTheLossOfAWriteThatTheSurvivorClaimed() {
    script.promoteSiteB(new LostBranch.SurvivingShard(2, 7, true));
    script.addAudit("v1", new VersionedRow("k", 1, createSource("new")));

    script.assertViolation(Promise.P1, Kind.LOST_WRITE);
  }

  @Test
  void rejectsALossOnAShardThatWasSaidToLoseNothing() {
    script.promoteSiteB(new LostBranch.SurvivingShard(2, 7, false));
    script.addAudit("v1", new VersionedRow("k", 5, createSource("kept")));

    script.assertViolation(Promise.P1, Kind.LOST_WRITE);
  }

  @Test
  void rejectsALostWriteThatReturns() {
    script.promoteSiteB(new LostBranch.SurvivingShard(2, 7, true));
    script.addRead("v1", 9, createSource("lost"));

    script.assertViolation(Promise.P2, Kind.UNKNOWN_VERSION);
  }

  @Test
  void rejectsAWriteOfTheFencedSite() {
    script.promoteSiteB(new LostBranch.SurvivingShard(2, 7, true));
    script.addWrite("v1", createPatch("status", "late"), new Outcome.Acknowledged(10, 2, Site.A));

    script.assertViolation(Promise.P3, Kind.STALE_EPOCH_ACCEPTED);
  }

  @Test
  void rejectsTheLossOfAWriteOfThePromotedSite() {
    script.promoteSiteB(new LostBranch.SurvivingShard(2, 7, true));
    script.addWrite("v1", createPatch("status", "later"), NEW_VERSION);
    script.addAudit("v1", new VersionedRow("k", 5, createSource("kept")));

    script.assertViolation(Promise.P1, Kind.LOST_WRITE);
  }

  private static Row createSource(String status) {
    return createRow("first", "Ada", "last", "King", "status", status);
  }
}
