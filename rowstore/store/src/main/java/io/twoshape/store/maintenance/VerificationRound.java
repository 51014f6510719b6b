package io.twoshape.store.maintenance;

import io.twoshape.store.shard.LeaderLog;
import io.twoshape.store.shard.ShardContext;
import io.twoshape.store.shard.StatusReporter;
import io.twoshape.store.state.ShardChange;
import io.twoshape.store.state.VerificationResult;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares the digests of a shard's replicas at both sites, at one position. */
final class VerificationRound {
  private static final Logger LOG = LoggerFactory.getLogger(VerificationRound.class);

  private final ShardContext shard;
  private final StatusReporter reporter;
  private final LeaderLog log;
  private final ReplicaPoller poller;
  private final VerificationCoverage coverage;
  private final long epoch;
  private final long id;
  private final Map<Integer, Long> suspectRestoreIds = new TreeMap<>();
  private long position;
  private int inspectorId;
  private boolean concluded;
  private boolean committed;

  VerificationRound(
      ShardContext shard,
      StatusReporter reporter,
      LeaderLog log,
      ReplicaPoller poller,
      VerificationCoverage coverage,
      long epoch,
      long id,
      int firstInspectorId) {
    this.coverage = coverage;
    this.shard = shard;
    this.reporter = reporter;
    this.log = log;
    this.poller = poller;
    this.epoch = epoch;
    this.id = id;
    coverage.onRoundStarted();
    appendMark(firstInspectorId);
  }

  boolean isRunning(long expectedEpoch, long expectedId) {
    return epoch == expectedEpoch && id == expectedId && !committed;
  }

  /** Logs the result once every answering replica has its digest. {@code own} is the leader's. */
  void concludeIfComplete(@Nullable Digest own) {
    if (!concluded && own == null && shard.state().getPosition() >= position) {
      repeatMark(); // The leader's own digest has timed out.
    }
    if (concluded || own == null || own.position() != position || !own.complete()) {
      return;
    }
    List<List<Integer>> sites =
        shard.state().getCommittedEpoch().replicating()
            ? List.of(poller.getLocalReplicas(), shard.getRemoteReplicas())
            : List.of(poller.getLocalReplicas());
    Map<Integer, Long> differingRestoreIds = new TreeMap<>();
    Set<Integer> respondingNodeIds = new TreeSet<>();
    Set<Integer> skippedNodeIds = new TreeSet<>(shard.group().getStatus().membership().learners());
    Digest inspected = inspectorId == shard.getNodeId() ? own : null;
    for (List<Integer> nodeIds : sites) {
      Map<Integer, MaintenanceMessage.Progress> responses =
          poller.collectResponses(nodeIds, this::isFinished);
      if (responses == null) {
        return;
      }
      respondingNodeIds.addAll(responses.keySet());
      responses.values().removeIf(progress -> findDigest(progress) == null);
      if (2 * responses.size() <= nodeIds.size()) {
        repeatMark();
        return;
      }
      if (responses.containsKey(inspectorId)) {
        inspected = responses.get(inspectorId).digest();
      }
      skippedNodeIds.addAll(nodeIds);
      skippedNodeIds.removeAll(responses.keySet());
      responses.forEach(
          (nodeId, progress) -> {
            if (!own.matches(Objects.requireNonNull(progress.digest()))) {
              differingRestoreIds.put(nodeId, progress.restoreId());
            }
          });
    }
    // Restored files may hold writes from after the mark, so only a mark that follows the restore
    // proves a difference.
    List<Integer> differingNodeIds =
        differingRestoreIds.entrySet().stream()
            .filter(suspectRestoreIds.entrySet()::contains)
            .map(Map.Entry::getKey)
            .toList();
    // An inspection covers the leader's rows only if the two digests are equal.
    if (inspected == null
        || !inspected.matches(own)
        || (differingNodeIds.isEmpty() && !differingRestoreIds.isEmpty())) {
      suspectRestoreIds.putAll(differingRestoreIds);
      repeatMark();
      return;
    }
    String mismatch =
        differingNodeIds.isEmpty()
            ? describeInconsistentRows(inspected)
            : "the rows on nodes "
                + differingNodeIds
                + " differ from those on node "
                + shard.getNodeId()
                + " at position "
                + position;
    LOG.info(
        "the verification of shard {} {}",
        shard.index(),
        mismatch.isEmpty() && inspected.untranslatable().count() == 0 ? "is clean" : "failed");
    concluded = true;
    log.append(
        new ShardChange.FinishVerification(
            new VerificationResult(
                id,
                true,
                own.rowCount(),
                inspected.unparsedCount(),
                mismatch,
                VerificationResult.UntranslatableRows.copyOf(inspected.untranslatable()),
                List.copyOf(skippedNodeIds),
                sites.size() == 1),
            inspected.lossyCount()),
        () -> {
          committed = true;
          // No gate may open before that replica's own notice arrives.
          skippedNodeIds.stream()
              .filter(respondingNodeIds::contains)
              .forEach(coverage::recordUnverifiedReplica);
          reporter.reportNow();
        });
  }

  private static String describeInconsistentRows(Digest digest) {
    return digest.inconsistent().count() == 0 ? "" : digest.inconsistent().formatSummary();
  }

  /** After a fault the leader inspects, so that no other single replica can prevent a result. */
  private void repeatMark() {
    appendMark(shard.getNodeId());
  }

  private void appendMark(int newInspectorId) {
    inspectorId = newInspectorId;
    log.append(new ShardChange.BeginVerification(inspectorId));
    position = log.getPosition();
  }

  // A replica that passed the position by snapshot or restart has no digest, and never will.
  private boolean isFinished(MaintenanceMessage.Progress progress) {
    Digest digest = findDigest(progress);
    return progress.position() >= position && (digest == null || digest.complete());
  }

  private @Nullable Digest findDigest(MaintenanceMessage.Progress progress) {
    Digest digest = progress.digest();
    return digest != null && digest.position() == position ? digest : null;
  }
}
