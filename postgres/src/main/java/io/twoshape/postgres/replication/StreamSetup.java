package io.twoshape.postgres.replication;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.ShardStatus.Replication.State;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Orders;
import io.twoshape.postgres.term.Reconciler;
import io.twoshape.postgres.term.ShardTerm;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.BooleanSupplier;

/**
 * Creates the standby's copy and both streams, and removes the primary's end of them. Each step
 * reads its progress from the two catalogs, so any term can continue it.
 */
public final class StreamSetup extends Reconciler {
  private static final Duration INTERVAL = Duration.ofMillis(500);

  /** Each statement takes one table's lock, because taking all at once deadlocks under load. */
  private static final String FENCE_CHANGES =
      """
      SELECT format('SET LOCAL lock_timeout = ''2s''; LOCK ONLY %s IN SHARE UPDATE EXCLUSIVE MODE; SET LOCAL lock_timeout = ''50ms''; ', name)
        || format(CASE WHEN tgname IS NULL
                  THEN 'CREATE TRIGGER twoshape_fence BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %s EXECUTE FUNCTION twoshape.check_fence()'
                  ELSE 'DROP TRIGGER twoshape_fence ON %s' END, name)
      FROM twoshape.user_relations LEFT JOIN pg_trigger ON tgrelid = user_relations.oid AND tgname = 'twoshape_fence'
      WHERE relkind IN ('r', 'p') AND (tgname IS NULL) = ?
      """;

  /**
   * How far the setup is.
   *
   * @param retainedBytes the WAL that the primary keeps for the standby
   */
  public record StreamState(State state, long copiedBytes, long retainedBytes) {}

  private final BooleanSupplier isConverted;
  private volatile StreamState stream = new StreamState(State.CONNECTING, 0, 0);

  /** A copy starts once {@code isConverted}, so that the standby receives each row once. */
  public StreamSetup(ShardTerm term, BooleanSupplier isConverted) {
    super(term, Duration.ofMinutes(2));
    this.isConverted = isConverted;
  }

  public StreamState getStream() {
    return stream;
  }

  @Override
  protected Duration runStep(Orders orders) throws InterruptedException {
    Epoch epoch = orders.epoch();
    Site source = epoch.primarySite();
    if (epoch.sealed() || epoch.tables().isEmpty()) {
      return INTERVAL;
    }
    DriverSchema.ControlRow control = readControlRow(source).orElse(null);
    if (control == null || control.epoch() != epoch.number()) {
      return Duration.ofMillis(50);
    }
    if (!epoch.replicating()) {
      if (!control.copyId().isEmpty() || hasSlot(source)) {
        getSession(source)
            .execute(
                term.formatFence(epoch) + "SELECT twoshape.stop_replication(?)",
                term.shard().formatSlotName(source));
      }
      changeFenceTriggers(epoch);
      stream = new StreamState(State.OFF, 0, 0);
      closeStandbySession(epoch);
      return INTERVAL;
    }
    DriverSchema.ControlRow standby = readControlRow(source.getOther()).orElse(null);
    if (standby != null
        && !standby.copyId().isEmpty()
        && standby.copyId().equals(control.copyId())) {
      observeStream(epoch);
      return INTERVAL;
    }
    stream = new StreamState(State.COPYING, 0, 0);
    if (!MoveChecks.isEmpty(getSession(source.getOther()))) {
      closeStandbySession(epoch);
      throw new DatabaseException(MoveChecks.NOT_EMPTY);
    }
    if (isConverted.getAsBoolean() && !orders.work().paused()) {
      startCopy(epoch, control.scriptEpoch());
    }
    return Duration.ofMillis(100);
  }

  private void startCopy(Epoch epoch, long scriptEpoch) throws InterruptedException {
    Site source = epoch.primarySite();
    Site target = source.getOther();
    // Publishing a table without a replica identity would make its updates fail.
    List<String> blockers =
        getSession(source).queryTexts(Sql.withUserRelations(Sql.loadScript("content-blockers")));
    if (!blockers.isEmpty()) {
      throw new DatabaseException(blockers.getFirst());
    }
    changeFenceTriggers(epoch);
    UUID copyId = UUID.randomUUID();
    getSession(source)
        .execute(
            term.formatFence(epoch)
                + "SELECT twoshape.stop_replication(?); UPDATE twoshape.control SET copy_id = ?",
            term.shard().formatSlotName(source),
            copyId);
    publishTables(source, term.formatFence(epoch));
    String schema = SchemaDump.dumpSchema(term.shard().getUrl(source));
    // The standby runs the scripts after scriptEpoch, so the dump must contain none of them.
    getSession(source).execute(term.formatFence(epoch));
    // The dump changes session settings.
    try (SqlSession session = getSession(target)) {
      session.execute(
          DriverSchema.formatCreation(
                  term.shard().formatIdentity(target), term.term(), epoch.number(), false)
              + "SELECT twoshape.set_fence(false), twoshape.revoke_connect(); UPDATE twoshape.control SET copy_id = ?, script_epoch = ?; SELECT twoshape.run_script(?)",
          copyId,
          scriptEpoch,
          schema + formatSubscription(source, true));
    }
  }

  private void observeStream(Epoch epoch) {
    Site source = epoch.primarySite();
    Site target = source.getOther();
    OptionalLong retained = findRetainedBytes(source);
    boolean reversed =
        getSession(source).queryBoolean("SELECT EXISTS (SELECT FROM pg_subscription_rel)");
    SqlSession standby = getSession(target);
    // A slot is lost to max_slot_wal_keep_size or a failover. A restore can reopen a standby.
    if (retained.isEmpty()
        || (reversed && findRetainedBytes(target).isEmpty())
        || standby.queryBoolean("SELECT is_open FROM twoshape.fence")) {
      standby.execute(
          term.formatCommand(epoch)
              + "SELECT twoshape.set_serving(false), twoshape.revoke_connect()");
      standby.execute(
          term.formatCommand(epoch)
              + "SELECT twoshape.terminate_sessions(), twoshape.set_fence(false), twoshape.stop_replication(?)",
          term.shard().formatSlotName(target));
      throw new DatabaseException(
          "the copy is abandoned, because a replication slot is lost or the standby was open");
    }
    long retainedBytes = retained.getAsLong();
    if (standby.queryBoolean(
        "SELECT EXISTS (SELECT FROM pg_subscription_rel WHERE srsubstate <> 'r')")) {
      long copiedBytes =
          standby.queryLong(
              "SELECT sum(pg_table_size(oid)) FROM twoshape.user_relations WHERE relkind = 'r'");
      stream = new StreamState(State.COPYING, copiedBytes, retainedBytes);
      return;
    }
    if (!reversed) {
      // A session may have connected while the database was empty.
      getSession(target)
          .execute(term.formatCommand(epoch) + "SELECT twoshape.terminate_sessions()");
      // The planner needs statistics from the first query after a cutover.
      standby
          .queryTexts(
              "SELECT 'ANALYZE ' || name FROM twoshape.user_relations WHERE relkind IN ('r', 'p') AND pg_stat_get_last_analyze_time(oid) IS NULL")
          .forEach(standby::execute);
      publishTables(target, term.formatCommand(epoch));
      getSession(source)
          .execute(
              term.formatFence(epoch) + "SELECT twoshape.run_script(?)",
              formatSubscription(target, false));
    }

    stream = new StreamState(State.STREAMING, 0, retainedBytes);
  }

  private OptionalLong findRetainedBytes(Site site) {
    return getSession(site)
        .queryRows(
            "SELECT pg_current_wal_lsn() - restart_lsn FROM pg_replication_slots WHERE slot_name = ? AND invalidation_reason IS NULL",
            row -> row.getLong(1),
            term.shard().formatSlotName(site))
        .stream()
        .mapToLong(Long::longValue)
        .findFirst();
  }

  /** The slot follows the publication, because it cannot decode WAL that is older. */
  private void publishTables(Site site, String fence) {
    if (hasSlot(site)) {
      return;
    }
    SqlSession session = getSession(site);
    List<String> tables = new ArrayList<>(DriverSchema.PUBLISHED_TABLES);
    tables.addAll(
        session.queryTexts(
            "SELECT 'ONLY ' || name FROM twoshape.user_relations WHERE relkind = 'r'"));
    session.execute(
        fence
            + "SET LOCAL lock_timeout = '2s'; DROP PUBLICATION IF EXISTS twoshape; CREATE PUBLICATION twoshape FOR TABLE "
            + String.join(", ", tables));
    session.execute(
        "SELECT pg_create_logical_replication_slot(?, 'pgoutput', failover => true)",
        term.shard().formatSlotName(site));
  }

  /** With origin = none, a change that arrived from the other site is not sent back. */
  private String formatSubscription(Site publisher, boolean copiesRows) {
    DatabaseUrl url = term.shard().getUrl(publisher);
    String connection =
        url.formatConnectionString()
            + url.findPassword()
                .map(password -> " " + DatabaseUrl.formatSetting("password", password))
                .orElse("")
            + " options='-c statement_timeout=0 -c transaction_timeout=0 -c row_security=off'";
    return "CREATE SUBSCRIPTION twoshape CONNECTION %s PUBLICATION twoshape WITH (create_slot = false, slot_name = %s, copy_data = %s, origin = none, failover = true, streaming = off);"
        .formatted(
            Sql.quoteText(connection),
            Sql.quoteText(term.shard().formatSlotName(publisher)),
            copiesRows);
  }

  private void changeFenceTriggers(Epoch epoch) {
    SqlSession session = getSession(epoch.primarySite());
    session
        .queryTexts(FENCE_CHANGES, epoch.replicating())
        .forEach(change -> session.execute(term.formatFence(epoch) + change));
  }

  private void closeStandbySession(Epoch epoch) {
    if (term.shard().urls().containsKey(epoch.primarySite().getOther())) {
      getSession(epoch.primarySite().getOther()).close();
    }
  }

  private boolean hasSlot(Site site) {
    return getSession(site)
        .queryBoolean(
            "SELECT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = ?)",
            term.shard().formatSlotName(site));
  }

  private Optional<DriverSchema.ControlRow> readControlRow(Site site) {
    return DriverSchema.readControlRow(getSession(site), term.shard().formatIdentity(site));
  }
}
