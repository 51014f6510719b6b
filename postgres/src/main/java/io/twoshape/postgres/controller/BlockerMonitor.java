package io.twoshape.postgres.controller;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.core.schema.Table;
import io.twoshape.postgres.shape.CleanupScript;
import io.twoshape.postgres.shape.ConversionChecks;
import io.twoshape.postgres.shape.PlanTrial;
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

/** Keeps the lists of what would stop contract, so that the gates need no query. */
public final class BlockerMonitor extends Inspector<BlockerMonitor.Blockers> {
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

  BlockerMonitor(ShardTerm term) {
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
    if (epoch.sealed()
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
    Table table = orders.findMigratingTable().orElse(null);
    if (table != null) {
      PlanTrial trial = new PlanTrial(session, ShapeLayout.read(session, table));
      contract.addAll(trial.listDependents());
      contract.addAll(new ConversionChecks(trial.layout()).listContractBlockers(session));
      contract.addAll(new ForeignKeyChecks(session, trial.layout()).listBlockers());
      contract.addAll(new ReplicaSnapshots(trial.layout()).listContractBlockers(session));
      trial.listBoundFunctions().forEach(text -> boundFunctions.add(text + ", or pass --force"));
    }
    Map<Integer, List<String>> discard = new HashMap<>();
    if (!migrating) {
      ShapeLayout.listInstalled(session, epoch)
          .forEach(
              layout ->
                  discard.put(
                      layout.table().id(),
                      locateMessages(
                          primary, new PlanTrial(session, layout).listDiscardBlockers())));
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
