package io.twoshape.testkit.fault;

import io.twoshape.server.ClusterException;
import io.twoshape.server.Posix;
import io.twoshape.server.disk.FileTrees;
import io.twoshape.server.launcher.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;

/** Injects faults into the processes and data directories of {@code cluster}. */
public record NodeFaults(LocalCluster cluster) {
  /** Restarts the node as after a reboot. */
  public void restartNode(int nodeId) {
    cluster.killNode(nodeId);
    cluster.startNode(nodeId);
  }

  /** Sends SIGSTOP, and returns false if the node was frozen already. */
  public boolean freezeNode(int nodeId) {
    sendSignal(nodeId, Posix.SIGSTOP);
    return cluster.deferLinkConditions(nodeId);
  }

  public void resumeNode(int nodeId) {
    sendSignal(nodeId, Posix.SIGCONT);
    cluster.deliverLinkConditions(nodeId);
  }

  /** Kills the node and deletes its data, but not its boot record. */
  public void wipeDisk(int nodeId) {
    cluster.stopNode(nodeId);
    FileTrees.deleteTree(getDataDirectory(nodeId));
  }

  /** Copies the node's data for {@link #restoreDisk}, freezing the node meanwhile. */
  public void saveDisk(int nodeId) {
    FileTrees.deleteTree(getSavedDisk(nodeId));
    boolean wasRunning = freezeNode(nodeId);
    try {
      FileTrees.copyTree(getDataDirectory(nodeId), getSavedDisk(nodeId));
    } finally {
      if (wasRunning) {
        resumeNode(nodeId);
      }
    }
  }

  /** Kills the node and replaces its data with the last saved copy. */
  public void restoreDisk(int nodeId) {
    if (!Files.exists(getSavedDisk(nodeId))) {
      throw new ClusterException("node " + nodeId + " has no saved disk");
    }
    wipeDisk(nodeId);
    FileTrees.copyTree(getSavedDisk(nodeId), getDataDirectory(nodeId));
  }

  private void sendSignal(int nodeId, int signal) {
    cluster.findProcess(nodeId).ifPresent(process -> Posix.sendSignal(process, signal));
  }

  private Path getDataDirectory(int nodeId) {
    return cluster.getDirectory().resolveDataDirectory(nodeId);
  }

  private Path getSavedDisk(int nodeId) {
    return cluster.getDirectory().getPath().resolve("saved-disk-" + nodeId);
  }
}
