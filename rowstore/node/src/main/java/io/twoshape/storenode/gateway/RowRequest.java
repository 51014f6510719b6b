package io.twoshape.storenode.gateway;

import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.twoshape.client.routing.CallOptions;
import io.twoshape.client.routing.CallOutcome;
import io.twoshape.client.routing.RequestRouter;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.row.Row;
import io.twoshape.core.row.VersionedRow;
import io.twoshape.plan.format.RowJson;
import io.twoshape.protocol.Result;
import io.twoshape.protocol.SessionId;
import io.twoshape.server.http.HttpExchange;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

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
    String shape = exchange.getQueryParameter("shape");
    long expectedVersion = RequestParameters.getExpectedReadVersion(exchange);
    router.read(
        table,
        shape,
        key,
        RequestParameters.createReadOptions(exchange),
        outcome -> sendReadOutcome(outcome, shape, expectedVersion));
  }

  private void sendReadOutcome(CallOutcome outcome, String shape, long expectedVersion) {
    if (!(outcome.result() instanceof Result.Found found)) {
      sendOutcome(outcome);
      return;
    }
    RowReplies.setVersionHeader(exchange, found.version());
    List<String> cachedVersions = RequestParameters.listCachedVersions(exchange);
    // The default shape's columns change at the read flip, while the version stays.
    boolean cached =
        shape.equals(found.shape()) && cachedVersions.contains(Long.toString(found.version()));
    if (expectedVersion != Mutation.ANY_VERSION && expectedVersion != found.version()) {
      exchange.setReplyEpoch(outcome.epoch().number());
      exchange.sendError(
          ErrorCode.VERSION_MISMATCH,
          "row version is " + found.version() + "; expected " + expectedVersion);
    } else if (cached || cachedVersions.contains("*")) {
      exchange.send(
          HttpResponseStatus.NOT_MODIFIED, HttpHeaderValues.APPLICATION_JSON, new byte[0]);
    } else {
      sendOutcome(outcome);
    }
  }

  void writeRow(Mutation.Kind kind, BodyParser parser) {
    String shape = exchange.getQueryParameter("shape");
    long expectedVersion = RequestParameters.getExpectedVersion(exchange, kind);
    CallOptions options = RequestParameters.createWriteOptions(exchange);
    parser.runAtEpoch(
        options.fixedEpoch(),
        exchange,
        router,
        () ->
            sendWrite(
                parser,
                shape,
                options,
                columns ->
                    new Mutation(
                        kind,
                        key,
                        kind == Mutation.Kind.DELETE ? Row.EMPTY : columns.get(),
                        expectedVersion)));
  }

  private void sendWrite(
      BodyParser parser,
      String shape,
      CallOptions options,
      Function<Supplier<Row>, Mutation> createMutation) {
    Supplier<Row> parseBody = () -> parser.parseColumns(exchange.getBody(), table, shape, key);
    String idempotencyKey = RequestParameters.findIdempotencyKey(exchange);
    if (idempotencyKey == null) {
      router.write(
          table, shape, List.of(createMutation.apply(parseBody)), options, this::sendOutcome);
      return;
    }
    WriteIdentity identity =
        new WriteIdentity(
            idempotencyKey,
            table,
            shape,
            createMutation.apply(() -> RowJson.parse(exchange.getBody(), null)));
    SessionId literal = identity.deriveLiteralSession();
    SessionId canonical = identity.deriveCanonicalSession(parser.findKeyName(table));
    try {
      router.write(
          table,
          shape,
          List.of(createMutation.apply(parseBody)),
          options.withSessions(canonical, literal),
          this::sendOutcome);
    } catch (RefusalException invalidBody) {
      // The shape's name may have had another definition when this key's first attempt applied.
      // The literal session keeps this refusal from answering a corrected body.
      router.write(
          table,
          shape,
          List.of(createMutation.apply(() -> ROW_OF_NO_SHAPE)),
          options.withSessions(literal, canonical),
          outcome -> sendOutcomeOrRefuse(outcome, invalidBody));
    }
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

  private void sendOutcome(CallOutcome outcome) {
    switch (outcome.result()) {
      case Result.Found found -> {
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
