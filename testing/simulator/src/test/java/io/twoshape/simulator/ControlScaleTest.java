package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.client.routing.CallOptions;
import io.twoshape.client.routing.CallOutcome;
import io.twoshape.client.routing.RequestRouter;
import io.twoshape.client.routing.RouterSettings;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import io.twoshape.core.runtime.Peer;
import io.twoshape.orchestrator.ControlNode;
import io.twoshape.orchestrator.ControlSettings;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.CommandResult;
import io.twoshape.protocol.Result;
import io.twoshape.raft.RaftSettings;
import io.twoshape.simruntime.MessageFilter;
import io.twoshape.simruntime.SimProcess;
import io.twoshape.simruntime.SimWorld;
import io.twoshape.simulator.cluster.ClusterSettings;
import io.twoshape.simulator.cluster.Group;
import io.twoshape.simulator.cluster.SimCluster;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.workload.Shipments;
import io.twoshape.simulator.workload.Submission;
import io.twoshape.store.control.ControlMessage;
import io.twoshape.store.shard.StoreSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** Measures the control protocol on production nodes. Simulated tasks take no CPU time. */
class ControlScaleTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Duration WRITE_INTERVAL = Duration.ofNanos(500_000);
  private static final Duration DEAD_NODE_TIMEOUT = Duration.ofSeconds(2);

  private record Cost(long messageCount, long byteCount, long millis) {}

  private record Measurement(
      Cost idleSecond,
      Cost epochChange,
      Cost cutover,
      Cost nodeRepair,
      long connectionCount,
      long writePauseMillis) {
    List<Cost> listCosts() {
      return List.of(idleSecond, epochChange, cutover, nodeRepair);
    }
  }

  @Test
  void controlTrafficGrowsNoFasterThanNodesPlusShards() {
    Measurement small = new Run(24, 48).measureCosts();
    Measurement large = new Run(96, 192).measureCosts();

    // Four times the size, and a quarter more for longer varints. Quadratic growth would be 16.
    assertThat(large.listCosts())
        .zipSatisfy(
            small.listCosts(),
            (largeCost, smallCost) -> {
              assertThat(largeCost.messageCount())
                  .isPositive()
                  .isLessThan(5 * smallCost.messageCount());
              assertThat(largeCost.byteCount()).isLessThan(5 * smallCost.byteCount());
            });
    assertThat(large.connectionCount()).isLessThan(5 * small.connectionCount());
  }

  /**
   * Prints a line for each NODES:SHARDS in a list such as {@code -Dtwoshape.scale=12:64,996:4096}.
   */
  @Test
  @EnabledIfSystemProperty(named = "twoshape.scale", matches = ".+")
  void cutoversAndRepairsAtTheRequestedSizes() {
    for (String size : System.getProperty("twoshape.scale").split(",", -1)) {
      String[] counts = size.split(":", -1);
      System.out.println(
          size
              + " "
              + new Run(Integer.parseInt(counts[0]), Integer.parseInt(counts[1])).measureCosts());
    }
  }

  private static final class Run {
    private final SimWorld world = new SimWorld(1);
    private final SimCluster cluster;
    private final SimProcess client;
    private final RequestRouter router;
    private boolean writing;
    private int outstandingWriteCount;
    private long latencyNanosMax;

    Run(int storeNodeCount, int shardCount) {
      ControlSettings defaults = ControlSettings.DEFAULTS;
      cluster =
          new SimCluster(
              world,
              new ClusterSettings(
                  shardCount,
                  3,
                  storeNodeCount / 2,
                  3,
                  Duration.ofMillis(30),
                  Duration.ofMillis(1),
                  RaftSettings.DEFAULTS.withLogSize(32 << 10, 4).withArchiveBytesMax(0),
                  StoreSettings.DEFAULTS,
                  new ControlSettings(
                      defaults.quietPeriod(),
                      defaults.cutoverLagMax(),
                      defaults.drainTimeout(),
                      defaults.cutoverInterval(),
                      DEAD_NODE_TIMEOUT),
                  false),
              Shipments.TABLES);
      client = world.startClient(Site.A, Peer.Role.APP, "app");
      router =
          new RequestRouter(
              client.getLoop(),
              client.getNetwork(),
              List.of(cluster.getNodes(NodeInfo.Role.STORE).getFirst().getInfo()),
              RouterSettings.DEFAULT);
    }

    Measurement measureCosts() {
      runCommand(Shipments.createStart(0));
      runCommand(new Command.Advance(Phase.READ_FLIP, false));
      runCommand(new Command.Rollback(null, false));
      Predicate<Object> isHeartbeat =
          message -> message instanceof ControlMessage.Report report && report.heartbeat() != null;
      Cost idleSecond = measureCost(_ -> true, () -> world.runFor(Duration.ofSeconds(1)));
      Cost epochChange =
          measureCost(isHeartbeat.negate(), () -> runCommand(new Command.Advance(null, false)));
      writing = true;
      client.getLoop().execute(this::sendWrites);
      Cost cutover =
          measureCost(isHeartbeat.negate(), () -> runCommand(new Command.Advance(null, false)));
      writing = false;
      world.runUntil(() -> outstandingWriteCount == 0, TIMEOUT);
      Cost nodeRepair = measureCost(isHeartbeat.negate(), this::replaceDeadNode);
      assertThat(getControlLeader().getStatus().switches().abortedCount()).isZero();
      return new Measurement(
          idleSecond,
          epochChange,
          cutover,
          nodeRepair,
          world.getNetwork().getTraffic(ControlMessage.PROTOCOL.id()).getConnectionCount(),
          TimeUnit.NANOSECONDS.toMillis(latencyNanosMax));
    }

    /**
     * Lets earlier traffic end, and then counts the control messages that {@code action} causes.
     */
    private Cost measureCost(Predicate<Object> isCounted, Runnable action) {
      world.runFor(Duration.ofMillis(700));
      List<Integer> sizes = new ArrayList<>();
      MessageFilter observer =
          world
              .getNetwork()
              .observe(
                  envelope -> {
                    if (envelope.protocol().equals(ControlMessage.PROTOCOL)
                        && isCounted.test(envelope.decodeMessage())) {
                      sizes.add(envelope.bytes().length);
                    }
                  });
      long startNanos = world.nanoTime();
      action.run();
      observer.remove();
      return new Cost(
          sizes.size(),
          sizes.stream().mapToLong(Integer::longValue).sum(),
          TimeUnit.NANOSECONDS.toMillis(world.nanoTime() - startNanos));
    }

    private void replaceDeadNode() {
      SimNode failedNode = cluster.getNodes(NodeInfo.Role.STORE, Site.B).getFirst();
      cluster.retireNode(failedNode);
      world.runFor(DEAD_NODE_TIMEOUT.multipliedBy(2));
      assertThat(getControlLeader().getMembership().version()).isGreaterThan(1);
    }

    private void sendWrites() {
      if (!writing) {
        return;
      }
      long startNanos = world.nanoTime();
      Mutation put =
          new Mutation(
              Mutation.Kind.PUT,
              "key-" + startNanos,
              Row.of("status", "new"),
              Mutation.ANY_VERSION);
      outstandingWriteCount++;
      router.write(
          Shipments.TABLE,
          "v1",
          List.of(put),
          CallOptions.DEFAULT,
          (CallOutcome outcome) -> {
            assertThat(outcome.result()).isInstanceOf(Result.Written.class);
            outstandingWriteCount--;
            latencyNanosMax = Math.max(latencyNanosMax, world.nanoTime() - startNanos);
          });
      client.getLoop().schedule(WRITE_INTERVAL, this::sendWrites);
    }

    private void runCommand(Command command) {
      Submission submission = Submission.submit(cluster, command, _ -> {});
      world.runUntil(submission::isFinished, TIMEOUT);
      assertThat(submission.getLastResult()).isInstanceOf(CommandResult.Done.class);
    }

    private ControlNode getControlLeader() {
      return cluster.findLeader(Group.CONTROL).findControl();
    }
  }
}
