package io.twoshape.storenode.promotion;

import com.google.common.base.Suppliers;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.SiteCopy;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.row.VersionedRow;
import io.twoshape.core.schema.Shape;
import io.twoshape.core.schema.Table;
import io.twoshape.protocol.Result;
import io.twoshape.server.ClusterException;
import io.twoshape.server.Deadline;
import io.twoshape.server.config.NodeEntry;
import io.twoshape.server.driver.NodeSitePromoter;
import io.twoshape.server.driver.SitePromoter;
import io.twoshape.server.operator.NodeSurvey;
import io.twoshape.storenode.promotion.PromotionRoutes.ScanReply;
import io.twoshape.storenode.promotion.PromotionRoutes.ScanRequest;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Reads each fenced shard from its leader. */
final class StoreLostRows implements NodeSitePromoter.LostRows {
  private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

  private final NodeSurvey survey;
  private final Site site;
  private final SiteCopy copy;
  private final Supplier<SiteCopy> survivorCopy;

  StoreLostRows(SitePromoter promoter, NodeSurvey survey, Site site) {
    this.survey = survey;
    this.site = site;
    copy = promoter.readCopy(site);
    if (copy.shards().stream()
        .map(copy::getEpoch)
        .anyMatch(
            epoch -> epoch.number() == 0 || epoch.promotions().containsAll(copy.promotions()))) {
      throw new ClusterException(
          "site %s is not fenced by a promotion, or has been emptied since; if it has just returned, let it reach site %s first"
              .formatted(site, site.getOther()));
    }
    survivorCopy = Suppliers.memoize(() -> promoter.readCopy(site.getOther()));
  }

  @Override
  public List<Table> listTables() {
    return copy.shards().stream()
        .map(copy::getEpoch)
        .min(Comparator.comparingLong(Epoch::number))
        .orElseThrow()
        .tables();
  }

  @Override
  public int getShardCount() {
    return copy.shards().size();
  }

  @Override
  public void scanShard(
      Table table,
      Shape shape,
      int shard,
      boolean includesShared,
      Consumer<List<VersionedRow>> onPage) {
    Predicate<VersionedRow> isSelected =
        row ->
            includesShared
                || !survivorCopy
                    .get()
                    .shards()
                    .get(shard)
                    .hasInherited(copy.shards().get(shard), row.version());
    List<NodeEntry> nodes = survey.listNodes(site, NodeInfo.Role.STORE);
    String afterKey = "";
    while (afterKey != null) {
      Map.Entry<NodeEntry, Result.Page> page =
          readPage(nodes, new ScanRequest(shard, table.name(), shape.name(), afterKey));
      onPage.accept(page.getValue().rows().stream().filter(isSelected).toList());
      nodes = List.of(page.getKey());
      afterKey = page.getValue().resumeAfterKey();
    }
  }

  /** Asks {@code likelyLeaders} first, and then every node. */
  private Map.Entry<NodeEntry, Result.Page> readPage(
      List<NodeEntry> likelyLeaders, ScanRequest request) {
    Deadline deadline = Deadline.after(ELECTION_TIMEOUT);
    for (List<NodeEntry> nodes = likelyLeaders;
        ;
        nodes = survey.listNodes(site, NodeInfo.Role.STORE)) {
      for (var reply :
          survey
              .queryNodes(nodes, "POST", PromotionRoutes.ROWS_PATH, request, ScanReply.class)
              .entrySet()) {
        Result result = PromotionRoutes.RESULT_CODEC.decode(reply.getValue().result());
        if (result instanceof Result.Page page) {
          return Map.entry(reply.getKey(), page);
        }
        if (result instanceof Result.Refused refusal) {
          throw new ClusterException("shard " + request.shard() + ": " + refusal.message());
        }
      }
      deadline.sleepOrFail(
          RETRY_INTERVAL,
          "shard %d at site %s has no fenced leader".formatted(request.shard(), site));
    }
  }
}
