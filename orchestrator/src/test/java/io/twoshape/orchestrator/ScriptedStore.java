package io.twoshape.orchestrator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.FailedRows;
import io.twoshape.core.driver.MirrorReport;
import io.twoshape.core.driver.ShapeUsage;
import io.twoshape.core.driver.ShardStatus;
import io.twoshape.core.driver.ShardStatus.Replication;
import io.twoshape.core.driver.WorkOrder;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.protocol.ShardMap;
import io.twoshape.simruntime.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A model of both sites that follows orders, and whose faults a test sets directly. */
final class ScriptedStore {
  static final int SHARD_COUNT = 8;
  static final long SHARD_ROW_COUNT = 100;
  private static final Duration STEP_INTERVAL = Duration.ofMillis(10);

  static final class Shard {
    final Site site;
    final int index;
    Epoch epoch = Epoch.INITIAL;
    long position;
    List<Integer> voters = List.of();
    ShardStatus.Rewrite rewrite = ShardStatus.Rewrite.NONE;
    ShardStatus.Verification verification = ShardStatus.Verification.NONE;

    /** The shard commits nothing once this holds for the next epoch that it would take. */
    Predicate<Epoch> stallsAt = _ -> false;

    Replication.State streamState = Replication.State.STREAMING;
    long lagMillis;
    String mismatch = "";
    FailedRows untranslatable = FailedRows.NONE;
    long lossyCount;
    long estimatedBytes;
    long countedVerificationId;
    long fenceId;

    Shard(Site site, int index) {
      this.site = site;
      this.index = index;
    }

    boolean isWritable() {
      return epoch.number() > 0 && epoch.primarySite() == site && !epoch.sealed();
    }
  }

  final List<Shard> shards = new ArrayList<>();
  final TreeMap<Long, Epoch> committedEpochs = new TreeMap<>(Map.of(0L, Epoch.INITIAL));
  final List<WorkOrder> workOrders = new ArrayList<>(List.of(WorkOrder.NONE));
  Optional<String> sealRefusal = Optional.empty();
  final Map<Integer, Long> freeBytesByNode = new HashMap<>();
  final Map<Integer, Long> deathNanosByNode = new HashMap<>();
  final List<Runnable> stepListeners = new ArrayList<>();
  ShardMap map;
  IntToLongFunction requestRates = _ -> 0;
  long controlTerm;
  boolean linkCut;
  boolean reversePathBlocked;
  boolean workHeld;
  boolean movesHeld;
  boolean fencesHeld;
  Duration requestDelay = Duration.ZERO;
  boolean mirroring;
  @Nullable List<MirrorReport> mirrorReports = List.of();
  Set<Site> saturatedSites = Set.of(Site.values());
  Set<Site> silentSites = Set.of();

  /** These sites answer no refresh, but their last statuses still count as recent. */
  Set<Site> hungSites = Set.of();

  Set<Integer> expiredCertificateNodeIds = Set.of();
  Duration idleTime = Duration.ofDays(1);
  Duration preparationDelay = Duration.ZERO;
  List<String> translatorConflicts = List.of();
  List<ShapeUsage> shapeUsage = List.of();

  ScriptedStore(SimWorld world, ShardMap map) {
    this.map = map;
    for (Site site : Site.values()) {
      IntStream.range(0, SHARD_COUNT).forEach(index -> shards.add(new Shard(site, index)));
    }
    scheduleStep(world);
  }

  Shard getShard(Site site, int index) {
    return shards.get((site == Site.A ? 0 : SHARD_COUNT) + index);
  }

  Epoch getEpoch() {
    return committedEpochs.lastEntry().getValue();
  }

  long countWritableShards(Site site) {
    return shards.stream().filter(shard -> shard.site == site && shard.isWritable()).count();
  }

  void releaseShards() {
    shards.forEach(shard -> shard.stallsAt = _ -> false);
  }

  void recordEpoch(Epoch epoch) {
    assertThat(committedEpochs.computeIfAbsent(epoch.number(), _ -> epoch))
        .as("one epoch per number")
        .isEqualTo(epoch);
  }

  ShardStatus createStatus(Shard shard) {
    Replication replication;
    if (shard.epoch.primarySite() != shard.site) {
      replication =
          new Replication(
              Replication.State.STANDBY,
              Replication.LAG_UNKNOWN,
              !linkCut && !reversePathBlocked,
              0);
    } else if (shard.epoch.replicating()) {
      replication =
          new Replication(
              shard.streamState, linkCut ? Replication.LAG_UNKNOWN : shard.lagMillis, !linkCut, 0);
    } else {
      replication = new Replication(Replication.State.OFF, Replication.LAG_UNKNOWN, false, 0);
    }
    return new ShardStatus(
        shard.site,
        shard.index,
        map.getReplicas(shard.site, shard.index).getFirst(),
        1,
        shard.epoch.number(),
        shard.position,
        replication,
        new ShardStatus.Work(
            SHARD_ROW_COUNT,
            SHARD_ROW_COUNT,
            shard.estimatedBytes,
            shard.rewrite,
            shard.verification,
            new ShardStatus.Loss(shard.countedVerificationId, shard.lossyCount, shard.fenceId),
            ""));
  }

  private void scheduleStep(SimWorld world) {
    world.schedule(
        STEP_INTERVAL,
        () -> {
          shards.forEach(this::advanceShard);
          if (countWritableShards(Site.A) > 0 && countWritableShards(Site.B) > 0) {
            throw new AssertionError("both sites are writable at epoch " + getEpoch().number());
          }
          stepListeners.forEach(Runnable::run);
          scheduleStep(world);
        });
  }

  private void advanceShard(Shard shard) {
    if (!movesHeld) {
      shard.voters = map.getReplicas(shard.site, shard.index);
    }
    Epoch latest = getEpoch();
    Shard peer = getShard(shard.site.getOther(), shard.index);
    if (shard.epoch.sealed() && latest.primarySince() > shard.epoch.number()) {
      commitEpoch(shard, shard.epoch.handOver(), shard.position);
    } else if (shard.epoch.primarySite() == shard.site) {
      commitEpoch(shard, latest, shard.position);
      runWork(shard, workOrders.getLast());
    } else if (!linkCut
        && peer.epoch.replicating()
        && peer.epoch.primarySince() == shard.epoch.primarySince()) {
      commitEpoch(shard, peer.epoch, peer.position);
      shard.verification = peer.verification;
      shard.countedVerificationId = peer.countedVerificationId;
    }
  }

  private static void commitEpoch(Shard shard, Epoch epoch, long position) {
    if (!shard.stallsAt.test(epoch)) {
      shard.epoch = epoch;
      shard.position = position;
    }
  }

  private void runWork(Shard shard, WorkOrder order) {
    if (!fencesHeld) {
      shard.fenceId = order.lossFenceId();
    }
    if (workHeld
        || order.paused()
        || order.epoch() != shard.epoch.number()
        || (linkCut && shard.epoch.replicating())) {
      return;
    }
    if (order.rewriteId() != 0 && order.rewriteId() != shard.rewrite.id()) {
      shard.rewrite =
          new ShardStatus.Rewrite(
              order.rewriteId(),
              shard.untranslatable.count() == 0 || !Transitions.isPurging(shard.epoch),
              SHARD_ROW_COUNT,
              SHARD_ROW_COUNT - 1,
              1,
              shard.untranslatable.firstReason());
      shard.position++;
    } else if (order.verificationId() != 0 && order.verificationId() != shard.verification.id()) {
      shard.verification =
          new ShardStatus.Verification(
              order.verificationId(),
              true,
              SHARD_ROW_COUNT,
              2,
              shard.mismatch,
              shard.untranslatable,
              List.of(),
              !shard.epoch.replicating());
      shard.countedVerificationId = order.verificationId();
    }
  }
}
