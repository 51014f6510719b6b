package io.twoshape.postgres.controller;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.core.schema.Table;
import io.twoshape.postgres.shape.CleanupScript;
import io.twoshape.postgres.shape.ContractTrial;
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
import java.util.OptionalLong;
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
  }

  private final ContractTrial contractTrial = new ContractTrial();

  DependencyInspector(ShardTerm term) {
    super(term, Duration.ofSeconds(10), GateRequest.Kind.TABLE_CHANGE);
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
    if (contract.isEmpty()) {
      GateRequest request = orders.gateRequest();
      OptionalLong requestId =
          request.kind() == GateRequest.Kind.TABLE_CHANGE
              ? OptionalLong.of(request.id())
              : OptionalLong.empty();
      contractTrial.findBlocker(session, epoch, layouts, requestId).ifPresent(contract::add);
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
    return Optional.of(
        new Blockers(
            locateMessages(primary, contract),
            locateMessages(primary, boundFunctions),
            Map.copyOf(discard)));
  }

  private List<String> locateMessages(Site site, List<String> messages) {
    return messages.stream().map(text -> term.shard().locateMessage(site, text)).toList();
  }
}
