package io.twoshape.postgres.controller;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.core.schema.Table;
import io.twoshape.postgres.replication.StandbyObserver;
import io.twoshape.postgres.shape.CleanupScript;
import io.twoshape.postgres.shape.ConversionChecks;
import io.twoshape.postgres.shape.PlanDryRun;
import io.twoshape.postgres.shape.ReplicaSnapshots;
import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.GateRequest;
import io.twoshape.postgres.term.Inspector;
import io.twoshape.postgres.term.Orders;
import io.twoshape.postgres.term.ShardTerm;
import io.twoshape.postgres.work.ForeignKeyChecks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Keeps the lists of what would stop contract, so that the gates need no query. */
public final class DependencyInspector extends Inspector<DependencyInspector.Blockers> {
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  /** Some blockers end without DDL, such as a replica's old snapshot. */
  private static final Duration STATUS_INTERVAL = Duration.ofSeconds(3);

  /** Each blocker names its database and its remedy. */
  public record Blockers(
      List<String> contract,
      List<String> boundFunctions,
      Map<Integer, List<String>> discardByTableId) {
    boolean isEmpty() {
      return contract.isEmpty() && discardByTableId.values().stream().allMatch(List::isEmpty);
    }

    private boolean holdsStep(Epoch current, Epoch next) {
      return !contract.isEmpty()
          || StepTrial.listChangedTableIds(current, next).stream()
              .anyMatch(id -> !discardByTableId.getOrDefault(id, List.of()).isEmpty());
    }

    private Blockers withTrial(Epoch current, StepTrial.Blocker trial) {
      if (holdsStep(current, trial.next())) {
        return this;
      }
      List<String> messages = List.of(trial.message());
      if (Transitions.isMigrating(current)) {
        return new Blockers(messages, boundFunctions, discardByTableId);
      }
      Map<Integer, List<String>> discard = new HashMap<>(discardByTableId);
      discard.put(StepTrial.listChangedTableIds(current, trial.next()).getFirst(), messages);
      return new Blockers(contract, boundFunctions, Map.copyOf(discard));
    }
  }

  private final StepTrial stepTrial;
  private final BooleanSupplier isStandbyReachable;
  private final BooleanSupplier isStartingCopy;

  DependencyInspector(
      ShardTerm term, BooleanSupplier isStandbyReachable, BooleanSupplier isStartingCopy) {
    super(term, StepTrial.TIMEOUT, GateRequest.Kind.TABLE_CHANGE);
    stepTrial = new StepTrial(term);
    this.isStandbyReachable = isStandbyReachable;
    this.isStartingCopy = isStartingCopy;
  }

  @Override
  protected Duration computeDelay(Blockers blockers, boolean requested) {
    return requested ? INTERVAL : blockers.isEmpty() ? IDLE_DELAY : STATUS_INTERVAL;
  }

  @Override
  protected Optional<Blockers> inspectDatabases(Orders orders) {
    Epoch epoch = orders.epoch();
    boolean migrating = Transitions.isMigrating(epoch);
    boolean isCutoverNext =
        orders.gateRequest().kind() == GateRequest.Kind.CUTOVER
            || (orders.gateRequest().kind() == GateRequest.Kind.NONE
                && migrating
                && epoch.replicating()
                && epoch.phase() != Phase.SITE_CUTOVER);
    if (epoch.sealed()
        || isCutoverNext
        || (migrating
            ? epoch.phase().compareTo(Phase.BACKFILL) < 0
            : epoch.tables().stream()
                .noneMatch(each -> each.isRolledBack() || each.needsCleanup()))) {
      return Optional.empty();
    }
    Site primary = epoch.primarySite();
    SqlSession session = getSession(primary);
    List<String> contract = new ArrayList<>();
    List<String> boundFunctions = new ArrayList<>();
    List<ShapeLayout> layouts = ShapeLayout.readAll(session, orders.listMigratingTables());
    for (ShapeLayout layout : layouts) {
      PlanDryRun dryRun = new PlanDryRun(session, layout, layouts);
      Stream.of(
              dryRun.listDependents(),
              new ConversionChecks(layout).listContractBlockers(session),
              new ForeignKeyChecks(session, layout).listBlockers(),
              new ReplicaSnapshots(layout).listContractBlockers(session))
          .flatMap(List::stream)
          .forEach(text -> contract.add(layout.plan().locateMessage(text)));
      dryRun
          .listBoundFunctions()
          .forEach(
              text -> boundFunctions.add(layout.plan().locateMessage(text) + ", or pass --force"));
    }
    Map<Integer, List<String>> discard = new HashMap<>();
    if (!migrating) {
      ShapeLayout.listInstalled(session, epoch)
          .forEach(
              layout ->
                  discard.put(
                      layout.table().id(),
                      locateMessages(
                          primary,
                          new PlanDryRun(session, layout, List.of(layout))
                              .listDiscardBlockers().stream()
                                  .map(layout.plan()::locateMessage)
                                  .toList())));
      for (Table each : epoch.tables()) {
        if (each.needsCleanup()) {
          discard.put(
              each.id(), locateMessages(primary, new CleanupScript(session, each).listBlockers()));
        }
      }
    }
    Blockers blockers =
        new Blockers(
            locateMessages(primary, contract),
            locateMessages(primary, boundFunctions),
            Map.copyOf(discard));
    Epoch next = orders.gateRequest().findIrreversibleEpoch(epoch).orElse(null);
    Optional<StepTrial.Blocker> trial =
        next == null
            ? stepTrial.findEarlierBlocker(epoch, session)
            : blockers.holdsStep(epoch, next) ? Optional.empty() : tryStep(orders, next, layouts);
    return Optional.of(trial.map(each -> blockers.withTrial(epoch, each)).orElse(blockers));
  }

  /** A standby that is unreachable or has no copy holds no step. */
  private Optional<StepTrial.Blocker> tryStep(
      Orders orders, Epoch next, List<ShapeLayout> layouts) {
    Epoch epoch = orders.epoch();
    Site standbySite = epoch.primarySite().getOther();
    SqlSession primary = getSession(epoch.primarySite());
    Map<Site, SqlSession> sessions = new HashMap<>(Map.of(epoch.primarySite(), primary));
    if (epoch.replicating() && isStandbyReachable.getAsBoolean()) {
      // A copy that starts later has seen the request. See StreamSetup.
      boolean isStarting = isStartingCopy.getAsBoolean();
      StandbyObserver observer =
          new StandbyObserver(term.shard(), standbySite, primary, getSession(standbySite));
      if (observer.hasCopy()) {
        Optional<String> work =
            isStarting
                ? Optional.of("the copy of a table may start")
                : observer.findWorkBeforeDrop();
        if (work.isPresent()) {
          String message = work.get() + "; wait for that, or run 'migrate detach'";
          return Optional.of(
              new StepTrial.Blocker(next, term.shard().locateMessage(standbySite, message)));
        }
        sessions.put(standbySite, observer.standby());
      }
    }
    return stepTrial.findBlocker(epoch, next, orders.gateRequest().id(), sessions, layouts);
  }

  private List<String> locateMessages(Site site, List<String> messages) {
    return messages.stream().map(text -> term.shard().locateMessage(site, text)).toList();
  }
}
