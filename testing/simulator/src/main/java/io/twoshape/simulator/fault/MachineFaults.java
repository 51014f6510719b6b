package io.twoshape.simulator.fault;

import io.twoshape.core.runtime.EventLoop;
import io.twoshape.simruntime.SimDisk;
import io.twoshape.simruntime.SimEventLoop;
import io.twoshape.simruntime.SimProcess;
import io.twoshape.simulator.cluster.RandomChoices;
import io.twoshape.simulator.cluster.SimCluster;
import io.twoshape.simulator.cluster.SimNode;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Faults that lose no synced data, and may therefore hit any number of machines at once. */
final class MachineFaults {
  private static final Duration CLOCK_JUMP_MAX = Duration.ofHours(1);

  private final SimCluster cluster;
  private final List<SimProcess> clients;
  private final RandomGenerator random;

  MachineFaults(SimCluster cluster, List<SimProcess> clients, RandomGenerator random) {
    this.cluster = cluster;
    this.clients = clients;
    this.random = random;
  }

  List<SimFault> listFaults() {
    return List.of(
        new SimFault("process restart", node -> killProcesses(List.of(node))),
        new SimFault(
            "process restart at a site",
            node -> killProcesses(cluster.getNodes(node.getInfo().site()))),
        new SimFault(
            "crash and reboot",
            node -> stopNodes(List.of(node), target -> target.getProcess().crash())),
        new SimFault("power loss", node -> stopNodes(List.of(node), SimNode::losePower)),
        new SimFault("site power loss", this::cutSitePower),
        new SimFault("node pause", node -> pauseProcess(node.getProcess())),
        new SimFault("client pause", _ -> pauseProcess(RandomChoices.pickOne(random, clients))),
        new SimFault("clock jump", this::jumpClock),
        new SimFault("slow disk", this::slowPool),
        new SimFault("full disk", MachineFaults::fillDisk),
        new SimFault("disk error", this::failDiskOperation),
        new SimFault("failed fsync at a site, then power loss", this::failSiteSync),
        new SimFault("storage overload", MachineFaults::overloadStorage),
        new SimFault("full memtables", MachineFaults::fillMemtables));
  }

  /** Handles a node that a disk error has stopped, and returns the action that restarts it. */
  Runnable onDiskFailure(SimNode node) {
    if (random.nextBoolean()) {
      node.losePower();
    }
    return () -> cluster.restartNode(node, false);
  }

  private Runnable cutSitePower(SimNode node) {
    return stopNodes(cluster.getNodes(node.getInfo().site()), SimNode::losePower);
  }

  /**
   * A volume that the site's machines share fills for a moment, and they restart without a reboot.
   */
  private Runnable failSiteSync(SimNode node) {
    List<SimNode> nodes =
        cluster.getNodes(node.getInfo().role(), node.getInfo().site()).stream()
            .filter(target -> target.getProcess().isAlive())
            .toList();
    for (SimNode target : nodes) {
      Duration restartDelay = RandomChoices.drawDuration(random, 1, 100);
      target.getDisk().failNextSync(true);
      target
          .getProcess()
          .setOnDiskFailure(
              () ->
                  cluster
                      .getWorld()
                      .schedule(restartDelay, () -> cluster.restartNode(target, false)));
    }
    return () -> stopNodes(nodes, SimNode::losePower).run();
  }

  private Runnable killProcesses(List<SimNode> nodes) {
    nodes.forEach(node -> node.getProcess().crash());
    return () -> nodes.forEach(node -> cluster.restartNode(node, false));
  }

  private Runnable stopNodes(List<SimNode> nodes, Consumer<SimNode> stop) {
    nodes.forEach(stop);
    return () -> nodes.forEach(cluster::restartNode);
  }

  private static Runnable pauseProcess(SimProcess process) {
    process.pause();
    return process::resume;
  }

  private Runnable jumpClock(SimNode node) {
    SimProcess process =
        random.nextBoolean() ? node.getProcess() : RandomChoices.pickOne(random, clients);
    Duration distance = RandomChoices.drawDuration(random, 10, (double) CLOCK_JUMP_MAX.toMillis());
    process.getLoop().jumpWallClock(random.nextBoolean() ? distance : distance.negated());
    return SimFault.NOTHING_TO_UNDO;
  }

  private Runnable slowPool(SimNode node) {
    SimEventLoop loop = node.getProcess().getLoop();
    EventLoop.Pool pool = RandomChoices.pickOne(random, List.of(EventLoop.Pool.values()));
    loop.setOffloadLatency(pool, RandomChoices.drawDuration(random, 30, 1500));
    return () -> loop.setOffloadLatency(pool, cluster.getSettings().offloadLatencyMax());
  }

  private static Runnable fillDisk(SimNode node) {
    SimDisk disk = node.getDisk();
    disk.setFull(true);
    return () -> disk.setFull(false);
  }

  private Runnable failDiskOperation(SimNode node) {
    switch (random.nextInt(4)) {
      case 0 -> node.getDisk().failNextSync();
      case 1 -> node.getStores().failScanAfter(random.nextInt(10));
      default -> node.getDisk().failAfterOperations(random.nextInt(30));
    }
    return () -> {
      node.getDisk().cancelFailures();
      node.getStores().cancelScanFailure();
    };
  }

  private static Runnable fillMemtables(SimNode node) {
    node.getStores().setFull(true);
    return () -> node.getStores().setFull(false);
  }

  private static Runnable overloadStorage(SimNode node) {
    node.getStores().setOverloaded(true);
    return () -> node.getStores().setOverloaded(false);
  }
}
