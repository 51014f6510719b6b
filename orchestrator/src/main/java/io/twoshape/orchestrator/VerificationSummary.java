package io.twoshape.orchestrator;

import io.twoshape.core.driver.FailedRows;
import io.twoshape.core.driver.ShardStatus;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Transitions;
import io.twoshape.orchestrator.api.Status;
import io.twoshape.orchestrator.log.WorkState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Combines the shards' results of a verification in which none found a mismatch. */
final class VerificationSummary {
  private static final int NAMED_SHARD_COUNT_MAX = 8;

  private VerificationSummary() {}

  static WorkState.Verdict combineResults(long id, Collection<ShardStatus> shards, Epoch epoch) {
    long checkedCount = 0;
    long unparsedCount = 0;
    FailedRows untranslatable = FailedRows.NONE;
    Set<String> skipped = new LinkedHashSet<>();
    Map<Integer, List<Integer>> skippedShardsByNode = new TreeMap<>();
    for (ShardStatus shard : shards) {
      ShardStatus.Verification result = shard.work().verification();
      checkedCount += result.checkedCount();
      unparsedCount += result.unparsedCount();
      untranslatable = untranslatable.add(result.untranslatable());
      if (result.standbySkipped()) {
        skipped.add("site " + shard.site().getOther() + " (not attached)");
      }
      for (int nodeId : result.skippedNodeIds()) {
        skippedShardsByNode.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(shard.shard());
      }
    }
    skippedShardsByNode.forEach(
        (nodeId, indexes) -> skipped.add(describeReplicas(nodeId, indexes)));
    return new WorkState.Verdict(
        id,
        checkedCount,
        // Only a migration's plan names the column for unparsed text.
        Transitions.listChangingTables(epoch).isEmpty() ? Status.UNKNOWN : unparsedCount,
        untranslatable.count() == 0 ? "" : untranslatable.formatSummary(),
        untranslatable.count(),
        String.join(", ", skipped));
  }

  private static String describeReplicas(int nodeId, List<Integer> shards) {
    return "node "
        + nodeId
        + " (its replicas of "
        + (shards.size() > NAMED_SHARD_COUNT_MAX ? shards.size() + " shards" : "shards " + shards)
        + ")";
  }
}
