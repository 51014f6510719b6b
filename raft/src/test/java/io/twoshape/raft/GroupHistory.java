package io.twoshape.raft;

import static org.assertj.core.api.Assertions.fail;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Everything that any replica of one group has done, checked against Raft's safety properties. */
final class GroupHistory {
  /** The bulk data of every snapshot. */
  byte[] snapshotContent = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11};

  int snapshotHeaderPaddingBytes;
  long offeredHeaderBytes;

  private final Map<Long, Integer> leadersByTerm = new HashMap<>();
  private final List<Long> stateHashes = new ArrayList<>();

  /** Returns how many commands are known to be committed. */
  int getCommandCount() {
    return stateHashes.size();
  }

  void recordLeader(long term, int nodeId) {
    Integer previous = leadersByTerm.put(term, nodeId);
    if (previous != null) {
      fail("SingleLeader: nodes %d and %d both led term %d", previous, nodeId, term);
    }
  }

  /** Records the hash over the first {@code commandCount} commands and their indexes. */
  void recordState(int nodeId, int commandCount, long hash) {
    if (commandCount == stateHashes.size() + 1) {
      stateHashes.add(hash);
    } else if (commandCount > 0 && stateHashes.get(commandCount - 1) != hash) {
      fail("StateMachineSafety: node %d diverged at command %d", nodeId, commandCount);
    }
  }
}
