package io.twoshape.postgres.worker;

import io.twoshape.core.cluster.Site;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Chooses each shard's worker. A job makes many round trips to the primary, so the site comes
 * first. Within it, rows stay off the leader, whose collector pauses would cause elections.
 *
 * @param sitesByWorkerId the workers that answer; not empty
 */
record JobPlacement(Map<Integer, Site> sitesByWorkerId, int leaderId, Site primarySite) {
  /**
   * Returns each shard's worker. A job stays on a worker that answers, unless {@code rebalances}
   * and that worker is not among the best or has more than its share.
   */
  List<Integer> placeJobs(List<Integer> currentIds, boolean rebalances) {
    int bestRank = sitesByWorkerId.keySet().stream().mapToInt(this::rankWorker).min().orElseThrow();
    List<Integer> bestIds =
        sitesByWorkerId.keySet().stream()
            .filter(id -> rankWorker(id) == bestRank)
            .sorted()
            .toList();
    int jobCountMax = Math.ceilDiv(currentIds.size(), bestIds.size());
    Map<Integer, Integer> jobCountsById = new HashMap<>();
    List<Integer> unplacedShards = new ArrayList<>();
    for (int shard = 0; shard < currentIds.size(); shard++) {
      int id = currentIds.get(shard);
      if (rebalances
          ? bestIds.contains(id) && jobCountsById.getOrDefault(id, 0) < jobCountMax
          : sitesByWorkerId.containsKey(id)) {
        jobCountsById.merge(id, 1, Integer::sum);
      } else {
        unplacedShards.add(shard);
      }
    }
    List<Integer> placedIds = new ArrayList<>(currentIds);
    for (int shard : unplacedShards) {
      int id =
          Collections.min(
              bestIds, Comparator.comparingInt(each -> jobCountsById.getOrDefault(each, 0)));
      jobCountsById.merge(id, 1, Integer::sum);
      placedIds.set(shard, id);
    }
    return placedIds;
  }

  private int rankWorker(int id) {
    return (sitesByWorkerId.get(id) == primarySite ? 0 : 2) + (id == leaderId ? 1 : 0);
  }
}
