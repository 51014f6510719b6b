package io.twoshape.store.control;

import java.util.List;

/**
 * A restarted replica that cannot vote until {@code awaitedNodeIds} answer. With {@code groupLost},
 * most of its voters have empty disks.
 */
public record ReplicaRecovery(int shard, List<Integer> awaitedNodeIds, boolean groupLost) {}
