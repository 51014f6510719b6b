package io.twoshape.core.driver;

import io.twoshape.core.cluster.Site;
import org.jspecify.annotations.Nullable;

/**
 * What a server that twoshape does not run has counted for one shard's database. A null value is
 * not measured. The rates cover all of the application's tables, and include background work.
 *
 * @param retainedWalBytes the WAL that the server keeps for the stream to the other site
 * @param remainingWalBytes how much more WAL it can write before that stream is lost
 * @param remainingWalSeconds how long that takes at the current rate, if the stream stops now
 */
public record DatabaseStatistics(
    Site site,
    int shard,
    @Nullable Long rowsReadPerSecond,
    @Nullable Long rowsWrittenPerSecond,
    @Nullable Long retainedWalBytes,
    @Nullable Long remainingWalBytes,
    @Nullable Long remainingWalSeconds) {
  public static DatabaseStatistics createUnknown(Site site, int shard) {
    return new DatabaseStatistics(site, shard, null, null, null, null, null);
  }
}
