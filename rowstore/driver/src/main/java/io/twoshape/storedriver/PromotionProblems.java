package io.twoshape.storedriver;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.ShardDriver;
import io.twoshape.core.driver.ShardStatus;
import io.twoshape.core.driver.ShardStatus.Replication.State;
import io.twoshape.core.epoch.Epoch;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Describes the shards that a promotion has stopped, or that wait to rule one out. */
record PromotionProblems(ShardDriver shards, NodeDriver nodes, int shardCount) {
  static boolean isSuspended(ShardStatus status) {
    return status.replication().state() == State.PREPARED
        || status.replication().state() == State.FENCED;
  }

  Stream<String> describeProblems(Epoch epoch) {
    Site primary = epoch.primarySite();
    Site other = primary.getOther();
    return Stream.of(
            describePreparation(primary),
            describePreparation(other),
            findShard(primary, status -> status.replication().state() == State.FENCED)
                .map(
                    shard ->
                        "shard %d at site %s serves nothing, because it knows of a promotion that its epoch lacks, as when each site was promoted without the other; stop the site whose writes you give up, and run 'cluster promote' with it as --lost-site"
                            .formatted(shard, primary)),
            findShard(other, status -> status.replication().state() == State.FENCED)
                .map(
                    _ ->
                        "site %s is fenced by a promotion, and may have the only copy of lost writes; save them with 'export --lost-site %<s', and then stop its store nodes and start them on empty disks"
                            .formatted(other)),
            describeUnconfirmedShard(epoch))
        .flatMap(Optional::stream);
  }

  Optional<String> describeUnconfirmedShard(Epoch epoch) {
    Site primary = epoch.primarySite();
    return findShard(primary, status -> nodes.isSiteUnconfirmed(status.leaderId()))
        .map(
            shard ->
                "shard %d serves nothing, because site %s has restarted and site %s may have been promoted, or become the primary after a backup of these disks; start site %<s, or run 'cluster confirm-primary --site %2$s' if neither is true"
                    .formatted(shard, primary, primary.getOther()));
  }

  private Optional<String> describePreparation(Site site) {
    return findShard(site, status -> status.replication().state() == State.PREPARED)
        .map(
            shard ->
                "shard %d at site %s has stopped for a promotion; finish it with 'cluster promote --lost-site %s', or add --cancel"
                    .formatted(shard, site, site.getOther()));
  }

  private Optional<Integer> findShard(Site site, Predicate<ShardStatus> predicate) {
    return IntStream.range(0, shardCount)
        .boxed()
        .flatMap(shard -> Stream.ofNullable(shards.getStatus(site, shard)))
        .filter(predicate)
        .map(ShardStatus::shard)
        .findFirst();
  }
}
