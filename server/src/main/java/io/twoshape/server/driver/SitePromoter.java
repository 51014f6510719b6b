package io.twoshape.server.driver;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.ShardCopy;
import io.twoshape.core.driver.SiteCopy;
import io.twoshape.orchestrator.promotion.ShardPreparer;
import java.util.List;
import java.util.Optional;

/**
 * A database's part in {@code cluster promote}. A prepared shard opens when the driver installs the
 * promotion's epoch. Methods block, and throw {@link ClusterException}.
 */
public interface SitePromoter {
  /** Returns every shard of {@code site}. It changes nothing. */
  SiteCopy readCopy(Site site);

  /** A prepared shard of {@code site} durably stops serving, and stops answering the other site. */
  ShardPreparer.Transport createPreparationTransport(Site site);

  /** Names a database of {@code site} that answers and is no node, if there is one. */
  default Optional<String> findRunningDatabase(Site site) {
    return Optional.empty();
  }

  /** Returns {@link ShardCopy#position} as the operator reads it. */
  String formatPosition(long position);

  /** Names the writes of the lost site that follow the position of {@code copy}. */
  String describeLaterWrites(ShardCopy copy);

  /** Returns the sentences that the operator must read before {@code site} is promoted. */
  default List<String> listNotes(Site site) {
    return List.of();
  }
}
