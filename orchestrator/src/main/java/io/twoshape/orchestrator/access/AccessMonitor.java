package io.twoshape.orchestrator.access;

import com.google.common.collect.Comparators;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.DatabaseProbe;
import io.twoshape.core.driver.DatabaseProbe.Database;
import io.twoshape.core.driver.ShardStatus;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Network;
import io.twoshape.orchestrator.ControlNode;
import io.twoshape.raft.GroupStatus;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs on every control node, and uses no database while a leader steers them all.
 *
 * <p>A node without a leader confirms restarted primaries. A leader with an unresponsive database
 * runs a round of three probes, and hands leadership to a voter that reaches more databases:
 *
 * <ol>
 *   <li>Its own probe fails.
 *   <li>The voter's probe succeeds.
 *   <li>Its own probe fails again, so the database has not merely come back in between.
 * </ol>
 *
 * See journal/leader-without-database-routes.md.
 */
public final class AccessMonitor {
  /** Returns a database's recent status, or null. It is called only while this node leads. */
  public interface StatusSource {
    @Nullable ShardStatus getStatus(Site site, int shard);
  }

  private record Progress(long epoch, int unresponsiveCount) {
    boolean follows(Progress earlier) {
      return epoch > earlier.epoch || unresponsiveCount < earlier.unresponsiveCount;
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(AccessMonitor.class);
  private static final Duration TICK_INTERVAL = Duration.ofMillis(100);
  private static final Duration CONFIRMATION_INTERVAL = Duration.ofMillis(500);

  /** The confirmations' logins would slow the leader that is elected in a write pause. */
  private static final Duration CONFIRMATION_DELAY_AFTER_SEAL = Duration.ofSeconds(3);

  /** The time without progress. It is longer than in a fault-free step of a cutover. */
  private static final Duration FIRST_ROUND_DELAY = Duration.ofMillis(300);

  /** Each probe is a login, and many at once would slow databases that are merely busy. */
  private static final int FIRST_ROUND_DATABASE_COUNT = 2;

  /**
   * A write pause lasts about the first delay, two of these and a change of leader. It doubles with
   * each round, for a slow link and for a database that stays down.
   */
  private static final Duration PROBE_TIMEOUT_MIN = Duration.ofMillis(400);

  private static final Duration PROBE_TIMEOUT_MAX = Duration.ofSeconds(4);

  /** Bounds the transfers if leading itself makes probes fail, as on overloaded machines. */
  private static final Duration OFFER_COOLDOWN = Duration.ofSeconds(30);

  private final int nodeId;
  private final EventLoop loop;
  private final Network network;
  private final ControlNode control;
  private final StatusSource statuses;
  private final DatabaseProbe probe;

  private long nextConfirmationNanos;
  private long sealRecoveryEndNanos;
  private boolean isSealed;
  private long nextOfferNanos;
  private long nextRoundNanos;
  private Duration roundTimeout = Duration.ZERO;
  private long roundId;
  private Progress lastProgress = new Progress(0, 0);
  private List<Database> unreachable = List.of();

  private AccessMonitor(
      int nodeId,
      EventLoop loop,
      Network network,
      ControlNode control,
      StatusSource statuses,
      DatabaseProbe probe) {
    this.nodeId = nodeId;
    this.loop = loop;
    this.network = network;
    this.control = control;
    this.statuses = statuses;
    this.probe = probe;
    nextConfirmationNanos = computeDeadline(CONFIRMATION_INTERVAL);
    sealRecoveryEndNanos = loop.nanoTime();
    isSealed = control.getEpoch().sealed();
    nextOfferNanos = loop.nanoTime();
    resetRounds();
  }

  /** Call it on {@code loop}. The monitor runs for the life of the loop. */
  public static void start(
      int nodeId,
      EventLoop loop,
      Network network,
      ControlNode control,
      StatusSource statuses,
      DatabaseProbe probe) {
    AccessMonitor monitor = new AccessMonitor(nodeId, loop, network, control, statuses, probe);
    network.register(
        ProbeMessage.PROTOCOL,
        (sender, message) -> {
          switch (message) {
            case ProbeMessage.Request request -> monitor.onRequest(sender.id(), request);
            case ProbeMessage.Offer offer -> monitor.onOffer(sender.id(), offer);
          }
        });
    loop.scheduleRepeating(TICK_INTERVAL, monitor::onTick);
  }

  private void onTick() {
    if (isSealed != control.getEpoch().sealed()) {
      isSealed = !isSealed;
      sealRecoveryEndNanos = computeDeadline(CONFIRMATION_DELAY_AFTER_SEAL);
    }
    if (control.getLeaderId() != NodeInfo.NO_NODE) {
      // An ordinary election ends before this deadline.
      nextConfirmationNanos = computeDeadline(CONFIRMATION_INTERVAL);
    } else if (isDue(nextConfirmationNanos) && isDue(sealRecoveryEndNanos)) {
      nextConfirmationNanos = computeDeadline(CONFIRMATION_INTERVAL);
      streamShards().forEach(shard -> probe.confirmPrimary(shard, control.getEpoch()));
    }

    List<Database> unresponsive =
        control.getLeaderId() == nodeId
            ? streamUsedDatabases().filter(this::isUnresponsive).toList()
            : List.of();
    Progress progress = new Progress(control.getEpoch().number(), unresponsive.size());
    if (unresponsive.isEmpty() || (roundTimeout.isZero() && progress.follows(lastProgress))) {
      resetRounds();
    } else if (isDue(nextRoundNanos)) {
      startRound(
          roundTimeout.isZero()
              ? unresponsive.stream().limit(FIRST_ROUND_DATABASE_COUNT).toList()
              : unresponsive);
    }
    lastProgress = progress;
  }

  /** A database that has answered the driver since its probe began was only slow. */
  private List<Database> listStillUnresponsive(List<Database> failed) {
    return control.getLeaderId() == nodeId
        ? failed.stream().filter(this::isUnresponsive).toList()
        : List.of();
  }

  private boolean isUnresponsive(Database database) {
    Epoch epoch = control.getEpoch();
    ShardStatus status = statuses.getStatus(database.site(), database.shard());
    // The last status remains for seconds, which is too long inside a write pause.
    return status == null
        || (status.epoch() < epoch.number()
            && (database.site() == epoch.primarySite() || isSourceSealed(database.shard())));
  }

  private boolean isSourceSealed(int shard) {
    Epoch epoch = control.getEpoch();
    ShardStatus source = statuses.getStatus(epoch.primarySite(), shard);
    return epoch.sealed() && source != null && source.epoch() == epoch.number();
  }

  private void resetRounds() {
    roundId++;
    roundTimeout = Duration.ZERO;
    nextRoundNanos = computeDeadline(FIRST_ROUND_DELAY);
  }

  private void startRound(List<Database> unresponsive) {
    long startedId = ++roundId;
    Duration timeout =
        roundTimeout.isZero()
            ? PROBE_TIMEOUT_MIN
            : Comparators.min(roundTimeout.multipliedBy(2), PROBE_TIMEOUT_MAX);
    roundTimeout = timeout;
    // One probe by this node, and two by a voter.
    nextRoundNanos = computeDeadline(timeout.multipliedBy(3).plus(FIRST_ROUND_DELAY));
    probe.findUnreachable(
        unresponsive,
        timeout,
        result -> {
          List<Database> failed = listStillUnresponsive(result);
          if (roundId == startedId && !failed.isEmpty()) {
            unreachable = failed;
            ProbeMessage request = new ProbeMessage.Request(roundId, failed, timeout.toMillis());
            control.getGroupStatus().healthyMembers().stream()
                .filter(id -> id != nodeId)
                .forEach(id -> network.send(id, ProbeMessage.PROTOCOL, request));
          }
        });
  }

  private void onRequest(int leaderId, ProbeMessage.Request request) {
    Duration timeout = Duration.ofMillis(request.timeoutMillis());
    probe.findUnreachable(
        request.unreachable(),
        timeout,
        failed -> {
          List<Database> reached =
              request.unreachable().stream().filter(each -> !failed.contains(each)).toList();
          // A learner cannot lead, but it may be the only node that reaches a restarted primary.
          reached.forEach(database -> probe.confirmPrimary(database.shard(), control.getEpoch()));
          if (!reached.isEmpty() && isVoter() && isDue(nextOfferNanos)) {
            probe.findUnreachable(
                streamUsedDatabases().toList(),
                timeout,
                allFailed ->
                    network.send(
                        leaderId,
                        ProbeMessage.PROTOCOL,
                        new ProbeMessage.Offer(request.roundId(), allFailed)));
          }
        });
  }

  private void onOffer(int voterId, ProbeMessage.Offer offer) {
    if (offer.roundId() != roundId || !isBetter(offer.unreachable(), unreachable)) {
      return;
    }
    long term = control.getGroupStatus().term();
    probe.findUnreachable(
        unreachable,
        roundTimeout,
        result -> {
          List<Database> failed = listStillUnresponsive(result);
          GroupStatus status = control.getGroupStatus();
          if (status.leaderId() == nodeId
              && status.term() == term
              && isBetter(offer.unreachable(), failed)) {
            LOG.warn("cannot reach {}; handing leadership to node {}", failed, voterId);
            nextOfferNanos = computeDeadline(OFFER_COOLDOWN);
            control.transferLeadership(voterId);
          }
        });
  }

  /** The order is strict and the same on every node, so fixed faults allow no cycle. */
  private boolean isBetter(List<Database> voterUnreachable, List<Database> ownUnreachable) {
    Site primary = control.getEpoch().primarySite();
    Comparator<List<Database>> byPrimaryCountAndTotal =
        Comparator.<List<Database>>comparingLong(
                databases -> databases.stream().filter(each -> each.site() == primary).count())
            .thenComparingInt(List::size);
    return byPrimaryCountAndTotal.compare(voterUnreachable, ownUnreachable) < 0;
  }

  private Stream<Database> streamUsedDatabases() {
    Epoch epoch = control.getEpoch();
    return Stream.of(Site.values())
        .filter(site -> site == epoch.primarySite() || epoch.replicating())
        .flatMap(site -> streamShards().mapToObj(shard -> new Database(site, shard)));
  }

  private IntStream streamShards() {
    return IntStream.range(0, control.getMembership().shardCount());
  }

  private boolean isVoter() {
    return control.getGroupStatus().membership().voters().contains(nodeId);
  }

  private long computeDeadline(Duration delay) {
    return loop.nanoTime() + delay.toNanos();
  }

  private boolean isDue(long deadlineNanos) {
    return loop.nanoTime() - deadlineNanos >= 0;
  }
}
