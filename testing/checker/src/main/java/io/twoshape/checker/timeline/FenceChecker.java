package io.twoshape.checker.timeline;

import io.twoshape.checker.format.EncodedEvent;
import io.twoshape.checker.format.EpochWrites;
import io.twoshape.checker.history.Event;
import io.twoshape.checker.history.Outcome;
import io.twoshape.checker.model.TableModel;
import io.twoshape.checker.report.FindingCollector;
import io.twoshape.checker.report.Promise;
import io.twoshape.checker.report.Violation;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.EpochSummary;
import io.twoshape.core.row.ErrorCode;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Checks that answers agree with the sites, epochs and shapes that were valid at the time. */
public final class FenceChecker {
  private static final List<Promise> FENCING = List.of(Promise.P3);

  private final Timeline timeline;
  private final FindingCollector findings;

  public FenceChecker(Timeline timeline, FindingCollector findings) {
    this.timeline = timeline;
    this.findings = findings;
  }

  /** Returns whether {@code code} refuses a write for its epoch, site or shape. */
  public static boolean isFenceRefusal(ErrorCode code) {
    return switch (code) {
      case STALE_EPOCH, NOT_PRIMARY, SEALED, SHAPE_RETIRED -> true;
      default -> false;
    };
  }

  /** Checks that no site took a write that was sent after the other site had taken over. */
  public void checkSites(List<EpochWrites> epochWrites) {
    // Among the epochs visited so far, which are the later ones, each site's first acknowledgement.
    Map<Site, EpochWrites> firstCompleted = new EnumMap<>(Site.class);
    EpochWrites previous = null;
    for (EpochWrites writes :
        epochWrites.stream()
            .sorted(Comparator.comparingLong(EpochWrites::epoch).reversed())
            .toList()) {
      EpochWrites later = firstCompleted.get(writes.site().getOther());
      if (previous != null
          && previous.epoch() == writes.epoch()
          && previous.site() != writes.site()) {
        reportSites("both sites acknowledged writes in epoch " + writes.epoch());
      } else if (later != null && later.firstCompletedMicros() < writes.lastSentMicros()) {
        reportOverlap(writes, later);
      }
      checkPrimary(writes);
      firstCompleted.merge(
          writes.site(),
          writes,
          (left, right) ->
              left.firstCompletedMicros() < right.firstCompletedMicros() ? left : right);
      previous = writes;
    }
  }

  /** Checks the epoch, site and shape of one acknowledged write. */
  public void checkWrite(String key, EncodedEvent.Write write, Outcome.Acknowledged reply) {
    long activeEpoch = timeline.getActiveEpochBefore(write.sentMicros());
    Event.Probe probe = write.probe();
    Timeline.KnownEpoch known = timeline.findEpochAtOrBefore(reply.epoch());
    if (reply.epoch() < activeEpoch) {
      reportWrite(
          Violation.Kind.STALE_EPOCH_ACCEPTED,
          key,
          write,
          reply,
          "epoch " + activeEpoch + " was active before it was sent");
    } else if (probe != null && probe.epoch() < reply.epoch()) {
      reportWrite(
          Violation.Kind.STALE_EPOCH_ACCEPTED,
          key,
          write,
          reply,
          "it carried epoch " + probe.epoch());
    } else if (probe != null && probe.site() != reply.site()) {
      reportWrite(
          Violation.Kind.TWO_WRITABLE_SITES,
          key,
          write,
          reply,
          "it was sent only to site " + probe.site());
    } else if (known != null && known.retiredShapes().contains(write.shape())) {
      reportWrite(
          Violation.Kind.RETIRED_SHAPE_ACCEPTED,
          key,
          write,
          reply,
          "its shape was retired by epoch " + known.summary().number());
    } else if (known != null
        && known.summary().number() == reply.epoch()
        && write.shape().equals(known.disabledShape())) {
      reportWrite(
          Violation.Kind.RETIRED_SHAPE_ACCEPTED,
          key,
          write,
          reply,
          "its shape was disabled in epoch " + reply.epoch());
    }
  }

  /** Checks that the shape of {@code read} did not have to be readable. */
  public void checkRefusedRead(String key, EncodedEvent.RefusedRead read) {
    Timeline.KnownEpoch known = timeline.findEpochAtOrBefore(read.epoch());
    TableModel table = read.shape().getTable();
    if (known != null
        && known.summary().number() == read.epoch()
        && known.isReadable(read.shape())) {
      findings.addViolation(
          Violation.Kind.SHAPE_UNREADABLE,
          List.of(Promise.P1),
          "%s: %s was refused in epoch %d (%s), where its shape must be readable"
              .formatted(
                  table.describeRow(key),
                  read.describeOperation(),
                  read.epoch(),
                  known.summary().phase()));
    }
  }

  private void checkPrimary(EpochWrites writes) {
    Timeline.KnownEpoch known = timeline.findEpochAtOrBefore(writes.epoch());
    if (known == null || known.summary().number() != writes.epoch()) {
      return;
    }
    EpochSummary epoch = known.summary();
    if (epoch.sealed() || epoch.primarySite() != writes.site()) {
      reportSites(
          "site %s acknowledged %d writes in epoch %d, in which %s was writable"
              .formatted(
                  writes.site(),
                  writes.writeCount(),
                  epoch.number(),
                  epoch.sealed() ? "no site" : "only site " + epoch.primarySite()));
    }
  }

  private void reportOverlap(EpochWrites earlier, EpochWrites later) {
    reportSites(
        "site %s acknowledged in epoch %d a write sent at %d us, but site %s had acknowledged a write of epoch %d at %d us"
            .formatted(
                earlier.site(),
                earlier.epoch(),
                earlier.lastSentMicros(),
                later.site(),
                later.epoch(),
                later.firstCompletedMicros()));
  }

  private void reportSites(String explanation) {
    findings.addViolation(Violation.Kind.TWO_WRITABLE_SITES, FENCING, explanation);
  }

  private void reportWrite(
      Violation.Kind kind,
      String key,
      EncodedEvent.Write write,
      Outcome.Acknowledged reply,
      String contradiction) {
    findings.addViolation(
        kind,
        FENCING,
        "%s: %s was acknowledged by site %s in epoch %d, but %s"
            .formatted(
                write.shape().getTable().describeRow(key),
                write.describeOperation(),
                reply.site(),
                reply.epoch(),
                contradiction));
  }
}
