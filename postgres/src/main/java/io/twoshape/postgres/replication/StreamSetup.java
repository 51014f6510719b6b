package io.twoshape.postgres.replication;

import com.google.common.collect.Sets;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.ShardStatus.Replication.State;
import io.twoshape.core.driver.WorkOrder;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.check.Finding;
import io.twoshape.postgres.check.Waivers;
import io.twoshape.postgres.copy.CopyState;
import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.shape.ShapeScripts;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Orders;
import io.twoshape.postgres.term.Reconciler;
import io.twoshape.postgres.term.ShardTerm;
import io.twoshape.postgres.upgrade.MovedTable;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Creates the standby's schema and both streams, and removes the primary's end of them. Each step
 * reads its progress from the two catalogs, so any term can continue it.
 */
public final class StreamSetup extends Reconciler {
  private static final Duration INTERVAL = Duration.ofMillis(250);

  /** Each step for a table that cannot be copied yet repeats the checks of the whole schema. */
  private static final Duration NEW_TABLE_INTERVAL = Duration.ofSeconds(2);

  /** Empty for a table whose updates would fail if it were published. */
  private static final String PUBLISHABLE_COLUMNS =
      """
      SELECT attname || ' ' || format_type(atttypid, atttypmod) FROM pg_class JOIN pg_attribute ON attrelid = oid
      WHERE oid = to_regclass(?) AND attnum > 0 AND NOT attisdropped AND relpersistence = 'p' AND NOT (relforcerowsecurity AND row_security_active(oid)) AND pg_has_role(relowner, 'USAGE')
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
  private final Map<Site, SubscriptionConnection> connections = new EnumMap<>(Site.class);
  private final ConstraintRepair constraintRepair = new ConstraintRepair();
  private final ReplayTimer replayTimer = new ReplayTimer();
  private volatile StreamState stream = new StreamState(State.CONNECTING, 0);

  private volatile boolean isStandbyUnusable;
  private volatile boolean isStartingCopy;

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

  /** Returns whether a step that has not seen the current gate request may start a table's copy. */
  public boolean isStartingCopy() {
    return isStartingCopy;
  }

  /** Returns whether nothing can reach the standby until the operator empties it. */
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
      // A promotion can interrupt the copy of a table.
      new CopyThrottle(getPrimary(epoch)).dropTriggers();
      if (new TableAdaptations(getPrimary(epoch)).hasRecords()) {
        changeTables(getPrimary(epoch), source, TableAdaptations::restoreTables);
      }
      try {
        new CheckExemptions(getPrimary(epoch)).removeExemptions();
      } finally {
        // An exemption affects no client, so its removal may continue after the move has ended.
        stream = new StreamState(State.OFF, 0);
      }
      restoreConstraints(source);
      return IDLE_DELAY;
    }
    DriverSchema.ControlRow standby = readControlRow(source.getOther()).orElse(null);
    if (standby != null
        && !standby.copyId().isEmpty()
        && standby.copyId().equals(control.copyId())) {
      isStandbyUnusable = false;
      observeStream(epoch, orders.work(), control.copyId());
      if (stream.state() != State.STREAMING) {
        return INTERVAL;
      }
      return listUnsubscribedTables(epoch).isEmpty() && !replayTimer.isPending()
          ? IDLE_DELAY
          : NEW_TABLE_INTERVAL;
    }
    Optional<String> loss = standby == null ? Optional.empty() : findLostCommits(epoch);
    if (loss.isPresent()) {
      stream = new StreamState(State.DIVERGED, 0);
      stopReplication(getPrimary(epoch), control);
      throw new DatabaseException(loss.get() + "; " + LostCommits.REMEDY);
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
    List<Finding> blockers = listContentBlockers(epoch);
    if (!blockers.isEmpty()) {
      throw new DatabaseException(blockers.getFirst().formatLine());
    }
    primary.changeTriggers(true);
    primary.stopReplication();
    // pin_settings() reads the defaults with which its session has started.
    primary.session().close();
    getSession(source.getOther()).close();
    var _ = DdlLock.tryExcludingFiles(primary.session(), () -> copySchema(epoch, scriptEpoch));
  }

  private void copySchema(Epoch epoch, long scriptEpoch) throws InterruptedException {
    Site source = epoch.primarySite();
    StreamEndpoint primary = getPrimary(epoch);
    UUID copyId = UUID.randomUUID();
    primary
        .session()
        .execute(
            primary.fence()
                + "SELECT twoshape.pin_settings(), twoshape.check_dropped_origins(); UPDATE twoshape.control SET copy_id = ?, copy_failure = NULL, compared_timeline = twoshape.identify_database(twoshape.get_timeline())",
            copyId);
    // Publishing a table without a replica identity would make its updates fail.
    Set<String> tables = primary.listTables();
    adaptTables(primary, source, tables);
    primary.createPublication(tables);
    String followedTables =
        primary.session().queryTexts("SELECT twoshape.read_followed_tables()").getFirst();
    String schema = SchemaDump.dumpSchema(primary.session());
    // The dump may have the loss fence of a contract that is then cancelled.
    String fenceRemoval =
        epoch.phase() != Phase.SITE_CUTOVER
            ? ""
            : ShapeLayout.findAllInstalled(primary.session(), Transitions.listChangingTables(epoch))
                .map(layouts -> ShapeScripts.planLossFence(layouts, 0))
                .orElse("");
    // The standby runs the scripts after scriptEpoch, so the dump must contain none of them.
    primary.session().execute(primary.fence());
    // The dump changes session settings.
    try (SqlSession session = getSession(source.getOther())) {
      session.execute(
          term.formatFence(epoch)
              + """
              SELECT twoshape.pin_settings(), twoshape.run_script(?);
              SELECT twoshape.run_script(?);
              UPDATE twoshape.control SET copy_id = ?, script_epoch = ?;
              SELECT twoshape.drop_constraints(ARRAY(SELECT twoshape.list_unvalidated_constraints()));
              INSERT INTO twoshape.site_copy DEFAULT VALUES;
              SELECT twoshape.write_followed_tables(?::jsonb);
              """
              + TableAdaptations.INSERT_RECORDS,
          schema,
          fenceRemoval,
          copyId,
          scriptEpoch,
          followedTables,
          new TableAdaptations(primary).readRecords());
    }
  }

  private List<Finding> listContentBlockers(Epoch epoch) {
    Waivers waivers = Waivers.readEpoch(epoch);
    return new MoveChecks(term.shard(), epoch.primarySite(), this::getSession)
        .listContentBlockers().stream().filter(finding -> !waivers.isWaived(finding)).toList();
  }

  private void adaptTables(StreamEndpoint endpoint, Site site, Set<String> tables) {
    Set<String> pending =
        Sets.intersection(new TableAdaptations(endpoint).listPendingTables(), tables);
    if (!pending.isEmpty()) {
      changeTables(endpoint, site, adaptations -> adaptations.adaptTables(pending));
    }
  }

  /** A change of persistence rewrites its table. */
  private void changeTables(StreamEndpoint endpoint, Site site, Consumer<TableAdaptations> change) {
    runWithoutTimeout(
        site,
        session ->
            change.accept(
                new TableAdaptations(
                    new StreamEndpoint(session, endpoint.slotName(), endpoint.fence()))));
  }

  private void observeStream(Epoch epoch, WorkOrder work, String copyId)
      throws InterruptedException {
    CopyState copy = CopyState.readState(getStandby(epoch).session()).orElse(null);
    boolean loading = copy != null && copy.stage() == CopyState.Stage.LOADING;
    // Until the rows are loaded, the copier creates and replaces the slot.
    boolean hasSlot = loading || getPrimary(epoch).findRetainedBytes().isPresent();
    boolean reversed = !getPrimary(epoch).listSubscribedTables().isEmpty();
    Optional<String> failure =
        !hasSlot || (reversed && getStandby(epoch).findRetainedBytes().isEmpty())
            ? Optional.of("a replication slot is lost")
            : getPrimary(epoch)
                .findCopyFailure()
                .or(() -> getStandby(epoch).findCopyFailure())
                .or(() -> getStandby(epoch).findLostTableSlot(getPrimary(epoch)));
    Optional<String> loss =
        findLostCommits(epoch)
            .or(
                () ->
                    hasSlot
                        ? Optional.empty()
                        : LostCommits.findPossibleFailure(getPrimary(epoch)));
    failure = loss.isPresent() ? loss : failure;
    SqlSession standby = getStandby(epoch).session();
    if (failure.isPresent()) {
      stream = new StreamState(loss.isPresent() ? State.DIVERGED : State.COPYING, 0);
      standby.execute(
          term.formatCommand(epoch) + "UPDATE twoshape.control SET copy_failure = ?",
          failure.get());
      getStandby(epoch).stopReplication();
      throw new DatabaseException("the copy is abandoned, because " + failure.get());
    }
    if (copy != null) {
      stream = new StreamState(State.COPYING, copy.copiedBytes());
    }
    // A table's updates fail from the moment at which DDL drops the index of its identity.
    adaptTables(getPrimary(epoch), epoch.primarySite(), getPrimary(epoch).listPublishedTables());
    if (loading) {
      return;
    }
    CopyHandover handover = new CopyHandover(getPrimary(epoch), getStandby(epoch));
    if (copy != null && copy.stage() == CopyState.Stage.LOADED) {
      handover.subscribe(getSubscription(epoch.primarySite()));
      getConnection(epoch.primarySite().getOther(), copyId, true).recordCreation(getStandby(epoch));
    }
    boolean hasTimeout = !replayTimer.isOverdue(createObserver(epoch));
    getConnection(epoch.primarySite().getOther(), copyId, hasTimeout)
        .updateSubscription(getStandby(epoch), getPrimary(epoch));
    if (reversed) {
      getConnection(epoch.primarySite(), copyId, true)
          .updateSubscription(getPrimary(epoch), getStandby(epoch));
    }
    getPrimary(epoch).matchSynchronousCommit();
    getStandby(epoch).matchSynchronousCommit();
    getPrimary(epoch).matchSubscriptionRole();
    getStandby(epoch).matchSubscriptionRole();
    adaptTables(
        getStandby(epoch),
        epoch.primarySite().getOther(),
        getStandby(epoch).listSubscribedTables());
    CopyThrottle throttle = new CopyThrottle(getStandby(epoch));
    if (copy != null) {
      throttle.setRate(work);
    }
    boolean caughtUp = copy == null || handover.finishHandover();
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
    if (!caughtUp) {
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
    for (Site site : Site.values()) {
      getSession(site)
          .execute("SELECT twoshape.create_audit_slot(?)", term.shard().formatSlotName(site));
    }
    try {
      // A comparison that started before a table's triggers would be repeated.
      getPrimary(epoch).changeTriggers(true);
      getStandby(epoch).changeTriggers(true);
    } finally {
      stream = new StreamState(State.STREAMING, 0);
    }
    if (!listUnsubscribedTables(epoch).isEmpty()) {
      var _ =
          DdlLock.tryExcludingFiles(
              getSession(epoch.primarySite()), () -> copyNewTables(epoch, work));
    }
    MovedTable.releaseNames(standby, epoch);
  }

  private Optional<String> findLostCommits(Epoch epoch) {
    return LostCommits.findFailure(
            epoch.primarySite(), getPrimary(epoch).session(), getStandby(epoch).session())
        .or(() -> getStandby(epoch).findCopyFailure().filter(LostCommits::isLoss));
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
      new EventTriggers(getSession(epoch.primarySite()), standby.session())
          .copyTriggers(standby.fence());
      standby.createPublicationAndSlot(tables);
      getSession(epoch.primarySite())
          .execute(
              term.formatFence(epoch)
                  + getSubscription(epoch.primarySite().getOther()).stageCreation());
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
    Set<String> newTables = new HashSet<>(listUnsubscribedTables(epoch));
    // A file's later statements may need a new table to be outside the stream still.
    if (createObserver(epoch).findPendingTransaction().isPresent()) {
      return;
    }
    listContentBlockers(epoch).forEach(finding -> newTables.remove(finding.object()));
    adaptTables(getPrimary(epoch), epoch.primarySite(), newTables);
    adaptTables(standby, epoch.primarySite().getOther(), newTables);
    Set<String> tables =
        newTables.stream()
            .filter(name -> isReadyForCopy(epoch.primarySite(), name))
            .collect(Collectors.toSet());
    if (tables.isEmpty()) {
      return;
    }
    isStartingCopy = true;
    try {
      // Either this sees a gate's request, or that gate sees the flag or the copy.
      if (isDropExpected(epoch)) {
        return;
      }
      isCopyFinished = false;
      StreamEndpoint primary = getPrimary(epoch);
      primary.publishTables(Sets.difference(tables, primary.listPublishedTables()));
      CopyThrottle throttle = new CopyThrottle(standby);
      throttle.setRate(work);
      throttle.addTriggers(tables);
      getStandby(epoch).refreshSubscription(true);
    } finally {
      isStartingCopy = false;
    }
  }

  /** See {@link StandbyObserver#findWorkBeforeDrop}. */
  private boolean isDropExpected(Epoch epoch) {
    Orders orders = term.orders().get();
    return orders.epoch().number() != epoch.number()
        || orders.gateRequest().findIrreversibleEpoch(epoch).isPresent();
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

  private SubscriptionConnection getConnection(Site subscriber, String copyId, boolean hasTimeout) {
    String connection = getSubscription(subscriber.getOther()).formatConnection(hasTimeout);
    return connections.compute(
        subscriber,
        (_, last) ->
            last != null && last.isFor(connection, copyId)
                ? last
                : new SubscriptionConnection(connection, copyId));
  }

  private StandbyObserver createObserver(Epoch epoch) {
    Site standby = epoch.primarySite().getOther();
    return new StandbyObserver(
        term.shard(), standby, getSession(epoch.primarySite()), getSession(standby));
  }

  private Subscription getSubscription(Site publisher) {
    return new Subscription(term.shard(), publisher, this::getSession);
  }

  private StreamEndpoint getPrimary(Epoch epoch) {
    Site site = epoch.primarySite();
    return new StreamEndpoint(
        getSession(site),
        term.shard().formatSlotName(site),
        term.formatFence(epoch) + "SELECT twoshape.disable_event_triggers(); ");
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
