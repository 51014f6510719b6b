package io.twoshape.storenode.promotion;

import com.google.common.util.concurrent.Uninterruptibles;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.ShardCopy;
import io.twoshape.core.driver.SiteCopy;
import io.twoshape.orchestrator.promotion.ShardPreparer;
import io.twoshape.server.ClusterException;
import io.twoshape.server.Deadline;
import io.twoshape.server.config.ClusterDirectory;
import io.twoshape.server.config.NodeEntry;
import io.twoshape.server.driver.NodeSitePromoter;
import io.twoshape.server.operator.NodeSurvey;
import io.twoshape.storenode.promotion.PromotionRoutes.Action;
import io.twoshape.storenode.promotion.PromotionRoutes.ShardRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** Asks every store node of a site, since only a leader knows what its shard has committed. */
public final class StorePromoter implements NodeSitePromoter {
  private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration SILENT_NODE_DELAY = Duration.ofSeconds(1);
  private static final Duration SERVING_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(50);

  private final ClusterDirectory directory;
  private final NodeSurvey survey;

  /** Each request to a frozen node takes a timeout, and writes wait for the promotion. */
  private final Set<NodeEntry> silentNodes = ConcurrentHashMap.newKeySet();

  public StorePromoter(ClusterDirectory directory) {
    this.directory = directory;
    survey = new NodeSurvey(directory);
  }

  @Override
  public SiteCopy readCopy(Site site) {
    return pollShards(site, ShardRequest.of(Action.READ), _ -> true);
  }

  @Override
  public ShardPreparer.Transport createPreparationTransport(Site site) {
    return (promotionId, preparation, shardCount, isDone) ->
        pollShards(
            site,
            new ShardRequest(Action.SET_PREPARATION, promotionId, preparation, shardCount),
            shard -> shard.shard() >= shardCount || isDone.test(shard));
  }

  @Override
  public String formatPosition(long position) {
    return Long.toString(position);
  }

  @Override
  public String describeLaterWrites(ShardCopy copy) {
    return copy.sharedPosition() == copy.position()
        ? "writes with a version above " + copy.position()
        : "writes with a version above %d that followed the lost site's restore"
            .formatted(copy.sharedPosition());
  }

  @Override
  public List<String> listNotes(Site site) {
    return List.of(
        "If site %s was restored from a backup and has not reached site %s since, every write after that restore is lost too."
            .formatted(site.getOther(), site));
  }

  @Override
  public SiteCopy confirmPrimary(Site site) {
    // A new leader serves only once its node has taken the shard's epoch.
    SiteCopy copy = pollShards(site, ShardRequest.of(Action.CONFIRM), _ -> true);
    Deadline deadline = Deadline.after(SERVING_TIMEOUT);
    while (!copy.shards().stream().allMatch(ShardCopy::serving) && !deadline.hasExpired()) {
      Uninterruptibles.sleepUninterruptibly(RETRY_INTERVAL);
      copy = pollShards(site, ShardRequest.of(Action.CONFIRM), _ -> true);
    }
    return copy;
  }

  @Override
  public LostRows openLostRows(Site lostSite) {
    return new StoreLostRows(this, survey, lostSite);
  }

  /** Repeats {@code request} until the leader of every shard has reported it as done. */
  private SiteCopy pollShards(Site site, ShardRequest request, Predicate<ShardCopy> isDone) {
    int shardCount = directory.getConfig().shardCount();
    List<NodeEntry> siteNodes = survey.listNodes(site, NodeInfo.Role.STORE);
    Deadline retryDeadline = Deadline.after(SILENT_NODE_DELAY);
    Deadline deadline = Deadline.after(ELECTION_TIMEOUT);
    SiteCopy copy = SiteCopy.EMPTY;
    while (true) {
      List<NodeEntry> nodes =
          retryDeadline.hasExpired()
              ? siteNodes
              : siteNodes.stream().filter(node -> !silentNodes.contains(node)).toList();
      Map<NodeEntry, SiteCopy> replies =
          survey.queryNodes(nodes, "POST", PromotionRoutes.SHARDS_PATH, request, SiteCopy.class);
      silentNodes.addAll(nodes);
      silentNodes.removeAll(replies.keySet());
      copy = replies.values().stream().reduce(copy, SiteCopy::merge);
      long doneCount = copy.shards().stream().filter(isDone).count();
      if (doneCount == shardCount) {
        return copy;
      }
      String problem =
          "only %d of the %d shards of site %s have a leader that answers; start its store nodes"
              .formatted(doneCount, shardCount, site);
      if ((replies.isEmpty() && nodes.equals(siteNodes)) || deadline.hasExpired()) {
        throw new ClusterException(problem);
      }
      deadline.sleepOrFail(RETRY_INTERVAL, problem);
    }
  }
}
