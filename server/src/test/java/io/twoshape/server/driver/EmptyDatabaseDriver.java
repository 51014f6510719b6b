package io.twoshape.server.driver;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.ClusterManager;
import io.twoshape.core.driver.DatabaseDriver;
import io.twoshape.core.driver.FailedRows;
import io.twoshape.core.driver.Gate;
import io.twoshape.core.driver.ShapeUsage;
import io.twoshape.core.driver.ShardDriver;
import io.twoshape.core.driver.ShardHealth;
import io.twoshape.core.driver.ShardStatus;
import io.twoshape.core.driver.ShardStatus.Replication.State;
import io.twoshape.core.driver.TrafficTotals;
import io.twoshape.core.driver.WorkOrder;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.SchemaFile;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A database whose only table has no rows, so every order is complete at once. */
final class EmptyDatabaseDriver implements DatabaseDriver, ShardDriver {
  private static final String SCHEMA =
      "{table: items, shape: v1, key: {name: id, type: text}, columns: [{name: note, type: text}]}";

  private final EventLoop loop;
  private final int shardCount;
  private Consumer<ShardStatus> onStatus = _ -> {};
  private Epoch epoch = Epoch.INITIAL;
  private WorkOrder order = WorkOrder.NONE;
  private long verificationId;

  EmptyDatabaseDriver(EventLoop loop, int shardCount) {
    this.loop = loop;
    this.shardCount = shardCount;
    loop.scheduleRepeating(Duration.ofMillis(20), this::deliverStatuses);
  }

  @Override
  public Capabilities getCapabilities() {
    return new Capabilities(/* hasCatalog= */ true);
  }

  @Override
  public ShardDriver getShards() {
    return this;
  }

  @Override
  public Optional<ClusterManager> getClusterManager() {
    return Optional.empty();
  }

  @Override
  public List<Table> inspectPlan(String fileName, String planText, Epoch epoch) {
    return List.of(SchemaFile.parse("catalog", SCHEMA).getFirst());
  }

  @Override
  public ShardHealth getHealth(Site site, int shard) {
    return new ShardHealth(List.of(), 0, null, null, null, false);
  }

  @Override
  public List<Gate> listGates(GateQuery query) {
    return List.of();
  }

  @Override
  public List<String> listProblems(Epoch epoch) {
    return List.of();
  }

  @Override
  public void startTerm(long term, Consumer<ShardStatus> onStatus) {
    this.onStatus = onStatus;
  }

  @Override
  public void endTerm() {
    onStatus = _ -> {};
  }

  @Override
  public void installEpoch(Epoch epoch) {
    this.epoch = epoch;
  }

  @Override
  public void assignWork(WorkOrder order) {
    this.order = order;
    verificationId = Math.max(verificationId, order.verificationId());
  }

  @Override
  public @Nullable ShardStatus getStatus(Site site, int shard) {
    boolean primary = site == epoch.primarySite();
    if (!primary && !epoch.replicating()) {
      return null;
    }
    State streamState = primary ? State.STREAMING : State.STANDBY;
    return new ShardStatus(
        site,
        shard,
        NodeInfo.NO_NODE,
        1,
        epoch.number(),
        0,
        new ShardStatus.Replication(epoch.replicating() ? streamState : State.OFF, 0, true, 0),
        new ShardStatus.Work(
            0,
            0,
            0,
            new ShardStatus.Rewrite(order.rewriteId(), true, 0, 0, 0, ""),
            new ShardStatus.Verification(
                verificationId, true, 0, 0, "", FailedRows.NONE, List.of(), !epoch.replicating()),
            new ShardStatus.Loss(verificationId, 0, order.lossFenceId()),
            ""));
  }

  @Override
  public void refreshStatuses(Set<Site> sites, Runnable onRefreshed) {
    loop.execute(
        () -> {
          deliverStatuses();
          onRefreshed.run();
        });
  }

  @Override
  public Duration getLinkRoundTrip() {
    return Duration.ZERO;
  }

  @Override
  public void prepareTable(Table table, Runnable onPrepared) {
    loop.execute(onPrepared);
  }

  @Override
  public Duration getIdleTime(String table, String shape) {
    return Duration.ofDays(1);
  }

  @Override
  public List<ShapeUsage> getShapeUsage() {
    return List.of();
  }

  @Override
  public void restoreShapeUsage(List<ShapeUsage> usages) {}

  @Override
  public Optional<Mirroring> startMirroring(Duration delayMax) {
    return Optional.empty();
  }

  @Override
  public TrafficTotals getTraffic() {
    return TrafficTotals.EMPTY;
  }

  @Override
  public boolean isReplicated(ShardStatus status) {
    return true;
  }

  private void deliverStatuses() {
    for (Site site : Site.values()) {
      IntStream.range(0, shardCount)
          .mapToObj(shard -> getStatus(site, shard))
          .filter(Objects::nonNull)
          .forEach(onStatus);
    }
  }
}
