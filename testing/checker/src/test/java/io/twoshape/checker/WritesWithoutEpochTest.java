package io.twoshape.checker;

import static io.twoshape.checker.HistoryScript.createPatch;
import static io.twoshape.checker.HistoryScript.createRow;

import io.twoshape.checker.history.Event;
import io.twoshape.checker.history.HistoryHeader;
import io.twoshape.checker.history.Outcome;
import io.twoshape.checker.report.Promise;
import io.twoshape.checker.report.Violation.Kind;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.row.Row;
import io.twoshape.core.row.VersionedRow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Histories as SQL clients record them. Each starts in read-flip, with one row at version 1. */
class WritesWithoutEpochTest {
  private static final String SCHEMA =
      """
      table: people
      shape: v1
      key: {name: id, type: text}
      columns: [{name: address, type: text}]
      """;
  private static final String OLD_TEXT = "12 Elm St, Boston, MA 02108";

  private HistoryScript script;

  @BeforeEach
  void loadRow() throws IOException {
    String plan = Files.readString(Path.of("../../examples/postgres/split-address.yaml"));
    script =
        new HistoryScript(
            new HistoryHeader(SCHEMA, List.of(plan.replace("shipments", "people")), 0));
    script.addEvent(new Event.Load("people", "v1", "k", 1, Row.of("address", OLD_TEXT)));
    script.advanceTo(Phase.EXPAND);
    script.advanceTo(Phase.READ_FLIP);
  }

  @Test
  void acceptsEachSiteWhileItIsThePrimary() {
    addWrite(2, Site.A);
    runCutover(Site.A, Site.B);
    addWrite(5, Site.B);
    script.addStep(Event.Step.Kind.ROLLBACK, Phase.READ_FLIP);
    addWrite(6, Site.A);
    script.assertPassed();
  }

  @Test
  void rejectsAWriteAtTheTargetBeforeTheCutover() {
    addWrite(2, Site.B);
    runCutover(Site.A, Site.B);
    script.assertViolation(Promise.P3, Kind.TWO_WRITABLE_SITES);
  }

  @Test
  void rejectsAWriteAtTheSourceAfterTheCutover() {
    runCutover(Site.A, Site.B);
    addWrite(5, Site.A);
    script.assertViolation(Promise.P3, Kind.TWO_WRITABLE_SITES);
  }

  @Test
  void rejectsAWriteAtTheSourceAfterTheTargetsFirst() {
    runCutover(Site.B, Site.A);
    script.assertViolation(Promise.P3, Kind.TWO_WRITABLE_SITES);
  }

  @Test
  void rejectsAStragglerThatIsAcceptedAfterContract() {
    script.advanceTo(Phase.SITE_CUTOVER);
    script.advanceTo(Phase.CONTRACT);
    addWrite(2, Site.B);
    script.assertViolation(Promise.P3, Kind.RETIRED_SHAPE_ACCEPTED);
  }

  @Test
  void rejectsAWriteThatTheCutoverLoses() {
    addWrite(2, Site.A);
    script.advanceTo(Phase.SITE_CUTOVER);
    script.addAudit("v1", new VersionedRow("k", 1, Row.of("address", OLD_TEXT)));
    script.assertViolation(Promise.P1, Kind.LOST_WRITE);
  }

  @Test
  void rejectsAStaleRead() {
    addWrite(2, Site.A);
    script.addRead("v1", 1, Row.of("address", OLD_TEXT));
    script.assertViolation(Promise.P2, Kind.STALE_READ);
  }

  @Test
  void rejectsAWriteThatAppliesTwice() {
    addWrite(2, Site.A);
    addWrite(3, Site.A);
    script.addRead("v1", 4, Row.of("address", formatText(2)));
    script.assertViolation(Promise.P5, Kind.DOUBLE_APPLY);
  }

  /** The translator also puts the postal code first without a country. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "Germany | Lindenweg 4, 80331 München, Germany | Lindenweg 4, München, 80331, Germany",
        " | Lindenweg 4, München, 80331 | Lindenweg 4, 80331 München"
      })
  void derivesTheOldShapeWithThePlansSqlJoin(
      @Nullable String country, String expectedText, String otherText) {
    script.addWrite(
        "v2",
        createPatch(
            "street", "Lindenweg 4",
            "city", "München",
            "region", null,
            "postal_code", "80331",
            "country", country),
        createReply(2, Site.A));
    script.addRead("v1", 2, createRow("address", expectedText));
    script.assertPassed();

    script.addRead("v1", 2, createRow("address", otherText));
    script.assertViolation(Promise.P2, Kind.WRONG_VALUE);
  }

  /** Adds a cutover, during which each of the two sites acknowledges a write in turn. */
  private void runCutover(Site firstSite, Site secondSite) {
    script.addStep(
        Event.Step.Kind.ADVANCE,
        Phase.SITE_CUTOVER,
        0,
        () -> {
          addWrite(3, firstSite);
          addWrite(4, secondSite);
        });
  }

  private void addWrite(long version, Site site) {
    script.addWrite("v1", createPatch("address", formatText(version)), createReply(version, site));
  }

  private static String formatText(long version) {
    return version + " Oak Ave, Salem, OR 97301";
  }

  private static Outcome createReply(long version, Site site) {
    return new Outcome.Acknowledged(version, Outcome.Acknowledged.UNKNOWN_EPOCH, site);
  }
}
