package io.twoshape.postgres.promotion;

import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.catalog.DriverSchema;
import io.twoshape.postgres.catalog.DriverSchema.ControlRow;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Shard;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells each database of a shard of the other's promotion, which closes a database that lacks it.
 * Every process that follows both databases does so, with or without a control leader. It is
 * thread-safe.
 */
public final class SiteFence {
  private static final Logger LOG = LoggerFactory.getLogger(SiteFence.class);

  private final Shard shard;
  private final Map<Site, Long> promotionEpochs = new ConcurrentHashMap<>();

  public SiteFence(Shard shard) {
    this.shard = shard;
  }

  /** Takes the row that {@code session} has read at {@code site}, and returns the current one. */
  public ControlRow exchangePromotions(Site site, SqlSession session, ControlRow control) {
    if (!needsExchange(site, control.promotion().epoch(), control.promotion().peerEpoch())) {
      return control;
    }

    session.execute(
        "CALL twoshape.fence_database(?, ?::name)",
        getPromotionEpoch(site.getOther()),
        shard.formatSlotName(site));
    ControlRow current =
        DriverSchema.readControlRow(session, shard.formatIdentity(site)).orElseThrow();
    if (current.promotion().fenced()) {
      LOG.warn("{}", shard.locateMessage(site, describeFence(site)));
    }
    return current;
  }

  /** Records the columns of {@code site}, and returns whether it must be told of a promotion. */
  public boolean needsExchange(Site site, long promotionEpoch, long peerPromotionEpoch) {
    promotionEpochs.put(site, promotionEpoch);
    return getPromotionEpoch(site.getOther()) > peerPromotionEpoch;
  }

  private long getPromotionEpoch(Site site) {
    return promotionEpochs.getOrDefault(site, 0L);
  }

  public static String describeFence(Site site) {
    return "the database is fenced, because site %s was promoted; 'twoshape export --lost-site %s' reads the rows that only it has, and 'migrate recopy --accept-loss' then empties it"
        .formatted(site.getOther(), site);
  }
}
