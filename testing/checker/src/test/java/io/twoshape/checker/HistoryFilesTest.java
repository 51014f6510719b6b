package io.twoshape.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.checker.format.HistoryRecorder;
import io.twoshape.checker.format.HistorySplitter;
import io.twoshape.checker.history.Event;
import io.twoshape.checker.history.HistoryHeader;
import io.twoshape.checker.history.Outcome;
import io.twoshape.checker.report.CheckReport;
import io.twoshape.checker.report.Promise;
import io.twoshape.checker.report.Verdict;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import io.twoshape.plan.input.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryFilesTest {
  @TempDir Path directory;

  @Test
  void filesPassesAndSlicesGiveTheInMemoryResult() throws IOException {
    List<Event> events = generateEvents(300, 200);
    events.add(new Event.Read(0, 0, 1, "people", "v1", "unwritten", 7, Row.EMPTY));
    Collections.shuffle(events, new SplittableRandom(1));
    List<Path> files =
        List.of(
            recordFile(events.subList(0, 100), 0),
            recordFile(events.subList(100, events.size()), 0));
    CheckReport expected =
        HistoryChecker.checkEvents(ReferenceRow.HEADER, events, CheckOptions.DEFAULT);

    CheckReport multiPass =
        HistoryChecker.checkFiles(files, new CheckOptions(Duration.ofSeconds(2), 2, 4096, 1000));
    for (Path file : files) {
      HistorySplitter.splitFile(file, 7, Path.of(file + "-slices"));
    }
    List<CheckReport> slices = new ArrayList<>();
    for (int number = 7; number >= 1; number--) {
      String suffix = "-slices/" + number + ".history";
      slices.add(
          HistoryChecker.checkFiles(
              files.stream().map(file -> Path.of(file + suffix)).toList(), CheckOptions.DEFAULT));
    }
    List<Path> mixedFiles =
        List.of(files.getFirst(), Path.of(files.getLast() + "-slices/1.history"));

    assertThat(multiPass).isEqualTo(expected);
    assertThat(expected.violationCount()).isEqualTo(1);
    assertThat(HistoryChecker.mergeReports(slices)).isEqualTo(expected);
    assertThatThrownBy(() -> HistoryChecker.mergeReports(slices.subList(1, 7)))
        .hasMessageContaining("expected each of 0-255 once");
    assertThatThrownBy(() -> HistoryChecker.checkFiles(mixedFiles, CheckOptions.DEFAULT))
        .hasMessageContaining("it holds partitions 0-35");
  }

  @Test
  void partitionMaySpanManyBlocks() throws IOException {
    CheckReport report = checkFiles(recordFile(generateEvents(1, 20_000), 0));

    assertThat(report.countOperations()).isEqualTo(20_000);
    assertThat(report.getVerdict(Promise.P2)).isEqualTo(Verdict.PASS);
  }

  @Test
  void clockErrorExcusesOnlyTheInversionsThatItCovers() throws IOException {
    Mutation insert = new Mutation(Mutation.Kind.PUT, "k", Row.EMPTY, Mutation.ABSENT);
    Path writer =
        recordFile(
            List.of(
                new Event.Write(
                    1, 900, 1000, "people", "v1", insert, new Outcome.Acknowledged(1, 1, Site.A))),
            40);
    List<Event> miss =
        List.of(new Event.Read(2, 1100, 1200, "people", "v1", "k", Mutation.ABSENT, Row.EMPTY));

    assertThat(checkFiles(writer, recordFile(miss, 60)).isPassed()).isTrue();
    assertThat(checkFiles(writer, recordFile(miss, 59)).isPassed()).isFalse();
  }

  @Test
  void readsTheStepsOfFormatVersion1() throws IOException {
    // A load, an expand, its rollback and a read, as release 0.1.0 recorded them.
    CheckReport report = checkFiles(Path.of("src/test/resources/release-0.1.0.history"));

    assertThat(report.getVerdict(Promise.P6)).as(report::formatText).isEqualTo(Verdict.PASS);
  }

  @Test
  void refusesTruncatedCorruptAndNewerFiles() throws IOException {
    Path file = recordFile(generateEvents(1, 100), 0);
    byte[] bytes = Files.readAllBytes(file);

    Files.write(file, Arrays.copyOf(bytes, bytes.length - 1));
    assertThatThrownBy(() -> checkFiles(file))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContainingAll(file.toString(), "truncated");
    bytes[20] ^= 1;
    Files.write(file, bytes);
    assertThatThrownBy(() -> checkFiles(file))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("checksum mismatch");
    bytes[7] = 3;
    Files.write(file, bytes);
    assertThatThrownBy(() -> checkFiles(file)).hasMessageContaining("format version is 3");
  }

  private static List<Event> generateEvents(int keyCount, int eventCountPerKey) {
    List<Event> events = new ArrayList<>();
    for (int key = 0; key < keyCount; key++) {
      events.addAll(
          new RandomHistory(new SplittableRandom(key), "key-" + key, 1000, 0)
              .generateEvents(eventCountPerKey));
    }
    return events;
  }

  private Path recordFile(List<Event> events, long clockErrorMicros) throws IOException {
    Path file = Files.createTempFile(directory, "run", ".history");
    try (HistoryRecorder recorder =
        HistoryRecorder.create(
            file,
            new HistoryHeader(
                ReferenceRow.SCHEMA, ReferenceRow.HEADER.planTexts(), clockErrorMicros))) {
      events.parallelStream().forEach(recorder::record);
    }
    return file;
  }

  private static CheckReport checkFiles(Path... files) throws IOException {
    return HistoryChecker.checkFiles(List.of(files), CheckOptions.DEFAULT);
  }
}
