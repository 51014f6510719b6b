package io.twoshape.postgres.replication;

import com.google.common.collect.Comparators;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.catalog.ServerVersion;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Shard;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.postgresql.replication.LogSequenceNumber;

/**
 * Moves a user's slot from the former primary to the current one, where it starts with the first
 * change that its consumer lacks. An interrupted move can be repeated.
 */
public final class SlotMover implements AutoCloseable {
  private static final String APPLICATION_NAME = "twoshape move-slot";
  private static final Duration TIMEOUT = Duration.ofMinutes(30);
  private static final Duration HEARTBEAT_TIMEOUT = Duration.ofMinutes(1);

  /**
   * The slot at the primary.
   *
   * @param lsn where its consumer must continue
   * @param isFormerSiteReached if false, that site may still have a slot of this name
   */
  public record Result(String lsn, boolean isFormerSiteReached) {}

  private final Shard shard;
  private final Epoch epoch;
  private final String name;
  private final SqlSession primary;
  private final SqlSession former;

  public SlotMover(Shard shard, Epoch epoch, String name) {
    this.shard = shard;
    this.epoch = epoch;
    this.name = name;
    primary = new SqlSession(shard.getUrl(epoch.primarySite()), APPLICATION_NAME, TIMEOUT);
    former = new SqlSession(shard.getUrl(getFormerSite()), APPLICATION_NAME, TIMEOUT);
  }

  /**
   * Throws {@link DatabaseException} with the cause of a refusal.
   *
   * @param storedLsn the former site's LSN up to which the consumer has processed the changes, if
   *     it stores that itself
   */
  public Result moveSlot(Optional<String> storedLsn) throws InterruptedException {
    lockPrimary();
    SlotMirror mirror = requireMirror();
    boolean isReached = isFormerSiteReachable();
    UserSlot slot = isReached ? UserSlot.readSlots(former).get(name) : null;
    requireUnusedName(slot);
    // A crash of the former site may have moved the slot back.
    LogSequenceNumber confirmedLsn =
        slot == null
            ? mirror.confirmedLsn()
            : Comparators.max(slot.confirmedLsn(), mirror.confirmedLsn());
    LogSequenceNumber consumerLsn =
        Comparators.max(
            storedLsn.map(LogSequenceNumber::valueOf).orElse(confirmedLsn), confirmedLsn);
    requireUsablePosition(mirror, slot, consumerLsn);

    boolean isSlotComplete =
        slot != null && epoch.replicating() && !mirror.isRetained() && mirror.hasSameSources();
    String lsn =
        advanceMirror(mirror, consumerLsn, isSlotComplete ? findReceivedLsn(consumerLsn) : null);
    if (slot != null) {
      retireSlot(slot, mirror, lsn, isSlotComplete && mirror.isCurrent());
    }
    createSlot(mirror, slot == null ? mirror.hasFailover() : slot.hasFailover());
    return new Result(lsn, isReached);
  }

  @Override
  public void close() {
    primary.close();
    former.close();
  }

  /** The lock excludes a seal and {@link ConsumerFollower} until the session ends. */
  private void lockPrimary() {
    Site site = epoch.primarySite();
    if (!DriverSchema.isCreated(primary)) {
      throw new DatabaseException("no site move has begun, so slot " + name + " has no mirror");
    }
    primary.execute("SELECT pg_advisory_lock(twoshape.get_ddl_lock_id())");
    if (!DriverSchema.readControlRow(primary, shard.formatIdentity(site)).orElseThrow().serving()) {
      throw new DatabaseException("site " + site + " is not open; wait for the cutover");
    }
  }

  private SlotMirror requireMirror() {
    SlotMirror mirror = SlotMirror.readMirrors(primary).get(name);
    if (mirror != null) {
      return mirror;
    }
    UserSlot slot = UserSlot.readSlots(primary).get(name);
    throw new DatabaseException(
        slot != null
            ? "slot %s is at the primary already, and has confirmed %s there"
                .formatted(name, slot.confirmedLsn().asString())
            : "the primary has no mirror of slot %s; check the name and --shard; if the mirror was lost, the consumer can continue only after a rollback"
                .formatted(name));
  }

  /** That site may be lost, or its database may be dropped. */
  private boolean isFormerSiteReachable() {
    try {
      former.connect();
    } catch (DatabaseException e) {
      if (epoch.replicating()) {
        throw new DatabaseException(
            "site %s does not answer: %s; if it is lost, run 'migrate detach' first"
                .formatted(getFormerSite(), e.getMessage()));
      }
      return false;
    }
    return true;
  }

  private void requireUnusedName(@Nullable UserSlot formerSlot) {
    for (String database :
        primary.queryTexts(
            "SELECT coalesce(database, '') FROM pg_replication_slots WHERE slot_name = ?", name)) {
      boolean isFormerSlot =
          formerSlot != null
              && database.equals(former.getUrl().database())
              && ConsumerChecks.isSameServer(primary, former);
      if (!isFormerSlot) {
        throw new DatabaseException(
            "the primary's server has another slot %s; if its consumer has created that, it lacks changes: stop the consumer, drop that slot and repeat this command"
                .formatted(name));
      }
    }
  }

  private void requireUsablePosition(
      SlotMirror mirror, @Nullable UserSlot slot, LogSequenceNumber consumerLsn) {
    if (slot != null && slot.isActive()) {
      throw new DatabaseException(
          "slot %s is in use at site %s; stop its consumer".formatted(name, getFormerSite()));
    }
    if (slot != null
        && former.queryBoolean(
            "SELECT ?::pg_lsn > pg_current_wal_flush_lsn()", consumerLsn.asString())) {
      throw new DatabaseException(
          "position %s is beyond the WAL of site %s; expected the consumer's last position there"
              .formatted(consumerLsn.asString(), getFormerSite()));
    }
    if (!mirror.hasChangesAfter(consumerLsn)) {
      throw new DatabaseException(
          "the consumer of slot %s is at %s, and the primary has only the changes after %s of site %s; pass a later --position if it has those, or else give it a new slot and a new snapshot"
              .formatted(
                  name, consumerLsn.asString(), mirror.requiredLsn().asString(), getFormerSite()));
    }
  }

  /** The consumer may have read some of the primary's own commits, which the stream had applied. */
  private @Nullable String findReceivedLsn(LogSequenceNumber consumerLsn)
      throws InterruptedException {
    HeartbeatWriter.awaitReplication(epoch.primarySite(), primary, former, HEARTBEAT_TIMEOUT);
    former.execute("SELECT twoshape.flush_wal()");
    return former
        .queryTexts("SELECT twoshape.find_received_lsn(?, ?::pg_lsn)", name, consumerLsn.asString())
        .getFirst();
  }

  /** Returns the mirror's new position. */
  private String advanceMirror(
      SlotMirror mirror, LogSequenceNumber consumerLsn, @Nullable String receivedLsn) {
    String lsn =
        primary
            .queryTexts(
                "SELECT twoshape.translate_lsn(?, ?::pg_lsn, ?::pg_lsn)",
                name,
                consumerLsn.asString(),
                receivedLsn)
            .getFirst();
    primary.execute(
        "UPDATE twoshape.slot_mirrors SET required_lsn = lsn, confirmed_lsn = lsn FROM CAST(? AS pg_lsn) AS lsn WHERE name = ?",
        consumerLsn.asString(),
        name);
    primary.execute("SELECT pg_replication_slot_advance(?, ?::pg_lsn)", mirror.slotName(), lsn);
    return lsn;
  }

  /** With {@code becomesMirror}, a rollback need not wait for the consumer. */
  private void retireSlot(
      UserSlot slot, SlotMirror mirror, String primaryLsn, boolean becomesMirror) {
    if (becomesMirror) {
      former.execute("SELECT twoshape.drop_slot(twoshape.format_mirror_name(?))", name);
      former.execute(
          "SELECT pg_copy_logical_replication_slot(?, twoshape.format_mirror_name(?))", name, name);
      former.execute(
          """
          DELETE FROM twoshape.slot_mirrors WHERE name = ?;
          INSERT INTO twoshape.slot_mirrors SELECT ?, ?, twoshape.hash_mirror_inputs(), lsn, lsn, NULL, NULL, NULL, ?::boolean
          FROM CAST(? AS pg_lsn) AS lsn
          """,
          name,
          name,
          slot.hasFailover(),
          mirror.filtersOrigin(),
          primaryLsn);
    }
    former.execute("SELECT pg_drop_replication_slot(?)", name);
  }

  private void createSlot(SlotMirror mirror, boolean hasFailover) {
    primary.execute("SELECT pg_copy_logical_replication_slot(?, ?)", mirror.slotName(), name);
    // No SQL function sets this option of a copy.
    if (hasFailover && ServerVersion.readVersion(primary).hasFailoverSlots()) {
      try (SqlSession replication = primary.createSibling().useReplicationProtocol()) {
        replication.execute("ALTER_REPLICATION_SLOT " + Sql.quoteName(name) + " (FAILOVER)");
      }
    }
    primary.execute(
        "SELECT twoshape.drop_mirrors(ARRAY(SELECT name::text FROM twoshape.slot_mirrors WHERE name <> ?))",
        name);
  }

  private Site getFormerSite() {
    return epoch.primarySite().getOther();
  }
}
