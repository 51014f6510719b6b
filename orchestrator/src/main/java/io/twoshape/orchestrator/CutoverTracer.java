package io.twoshape.orchestrator;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.ShardStatus;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.orchestrator.api.CutoverTrace;
import io.twoshape.orchestrator.api.CutoverTrace.Event;
import io.twoshape.orchestrator.api.CutoverTrace.Hop;
import io.twoshape.orchestrator.api.CutoverTrace.Reporter;
import io.twoshape.orchestrator.api.DecisionSite;
import io.twoshape.orchestrator.log.Change;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Records the timeline of each cutover attempt. The decision's history entry holds the hops up to
 * the decision, so a change of leader loses only the later ones.
 */
final class CutoverTracer {
  private static final long NO_SEAL = -1;

  private final LeaderContext context;
  private final Map<Event, Hop> hops = new LinkedHashMap<>();
  private final BitSet sealedShards = new BitSet();
  private final BitSet drainedShards = new BitSet();
  private final BitSet openedShards = new BitSet();
  private DecisionSite decisionSite = DecisionSite.SOURCE;
  private Site sourceSite = Site.A;
  private long sealNumber = NO_SEAL;
  private long startNanos;
  private long startTimeMillis;

  CutoverTracer(LeaderContext context) {
    this.context = context;
    if (context.getEpoch().sealed()) {
      startTimeline(Event.SEAL_INHERITED);
      sealNumber = context.getEpoch().number();
      decisionSite = context.getDecisionSite();
    }
  }

  void startTimeline(Event firstEvent) {
    hops.clear();
    sealedShards.clear();
    drainedShards.clear();
    openedShards.clear();

    sourceSite = context.getEpoch().primarySite();
    startNanos = context.loop().nanoTime();
    startTimeMillis = context.loop().currentTimeMillis();

    hops.put(firstEvent, new Hop(firstEvent, 0, null));
  }

  void recordEvent(Event event) {
    recordHop(event, null);
  }

  void onStateChanged() {
    Epoch epoch = context.getEpoch();
    if (epoch.sealed() && epoch.number() != sealNumber) {
      sealNumber = epoch.number();
      decisionSite = context.getDecisionSite();
      recordEvent(Event.SEAL_COMMITTED);
    } else if (!epoch.sealed() && sealNumber != NO_SEAL) {
      recordEvent(Event.DECISION_COMMITTED);
    }
  }

  void observeStatus(ShardStatus status) {
    if (sealNumber == NO_SEAL) {
      return;
    }
    if (status.epoch() == sealNumber && status.site() == sourceSite) {
      countShard(sealedShards, status, Event.FIRST_SHARD_SEALED, Event.LAST_SHARD_SEALED);
    } else if (status.epoch() == sealNumber) {
      countShard(drainedShards, status, Event.FIRST_SHARD_DRAINED, Event.LAST_SHARD_DRAINED);
    } else if (status.epoch() > sealNumber
        && !context.getEpoch().sealed()
        && status.site() == context.getEpoch().primarySite()) {
      countShard(openedShards, status, Event.FIRST_SHARD_OPENED, Event.LAST_SHARD_OPENED);
    }
  }

  /** Returns the complete timeline once, when every shard has opened. */
  List<Change> planChanges() {
    if (sealNumber == NO_SEAL || !hops.containsKey(Event.LAST_SHARD_OPENED)) {
      return List.of();
    }
    Change change = new Change.Timeline(sealNumber + 1, createTimeline());
    sealNumber = NO_SEAL;
    return List.of(change);
  }

  CutoverTrace createTimeline() {
    return new CutoverTrace(
        decisionSite,
        startTimeMillis,
        0,
        convertToMillis(context.shards().getLinkRoundTrip().toNanos()),
        List.copyOf(hops.values()));
  }

  private void countShard(BitSet shards, ShardStatus status, Event first, Event last) {
    shards.set(status.shard());
    Reporter reporter = new Reporter(status.shard(), status.leaderId());
    recordHop(first, reporter);
    if (shards.cardinality() == context.getShardCount()) {
      recordHop(last, reporter);
    }
  }

  private void recordHop(Event event, @Nullable Reporter reporter) {
    hops.putIfAbsent(
        event, new Hop(event, convertToMillis(context.loop().nanoTime() - startNanos), reporter));
  }

  private static double convertToMillis(long nanos) {
    return TimeUnit.NANOSECONDS.toMicros(nanos) / 1000.0;
  }
}
