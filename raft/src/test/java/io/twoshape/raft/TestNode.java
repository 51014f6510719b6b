package io.twoshape.raft;

import io.twoshape.core.cluster.Site;
import io.twoshape.simruntime.SimBootMemory;
import io.twoshape.simruntime.SimDisk;
import io.twoshape.simruntime.SimProcess;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** A simulated machine that opens and deletes replicas as its cluster's targets require. */
final class TestNode {
  private static final Duration RECONCILE_INTERVAL = Duration.ofMillis(100);

  final int id;
  final Map<Integer, HashStateMachine> replicas = new TreeMap<>();
  private final RaftTestCluster cluster;
  private final Set<Integer> deletingGroupIds = new HashSet<>();
  boolean hasStaleMap = true;
  SimDisk disk;
  SimBootMemory bootMemory = new SimBootMemory();
  SimProcess process;
  MultiRaft host;

  TestNode(RaftTestCluster cluster, int id) {
    this.cluster = cluster;
    this.id = id;
    disk = cluster.world.createDisk();
  }

  void start() {
    start(cluster.settings, null);
  }

  /** Starts the first process of a new boot. */
  void start(RaftSettings settings, Membership bootstrap) {
    bootMemory = new SimBootMemory();
    startProcess(settings, bootstrap);
  }

  /** Kills the process, and starts another one without a reboot. */
  void restartProcessOn(SimDisk newDisk) {
    process.crashSilently();
    disk = newDisk;
    startProcess(cluster.settings, null);
  }

  /** Opens the stored groups. With a stale map, it also opens those that have removed this node. */
  private void startProcess(RaftSettings settings, Membership bootstrap) {
    process = cluster.world.startNode(id, Site.A);
    replicas.clear();
    deletingGroupIds.clear();
    disk.cancelFailures();
    host = MultiRaft.open(id, settings, process.getLoop(), process.getNetwork(), disk, bootMemory);
    for (int groupId = 0; groupId < cluster.groupCount; groupId++) {
      if (hasStaleMap || host.getStoredGroupIds().contains(groupId)) {
        openGroup(groupId, bootstrap);
      }
    }
    process
        .getLoop()
        .scheduleRepeating(RECONCILE_INTERVAL, () -> cluster.targets.forEach(this::reconcileGroup));
  }

  void restartOn(SimDisk newDisk) {
    restartOn(newDisk, false);
  }

  void restartOn(SimDisk newDisk, boolean trustDisk) {
    process.crashSilently();
    disk = newDisk;
    RaftSettings shared = cluster.settings;
    start(
        new RaftSettings(
            shared.heartbeatInterval(),
            shared.electionTimeout(),
            shared.segmentBytes(),
            shared.segmentCount(),
            shared.archiveBytesMax(),
            shared.backlogBytesMax(),
            trustDisk),
        null);
  }

  void losePower() {
    process.crashSilently();
    disk.losePower();
    bootMemory = new SimBootMemory();
  }

  boolean isRunning() {
    return process != null && process.isAlive() && !process.isPaused();
  }

  boolean isRecovered() {
    return isRunning()
        && deletingGroupIds.isEmpty()
        && replicas.values().stream()
            .noneMatch(
                replica ->
                    replica.group.getStatus().recovering()
                        || replica.refuseNextCommand
                        || replica.awaitingSnapshot);
  }

  /** Returns whether each group either has a replica here or is known to have removed this node. */
  boolean hasAllReplicas() {
    return cluster.targets.keySet().stream()
        .allMatch(
            groupId ->
                replicas.containsKey(groupId)
                    || cluster
                        .findLeader(groupId)
                        .map(leader -> leader.group.getStatus())
                        .filter(
                            status ->
                                !status.changingMembership() && !status.membership().contains(id))
                        .isPresent());
  }

  List<String> listArchiveFiles() {
    return disk.listFiles().stream().filter(name -> name.startsWith("raft-archive")).toList();
  }

  List<String> listSegmentFiles() {
    return disk.listFiles().stream().filter(name -> name.startsWith("raft-log-")).toList();
  }

  private void openGroup(int groupId, Membership bootstrap) {
    HashStateMachine replica = new HashStateMachine(this, groupId, cluster.getHistory(groupId));
    replica.group = host.openGroup(groupId, replica, bootstrap);
    replica.group.getCommittedLog().retainAfter(cluster.retainedAfterIndex);
    replicas.put(groupId, replica);
  }

  private void reconcileGroup(int groupId, RaftTestCluster.Target target) {
    boolean member = target.membership().contains(id);
    if (member && !replicas.containsKey(groupId) && !deletingGroupIds.contains(groupId)) {
      openGroup(groupId, null);
    }
    HashStateMachine replica = replicas.get(groupId);
    if (replica != null) {
      replica.group.setTargetMembership(target.membership(), target.preferredLeaderId());
      if (!member && cluster.deletesRemovedReplicas) {
        host.confirmRemoval(groupId, cluster.listNodeIds(), () -> deleteGroup(groupId));
      }
    }
  }

  private void deleteGroup(int groupId) {
    HashStateMachine replica = replicas.remove(groupId);
    deletingGroupIds.add(groupId);
    host.deleteGroup(
        groupId,
        () -> {
          replica.deleteState();
          deletingGroupIds.remove(groupId);
        });
  }
}
