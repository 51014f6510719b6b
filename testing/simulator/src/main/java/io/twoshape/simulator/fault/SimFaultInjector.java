package io.twoshape.simulator.fault;

import io.twoshape.simruntime.NetworkFaults;
import io.twoshape.simruntime.SimProcess;
import io.twoshape.simruntime.SimWorld;
import io.twoshape.simulator.cluster.Coverage;
import io.twoshape.simulator.cluster.RandomChoices;
import io.twoshape.simulator.cluster.SimCluster;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.invariant.EpochInvariants;
import io.twoshape.simulator.invariant.RaftInvariants;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Injects overlapping faults at random times, and just after epochs commit. Each seed enables its
 * own subset of the kinds, because some bugs show only while other faults are absent.
 */
public final class SimFaultInjector {
  private final SimCluster cluster;
  private final SimWorld world;
  private final EpochInvariants epochs;
  private final Coverage coverage;
  private final RandomGenerator random;
  private final LinkFaults links;
  private final DataLossFaults dataLoss;
  private final List<SimFault> dataLossFaults;
  private final List<SimFault> enabledFaults = new ArrayList<>();
  private final Map<Integer, Runnable> pendingRepairs = new TreeMap<>();
  private int repairCount;
  private boolean running;

  public SimFaultInjector(
      SimCluster cluster,
      List<SimProcess> clients,
      RaftInvariants raft,
      EpochInvariants epochs,
      Coverage coverage) {
    this.cluster = cluster;
    this.epochs = epochs;
    this.coverage = coverage;
    world = cluster.getWorld();
    random = world.getRandom().split();
    links = new LinkFaults(cluster, random);
    dataLoss = new DataLossFaults(cluster, raft, coverage, random);
    dataLossFaults = dataLoss.listFaults();
    MachineFaults machines = new MachineFaults(cluster, clients, random);
    // Together, the two kinds could damage a majority of a primary.
    List<SimFault> diskFaults =
        random.nextInt(5) == 0
            ? new SiteLossFaults(cluster, raft, epochs, random).listFaults()
            : dataLossFaults;
    List<SimFault> faults =
        Stream.of(links.listFaults(), machines.listFaults(), diskFaults)
            .flatMap(List::stream)
            .toList();
    for (int remaining = random.nextInt(2, faults.size()); remaining > 0; remaining--) {
      enabledFaults.add(RandomChoices.pickOne(random, faults));
    }
    cluster.setDiskFailureListener(
        node -> {
          coverage.count("fault: node stopped by a disk error");
          scheduleRepair("disk failure of " + node, machines.onDiskFailure(node));
        });
  }

  public void start() {
    running = true;
    world.getNetwork().setFaults(links.drawMessageFaults());
    cluster.getNodes().forEach(dataLoss::backUpDisk);
    scheduleFaults(RandomChoices.drawDuration(random, 150, 1500));
    epochs.addCommitListener(
        epoch -> {
          boolean cuttingOver = epoch.sealed() || epoch.primarySince() == epoch.number();
          while (random.nextInt(cuttingOver ? 2 : 6) == 0) {
            world.schedule(
                random.nextBoolean() ? Duration.ZERO : RandomChoices.drawDuration(random, 0.1, 200),
                this::injectFault);
          }
        });
  }

  /** Ends every fault and restarts every stopped node. */
  public void heal() {
    running = false;
    world.trace(() -> "faults: all end");
    world.getNetwork().setFaults(NetworkFaults.NONE);
    pendingRepairs.values().forEach(Runnable::run);
    pendingRepairs.clear();
  }

  private void scheduleFaults(Duration meanInterval) {
    // A third of the faults follow closely, so that they hit the recovery from the previous one.
    Duration delay =
        random.nextInt(3) == 0
            ? RandomChoices.drawDuration(random, 1, 300)
            : Duration.ofNanos(random.nextLong(3 * meanInterval.toNanos()));
    world.schedule(
        delay,
        () -> {
          if (running) {
            injectFault();
            scheduleFaults(meanInterval);
          }
        });
  }

  private void injectFault() {
    SimFault fault = RandomChoices.pickOne(random, enabledFaults);
    SimNode node = drawNode();
    if (running && (!dataLossFaults.contains(fault) || dataLoss.canDamage(node))) {
      String description = fault.name() + " at " + node;
      coverage.count("fault: " + fault.name());
      world.trace(() -> "fault starts: " + description);
      scheduleRepair(description, fault.injector().apply(node));
      dataLoss.backUpDisk(drawNode());
    }
  }

  /** Draws a leader half of the time. */
  private SimNode drawNode() {
    SimNode node = RandomChoices.pickOne(random, cluster.getNodes());
    SimNode leader =
        random.nextBoolean()
            ? cluster.findLeader(RandomChoices.pickOne(random, cluster.listGroups(node)))
            : null;
    return leader == null ? node : leader;
  }

  private void scheduleRepair(String description, Runnable repair) {
    int repairId = ++repairCount;
    pendingRepairs.put(repairId, repair);
    Duration delay =
        random.nextInt(4) == 0
            ? RandomChoices.drawDuration(random, 1, 200)
            : RandomChoices.drawDuration(random, 200, 4000);
    world.schedule(
        delay,
        () -> {
          if (pendingRepairs.remove(repairId) != null) {
            world.trace(() -> "fault ends: " + description);
            repair.run();
          }
        });
  }
}
