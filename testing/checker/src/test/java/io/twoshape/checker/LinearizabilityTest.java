package io.twoshape.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.checker.history.Event;
import io.twoshape.checker.history.Outcome;
import io.twoshape.checker.report.CheckReport;
import io.twoshape.checker.report.Promise;
import io.twoshape.checker.report.Verdict;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LinearizabilityTest {
  @Test
  void agreesWithBruteForceOnCorruptedHistories() {
    int rejectedCount = 0;
    int historyCount = Integer.getInteger("historyCount", 4000);
    for (int seed = 0; seed < historyCount; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      RandomHistory generator = new RandomHistory(random, "k", 3, 0.35);
      List<Event> events = generator.generateEvents(random.nextInt(2, 11));
      events.set(0, generator.corruptEvent(events.getFirst()));

      CheckReport report = checkEvents(events, CheckOptions.DEFAULT);

      assertThat(report.undecidedReasons()).isEmpty();
      assertThat(report.isPassed())
          .as("seed %d: %s in %s", seed, report.violations(), events)
          .isEqualTo(BruteForceSearch.isLinearizable(events));
      rejectedCount += report.isPassed() ? 0 : 1;
    }
    assertThat(rejectedCount).isBetween(historyCount / 5, historyCount * 4 / 5);
  }

  @Property(tries = 100, seed = "1")
  void acceptsValidHistoriesWithUnansweredWrites(@ForAll long seed) {
    List<Event> events =
        new RandomHistory(new SplittableRandom(seed), "k", 1000, 0.15).generateEvents(300);

    CheckReport report = checkEvents(events, CheckOptions.DEFAULT);

    assertThat(report.getVerdict(Promise.P2)).as(report::formatText).isEqualTo(Verdict.PASS);
  }

  @Test
  void acceptsHotKeyLongerThanTheBacktrackingWindow() {
    List<Event> events =
        new RandomHistory(new SplittableRandom(1), "k", 1000, 0.001).generateEvents(120_000);

    CheckReport report = checkEvents(events, CheckOptions.DEFAULT);

    assertThat(report.getVerdict(Promise.P2)).as(report::formatText).isEqualTo(Verdict.PASS);
  }

  @ParameterizedTest
  @CsvSource({"0.25, 0", "0.001, 5000"})
  void acceptsHotKeyWithThousandsOfUnansweredWrites(
      double unansweredFraction, int outageWriteCount) {
    RandomHistory generator =
        new RandomHistory(new SplittableRandom(1), "k", 1_000_000, unansweredFraction);
    List<Event> events = new ArrayList<>();
    for (int outage = 0; outage < 3; outage++) {
      events.addAll(generator.generateOutage(outageWriteCount, 100));
      events.addAll(generator.generateEvents(5000));
    }

    CheckReport report = checkEvents(events, CheckOptions.DEFAULT);

    assertThat(report.getVerdict(Promise.P2)).as(report::formatText).isEqualTo(Verdict.PASS);
  }

  @Test
  void exhaustedSearchIsUndecidedAndNotAPass() {
    List<Event> events =
        new RandomHistory(new SplittableRandom(1), "k", 1000, 0.5).generateEvents(100);

    CheckReport report = checkEvents(events, CheckOptions.DEFAULT.withSearchStateCountMax(3));

    assertThat(report.getVerdict(Promise.P2)).isEqualTo(Verdict.UNDECIDED);
    assertThat(report.violationCount()).isZero();
    assertThat(report.isPassed()).isFalse();
  }

  @Test
  void findsTheFewAppliedWritesAmongHundredsThatTimedOut() {
    List<Event> events = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      for (String column : List.of("first", "last", "status")) {
        Mutation.Kind kind = column.equals("first") ? Mutation.Kind.PUT : Mutation.Kind.PATCH;
        Mutation mutation =
            new Mutation(kind, "k", Row.of(column, column + index), Mutation.ANY_VERSION);
        events.add(
            new Event.Write(
                0, index, index + 1, "people", "v1", mutation, new Outcome.Unanswered()));
      }
    }

    assertThat(checkFinalRead(events, "status70")).isEqualTo(Verdict.PASS);
    assertThat(checkFinalRead(events, "never written")).isEqualTo(Verdict.UNDECIDED);
  }

  private static Verdict checkFinalRead(List<Event> writes, String status) {
    Row row =
        Row.builder().set("first", "first50").set("last", "last30").set("status", status).build();
    List<Event> events = new ArrayList<>(writes);
    events.add(new Event.Read(0, 1000, 1001, "people", "v1", "k", 3, row));
    return checkEvents(events, CheckOptions.DEFAULT.withSearchStateCountMax(10_000))
        .getVerdict(Promise.P2);
  }

  private static CheckReport checkEvents(List<Event> events, CheckOptions options) {
    return HistoryChecker.checkEvents(ReferenceRow.HEADER, events, options);
  }
}
