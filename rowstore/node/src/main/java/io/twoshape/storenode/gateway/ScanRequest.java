package io.twoshape.storenode.gateway;

import io.twoshape.client.routing.CallOptions;
import io.twoshape.client.routing.CallOutcome;
import io.twoshape.client.routing.RequestRouter;
import io.twoshape.core.codec.Codec;
import io.twoshape.core.codec.Codecs;
import io.twoshape.core.codec.MalformedDataException;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Limits;
import io.twoshape.core.row.VersionedRow;
import io.twoshape.core.schema.Shape;
import io.twoshape.core.schema.ShapeDefinitions;
import io.twoshape.protocol.Operation;
import io.twoshape.protocol.Result;
import io.twoshape.server.http.HttpExchange;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/** One page of a table, filled from consecutive shards. */
final class ScanRequest {
  /**
   * The position of a scan, which clients see as opaque text. It keeps the shape of the first page,
   * so neither a read flip nor a reused name changes the columns in mid-scan.
   *
   * @param shapeDefinitionId {@link ShapeDefinitions#UNBOUND} before the first page
   */
  public record Cursor(int shard, String afterKey, String shape, long shapeDefinitionId) {}

  private static final int FORMAT_VERSION = 2;
  private static final Codec<Cursor> CURSOR_CODEC =
      Codec.addVersion(
          Codecs.derive(Cursor.class),
          FORMAT_VERSION,
          FORMAT_VERSION,
          version -> new MalformedDataException("cursor has format version " + version));
  private static final int DEFAULT_ROW_COUNT = 100;
  private static final long ROW_OVERHEAD_BYTES = 160;

  private final HttpExchange exchange;
  private final RequestRouter router;
  private final String table;
  private final CallOptions options;
  private final int rowCountMax;
  private final boolean unparsedOnly;
  private final List<VersionedRow> rows = new ArrayList<>();

  private Cursor cursor;
  private int shardCount;
  private long pageBytes;

  /** The first shard's epoch, which also selected the default shape; 0 until it answers. */
  private long firstEpoch;

  ScanRequest(HttpExchange exchange, RequestRouter router) {
    this.exchange = exchange;
    this.router = router;
    table = exchange.getPathParameter("{table}");
    options = RequestParameters.createReadOptions(exchange);
    String limit = exchange.findQueryParameter("limit");
    rowCountMax =
        limit == null
            ? DEFAULT_ROW_COUNT
            : (int)
                RequestParameters.parseNumber(
                    "query parameter 'limit'", limit, 1, Limits.BATCH_ROW_COUNT_MAX);
    unparsedOnly =
        switch (exchange.findQueryParameter("unparsed")) {
          case null -> false;
          case "false" -> false;
          case "true" -> true;
          default ->
              throw HttpExchange.createBadRequest(
                  "query parameter 'unparsed' must be true or false");
        };
    String shape = exchange.getQueryParameter("shape");
    String cursorText = exchange.findQueryParameter("cursor");
    cursor =
        cursorText == null
            ? new Cursor(0, "", shape, ShapeDefinitions.UNBOUND)
            : parseCursor(cursorText);
    if (!shape.equals(cursor.shape()) && !shape.equals(Shape.DEFAULT_ALIAS)) {
      throw HttpExchange.createBadRequest(
          "query parameter 'cursor' belongs to a scan of shape '" + cursor.shape() + "'");
    }
  }

  void startScan() {
    router.describeCluster(
        description -> {
          shardCount = description.map(cluster -> cluster.map().getShardCount()).orElse(0);
          if (shardCount == 0) {
            exchange.sendError(ErrorCode.UNAVAILABLE, "the shard map is not available");
          } else if (cursor.shard() < 0 || cursor.shard() >= shardCount) {
            exchange.sendError(
                ErrorCode.BAD_REQUEST, "query parameter 'cursor' is not of this cluster");
          } else {
            scanShard();
          }
        });
  }

  private void scanShard() {
    router.scan(
        table,
        cursor.shape(),
        cursor.shard(),
        new Operation.Scan(cursor.afterKey(), rowCountMax - rows.size(), unparsedOnly),
        options.withShapeDefinitionId(cursor.shapeDefinitionId()),
        this::addPage);
  }

  private void addPage(CallOutcome outcome) {
    if (!(outcome.result() instanceof Result.Page page)) {
      RowReplies.sendRefusal(exchange, outcome);
      return;
    }

    if (firstEpoch == 0) {
      firstEpoch = outcome.epoch().number();
    }
    rows.addAll(page.rows());
    pageBytes +=
        page.rows().stream()
            .mapToLong(row -> row.key().length() + (long) row.columns().measureEncodedBytes())
            .sum();
    cursor =
        page.resumeAfterKey() == null
            ? new Cursor(cursor.shard() + 1, "", page.shape(), page.shapeDefinitionId())
            : new Cursor(
                cursor.shard(), page.resumeAfterKey(), page.shape(), page.shapeDefinitionId());
    if (page.resumeAfterKey() == null
        && cursor.shard() < shardCount
        && rows.size() < rowCountMax
        && pageBytes < Limits.REQUEST_BYTES_MAX
        && exchange.tryReserveBytes(pageBytes + rows.size() * ROW_OVERHEAD_BYTES)) {
      scanShard();
    } else {
      sendPage(firstEpoch, page.shape());
    }
  }

  private void sendPage(long epoch, String pageShape) {
    RowReplies.sendObject(
        exchange,
        json -> {
          json.writeNumberField("epoch", epoch);
          json.writeStringField("shape", pageShape);
          json.writeArrayFieldStart("rows");
          for (VersionedRow row : rows) {
            json.writeStartObject();
            RowReplies.writeRowFields(json, row);
            json.writeEndObject();
          }
          json.writeEndArray();
          json.writeStringField(
              "next_cursor",
              cursor.shard() < shardCount
                  ? Base64.getUrlEncoder()
                      .withoutPadding()
                      .encodeToString(CURSOR_CODEC.encode(cursor))
                  : null);
        });
  }

  private static Cursor parseCursor(String text) {
    try {
      return CURSOR_CODEC.decode(Base64.getUrlDecoder().decode(text));
    } catch (IllegalArgumentException | MalformedDataException e) {
      throw HttpExchange.createBadRequest(
          "query parameter 'cursor' must be the next_cursor of an earlier page");
    }
  }
}
