package io.twoshape.simulator.cluster;

import io.twoshape.core.driver.DiskStatus;
import io.twoshape.raft.CatchUpLimiter;
import io.twoshape.raft.FileTransfer;
import io.twoshape.raft.Membership;
import io.twoshape.raft.NodeCondition;
import io.twoshape.raft.RaftGroup;
import io.twoshape.raft.RaftHost;
import io.twoshape.raft.StateMachine;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Passes every call on to {@code host}, and reports the state machines' calls to {@code observers}.
 */
record ObservedRaftHost(RaftHost host, SimNode node, List<ReplicaObserver> observers)
    implements RaftHost {
  @Override
  public RaftGroup openGroup(
      int groupId, StateMachine stateMachine, @Nullable Membership bootstrap) {
    Group group =
        groupId == Group.CONTROL.id() ? Group.CONTROL : new Group(node.getInfo().site(), groupId);
    observers.forEach(observer -> observer.onRestored(node, group, false));
    return host.openGroup(
        groupId, new ObservedStateMachine(stateMachine, node, group, observers), bootstrap);
  }

  @Override
  public void startBootstrap() {
    host.startBootstrap();
  }

  @Override
  public int getNodeId() {
    return host.getNodeId();
  }

  @Override
  public List<Integer> getStoredGroupIds() {
    return host.getStoredGroupIds();
  }

  @Override
  public void confirmRemoval(int groupId, List<Integer> nodeIds, Runnable onRemoved) {
    host.confirmRemoval(groupId, nodeIds, onRemoved);
  }

  @Override
  public void deleteGroup(int groupId, Runnable onDeleted) {
    host.deleteGroup(groupId, onDeleted);
  }

  @Override
  public boolean isOverloaded() {
    return host.isOverloaded();
  }

  @Override
  public void eraseLogHistory() {
    host.eraseLogHistory();
  }

  @Override
  public void repeatLogErasure() {
    host.repeatLogErasure();
  }

  @Override
  public DiskStatus getDiskStatus() {
    return host.getDiskStatus();
  }

  @Override
  public CatchUpLimiter getCatchUpLimiter() {
    return host.getCatchUpLimiter();
  }

  @Override
  public FileTransfer getFileTransfer() {
    return host.getFileTransfer();
  }

  @Override
  public boolean isDiskTrusted() {
    return host.isDiskTrusted();
  }

  @Override
  public boolean isRestoreRuledOut() {
    return host.isRestoreRuledOut();
  }

  @Override
  public void ruleOutRestore() {
    host.ruleOutRestore();
  }

  @Override
  public boolean isDiskHung() {
    return host.isDiskHung();
  }

  @Override
  public void setStateDiskHung(boolean hung) {
    host.setStateDiskHung(hung);
  }

  @Override
  public void setRequestBacklogNanos(long backlogNanos) {
    host.setRequestBacklogNanos(backlogNanos);
  }

  @Override
  public NodeCondition getCondition() {
    return host.getCondition();
  }

  @Override
  public void probeDisk() {
    host.probeDisk();
  }
}
