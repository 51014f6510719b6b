package io.twoshape.raft;

import io.twoshape.core.runtime.Disk;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.simruntime.NetworkFaults;
import io.twoshape.simruntime.SimDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Injects random faults. Any number of nodes may crash at once, but only a minority has lost
 * durable state at any time.
 */
final class RaftFaultInjector {
  private final RaftTestCluster cluster;
  private final int voterCount;
  private final RandomGenerator random;
  private final Set<Integer> damagedNodeIds = new TreeSet<>();
  private final Map<Integer, SimDisk> oldDisks = new HashMap<>();
  private final List<Consumer<TestNode>> faults = new ArrayList<>();

  RaftFaultInjector(RaftTestCluster cluster, int voterCount) {
    this.cluster = cluster;
    this.voterCount = voterCount;
    random = cluster.world.getRandom().split();
    cluster.nodes.forEach(this::copyDisk);
    addFault(1, node -> cluster.network.heal());
    addFault(1, node -> cluster.nodes.forEach(this::restoreNode));
    addFault(1, this::restoreNode);
    addFault(0, node -> node.process.crash());
    addFault(0, node -> node.restartOn(node.disk));
    addFault(0, node -> node.restartProcessOn(node.disk));
    addFault(0, node -> cluster.nodes.forEach(each -> each.restartProcessOn(each.disk)));
    addFault(0, TestNode::losePower);
    addFault(0, node -> restartAllAfterPowerLoss());
    addFault(0, node -> node.process.pause());
    addFault(0, node -> cluster.network.isolate(node.id));
    addFault(0, node -> cluster.network.cutOneWay(node.id, pickNode().id));
    addFault(0, node -> partitionNodes());
    addFault(0, node -> cluster.network.sendDisconnectHint(node.process, pickNode().process));
    addFault(0, node -> degradeNetwork());
    addFault(0, this::slowDisk);
    addFault(0, this::failDisk);
    addFault(0, this::copyDisk);
    addFault(0, node -> changeTarget());
    addDamage(node -> node.restartOn(oldDisks.get(node.id).copy()));
    addDamage(node -> node.restartProcessOn(oldDisks.get(node.id).copy()));
    addDamage(node -> node.restartOn(cluster.world.createDisk()));
    addDamage(this::corruptLog);
    addDamage(node -> node.replicas.values().forEach(replica -> replica.refuseNextCommand = true));
  }

  void injectFault() {
    damagedNodeIds.removeIf(
        nodeId ->
            cluster.getNode(nodeId).isRecovered() && cluster.getNode(nodeId).hasAllReplicas());
    pickNode().hasStaleMap = random.nextBoolean();
    faults.get(random.nextInt(faults.size())).accept(pickNode());
  }

  void healAll() {
    cluster.network.heal();
    cluster.network.setFaults(NetworkFaults.NONE);
    for (TestNode node : cluster.nodes) {
      restoreNode(node);
      node.replicas.values().forEach(replica -> replica.refuseNextCommand = false);
    }
  }

  /** Draws the fault's weight, so that seeds differ in their mix of faults. */
  private void addFault(int weightMin, Consumer<TestNode> fault) {
    faults.addAll(Collections.nCopies(3 * weightMin + random.nextInt(3), fault));
  }

  private void addDamage(Consumer<TestNode> damage) {
    addFault(
        0,
        node -> {
          if (damagedNodeIds.contains(node.id) || damagedNodeIds.size() < voterCount / 2) {
            cluster.world.trace(() -> "node " + node.id + " loses state");
            damagedNodeIds.add(node.id);
            damage.accept(node);
          }
        });
  }

  private TestNode pickNode() {
    return cluster.nodes.get(random.nextInt(cluster.nodes.size()));
  }

  private List<Integer> shuffleNodeIds() {
    List<Integer> nodeIds = new ArrayList<>(cluster.listNodeIds());
    Collections.shuffle(nodeIds, random);
    return nodeIds;
  }

  private void restoreNode(TestNode node) {
    if (node.process.isAlive()) {
      node.process.resume();
      node.disk.cancelFailures();
      for (EventLoop.Pool pool : EventLoop.Pool.values()) {
        node.process.getLoop().setOffloadLatency(pool, Duration.ofMillis(1));
      }
    } else {
      node.start();
    }
  }

  private void restartAllAfterPowerLoss() {
    cluster.nodes.forEach(TestNode::losePower);
    cluster.nodes.forEach(TestNode::start);
  }

  private void partitionNodes() {
    List<Integer> nodeIds = shuffleNodeIds();
    int sideSize = nodeIds.size() / 2;
    cluster.network.partition(
        nodeIds.subList(0, sideSize), nodeIds.subList(sideSize, nodeIds.size()));
  }

  private void degradeNetwork() {
    cluster.network.setFaults(
        new NetworkFaults(
            random.nextDouble(0.2),
            random.nextDouble(0.2),
            random.nextDouble(0.3),
            Duration.ofMillis(1L << random.nextInt(12))));
  }

  private void slowDisk(TestNode node) {
    EventLoop.Pool pool = random.nextBoolean() ? EventLoop.Pool.LOG : EventLoop.Pool.STORAGE;
    node.process.getLoop().setOffloadLatency(pool, Duration.ofMillis(1L << random.nextInt(10)));
  }

  private void failDisk(TestNode node) {
    if (random.nextBoolean()) {
      node.disk.failNextSync();
    } else {
      node.disk.failAfterOperations(random.nextInt(40));
    }
    if (random.nextBoolean()) {
      node.process.setOnDiskFailure(node.disk::losePower);
    }
  }

  private void copyDisk(TestNode node) {
    oldDisks.put(node.id, node.disk.copy());
  }

  private void corruptLog(TestNode node) {
    List<String> names = node.listSegmentFiles();
    if (names.isEmpty()) {
      return;
    }
    String name = names.get(random.nextInt(names.size()));
    try (Disk.File file = node.disk.open(name)) {
      if (file.size() > 0) {
        node.disk.corrupt(name, random.nextLong(file.size()));
      }
    }
    if (random.nextBoolean()) {
      node.restartOn(node.disk);
    } else {
      node.restartProcessOn(node.disk);
    }
  }

  private void changeTarget() {
    List<Integer> nodeIds = shuffleNodeIds();
    int memberCount = random.nextInt(voterCount, nodeIds.size() + 1);
    Membership membership =
        new Membership(nodeIds.subList(0, voterCount), nodeIds.subList(voterCount, memberCount));
    cluster.targets.put(
        random.nextInt(cluster.groupCount),
        new RaftTestCluster.Target(membership, random.nextBoolean() ? nodeIds.getFirst() : 0));
  }
}
