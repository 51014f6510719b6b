package io.twoshape.postgres.steering;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.postgres.shape.PlanTrial;
import io.twoshape.postgres.shape.ShapeLayout;
import io.twoshape.postgres.term.Orders;
import io.twoshape.postgres.term.Reconciler;
import io.twoshape.postgres.term.ShardTerm;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Keeps the lists of what would stop contract, so that the gates need no query. */
public final class BlockerMonitor extends Reconciler {
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final Duration AGE_MAX = Duration.ofSeconds(10);

  /** Each blocker names its database and its remedy. */
  public record Blockers(List<String> contract, List<String> boundFunctions, long nanos) {}

  private volatile @Nullable Blockers blockers;

  public BlockerMonitor(ShardTerm term) {
    super(term, AGE_MAX);
  }

  /** Returns empty unless the databases have been inspected recently. */
  public Optional<Blockers> findBlockers() {
    return Optional.ofNullable(blockers)
        .filter(last -> System.nanoTime() - last.nanos() < AGE_MAX.toNanos());
  }

  @Override
  protected Duration runStep(Orders orders) {
    Epoch epoch = orders.epoch();
    if (!Transitions.isMigrating(epoch) || epoch.phase().compareTo(Phase.BACKFILL) < 0) {
      blockers = null;
      closeSessions();
      return INTERVAL;
    }
    Site primary = epoch.primarySite();
    long startNanos = System.nanoTime();
    Optional<PlanTrial> trial =
        orders
            .findMigratingTable()
            .map(
                table ->
                    new PlanTrial(
                        getSession(primary), ShapeLayout.read(getSession(primary), table)));
    blockers =
        new Blockers(
            trial.stream()
                .flatMap(each -> each.listDependents().stream())
                .map(text -> term.shard().locateMessage(primary, text))
                .toList(),
            trial.stream()
                .flatMap(each -> each.listBoundFunctions().stream())
                .map(
                    name ->
                        term.shard()
                            .locateMessage(
                                primary,
                                "function "
                                    + name
                                    + " would not find the table after contract; let it use the new shape's schema, or pass --force"))
                .toList(),
            startNanos);
    return INTERVAL;
  }
}
