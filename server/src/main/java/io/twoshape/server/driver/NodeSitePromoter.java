package io.twoshape.server.driver;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.SiteCopy;
import io.twoshape.core.row.VersionedRow;
import io.twoshape.core.schema.Shape;
import io.twoshape.core.schema.Table;
import java.util.List;
import java.util.function.Consumer;

/** The promoter of a database whose shards are on the cluster's own nodes. */
public interface NodeSitePromoter extends SitePromoter {
  /** Lets {@code site} serve after a restart, without an answer from the other site. */
  SiteCopy confirmPrimary(Site site);

  /** Reads the tables of {@code lostSite}, which has returned after the other site's promotion. */
  LostRows openLostRows(Site lostSite);

  /** The rows of a fenced site. */
  interface LostRows {
    List<Table> listTables();

    int getShardCount();

    /**
     * Calls {@code onPage} with the rows of {@code shard}. Unless {@code includesShared}, it omits
     * those whose last write the promoted site has.
     */
    void scanShard(
        Table table,
        Shape shape,
        int shard,
        boolean includesShared,
        Consumer<List<VersionedRow>> onPage);
  }
}
