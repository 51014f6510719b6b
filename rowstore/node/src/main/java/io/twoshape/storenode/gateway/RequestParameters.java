package io.twoshape.storenode.gateway;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.twoshape.client.routing.CallOptions;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.RefusalException;
import io.twoshape.rpc.transport.ClientNames;
import io.twoshape.server.http.HttpExchange;
import java.util.function.Supplier;

/** Parses the headers and numbers of a row request. */
final class RequestParameters {

  private RequestParameters() {}

  static CallOptions createReadOptions(HttpExchange exchange) {
    String epoch = exchange.findQueryParameter("epoch");
    return new CallOptions(epoch == null ? 0 : parseEpoch(epoch), null, getCallerName(exchange));
  }

  static CallOptions createWriteOptions(HttpExchange exchange, Supplier<byte[]> encodeWrite) {
    String key = exchange.findHeader("Idempotency-Key");
    return new CallOptions(
        parseEpoch(exchange.getQueryParameter("epoch")),
        key == null ? null : IdempotencyKeys.deriveSession(removeQuotes(key), encodeWrite.get()),
        getCallerName(exchange));
  }

  static long getExpectedVersion(HttpExchange exchange, Mutation.Kind kind) {
    String match = exchange.findHeader(HttpHeaderNames.IF_MATCH);
    String noneMatch = exchange.findHeader(HttpHeaderNames.IF_NONE_MATCH);
    if (noneMatch != null) {
      if (!noneMatch.equals("*") || match != null || kind != Mutation.Kind.PUT) {
        throw HttpExchange.createBadRequest("If-None-Match must be *, on a PUT without If-Match");
      }
      return Mutation.ABSENT;
    }
    // PATCH and DELETE need an existing row anyway.
    if (match == null || (match.equals("*") && kind != Mutation.Kind.PUT)) {
      return Mutation.ANY_VERSION;
    }
    return parseNumber("the row version in If-Match", removeQuotes(match), 0, Long.MAX_VALUE);
  }

  static long parseNumber(String name, String text, long min, long max) {
    try {
      long number = Long.parseLong(text);
      if (number >= min && number <= max) {
        return number;
      }
    } catch (NumberFormatException e) {
      throw HttpExchange.createBadRequest(name + " must be an integer");
    }
    throw HttpExchange.createBadRequest("%s must be between %d and %d".formatted(name, min, max));
  }

  private static long parseEpoch(String text) {
    long epoch = parseNumber("query parameter 'epoch'", text, 0, Long.MAX_VALUE);
    if (epoch == 0) {
      // The router would take 0 as permission to choose the epoch.
      throw new RefusalException(ErrorCode.STALE_EPOCH, "epoch 0 is stale; the first epoch is 1");
    }
    return epoch;
  }

  private static String getCallerName(HttpExchange exchange) {
    String name = exchange.findHeader("Twoshape-Client");
    if (name == null) {
      return "http:" + exchange.getRemoteHost();
    }
    if (!ClientNames.isValid(name)) {
      throw HttpExchange.createBadRequest("Twoshape-Client: " + ClientNames.RULE);
    }
    return name;
  }

  private static String removeQuotes(String text) {
    return text.replace("\"", "");
  }
}
