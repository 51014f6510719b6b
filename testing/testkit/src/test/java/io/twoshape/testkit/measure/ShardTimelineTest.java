package io.twoshape.testkit.measure;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.Gate;
import io.twoshape.core.driver.ShardStatus;
import io.twoshape.core.driver.ShardStatus.Replication;
import io.twoshape.core.epoch.Phase;
import io.twoshape.orchestrator.api.GatedStep;
import io.twoshape.orchestrator.api.Status;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardTimelineTest {
  private static final long NOT_COPYING = -1;
  private static final Gate OPEN_GATE = new Gate("conversion", true, "");

  private final ShardTimeline timeline = new ShardTimeline();
  private int seconds;

  @Test
  void taskLastsFromItsFirstProgressToTheFirstReportWithoutIt() {
    addStatus(OPEN_GATE, createReport(0, 2, 0), createReport(1, 1, NOT_COPYING));
    addStatus(OPEN_GATE, createReport(0, 2, 0), createReport(1, 2, 5));
    addStatus(OPEN_GATE, createReport(0, 2, 5), null);
    addStatus(OPEN_GATE, createReport(0, 2, NOT_COPYING), createReport(1, 2, 9));

    assertThat(formatSpans())
        .containsExactlyInAnyOrder(
            "enter expand 0: 0-1", "enter expand 1: 0-2", "copy 0: 1-4", "copy 1: 1-4, open");
  }

  @Test
  void gateHasOneSpanForEachBlockedShard() {
    addStatus(new Gate("conversion", false, "shard 0 (and 2 more)"));
    addStatus(new Gate("conversion", false, "shard 2"));
    addStatus(OPEN_GATE);

    assertThat(formatSpans())
        .containsExactlyInAnyOrder(
            "gate conversion 0: 0-3", "gate conversion 1: 0-2", "gate conversion 2: 0-2");
    assertThat(timeline.listSpans().getLast().reason()).isEqualTo("shard 2");
  }

  @Test
  void shardWithoutLossFenceRunsTheCheckWhileItsGateIsClosed() {
    addStatus(OPEN_GATE, createReport(0, 2, NOT_COPYING));
    addStatus(new Gate("lossless", false, ""), createReport(0, 2, NOT_COPYING));
    addStatus(OPEN_GATE, createReport(0, 2, NOT_COPYING));

    assertThat(formatSpans()).contains("loss check 0: 1-3");
  }

  private List<String> formatSpans() {
    return timeline.listSpans().stream()
        .map(
            span ->
                "%s %d: %.0f-%.0f%s"
                    .formatted(
                        span.name(),
                        span.index(),
                        span.interval().startSeconds(),
                        span.interval().endSeconds(),
                        span.completed() ? "" : ", open"))
        .toList();
  }

  private static ShardStatus createReport(int shard, long epoch, long copiedBytes) {
    return new ShardStatus(
        Site.A,
        shard,
        0,
        1,
        epoch,
        0,
        new Replication(
            copiedBytes == NOT_COPYING ? Replication.State.OFF : Replication.State.COPYING,
            0,
            true,
            copiedBytes),
        new ShardStatus.Work(
            9,
            9,
            0,
            ShardStatus.Rewrite.NONE,
            ShardStatus.Verification.NONE,
            ShardStatus.Loss.NONE,
            ""));
  }

  private void addStatus(Gate gate, ShardStatus... reports) {
    List<Status.ShardInfo> shards =
        IntStream.range(0, reports.length)
            .mapToObj(shard -> new Status.ShardInfo(Site.A, shard, List.of(), 1, reports[shard]))
            .toList();
    timeline.addStatus(
        new Status(
            2,
            Phase.EXPAND,
            Site.A,
            true,
            false,
            true,
            0,
            1,
            null,
            "advance",
            new GatedStep("advance", List.of(gate)),
            "",
            null,
            0,
            0,
            null,
            shards,
            List.of(),
            List.of(),
            null,
            List.of(),
            List.of(),
            List.of()),
        ++seconds);
  }
}
