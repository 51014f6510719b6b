package io.twoshape.postgres.replication;

import com.google.common.collect.Sets;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.ShardStatus.Replication.State;
import io.twoshape.core.driver.WorkOrder;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.check.Waivers;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.sql.Sql;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Orders;
import io.twoshape.postgres.term.Reconciler;
import io.twoshape.postgres.term.ShardTerm;
import io.twoshape.postgres.upgrade.MovedTable;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/**
 * Creates the standby's copy and both streams, and removes the primary's end of them. Each step
 * reads its progress from the two catalogs, so any term can continue it.
 */
public final class StreamSetup extends Reconciler {
  private static final Duration INTERVAL = Duration.ofMillis(500);

  /** Empty for a table whose updates would fail if it were published. */
  private static final String PUBLISHABLE_COLUMNS =
      """
      SELECT attname || ' ' || format_type(atttypid, atttypmod) FROM pg_class JOIN pg_attribute ON attrelid = oid
      WHERE oid = to_regclass(?) AND attnum > 0 AND NOT attisdropped AND relpersistence = 'p' AND NOT relforcerowsecurity AND pg_has_role(relowner, 'USAGE')
        AND (relreplident = 'f' OR pg_get_replica_identity_index(oid) IS NOT NULL) AND NOT EXISTS (
          SELECT FROM pg_attribute LEFT JOIN pg_index ON indexrelid = pg_get_replica_identity_index(oid)
          WHERE attrelid = oid AND attgenerated <> '' AND (relreplident = 'f' OR attnum = ANY (indkey)))
      ORDER BY attnum
      """;

  /** pg_dump omits the comments of inherited constraints. */
  private static final String INHERITED_COMMENT_SCRIPTS =
      """
      SELECT format('COMMENT ON CONSTRAINT %I ON %s IS %L', conname, name, description)
      FROM twoshape.user_relations JOIN pg_constraint ON conrelid = user_relations.oid
        JOIN pg_description ON classoid = pg_constraint.tableoid AND objoid = pg_constraint.oid
      WHERE coninhcount > 0
      """;

  /** How far the setup is. */
  public record StreamState(State state, long copiedBytes) {}

  private final BooleanSupplier isConverted;
  private final Map<Site, String> connections = new EnumMap<>(Site.class);
  private final ConstraintRepair constraintRepair = new ConstraintRepair();
  private volatile StreamState stream = new StreamState(State.CONNECTING, 0);

  private volatile boolean isStandbyUnusable;

  /** Whether the standby is known to have its constraints, and no throttle's trigger. */
  private boolean isCopyFinished;

  /** A copy starts once {@code isConverted}, so that the standby receives each row once. */
  public StreamSetup(ShardTerm term, BooleanSupplier isConverted) {
    super(term, Duration.ofMinutes(2));
    this.isConverted = isConverted;
  }

  public StreamState getStream() {
    return stream;
  }

  /** Returns whether nothing can reach the standby until the operator creates its database anew. */
  public boolean isStandbyUnusable() {
    return isStandbyUnusable;
  }

  @Override
  protected Duration runStep(Orders orders) throws InterruptedException {
    Epoch epoch = orders.epoch();
    Site source = epoch.primarySite();
    if (epoch.sealed() || epoch.tables().isEmpty()) {
      return IDLE_DELAY;
    }
    DriverSchema.ControlRow control = readControlRow(source).orElse(null);
    if (control == null || control.epoch() != epoch.number()) {
      return INTERVAL;
    }
    if (!epoch.replicating()) {
      isStandbyUnusable = false;
      stopReplication(getPrimary(epoch), control);
      // A table that the driver no longer owns keeps its fence, which must then always pass.
      getSession(source)
          .execute(
              "DELETE FROM twoshape.timeline USING twoshape.control WHERE epoch = ?",
              epoch.number());
      getPrimary(epoch).changeTriggers(false);
      try {
        new CheckExemptions(getPrimary(epoch)).removeExemptions();
      } finally {
        // An exemption affects no client, so its removal may continue after the move has ended.
        stream = new StreamState(State.OFF, 0);
      }
      getSession(source)
          .execute(term.formatFence(epoch) + "SELECT twoshape.truncate_commit_markers()");
      restoreConstraints(source);
      return getSession(source).queryLong("SELECT pg_relation_size('twoshape.commit_markers')") > 0
          ? INTERVAL
          : IDLE_DELAY;
    }
    DriverSchema.ControlRow standby = readControlRow(source.getOther()).orElse(null);
    if (standby != null
        && !standby.copyId().isEmpty()
        && standby.copyId().equals(control.copyId())) {
      isStandbyUnusable = false;
      observeStream(epoch, orders.work());
      return stream.state() == State.STREAMING && listUnsubscribedTables(epoch).isEmpty()
          ? IDLE_DELAY
          : INTERVAL;
    }
    stream = new StreamState(State.COPYING, 0);
    isCopyFinished = false;
    // StandbyGuard creates the control row.
    if (standby == null) {
      isStandbyUnusable = !MoveChecks.isEmpty(getSession(source.getOther()));
      return Duration.ofMillis(100);
    }
    // A restore of the schema locks that row, so no earlier one can commit after this statement.
    getSession(source.getOther()).execute(term.formatCommand(epoch));
    if (!readControlRow(source.getOther()).orElseThrow().copyId().equals(standby.copyId())) {
      return Duration.ZERO;
    }
    isStandbyUnusable = !MoveChecks.isEmpty(getSession(source.getOther()));
    if (isStandbyUnusable) {
      stopReplication(getStandby(epoch), standby);
      stopReplication(getPrimary(epoch), control);
      throw new DatabaseException(
          getStandby(epoch).findCopyFailure().map(failure -> failure + "; ").orElse("")
              + MoveChecks.NOT_EMPTY);
    }
    if (isConverted.getAsBoolean() && !orders.work().paused()) {
      new CopyThrottle(getStandby(epoch)).setRate(orders.work());
      startCopy(epoch, control.scriptEpoch());
    }
    return Duration.ofMillis(200);
  }

  private static void stopReplication(StreamEndpoint endpoint, DriverSchema.ControlRow control) {
    if (!control.copyId().isEmpty() || endpoint.hasSlot()) {
      endpoint.stopReplication();
    }
  }

  private void startCopy(Epoch epoch, long scriptEpoch) throws InterruptedException {
    Site source = epoch.primarySite();
    StreamEndpoint primary = getPrimary(epoch);
    // Publishing a table without a replica identity would make its updates fail.
    List<String> blockers =
        Waivers.readEpoch(epoch)
            .listBlockers(
                new MoveChecks(term.shard(), source, this::getSession).listContentBlockers());
    if (!blockers.isEmpty()) {
      throw new DatabaseException(blockers.getFirst());
    }
    primary.changeTriggers(true);
    UUID copyId = UUID.randomUUID();
    primary.stopReplication();
    // pin_settings() reads the defaults with which its session has started.
    primary.session().close();
    getSession(source.getOther()).close();
    primary
        .session()
        .execute(
            primary.fence()
                + "SELECT twoshape.pin_settings(), twoshape.check_dropped_origins(); UPDATE twoshape.control SET copy_id = ?, copy_failure = NULL",
            copyId);
    primary.createPublication(primary.listTables());
    String schema = SchemaDump.dumpSchema(primary.session());
    // The standby runs the scripts after scriptEpoch, so the dump must contain none of them.
    primary.session().execute(primary.fence());
    // The dump changes session settings.
    try (SqlSession session = getSession(source.getOther())) {
      session.execute(
          term.formatFence(epoch)
              + """
              SELECT twoshape.pin_settings(), twoshape.run_script(?);
              UPDATE twoshape.control SET copy_id = ?, script_epoch = ?;
              SELECT twoshape.drop_constraints(ARRAY(SELECT twoshape.list_unvalidated_constraints()));
              """
              + CopyThrottle.ADD_ALL_TRIGGERS,
          schema + formatSubscription(source, true),
          copyId,
          scriptEpoch);
    }
  }

  private void observeStream(Epoch epoch, WorkOrder work) throws InterruptedException {
    Optional<Long> retained = getPrimary(epoch).findRetainedBytes();
    boolean reversed = !getPrimary(epoch).listSubscribedTables().isEmpty();
    Optional<String> failure =
        retained.isEmpty() || (reversed && getStandby(epoch).findRetainedBytes().isEmpty())
            ? Optional.of("a replication slot is lost")
            : getPrimary(epoch)
                .findCopyFailure()
                .or(() -> getStandby(epoch).findCopyFailure())
                .or(() -> getStandby(epoch).findLostTableSlot(getPrimary(epoch)));
    SqlSession standby = getStandby(epoch).session();
    if (failure.isPresent()) {
      stream = new StreamState(State.COPYING, 0);
      standby.execute(
          term.formatCommand(epoch) + "UPDATE twoshape.control SET copy_failure = ?",
          failure.get());
      getStandby(epoch).stopReplication();
      throw new DatabaseException("the copy is abandoned, because " + failure.get());
    }
    updateConnection(epoch.primarySite().getOther(), getStandby(epoch));
    if (reversed) {
      updateConnection(epoch.primarySite(), getPrimary(epoch));
    }
    getPrimary(epoch).matchSynchronousCommit();
    getStandby(epoch).matchSynchronousCommit();
    CopyThrottle throttle = new CopyThrottle(getStandby(epoch));
    List<String> uncopiedTables =
        standby.queryTexts(
            "SELECT srrelid::regclass FROM pg_subscription_rel WHERE srsubstate <> 'r'");
    if (!uncopiedTables.isEmpty()) {
      isCopyFinished = false;
      throttle.setRate(work);
      long copiedBytes =
          standby.queryLong(
              "SELECT sum(pg_table_size(oid)) FROM twoshape.user_relations WHERE relkind = 'r'");
      stream = new StreamState(State.COPYING, copiedBytes);
      // The standby would wait for a dropped table without end, and refuse to drop its own.
      if (!getPrimary(epoch).listPublishedTables().containsAll(uncopiedTables)) {
        getStandby(epoch).refreshSubscription(true);
      }
      constraintRepair.suspendConstraints(getPrimary(epoch), getStandby(epoch));
      return;
    }
    if (!isCopyFinished) {
      throttle.dropTriggers();
      restoreConstraints(epoch.primarySite().getOther());
      isCopyFinished = true;
    }
    extendReverseStream(epoch, reversed);
    new HeartbeatSubscription(getPrimary(epoch), getStandby(epoch), epoch.primarySite().getOther())
        .selectHeartbeats();
    try {
      // A comparison that started before a table's triggers would be repeated.
      getPrimary(epoch).changeTriggers(true);
      getStandby(epoch).changeTriggers(true);
    } finally {
      stream = new StreamState(State.STREAMING, 0);
    }
    copyNewTables(epoch, work);
    MovedTable.releaseNames(standby, epoch);
  }

  private void restoreConstraints(Site site) {
    if (ConstraintRepair.hasSuspendedConstraints(getSession(site))) {
      runWithoutTimeout(site, ConstraintRepair::restoreConstraints);
    }
  }

  /** Prepares the tables that have been copied for a cutover and its rollback. */
  private void extendReverseStream(Epoch epoch, boolean reversed) {
    Set<String> tables =
        Sets.intersection(
            getPrimary(epoch).listPublishedTables(), getStandby(epoch).listSubscribedTables());
    StreamEndpoint standby = getStandby(epoch);
    Set<String> unpublished = Sets.difference(tables, standby.listPublishedTables());
    if (!unpublished.isEmpty()) {
      // The planner needs statistics from the first query after a cutover.
      standby
          .session()
          .queryTexts(
              "SELECT 'ANALYZE ' || name FROM twoshape.user_relations WHERE relkind IN ('r', 'p') AND pg_stat_get_last_analyze_time(oid) IS NULL")
          .forEach(standby.session()::execute);
    }
    if (!reversed) {
      addUnvalidatedConstraints(epoch);
      standby.createPublication(tables);
      getSession(epoch.primarySite())
          .execute(
              term.formatFence(epoch) + "SELECT twoshape.run_script(?)",
              formatSubscription(epoch.primarySite().getOther(), false));
      return;
    }
    standby.publishTables(unpublished);
    if (!getPrimary(epoch).listSubscribedTables().containsAll(tables)) {
      getPrimary(epoch).refreshSubscription(false);
    }
  }

  private void addUnvalidatedConstraints(Epoch epoch) {
    for (String script :
        getSession(epoch.primarySite())
            .queryTexts(
                "SELECT twoshape.format_constraint(twoshape.list_unvalidated_constraints()) UNION ALL "
                    + INHERITED_COMMENT_SCRIPTS)) {
      try {
        getSession(epoch.primarySite().getOther())
            .execute(term.formatCommand(epoch) + "SELECT twoshape.run_script(?)", script);
      } catch (DatabaseException e) {
        // It exists already, or DDL has run at one site only, which the catalog gate names.
        if (!e.getSqlState().matches("(42|3F|55).*")) {
          throw e;
        }
      }
    }
  }

  /** Starts the copy of each table that has since been created at both sites. */
  private void copyNewTables(Epoch epoch, WorkOrder work) {
    StreamEndpoint standby = getStandby(epoch);
    Set<String> tables =
        listUnsubscribedTables(epoch).stream()
            .filter(name -> isReadyForCopy(epoch.primarySite(), name))
            .collect(Collectors.toSet());
    if (!tables.isEmpty()) {
      isCopyFinished = false;
      StreamEndpoint primary = getPrimary(epoch);
      primary.publishTables(Sets.difference(tables, primary.listPublishedTables()));
      CopyThrottle throttle = new CopyThrottle(standby);
      throttle.setRate(work);
      throttle.addTriggers(tables);
      getStandby(epoch).refreshSubscription(true);
    }
  }

  private Set<String> listUnsubscribedTables(Epoch epoch) {
    StreamEndpoint standby = getStandby(epoch);
    return Sets.difference(standby.listTables(), standby.listSubscribedTables());
  }

  private boolean isReadyForCopy(Site source, String table) {
    List<String> columns = getSession(source).queryTexts(PUBLISHABLE_COLUMNS, table);
    SqlSession standby = getSession(source.getOther());
    return !columns.isEmpty()
        && columns.equals(standby.queryTexts(PUBLISHABLE_COLUMNS, table))
        && !standby.queryBoolean("SELECT EXISTS (SELECT FROM ONLY " + table + ")");
  }

  /** The password or the URL may have changed since the subscription was created. */
  private void updateConnection(Site subscriber, StreamEndpoint endpoint) {
    String connection = formatConnection(subscriber.getOther());
    if (!connection.equals(connections.get(subscriber))) {
      endpoint
          .session()
          .execute(
              endpoint.fence() + "SELECT twoshape.run_script(?)",
              "ALTER SUBSCRIPTION twoshape CONNECTION " + Sql.quoteText(connection));
      connections.put(subscriber, connection);
    }
  }

  private String formatConnection(Site publisher) {
    DatabaseUrl url = term.shard().getUrl(publisher);
    return url.formatConnectionString()
        + url.findPassword()
            .map(password -> " " + DatabaseUrl.formatSetting("password", password))
            .orElse("")
        + " options='-c statement_timeout=0 -c transaction_timeout=0 -c lock_timeout=0 -c idle_in_transaction_session_timeout=0 -c idle_session_timeout=0 -c row_security=off'";
  }

  /** With origin = none, a change that arrived from the other site is not sent back. */
  private String formatSubscription(Site publisher, boolean copiesRows) {
    return "CREATE SUBSCRIPTION twoshape CONNECTION %s PUBLICATION twoshape WITH (create_slot = false, slot_name = %s, copy_data = %s, origin = none, failover = true, streaming = off);"
        .formatted(
            Sql.quoteText(formatConnection(publisher)),
            Sql.quoteText(term.shard().formatSlotName(publisher)),
            copiesRows);
  }

  private StreamEndpoint getPrimary(Epoch epoch) {
    Site site = epoch.primarySite();
    return new StreamEndpoint(
        getSession(site), term.shard().formatSlotName(site), term.formatFence(epoch));
  }

  private StreamEndpoint getStandby(Epoch epoch) {
    Site site = epoch.primarySite().getOther();
    return new StreamEndpoint(
        getSession(site), term.shard().formatSlotName(site), term.formatCommand(epoch));
  }

  private Optional<DriverSchema.ControlRow> readControlRow(Site site) {
    return DriverSchema.readControlRow(getSession(site), term.shard().formatIdentity(site));
  }
}
