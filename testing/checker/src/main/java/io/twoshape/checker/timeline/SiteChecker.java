package io.twoshape.checker.timeline;

import io.twoshape.checker.format.EncodedEvent;
import io.twoshape.checker.history.Event;
import io.twoshape.checker.report.FindingCollector;
import io.twoshape.checker.report.Promise;
import io.twoshape.checker.report.Violation;
import io.twoshape.core.cluster.Site;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAccumulator;
import org.jspecify.annotations.Nullable;

/**
 * Checks the site and shape of writes whose replies name no epoch, by comparing their times with
 * those of the operator's steps. It is thread-safe.
 */
public final class SiteChecker {
  private static final List<Promise> FENCING = List.of(Promise.P3);

  /** One cutover command, and the writes that overlap no other. */
  private static final class Cutover {
    final Event.Step step;
    final LongAccumulator lastSentToSourceMicros = new LongAccumulator(Math::max, Long.MIN_VALUE);
    final LongAccumulator firstAcknowledgedByTargetMicros =
        new LongAccumulator(Math::min, Long.MAX_VALUE);

    Cutover(Event.Step step) {
      this.step = step;
    }

    /** A command that failed may still take effect, so it has no end. */
    long getEndMicros() {
      return step.before().primarySite() == step.after().primarySite()
          ? Long.MAX_VALUE
          : step.completedMicros();
    }
  }

  private final Timeline timeline;
  private final FindingCollector findings;
  private final @Nullable Site firstSite;
  private final NavigableMap<Long, Cutover> cutoversBySentMicros = new TreeMap<>();

  public SiteChecker(Timeline timeline, List<Event.Step> steps, FindingCollector findings) {
    this.timeline = timeline;
    this.findings = findings;
    firstSite =
        steps.stream()
            .min(Comparator.comparingLong(Event.Step::sentMicros))
            .map(step -> step.before().primarySite())
            .orElse(null);
    steps.stream()
        .filter(
            step ->
                step.cutoverAttempted()
                    || step.before().primarySite() != step.after().primarySite())
        .forEach(step -> cutoversBySentMicros.put(step.sentMicros(), new Cutover(step)));
  }

  public void checkWrite(String key, EncodedEvent.Write write, Site site) {
    Timeline.KnownEpoch active =
        timeline.findEpochAtOrBefore(timeline.getActiveEpochBefore(write.sentMicros()));
    if (active != null && active.retiredShapes().contains(write.shape())) {
      reportWrite(Violation.Kind.RETIRED_SHAPE_ACCEPTED, key, write, "its shape was retired");
    }
    Cutover last = getValue(cutoversBySentMicros.floorEntry(write.completedMicros()));
    if (last == null || last.getEndMicros() < write.sentMicros()) {
      Site primary = last == null ? firstSite : last.step.after().primarySite();
      if (primary != null && site != primary) {
        reportWrite(
            Violation.Kind.TWO_WRITABLE_SITES, key, write, "site " + site + " was the standby");
      }
      return;
    }
    Cutover previous = getValue(cutoversBySentMicros.lowerEntry(last.step.sentMicros()));
    if (previous != null && previous.getEndMicros() >= write.sentMicros()) {
      return;
    }
    if (site == last.step.before().primarySite()) {
      last.lastSentToSourceMicros.accumulate(write.sentMicros());
    } else {
      last.firstAcknowledgedByTargetMicros.accumulate(write.completedMicros());
    }
  }

  /** After every write, checks that no source took one that was sent after its target's first. */
  public void checkCutovers() {
    for (Cutover cutover : cutoversBySentMicros.values()) {
      long sentMicros = cutover.lastSentToSourceMicros.get();
      long acknowledgedMicros = cutover.firstAcknowledgedByTargetMicros.get();
      if (acknowledgedMicros < sentMicros) {
        findings.addViolation(
            Violation.Kind.TWO_WRITABLE_SITES,
            FENCING,
            "site %s acknowledged a write sent at %d us, but the other site had acknowledged one at %d us"
                .formatted(cutover.step.before().primarySite(), sentMicros, acknowledgedMicros));
      }
    }
  }

  private static @Nullable Cutover getValue(Map.@Nullable Entry<Long, Cutover> entry) {
    return entry == null ? null : entry.getValue();
  }

  private void reportWrite(
      Violation.Kind kind, String key, EncodedEvent.Write write, String contradiction) {
    findings.addViolation(
        kind,
        FENCING,
        "%s: %s was acknowledged, but %s"
            .formatted(
                write.shape().getTable().describeRow(key),
                write.describeOperation(),
                contradiction));
  }
}
