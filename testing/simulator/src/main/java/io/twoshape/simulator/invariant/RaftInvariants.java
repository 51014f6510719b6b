package io.twoshape.simulator.invariant;

import io.twoshape.raft.Incarnations;
import io.twoshape.simulator.cluster.Coverage;
import io.twoshape.simulator.cluster.Group;
import io.twoshape.simulator.cluster.ReplicaObserver;
import io.twoshape.simulator.cluster.SimNode;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** Checks Raft's safety properties in every group. */
public final class RaftInvariants implements ReplicaObserver {
  private final Map<Group, NavigableMap<Long, GroupHistory>> histories = new HashMap<>();
  private final Coverage coverage;

  private static final class GroupHistory {
    final Map<Long, SimNode> leadersByTerm = new HashMap<>();
    final NavigableMap<Long, byte[]> commands = new TreeMap<>();
    final Map<Integer, Long> lastIndexesByNode = new HashMap<>();

    GroupHistory copy() {
      GroupHistory copy = new GroupHistory();
      copy.leadersByTerm.putAll(leadersByTerm);
      copy.commands.putAll(commands);
      return copy;
    }
  }

  public RaftInvariants(Coverage coverage) {
    this.coverage = coverage;
  }

  /** Returns the highest index at which any replica of {@code group} has applied a command. */
  public long getAppliedIndex(Group group) {
    NavigableMap<Long, byte[]> commands = getIncarnations(group).lastEntry().getValue().commands;
    return commands.isEmpty() ? 0 : commands.lastKey();
  }

  /**
   * Returns an action that forgets what {@code groups} do from now on, for when all their disks
   * return to their current state.
   */
  public Runnable saveHistories(List<Group> groups) {
    Map<Group, NavigableMap<Long, GroupHistory>> saved = new HashMap<>();
    for (Group group : groups) {
      NavigableMap<Long, GroupHistory> incarnations = new TreeMap<>(getIncarnations(group));
      incarnations.replaceAll((_, history) -> history.copy());
      saved.put(group, incarnations);
    }
    return () -> histories.putAll(saved);
  }

  /** Forgets the control log's entries after {@code index}, which a promotion may replace. */
  public void truncateControlLog(long index) {
    getHistory(Group.CONTROL, 0).commands.tailMap(index, false).clear();
  }

  @Override
  public void onApplied(SimNode node, Group group, long index, byte[] command) {
    GroupHistory history = getHistory(group, Objects.requireNonNull(node.findStatus(group)).term());
    byte[] expected = history.commands.putIfAbsent(index, command);
    Invariant.IDENTICAL_LOGS.require(
        expected == null ? history.commands.lastKey() == index : Arrays.equals(expected, command),
        () -> "%s applies a different command at index %d of %s".formatted(node, index, group));
    Long lastIndex = history.lastIndexesByNode.put(node.getId(), index);
    Invariant.IDENTICAL_LOGS.require(
        lastIndex == null || lastIndex.equals(history.commands.lowerKey(index)),
        () ->
            "%s skips a command between indexes %d and %d of %s"
                .formatted(node, lastIndex, index, group));
  }

  @Override
  public void onLeadershipGained(SimNode node, Group group, long term) {
    node.trace(() -> "leads " + group + " in term " + term);
    coverage.count("raft: election won");
    SimNode other = getHistory(group, term).leadersByTerm.put(term, node);
    Invariant.SINGLE_LEADER.require(
        other == null, () -> "%s and %s lead %s in term %d".formatted(other, node, group, term));
  }

  @Override
  public void onRestored(SimNode node, Group group, boolean fromSnapshot) {
    getIncarnations(group)
        .values()
        .forEach(history -> history.lastIndexesByNode.remove(node.getId()));
    if (fromSnapshot) {
      node.trace(() -> "installs a snapshot of " + group);
      coverage.count("raft: " + node.getInfo().role() + " snapshot installed");
    }
  }

  private GroupHistory getHistory(Group group, long term) {
    // A recovered control log continues its entries, whereas a recreated shard starts anew.
    long incarnation = group.equals(Group.CONTROL) ? 0 : Incarnations.computeIncarnation(term);
    return getIncarnations(group).computeIfAbsent(incarnation, _ -> new GroupHistory());
  }

  private NavigableMap<Long, GroupHistory> getIncarnations(Group group) {
    return histories.computeIfAbsent(group, _ -> new TreeMap<>(Map.of(0L, new GroupHistory())));
  }
}
