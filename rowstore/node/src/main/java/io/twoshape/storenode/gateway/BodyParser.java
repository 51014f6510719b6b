package io.twoshape.storenode.gateway;

import io.twoshape.client.routing.RequestRouter;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Row;
import io.twoshape.core.schema.Column;
import io.twoshape.core.schema.Shape;
import io.twoshape.core.schema.Table;
import io.twoshape.plan.format.ColumnValues;
import io.twoshape.plan.format.RowJson;
import io.twoshape.server.http.CommittedEpochSource;
import io.twoshape.server.http.HttpExchange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Turns a JSON body into typed columns, using the shapes of this node's epoch. It is thread-safe.
 */
final class BodyParser {
  /** The delays double up to this one, so a write waits for its epoch for about a second. */
  private static final long RETRY_DELAY_MILLIS_MAX = 512;

  private final CommittedEpochSource epochs;
  private volatile Epoch cachedEpoch = Epoch.INITIAL;

  BodyParser(CommittedEpochSource epochs) {
    this.epochs = epochs;
  }

  /**
   * Runs {@code action} on the exchange's loop once the shapes of {@code epoch} are known, or
   * refuses the request. Older shapes could give a valid value the wrong type.
   */
  void runAtEpoch(long epoch, HttpExchange exchange, RequestRouter router, Runnable action) {
    if (cachedEpoch.number() >= epoch) {
      action.run();
    } else {
      pollEpoch(epoch, exchange, router, action, 2);
    }
  }

  private void pollEpoch(
      long epoch, HttpExchange exchange, RequestRouter router, Runnable action, long delayMillis) {
    Runnable onFetched =
        () -> {
          if (cachedEpoch.number() >= epoch) {
            exchange.runOrRefuse(action);
          } else if (cachedEpoch.number() == 0) {
            exchange.sendError(ErrorCode.UNAVAILABLE, "this node has not received an epoch yet");
          } else if (delayMillis > RETRY_DELAY_MILLIS_MAX) {
            exchange.sendError(
                ErrorCode.EPOCH_AHEAD,
                "epoch " + epoch + " is ahead of this node's epoch " + cachedEpoch.number());
          } else {
            // This node may be cut off from the control log, and still reach the shards.
            router.describeCluster(
                description -> description.ifPresent(cluster -> observeEpoch(cluster.epoch())));
            exchange
                .getLoop()
                .schedule(
                    Duration.ofMillis(delayMillis),
                    () -> pollEpoch(epoch, exchange, router, action, 2 * delayMillis));
          }
        };
    epochs.fetchEpoch(
        newest -> {
          observeEpoch(newest);
          exchange.getLoop().execute(onFetched);
        });
  }

  private synchronized void observeEpoch(Epoch observed) {
    if (observed.number() > cachedEpoch.number()) {
      cachedEpoch = observed;
    }
  }

  @Nullable String findKeyName(String tableName) {
    Table table = cachedEpoch.findTable(tableName);
    return table == null ? null : table.key().name();
  }

  /**
   * Parses {@code body}, which may repeat the key. With an unknown table or shape, values keep
   * their JSON types: only the shard can tell a bad request from the retry of a write that it has
   * applied.
   */
  Row parseColumns(byte[] body, String tableName, String shapeName, String key) {
    Table table = cachedEpoch.findTable(tableName);
    Shape shape = table == null ? null : table.findReadableShape(shapeName);
    if (table == null || shape == null) {
      return RowJson.parse(body, null);
    }
    List<Column> columns = new ArrayList<>(shape.columns());
    columns.add(table.key());
    Row row = RowJson.parse(body, new Shape(shapeName, columns));
    return row.contains(table.key().name()) ? removeKey(row, table.key().name(), key) : row;
  }

  private static Row removeKey(Row row, String keyName, String key) {
    Map<String, @Nullable Object> columns = row.toMap();
    Object repeatedKey = columns.remove(keyName);
    if (repeatedKey == null || !ColumnValues.format(repeatedKey).equals(key)) {
      throw HttpExchange.createBadRequest(
          "column '" + keyName + "' differs from the key in the path");
    }
    return Row.copyOf(columns);
  }
}
