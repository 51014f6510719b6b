package io.twoshape.simulator.fault;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.orchestrator.ControlNode;
import io.twoshape.raft.GroupStatus;
import io.twoshape.simruntime.MessageFilter;
import io.twoshape.simruntime.SimDisk;
import io.twoshape.simulator.cluster.ClusterSettings;
import io.twoshape.simulator.cluster.Coverage;
import io.twoshape.simulator.cluster.Group;
import io.twoshape.simulator.cluster.RandomChoices;
import io.twoshape.simulator.cluster.SimCluster;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.invariant.RaftInvariants;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Faults that destroy synced data. The promises cover them on a minority of a group, so a machine
 * counts as damaged until each of its replicas has caught up, and no majority is ever damaged.
 */
final class DataLossFaults {
  private final SimCluster cluster;
  private final RaftInvariants raft;
  private final Coverage coverage;
  private final RandomGenerator random;
  private final Set<SimNode> damagedNodes = new LinkedHashSet<>();
  private final Map<Integer, List<SimDisk>> backups = new HashMap<>();

  DataLossFaults(
      SimCluster cluster, RaftInvariants raft, Coverage coverage, RandomGenerator random) {
    this.coverage = coverage;
    this.cluster = cluster;
    this.raft = raft;
    this.random = random;
  }

  List<SimFault> listFaults() {
    return List.of(
        new SimFault("empty disk", node -> replaceDisk(node, cluster.getWorld().createDisk())),
        new SimFault(
            "old disk",
            node -> replaceDisk(node, RandomChoices.pickOne(random, backUpDisk(node)).copy())),
        new SimFault("old disk between two majorities", this::cutoverMajority),
        new SimFault("files of different ages", node -> replaceDisk(node, mixBackups(node))),
        new SimFault("copy of a running node", this::restoreSlowCopy),
        new SimFault("corrupt disk", node -> damageFile(node, disk -> disk::corrupt)),
        new SimFault("unreadable sector", node -> damageFile(node, disk -> disk::makeUnreadable)));
  }

  /** Adds a copy of the disk of {@code node} to its backups, and returns them. */
  List<SimDisk> backUpDisk(SimNode node) {
    List<SimDisk> copies = backups.computeIfAbsent(node.getId(), _ -> new ArrayList<>());
    copies.add(node.getDisk().copy());
    return copies;
  }

  boolean canDamage(SimNode node) {
    damagedNodes.removeIf(
        damaged ->
            cluster.listGroups(damaged).stream().allMatch(group -> isRepaired(damaged, group))
                && !owesDeciderRecovery(damaged));
    ClusterSettings settings = cluster.getSettings();
    int voterCount =
        node.getInfo().role() == NodeInfo.Role.CONTROL
            ? settings.controlNodesPerSite()
            : settings.replicationFactor();
    List<Group> groups = cluster.listGroups(node);
    return damagedNodes.stream()
            .filter(other -> !other.equals(node) && cluster.listGroups(other).equals(groups))
            .count()
        < (voterCount - 1) / 2;
  }

  /** A control node at the target of a delegated seal is a voter of its decider too. */
  private boolean owesDeciderRecovery(SimNode node) {
    ControlNode control = node.findControl();
    Group decider = Group.createDecider(node.getInfo().site());
    return control != null
        && control.isSealDelegated()
        && control.getEpoch().primarySite() != decider.site()
        && !isCaughtUp(node.findStatus(decider), decider);
  }

  private boolean isRepaired(SimNode node, Group group) {
    if (isCaughtUp(node.findStatus(group), group)) {
      return true;
    }
    SimNode leader = cluster.findLeader(group);
    GroupStatus status = leader == null ? null : leader.findStatus(group);
    return status != null
        && isCaughtUp(status, group)
        && !status.changingMembership()
        && !status.membership().contains(node.getId());
  }

  private boolean isCaughtUp(@Nullable GroupStatus status, Group group) {
    return status != null
        && !status.recovering()
        && status.appliedIndex() >= raft.getAppliedIndex(group);
  }

  private Runnable replaceDisk(SimNode node, SimDisk disk) {
    damagedNodes.add(node);
    node.replaceDisk(disk);
    boolean reboots = random.nextBoolean();
    coverage.count("fault: lost data " + (reboots ? "with a reboot" : "in the same boot"));
    return () -> cluster.restartNode(node, reboots);
  }

  /**
   * Lets {@code pivot} commit with one half of its peers, and then restarts it on an old disk with
   * the other half. The only node that both majorities share has then forgotten what it
   * acknowledged.
   */
  private Runnable cutoverMajority(SimNode pivot) {
    List<Integer> peerIds =
        cluster.getNodes(pivot.getInfo().role(), pivot.getInfo().site()).stream()
            .map(SimNode::getId)
            .filter(id -> id != pivot.getId())
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(peerIds, random);
    Set<Integer> isolatedIds = new HashSet<>(peerIds.subList(0, peerIds.size() / 2));
    MessageFilter partition =
        cluster
            .getWorld()
            .getNetwork()
            .drop(
                message ->
                    isolatedIds.contains(message.from()) != isolatedIds.contains(message.to()));
    SimDisk oldDisk = pivot.getDisk().copy();
    cluster
        .getWorld()
        .schedule(
            RandomChoices.drawDuration(random, 50, 600),
            () -> {
              if (!isolatedIds.isEmpty() && canDamage(pivot)) {
                peerIds.removeAll(isolatedIds);
                isolatedIds.clear();
                isolatedIds.addAll(peerIds);
                replaceDisk(pivot, oldDisk).run();
              }
            });
    return () -> {
      isolatedIds.clear();
      partition.remove();
    };
  }

  /** Copies the log and the rows, and then {@code state/} a moment later, as tar would. */
  private Runnable restoreSlowCopy(SimNode node) {
    SimDisk copy = node.getDisk().copy();
    return () -> {
      if (canDamage(node)) {
        node.getDisk().listFiles().stream()
            .filter(name -> !name.startsWith("raft-") && !name.contains(".run"))
            .forEach(name -> copy.restoreFile(name, node.getDisk()));
        replaceDisk(node, copy).run();
      }
    };
  }

  /** Restores each file from one of a few moments. */
  private SimDisk mixBackups(SimNode node) {
    List<SimDisk> copies = backUpDisk(node);
    List<SimDisk> moments = new ArrayList<>(List.of(copies.getLast()));
    for (int remaining = random.nextInt(1, 3); remaining > 0; remaining--) {
      moments.add(RandomChoices.pickOne(random, copies));
    }
    // An archive that is unpacked over the directory leaves no file missing.
    boolean overlaid = random.nextInt(4) > 0;
    SimDisk mixed = cluster.getWorld().createDisk();
    for (String name :
        moments.stream().flatMap(disk -> disk.listFiles().stream()).distinct().toList()) {
      mixed.restoreFile(
          name,
          RandomChoices.pickOne(
              random, moments.stream().filter(disk -> !overlaid || disk.exists(name)).toList()));
    }
    return mixed;
  }

  /** Applies {@code damage}, which takes a file name and a position, to a random byte. */
  private Runnable damageFile(SimNode node, Function<SimDisk, ObjLongConsumer<String>> damage) {
    SimDisk disk = node.getDisk().copy();
    List<String> names =
        disk.listFiles().stream().filter(name -> disk.open(name).size() > 0).toList();
    if (!names.isEmpty()) {
      String name = RandomChoices.pickOne(random, names);
      damage.apply(disk).accept(name, random.nextLong(disk.open(name).size()));
    }
    return replaceDisk(node, disk);
  }
}
