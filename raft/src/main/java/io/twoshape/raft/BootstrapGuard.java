package io.twoshape.raft;

import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Network;
import io.twoshape.raft.BootstrapMessage.NoHistory;
import io.twoshape.raft.BootstrapMessage.Permit;
import io.twoshape.raft.BootstrapMessage.Poll;
import io.twoshape.raft.BootstrapMessage.Prepared;
import io.twoshape.raft.BootstrapMessage.StartElections;
import io.twoshape.raft.log.GroupLog;
import io.twoshape.raft.log.NodeLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Permits a node to bootstrap its groups only in a new cluster. Its own disk cannot tell, because a
 * reprovisioned host looks like a new one.
 *
 * <p>The first founder collects the nonce of every founder's process, and then polls them again.
 * Equal nonces prove an instant at which no founder had any history, and only the processes that
 * ran at that instant get a permit (journal/bootstrap-guard.md).
 *
 * <p>The first election ends the issue of permits. So none starts until every founder has synced
 * its groups' first entries, and a founder that crashes before that gets another permit.
 */
final class BootstrapGuard {
  private static final Logger LOG = LoggerFactory.getLogger(BootstrapGuard.class);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);
  private static final int RETRIES_PER_WARNING = 120;

  private final int nodeId;
  private final List<Integer> bootstrapNodeIds;
  private final EventLoop loop;
  private final Network network;
  private final NodeLog log;
  private final Runnable onHistory;
  private final long nonce;
  private final List<Runnable> waitingActions = new ArrayList<>();
  private boolean permitted;
  private boolean electionsStarted;
  private int retryCount;

  // The state of the first founder.
  private final Map<Integer, Long> noncesByNodeId = new TreeMap<>();
  private final Set<Integer> confirmedIds = new HashSet<>();
  private final Set<Long> permittedNonces = new HashSet<>();
  private final Set<Integer> preparedIds = new HashSet<>();
  private long pollId;

  BootstrapGuard(
      int nodeId,
      List<Integer> bootstrapNodeIds,
      EventLoop loop,
      Network network,
      NodeLog log,
      Runnable onHistory) {
    this.nodeId = nodeId;
    this.bootstrapNodeIds = bootstrapNodeIds;
    this.loop = loop;
    this.network = network;
    this.log = log;
    this.onHistory = onHistory;
    nonce = loop.getRandom().nextLong();
    network.register(
        BootstrapMessage.PROTOCOL, (sender, message) -> onMessage(sender.id(), message));
  }

  void startReports() {
    loop.schedule(RETRY_INTERVAL, this::retryUntilHistory);
  }

  void runWhenPermitted(Runnable action) {
    if (permitted) {
      action.run();
    } else {
      waitingActions.add(action);
    }
  }

  boolean allowsElections() {
    electionsStarted = electionsStarted || hasHistory();
    return electionsStarted;
  }

  private boolean hasHistory() {
    return streamLogs().anyMatch(group -> group.getHardState().getTerm() > 0);
  }

  private Stream<GroupLog> streamLogs() {
    return log.getStoredGroupIds().stream().map(log::getGroupLog);
  }

  /** The first founder may have stopped after it told only some nodes to start their elections. */
  private void pollNextFounder() {
    if (!allowsElections() && streamLogs().anyMatch(group -> group.getLastIndex() > 0)) {
      int index = Math.floorMod(nodeId + retryCount, bootstrapNodeIds.size());
      sendMessage(bootstrapNodeIds.get(index), new NoHistory(nonce, 0));
    }
  }

  private void retryUntilHistory() {
    if (hasHistory()) {
      onHistory.run();
    } else if (bootstrapNodeIds.contains(nodeId)) {
      reportNoHistory(0);
      pollNextFounder();
      if (++retryCount % RETRIES_PER_WARNING == 0) {
        logMissingBootstrapNodes();
      }
      loop.schedule(RETRY_INTERVAL, this::retryUntilHistory);
    }
  }

  private void logMissingBootstrapNodes() {
    LOG.warn(
        "this node has no data, and a new cluster starts only once all its nodes run and none has data; {}",
        nodeId == bootstrapNodeIds.getFirst()
            ? "these are unreachable or have data: "
                + bootstrapNodeIds.stream().filter(id -> !noncesByNodeId.containsKey(id)).toList()
            : "node " + bootstrapNodeIds.getFirst() + " checks that");
  }

  private void onMessage(int senderId, BootstrapMessage message) {
    switch (message) {
      case Poll poll -> reportNoHistory(poll.pollId());
      case NoHistory report -> onReport(senderId, report);
      case Permit permit -> {
        if (permit.nonce() == nonce) {
          permitted = true;
          waitingActions.forEach(Runnable::run);
          waitingActions.clear();
          log.runWhenDurable(() -> sendMessage(senderId, new Prepared()));
        }
      }
      case Prepared _ -> {
        if (preparedIds.add(senderId) && preparedIds.containsAll(bootstrapNodeIds)) {
          electionsStarted = true;
          bootstrapNodeIds.forEach(id -> sendMessage(id, new StartElections()));
        }
      }
      case StartElections _ -> electionsStarted = true;
    }
  }

  private void reportNoHistory(long answeredPollId) {
    if (!hasHistory()) {
      sendMessage(bootstrapNodeIds.getFirst(), new NoHistory(nonce, answeredPollId));
    }
  }

  private void onReport(int senderId, NoHistory report) {
    if (permittedNonces.contains(report.nonce())) {
      sendMessage(senderId, new Permit(report.nonce()));
    }
    if (allowsElections()) {
      sendMessage(senderId, new StartElections());
    }
    if (nodeId != bootstrapNodeIds.getFirst() || hasHistory()) {
      return;
    }
    if (!Objects.equals(noncesByNodeId.put(senderId, report.nonce()), report.nonce())) {
      pollId = loop.getRandom().nextLong(1, Long.MAX_VALUE);
      confirmedIds.clear();
      sendPolls(bootstrapNodeIds);
    } else if (report.pollId() != pollId) {
      sendPolls(List.of(senderId));
    } else if (confirmedIds.add(senderId) && confirmedIds.containsAll(bootstrapNodeIds)) {
      permittedNonces.addAll(noncesByNodeId.values());
      noncesByNodeId.forEach((id, bootstrapNonce) -> sendMessage(id, new Permit(bootstrapNonce)));
    }
  }

  private void sendPolls(List<Integer> nodeIds) {
    if (noncesByNodeId.size() >= bootstrapNodeIds.size()) {
      nodeIds.forEach(id -> sendMessage(id, new Poll(pollId)));
    }
  }

  private void sendMessage(int peerId, BootstrapMessage message) {
    network.send(peerId, BootstrapMessage.PROTOCOL, message);
  }
}
