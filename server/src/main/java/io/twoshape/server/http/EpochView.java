package io.twoshape.server.http;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.schema.Shape;
import io.twoshape.core.schema.Table;
import java.util.List;

/** The reply to {@code GET /v1/epoch}. */
public record EpochView(
    long epoch, Phase phase, Site primarySite, boolean sealed, List<TableView> tables) {
  /** The shapes of one table. */
  public record TableView(
      String name,
      String key,
      String defaultReadShape,
      List<String> readableShapes,
      List<String> writableShapes) {}

  public static void sendEpoch(HttpExchange exchange, Epoch epoch) {
    if (epoch.number() == 0) {
      exchange.sendError(ErrorCode.UNAVAILABLE, "this node has not received an epoch yet");
    } else {
      exchange.sendJson(
          new EpochView(
              epoch.number(),
              epoch.phase(),
              epoch.primarySite(),
              epoch.sealed(),
              epoch.tables().stream().map(EpochView::describeTable).toList()));
    }
  }

  private static TableView describeTable(Table table) {
    return new TableView(
        table.name(),
        table.key().name(),
        table.getDefaultReadShape().name(),
        listNames(table.getServedShapes()),
        listNames(table.getWritableShapes()));
  }

  private static List<String> listNames(List<Shape> shapes) {
    return shapes.stream().map(Shape::name).distinct().toList();
  }
}
