package io.twoshape.storenode.promotion;

import io.netty.handler.codec.http.HttpMethod;
import io.twoshape.core.codec.Codec;
import io.twoshape.core.codec.Codecs;
import io.twoshape.core.driver.ShardCopy;
import io.twoshape.core.driver.SiteCopy;
import io.twoshape.core.epoch.Promotions;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Peer;
import io.twoshape.protocol.Result;
import io.twoshape.server.http.HttpExchange;
import io.twoshape.server.http.HttpRoutes;
import io.twoshape.store.PromotionEndpoint;
import io.twoshape.store.StoreNode;

/** The routes of a store node that {@link StorePromoter} calls. */
public final class PromotionRoutes {
  /** A step for the shards that the node leads. The answer is their {@link SiteCopy}. */
  public record ShardRequest(
      Action action, int promotionId, ShardCopy.Preparation preparation, int shardCount) {
    static ShardRequest of(Action action) {
      return new ShardRequest(action, Promotions.NO_ID, ShardCopy.Preparation.NONE, 0);
    }
  }

  /** What a {@link ShardRequest} asks for. */
  public enum Action {
    READ,
    SET_PREPARATION,
    CONFIRM
  }

  /** Asks for the page of a fenced shard that follows {@code afterKey}. */
  public record ScanRequest(int shard, String table, String shape, String afterKey) {}

  /** An encoded {@link Result}, which unlike JSON keeps the columns' types. */
  record ScanReply(byte[] result) {}

  static final String SHARDS_PATH = "/v1/promotion/shards";
  static final String ROWS_PATH = "/v1/promotion/rows";
  static final Codec<Result> RESULT_CODEC = Codecs.derive(Result.class);

  private final StoreNode store;
  private final EventLoop loop;

  public PromotionRoutes(StoreNode store, EventLoop loop) {
    this.store = store;
    this.loop = loop;
  }

  public void addRoutes(HttpRoutes routes) {
    routes.add(
        HttpMethod.POST,
        SHARDS_PATH,
        Peer.Role.OPERATOR,
        exchange -> {
          ShardRequest request = exchange.readJson(ShardRequest.class);
          if (request.promotionId() < 0 || request.promotionId() > Promotions.ID_MAX) {
            throw HttpExchange.createBadRequest(
                "promotion_id must be between 0 and " + Promotions.ID_MAX);
          }
          loop.execute(() -> exchange.sendJson(applyRequest(request)));
        });
    routes.add(
        HttpMethod.POST,
        ROWS_PATH,
        Peer.Role.OPERATOR,
        exchange -> {
          ScanRequest request = exchange.readJson(ScanRequest.class);
          loop.execute(
              () ->
                  store
                      .getPromotionEndpoint()
                      .scanFencedShard(
                          request.shard(),
                          request.table(),
                          request.shape(),
                          request.afterKey(),
                          result -> exchange.sendJson(new ScanReply(RESULT_CODEC.encode(result)))));
        });
  }

  private SiteCopy applyRequest(ShardRequest request) {
    store.prepareControlRecovery();
    PromotionEndpoint endpoint = store.getPromotionEndpoint();
    switch (request.action()) {
      case SET_PREPARATION ->
          endpoint.setPreparation(
              request.promotionId(), request.preparation(), request.shardCount());
      case CONFIRM -> endpoint.confirmSite();
      case READ -> {}
    }
    return endpoint.describeCopy();
  }
}
