package io.twoshape.postgres.replication;

import com.google.common.collect.Maps;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Orders;
import io.twoshape.postgres.term.Reconciler;
import io.twoshape.postgres.term.ShardTerm;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Prepares the other site for the users' consumers of logical replication: it copies their
 * publications, and keeps a {@link SlotMirror} of each slot. None of this runs during a seal.
 */
public final class ConsumerFollower extends Reconciler {
  /** Each advance of a mirror reads the WAL from its restart position. */
  private static final Duration ADVANCE_INTERVAL = Duration.ofSeconds(5);

  private static final Duration PENDING_INTERVAL = Duration.ofSeconds(1);

  private final BooleanSupplier isStreaming;
  private volatile List<String> notices = List.of();
  private boolean isSettled;

  public ConsumerFollower(ShardTerm term, BooleanSupplier isStreaming) {
    super(term, Duration.ofMinutes(2));
    this.isStreaming = isStreaming;
  }

  /** Returns a line for each slot that the operator has yet to move to the primary. */
  public List<String> listNotices() {
    return notices;
  }

  @Override
  protected Duration runStep(Orders orders) throws InterruptedException {
    Epoch epoch = orders.epoch();
    Site primary = epoch.primarySite();
    if (epoch.sealed() || !hasEpoch(primary, epoch)) {
      return IDLE_DELAY;
    }
    notices =
        SlotMirror.readMirrors(getSharedSession(primary)).values().stream()
            .map(mirror -> ConsumerChecks.describeUnmovedSlot(term.shard(), primary, mirror))
            .toList();
    if (!epoch.replicating() || !isStreaming.getAsBoolean() || !hasConsumers()) {
      // No probe reports a slot's changes after a move.
      return notices.isEmpty() ? IDLE_DELAY : ADVANCE_INTERVAL;
    }
    isSettled = false;
    // SlotMover takes that lock too.
    var _ = DdlLock.tryExcludingFiles(getSession(primary), () -> followConsumers(epoch));
    return isSettled ? ADVANCE_INTERVAL : PENDING_INTERVAL;
  }

  private boolean hasEpoch(Site site, Epoch epoch) {
    return !epoch.tables().isEmpty()
        && DriverSchema.readControlRow(getSharedSession(site), term.shard().formatIdentity(site))
            .filter(control -> control.epoch() == epoch.number())
            .isPresent();
  }

  private boolean hasConsumers() {
    return Stream.of(Site.values())
        .anyMatch(
            site ->
                getSharedSession(site).queryBoolean("SELECT twoshape.describe_consumers() <> ''"));
  }

  private void followConsumers(Epoch epoch) {
    Site standbySite = epoch.primarySite().getOther();
    SqlSession primary = getSession(epoch.primarySite());
    SqlSession standby = getSession(standbySite);
    // The replay of a file's CREATE PUBLICATION would fail if the standby had it already.
    if (new StandbyObserver(term.shard(), standbySite, primary, standby)
        .findPendingTransaction()
        .isPresent()) {
      return;
    }
    String fence = term.formatCommand(epoch);
    boolean hasPublications = new Publications(primary, standby).copyPublications(fence);
    replaceMirrors(primary, standby, fence);
    Stream.of(Site.values()).forEach(this::advanceMirrors);
    isSettled =
        hasPublications
            && SlotMirror.readMirrors(standby).values().stream().allMatch(SlotMirror::isComplete);
  }

  /** Only the standby gets or loses a mirror. The primary's may have a consumer's last changes. */
  private static void replaceMirrors(SqlSession primary, SqlSession standby, String fence) {
    Map<String, UserSlot> slots = UserSlot.readSlots(primary);
    Set<String> usableNames =
        Maps.filterValues(
                SlotMirror.readMirrors(standby),
                mirror -> mirror.isUsableFor(slots.get(mirror.name())))
            .keySet();
    standby.execute(fence + "SELECT twoshape.drop_mirrors(?)", List.copyOf(usableNames));
    for (UserSlot slot : slots.values()) {
      if (!usableNames.contains(slot.name())) {
        SlotMirror.createMirror(slot, primary, standby, fence);
      }
    }
  }

  private void advanceMirrors(Site site) {
    SqlSession other = getSession(site.getOther());
    Set<String> mirrorNames = SlotMirror.readMirrors(getSession(site)).keySet();
    for (UserSlot slot : UserSlot.readSlots(other).values()) {
      if (!mirrorNames.contains(slot.name())) {
        continue;
      }
      for (List<String> lsns :
          other.queryRows(
              "SELECT source_lsn, pg_current_wal_insert_lsn() FROM twoshape.heartbeats WHERE site = ? AND source_lsn IS NOT NULL",
              row -> List.of(row.getString(1), row.getString(2)),
              site.toString())) {
        getSession(site)
            .execute(
                "SELECT twoshape.advance_mirror(?, ?::pg_lsn, ?::boolean, ?::pg_lsn, ?::pg_lsn)",
                slot.name(),
                slot.confirmedLsn().asString(),
                slot.filtersOrigin(),
                lsns.getFirst(),
                lsns.getLast());
      }
    }
  }
}
