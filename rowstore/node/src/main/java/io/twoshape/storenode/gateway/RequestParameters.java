package io.twoshape.storenode.gateway;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.twoshape.client.routing.CallOptions;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.RefusalException;
import io.twoshape.rpc.transport.ClientNames;
import io.twoshape.server.http.HttpExchange;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses the headers and numbers of a row request. */
final class RequestParameters {

  private static final Pattern VERSION = Pattern.compile("[1-9][0-9]*");

  private RequestParameters() {}

  static CallOptions createReadOptions(HttpExchange exchange) {
    String epoch = exchange.findQueryParameter("epoch");
    return new CallOptions(epoch == null ? 0 : parseEpoch(epoch), null, getCallerName(exchange));
  }

  static CallOptions createWriteOptions(HttpExchange exchange) {
    return new CallOptions(
        parseEpoch(exchange.getQueryParameter("epoch")), null, getCallerName(exchange));
  }

  static @Nullable String findIdempotencyKey(HttpExchange exchange) {
    String key = exchange.findHeader("Idempotency-Key");
    return key == null ? null : removeQuotes(key);
  }

  static long getExpectedReadVersion(HttpExchange exchange) {
    String match = exchange.findHeader(HttpHeaderNames.IF_MATCH);
    return match == null || match.equals("*") ? Mutation.ANY_VERSION : parseEntityTag(match);
  }

  /** Returns the members of If-None-Match for a weak comparison. A cache may send several. */
  static List<String> listCachedVersions(HttpExchange exchange) {
    return exchange.listHeaders(HttpHeaderNames.IF_NONE_MATCH).stream()
        .flatMap(header -> Stream.of(header.split(",", -1)))
        .map(String::strip)
        .map(tag -> removeQuotes(tag.startsWith("W/") ? tag.substring(2) : tag))
        .toList();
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
    return parseEntityTag(match);
  }

  private static long parseEntityTag(String tag) {
    String digits = removeQuotes(tag);
    if (!VERSION.matcher(digits).matches()) {
      throw HttpExchange.createBadRequest(
          "If-Match must be one ETag of the row, such as \"8\"; If-None-Match: * requires a missing row");
    }
    return parseNumber("the row version in If-Match", digits, 1, Long.MAX_VALUE);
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
    return text.length() > 1 && text.startsWith("\"") && text.endsWith("\"")
        ? text.substring(1, text.length() - 1)
        : text;
  }
}
