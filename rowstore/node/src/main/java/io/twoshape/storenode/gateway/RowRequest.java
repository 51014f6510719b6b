package io.twoshape.storenode.gateway;

import io.twoshape.client.routing.CallOptions;
import io.twoshape.client.routing.CallOutcome;
import io.twoshape.client.routing.RequestRouter;
import io.twoshape.core.codec.ByteWriter;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.row.Row;
import io.twoshape.core.row.VersionedRow;
import io.twoshape.plan.format.RowJson;
import io.twoshape.protocol.Result;
import io.twoshape.server.http.HttpExchange;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;

/** A read or write of one row. */
final class RowRequest {
  /** A shard answers a write of this row from its session table, or else refuses it. */
  private static final Row ROW_OF_NO_SHAPE = Row.of("invalid column", "");

  private final HttpExchange exchange;
  private final RequestRouter router;
  private final String table;
  private final String key;

  RowRequest(HttpExchange exchange, RequestRouter router) {
    this.exchange = exchange;
    this.router = router;
    table = exchange.getPathParameter("{table}");
    key = exchange.getPathParameter("{key}");
  }

  void readRow() {
    router.read(
        table,
        exchange.getQueryParameter("shape"),
        key,
        RequestParameters.createReadOptions(exchange),
        this::sendOutcome);
  }

  void writeRow(Mutation.Kind kind, BodyParser parser) {
    String shape = exchange.getQueryParameter("shape");

    long expectedVersion = RequestParameters.getExpectedVersion(exchange, kind);
    CallOptions options =
        RequestParameters.createWriteOptions(
            exchange, () -> encodeWrite(kind, shape, expectedVersion));
    parser.runAtEpoch(
        options.fixedEpoch(),
        exchange,
        () -> {
          Row columns;
          Consumer<CallOutcome> onOutcome = this::sendOutcome;
          try {
            columns =
                kind == Mutation.Kind.DELETE
                    ? Row.EMPTY
                    : parser.parseColumns(exchange.getBody(), table, shape, key);
          } catch (RefusalException invalidBody) {
            if (options.session() == null) {
              throw invalidBody;
            }
            // The shape's name may have had another definition when this key's first attempt
            // applied.
            columns = ROW_OF_NO_SHAPE;
            onOutcome = outcome -> sendOutcomeOrRefuse(outcome, invalidBody);
          }
          router.write(
              table,
              shape,
              List.of(new Mutation(kind, key, columns, expectedVersion)),
              options,
              onOutcome);
        });
  }

  /** Reports {@code invalidBody} only once the shard has proved that no attempt applies. */
  private void sendOutcomeOrRefuse(CallOutcome outcome, RefusalException invalidBody) {
    if (outcome.result() instanceof Result.Refused refused
        && !HttpExchange.isUndecided(refused.code())) {
      exchange.sendError(invalidBody.getCode(), invalidBody.getMessage());
    } else {
      sendOutcome(outcome);
    }
  }

  /** Encodes what a retry repeats, regardless of the body's spacing and column order. */
  private byte[] encodeWrite(Mutation.Kind kind, String shape, long expectedVersion) {
    ByteWriter output = new ByteWriter();
    List.of(kind.name(), table, key, shape).forEach(output::writeString);
    output.writeVarLong(expectedVersion);
    if (kind != Mutation.Kind.DELETE) {
      Row.CODEC.write(
          output, Row.copyOf(new TreeMap<>(RowJson.parse(exchange.getBody(), null).toMap())));
    }
    return output.toByteArray();
  }

  private void sendOutcome(CallOutcome outcome) {
    switch (outcome.result()) {
      case Result.Found found -> {
        RowReplies.setVersionHeader(exchange, found.version());
        RowReplies.sendObject(
            exchange,
            json -> {
              json.writeNumberField("epoch", outcome.epoch().number());
              json.writeStringField("shape", found.shape());
              RowReplies.writeRowFields(
                  json, new VersionedRow(key, found.version(), found.columns()));
            });
      }
      case Result.Written written -> {
        RowReplies.setVersionHeader(exchange, written.version());
        RowReplies.sendObject(
            exchange,
            json -> {
              json.writeNumberField("version", written.version());
              json.writeNumberField("epoch", written.epoch());
            });
      }
      default -> RowReplies.sendRefusal(exchange, outcome);
    }
  }
}
