package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.checker.history.Event;
import io.twoshape.checker.history.Outcome;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Protocol;
import io.twoshape.orchestrator.ControlSettings;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.DecisionSite;
import io.twoshape.orchestrator.api.Status;
import io.twoshape.protocol.Result;
import io.twoshape.protocol.ShardMap;
import io.twoshape.raft.RaftSettings;
import io.twoshape.simruntime.MessageFilter;
import io.twoshape.simruntime.SimNetwork;
import io.twoshape.simruntime.SimWorld;
import io.twoshape.simulator.cluster.ClusterSettings;
import io.twoshape.simulator.cluster.Group;
import io.twoshape.simulator.cluster.SimCluster;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.invariant.Invariant;
import io.twoshape.simulator.workload.AppClient;
import io.twoshape.simulator.workload.RandomLoad;
import io.twoshape.simulator.workload.Shipments;
import io.twoshape.simulator.workload.Submission;
import io.twoshape.store.control.ControlMessage;
import io.twoshape.store.shard.StoreSettings;
import io.twoshape.store.state.ShardChange;
import io.twoshape.store.storage.TableStorage;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/**
 * The fixture of the tests that force one schedule. Its two shards have different leaders, and
 * backfill moves one row per step. After each test, the migration must finish with every check
 * passing.
 */
abstract class ScriptedCluster {
  static final int ROW_COUNT = 30;
  static final ClusterSettings SETTINGS = createSettings(2);

  final SimWorld world = new SimWorld(1);
  final SimNetwork network = world.getNetwork();
  final Harness harness = new Harness(world, createSettings(2, sitesShareHosts()));
  final SimCluster cluster = harness.cluster;
  final RandomLoad load =
      new RandomLoad(cluster, harness.epochs, harness.coverage, harness.plans.getLast(), ROW_COUNT);
  final AppClient client = harness.startClient(Site.A);

  /** Where cutovers are decided; null for the default. */
  DecisionSite decideAt;

  @BeforeEach
  void loadRows() {
    harness.loadRows(load.drawInitialRows());
  }

  @AfterEach
  void finishMigrationAndCheck() {
    repairFaults();
    harness.runCommand(new Command.Throttle(0));
    harness.finishMigrations(1);
    load.stop();
    harness.checkFinalState();
  }

  void repairFaults() {
    network.heal();
    cluster.getNodes().forEach(cluster::restartNode);
    cluster.getNodes().forEach(node -> node.getProcess().resume());
  }

  /** Runs before the subclass's fields are initialized. */
  boolean sitesShareHosts() {
    return false;
  }

  static ClusterSettings createSettings(int shardCount) {
    return createSettings(shardCount, false);
  }

  private static ClusterSettings createSettings(int shardCount, boolean sitesShareHosts) {
    return new ClusterSettings(
        shardCount,
        3,
        3,
        3,
        Duration.ofMillis(30),
        Duration.ofMillis(2),
        RaftSettings.DEFAULTS.withLogSize(16 << 10, 4).withArchiveBytesMax(1 << 20),
        new StoreSettings(1 << 20, 8 << 10, 256 << 10, 32, 1, 2, 1),
        ControlSettings.DEFAULTS,
        sitesShareHosts);
  }

  void startLoad() {
    List.of(Site.values())
        .forEach(site -> load.addClient(harness.startClient(site), Duration.ofMillis(10)));
  }

  Epoch getEpoch() {
    return harness.epochs.getLatest();
  }

  Epoch getShardEpoch(Site site, int shard) {
    return harness.epochs.getShardEpoch(new Group(site, shard));
  }

  void advanceTo(Phase phase) {
    harness.awaitSuccess(submitAdvance(phase));
  }

  Submission submitAdvance(Phase phase) {
    if (getEpoch().phase() == Phase.BASELINE) {
      harness.runCommand(Shipments.createStart(0));
    }
    return harness.submitCommand(new Command.Advance(phase, true).withDecisionSite(decideAt));
  }

  void rollBackTo(Phase phase) {
    harness.runCommand(new Command.Rollback(phase, true).withDecisionSite(decideAt));
  }

  /**
   * Starts a backfill of five rows per second and shard, and returns once shard 0 has scanned five.
   */
  void startSlowBackfill() {
    harness.runCommand(new Command.Throttle(10));
    advanceTo(Phase.BACKFILL);
    pollUntil(
        () ->
            getStatus().shards().stream()
                .anyMatch(
                    info ->
                        info.site() == Site.A
                            && info.shard() == 0
                            && info.status() != null
                            && info.status().work().rewrite().scannedCount() >= 5));
    assertThat(listChanges(0, ShardChange.FinishRewrite.class)).isEmpty();
  }

  /** Returns the table's storage in the replica of shard 0 on {@code node}. */
  TableStorage getTable(SimNode node) {
    return node.findReplica(0).state().getStorage().getTable(getEpoch().tables().getFirst().id());
  }

  Status getStatus() {
    // A new leader has no status until it has applied an entry of its own term.
    waitUntil(
        () -> {
          SimNode leader = cluster.findLeader(Group.CONTROL);
          return leader != null && leader.findControl().getStatus() != null;
        });
    return waitForLeader(Group.CONTROL).findControl().getStatus();
  }

  SimNode waitForLeader(Site site, int shard) {
    return waitForLeader(new Group(site, shard));
  }

  SimNode waitForLeader(Group group) {
    waitUntil(() -> cluster.findLeader(group) != null);
    return cluster.findLeader(group);
  }

  List<SimNode> listControlNodes(Site site) {
    return cluster.getNodes(NodeInfo.Role.CONTROL, site);
  }

  List<Integer> listControlIds(Site site) {
    return listControlNodes(site).stream().map(SimNode::getId).toList();
  }

  List<SimNode> getStoreNodes(Site site) {
    return cluster.getNodes(NodeInfo.Role.STORE, site);
  }

  /**
   * Keeps the store nodes of {@code site} from starting work in {@code pool}, and returns the
   * release.
   */
  Runnable holdPool(Site site, EventLoop.Pool pool) {
    getStoreNodes(site).forEach(node -> node.getProcess().getLoop().holdPool(pool));
    return () -> getStoreNodes(site).forEach(node -> node.getProcess().getLoop().releasePool(pool));
  }

  MessageFilter holdMessagesTo(SimNode node, Protocol<?> protocol) {
    return network.hold(
        message -> message.to() == node.getId() && message.protocol().equals(protocol));
  }

  /** Withholds the contract epoch from {@code node}, but not the loss fence that precedes it. */
  MessageFilter holdContractFrom(SimNode node) {
    return network.hold(
        message ->
            message.to() == node.getId()
                && message.protocol().equals(ControlMessage.PROTOCOL)
                && getEpoch().phase() == Phase.CONTRACT);
  }

  <T extends ShardChange> List<T> listChanges(int shard, Class<T> type) {
    return harness.changes.getChanges(shard).stream()
        .filter(type::isInstance)
        .map(type::cast)
        .toList();
  }

  /** Returns a key of {@code shard} that sorts before the loaded keys. */
  static String findKey(int shard) {
    return listKeys(shard, "a", 0, 1).getFirst();
  }

  /** Returns the first {@code count} keys of {@code shard} that are {@code prefix} and a number. */
  static List<String> listKeys(int shard, String prefix, int firstNumber, int count) {
    return IntStream.iterate(firstNumber, number -> number + 1)
        .mapToObj(number -> prefix + number)
        .filter(key -> ShardMap.computeShard(key, SETTINGS.shardCount()) == shard)
        .limit(count)
        .toList();
  }

  static Mutation createPut(String key, String column, Object value) {
    return new Mutation(Mutation.Kind.PUT, key, Row.of(column, value), Mutation.ANY_VERSION);
  }

  static Mutation createPatch(String key, String column, Object value) {
    return new Mutation(Mutation.Kind.PATCH, key, Row.of(column, value), Mutation.ANY_VERSION);
  }

  static Mutation createDelete(String key) {
    return new Mutation(Mutation.Kind.DELETE, key, Row.EMPTY, Mutation.ANY_VERSION);
  }

  static CompletableFuture<Result> startWrite(AppClient writer, Mutation mutation) {
    CompletableFuture<Result> result = new CompletableFuture<>();
    writer.write("v1", mutation, result::complete);
    return result;
  }

  <T extends Result> T awaitResult(CompletableFuture<Result> result, Class<T> expectedType) {
    waitUntil(result::isDone);
    assertThat(result.join()).isInstanceOf(expectedType);
    return expectedType.cast(result.join());
  }

  Result.Written writeRow(Mutation mutation) {
    return awaitResult(startWrite(client, mutation), Result.Written.class);
  }

  Result.Found readRow(String shape, String key) {
    CompletableFuture<Result> result = new CompletableFuture<>();
    client.read(shape, key, result::complete);
    return awaitResult(result, Result.Found.class);
  }

  /** Returns the recorded writes of shape v1 that went through the client's routing. */
  List<Event.Write> listRoutedWrites() {
    return harness.history.getEvents().stream()
        .filter(Event.Write.class::isInstance)
        .map(Event.Write.class::cast)
        .filter(write -> write.probe() == null && write.shape().equals("v1"))
        .toList();
  }

  void runMillis(long millis) {
    world.runFor(Duration.ofMillis(millis));
  }

  void waitUntil(BooleanSupplier condition) {
    world.runUntil(condition, Duration.ofSeconds(30));
  }

  /** As {@link #waitUntil}, for a condition that is too slow to test after every event. */
  void pollUntil(BooleanSupplier condition) {
    harness.pollUntilEmpty(
        Invariant.PROGRESS,
        () ->
            condition.getAsBoolean() ? Optional.empty() : Optional.of("the condition stays false"));
  }

  void assertWritesCompleteWithin(long millis) {
    load.stop();
    runMillis(2000);
    assertThat(listRoutedWrites())
        .allSatisfy(
            write -> {
              assertThat(write.outcome()).isNotInstanceOf(Outcome.Unanswered.class);
              assertThat(write.completedMicros() - write.sentMicros())
                  .as("simulated microseconds")
                  .isLessThan(millis * 1000);
            });
  }
}
