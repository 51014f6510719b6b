package io.twoshape.server.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Limits;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.runtime.Peer;
import io.twoshape.rpc.loop.NettyEventLoop;
import io.twoshape.server.Json;
import io.twoshape.server.disk.UncheckedIo;
import java.io.IOException;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One request and its response. A method that meets bad input throws {@link RefusalException}. */
public final class HttpExchange {
  private record ErrorBody(String code, String message, long epoch) {}

  private final HttpConnection connection;
  private final HttpRequest request;
  private final QueryStringDecoder uri;
  private final byte[] body;
  private final HttpHeaders responseHeaders = new DefaultHttpHeaders();
  private List<String> pattern = List.of();
  private String[] segments = {};
  private long replyEpoch;

  HttpExchange(HttpConnection connection, HttpRequest request, byte[] body) {
    this.connection = connection;
    this.request = request;
    this.body = body;
    uri = new QueryStringDecoder(request.uri());
  }

  public static RefusalException createBadRequest(String message) {
    return new RefusalException(ErrorCode.BAD_REQUEST, message);
  }

  public HttpMethod getMethod() {
    return request.method();
  }

  /** Returns the path, still percent-encoded. */
  public String getPath() {
    return uri.rawPath();
  }

  public byte[] getBody() {
    return body;
  }

  /** Returns the role of the bearer token, or null without a valid one. */
  public Peer.@Nullable Role getRole() {
    return connection.findRole(request);
  }

  /** Returns whether the request has the bearer token {@code expected}, in constant time. */
  public boolean hasBearerToken(String expected) {
    return !expected.isEmpty()
        && MessageDigest.isEqual(
            expected.getBytes(StandardCharsets.UTF_8),
            HttpConnection.getBearerToken(request).getBytes(StandardCharsets.UTF_8));
  }

  /** Returns the loop that runs this connection's handlers. */
  public NettyEventLoop getLoop() {
    return connection.getLoop();
  }

  public String getRemoteHost() {
    return connection.getRemoteHost();
  }

  public @Nullable String findHeader(CharSequence name) {
    List<String> values = listHeaders(name);
    if (values.size() > 1) {
      throw createBadRequest("header '" + name + "' is repeated");
    }
    return values.isEmpty() ? null : values.getFirst();
  }

  public List<String> listHeaders(CharSequence name) {
    return request.headers().getAll(name);
  }

  /**
   * Reserves {@code byteCount} in total for a read's partial result until its response, or returns
   * false.
   */
  public boolean tryReserveBytes(long byteCount) {
    return connection.tryReserveBytes(byteCount);
  }

  /** Returns the decoded segment for {@code placeholder}, such as <code>{key}</code>. */
  public String getPathParameter(String placeholder) {
    // Lenient decoding would turn different invalid byte sequences into one key.
    try {
      String encoded = segments[pattern.indexOf(placeholder)].replace("+", "%2B");
      byte[] bytes =
          URLDecoder.decode(encoded, StandardCharsets.ISO_8859_1)
              .getBytes(StandardCharsets.ISO_8859_1);
      return StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (IllegalArgumentException | CharacterCodingException e) {
      throw createBadRequest("path parameter " + placeholder + " is not percent-encoded UTF-8");
    }
  }

  public @Nullable String findQueryParameter(String name) {
    List<String> values = getQuery().get(name);
    if (values != null && values.size() > 1) {
      throw createBadRequest("query parameter '" + name + "' is repeated");
    }
    return values == null ? null : values.getFirst();
  }

  public String getQueryParameter(String name) {
    String value = findQueryParameter(name);
    if (value == null || value.isEmpty()) {
      throw createBadRequest("query parameter '" + name + "' is required");
    }
    return value;
  }

  /**
   * Parses the body. A record component may be null or missing only if it is nullable or primitive.
   */
  public <T> T readJson(Class<T> type) {
    try {
      T value = Json.MAPPER.readValue(body, type);
      RequiredFields.checkPresent(value, "body");
      return value;
    } catch (JsonProcessingException e) {
      throw createBadRequest("invalid body: " + e.getOriginalMessage());
    } catch (IOException e) {
      throw createBadRequest("the body is not UTF-8");
    }
  }

  public void setResponseHeader(CharSequence name, Object value) {
    responseHeaders.set(name, value);
  }

  /** Makes an error report {@code epoch} rather than this node's own. */
  public void setReplyEpoch(long epoch) {
    replyEpoch = epoch;
  }

  public void send(HttpResponseStatus status, CharSequence contentType, byte[] content) {
    if (getMethod().equals(HttpMethod.GET) && !connection.hasCapacity(content.length)) {
      responseHeaders.clear();
      sendError(ErrorCode.OVERLOADED, HttpConnection.OVERLOADED_MESSAGE);
      return;
    }
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            status,
            getMethod().equals(HttpMethod.HEAD)
                ? Unpooled.EMPTY_BUFFER
                : Unpooled.wrappedBuffer(content),
            responseHeaders,
            EmptyHttpHeaders.INSTANCE);
    responseHeaders
        .set(HttpHeaderNames.CONTENT_TYPE, contentType)
        .setInt(HttpHeaderNames.CONTENT_LENGTH, content.length)
        .set("x-content-type-options", "nosniff");
    if (status.equals(HttpResponseStatus.NOT_MODIFIED)) {
      responseHeaders.remove(HttpHeaderNames.CONTENT_LENGTH);
    }
    connection.runOnLoop(() -> connection.writeResponse(request, response));
  }

  /** Sends 200 with {@code value}, which must be immutable, since an HTTP thread serializes it. */
  public void sendJson(Object value) {
    sendJson(HttpResponseStatus.OK, value);
  }

  private void sendJson(HttpResponseStatus status, Object value) {
    connection.runOnLoop(
        () ->
            send(
                status,
                HttpHeaderValues.APPLICATION_JSON,
                (UncheckedIo.call(() -> Json.MAPPER.writeValueAsString(value)) + "\n")
                    .getBytes(StandardCharsets.UTF_8)));
  }

  public void sendError(ErrorCode code, String message) {
    sendError(selectStatus(code), code, message);
  }

  public void sendError(HttpResponseStatus status, ErrorCode code, String message) {
    if (status.equals(HttpResponseStatus.SERVICE_UNAVAILABLE)) {
      setResponseHeader(HttpHeaderNames.RETRY_AFTER, 1);
    } else if (status.equals(HttpResponseStatus.UNAUTHORIZED)) {
      setResponseHeader(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
    }
    if (replyEpoch != 0) {
      sendJson(status, new ErrorBody(code.name(), message, replyEpoch));
    } else {
      connection
          .getEpochs()
          .fetchEpoch(
              epoch -> sendJson(status, new ErrorBody(code.name(), message, epoch.number())));
    }
  }

  /** Runs {@code action}, and answers with the error if it throws a refusal. */
  public void runOrRefuse(Runnable action) {
    try {
      action.run();
    } catch (RefusalException refusal) {
      sendError(refusal.getCode(), refusal.getMessage());
    }
  }

  void checkDecoded() {
    Throwable failure = request.decoderResult().cause();
    if (failure instanceof RefusalException refusal) {
      throw refusal;
    }
    if (failure instanceof TooLongFrameException) {
      throw new RefusalException(
          ErrorCode.TOO_LARGE,
          "the request exceeds a limit: %d bytes of body, or %d of request line or headers"
              .formatted(Limits.REQUEST_BYTES_MAX, HttpServer.HEADER_BYTES_MAX));
    }
    if (failure != null) {
      throw createBadRequest("the request is not valid HTTP");
    }
  }

  void bindPathParameters(List<String> routePattern, String[] pathSegments) {
    pattern = routePattern;
    segments = pathSegments;
  }

  Map<String, List<String>> getQuery() {
    try {
      return uri.parameters();
    } catch (IllegalArgumentException e) {
      throw createBadRequest("the query has invalid percent-encoding");
    }
  }

  /** Returns whether a request that got {@code code} may still apply, now or when it is retried. */
  public static boolean isUndecided(ErrorCode code) {
    return selectStatus(code).codeClass() == HttpStatusClass.SERVER_ERROR;
  }

  private static HttpResponseStatus selectStatus(ErrorCode code) {
    return switch (code) {
      case BAD_REQUEST, TRANSLATION_FAILED -> HttpResponseStatus.BAD_REQUEST;
      case UNAUTHENTICATED -> HttpResponseStatus.UNAUTHORIZED;
      case FORBIDDEN -> HttpResponseStatus.FORBIDDEN;
      case NOT_FOUND, UNKNOWN_TABLE -> HttpResponseStatus.NOT_FOUND;
      case STALE_EPOCH -> HttpResponseStatus.CONFLICT;
      case SHAPE_RETIRED -> HttpResponseStatus.GONE;
      case VERSION_MISMATCH -> HttpResponseStatus.PRECONDITION_FAILED;
      case TOO_LARGE -> HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE;
      case NOT_LEADER, NOT_PRIMARY, EPOCH_AHEAD, SEALED, OVERLOADED, UNAVAILABLE, CANCELLED ->
          HttpResponseStatus.SERVICE_UNAVAILABLE;
      case OUTCOME_UNKNOWN -> HttpResponseStatus.GATEWAY_TIMEOUT;
    };
  }
}
