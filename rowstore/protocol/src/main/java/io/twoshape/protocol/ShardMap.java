package io.twoshape.protocol;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.codec.Checksums;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;

/**
 * The nodes and the intended placement of every shard. Raft groups converge on it.
 *
 * @param replicasA for each shard, the node ids of its replicas at site A, preferred leader first
 */
public record ShardMap(
    long version,
    List<NodeInfo> nodes,
    List<List<Integer>> replicasA,
    List<List<Integer>> replicasB) {

  /** Computes the first placement, which every node derives from the same topology. */
  public static ShardMap createInitial(
      List<NodeInfo> nodes, int shardCount, int replicationFactor) {
    return new ShardMap(
        1,
        List.copyOf(nodes),
        new InitialPlacement(selectNodes(nodes, NodeInfo.Role.STORE, Site.A), replicationFactor)
            .placeShards(shardCount),
        new InitialPlacement(selectNodes(nodes, NodeInfo.Role.STORE, Site.B), replicationFactor)
            .placeShards(shardCount));
  }

  /**
   * Returns the shard of {@code key}: the CRC-32C of its UTF-8 bytes, mixed, modulo the shard
   * count.
   */
  public static int computeShard(String key, int shardCount) {
    long checksum =
        Integer.toUnsignedLong(Checksums.computeCrc32c(key.getBytes(StandardCharsets.UTF_8)));
    return (int) (((checksum * 0x9e3779b97f4a7c15L) >>> 32) % shardCount);
  }

  public ShardMap replaceNodes(UnaryOperator<NodeInfo> replacer) {
    return new ShardMap(version, nodes.stream().map(replacer).toList(), replicasA, replicasB);
  }

  public int getShardCount() {
    return replicasA.size();
  }

  public List<Integer> getReplicas(Site site, int shard) {
    return (site == Site.A ? replicasA : replicasB).get(shard);
  }

  public List<Integer> getNodeIds(NodeInfo.Role role, Site site) {
    return selectNodes(nodes, role, site).stream().map(NodeInfo::id).toList();
  }

  /**
   * Returns the other nodes of both sites that share a shard with {@code node}, or the replicas of
   * shard 0 if it has none.
   */
  public List<Integer> listShardPeers(NodeInfo node) {
    Set<Integer> peerIds = new TreeSet<>();
    for (int shard = getShardCount() - 1; shard >= 0; shard--) {
      if (getReplicas(node.site(), shard).contains(node.id())
          || (shard == 0 && peerIds.isEmpty())) {
        peerIds.addAll(replicasA.get(shard));
        peerIds.addAll(replicasB.get(shard));
      }
    }
    peerIds.remove(node.id());
    return List.copyOf(peerIds);
  }

  private static List<NodeInfo> selectNodes(List<NodeInfo> nodes, NodeInfo.Role role, Site site) {
    return nodes.stream().filter(node -> node.role() == role && node.site() == site).toList();
  }
}
