package io.twoshape.cli.support;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.twoshape.server.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;

/** Sends HTTP requests to one node with one token. */
public record HttpCaller(String baseUrl, String token) {
  public static final String ROWS_PATH = "/v1/tables/shipments/rows";

  private static final HttpClient CLIENT =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .build();

  /** A response with a JSON body. */
  public record Reply(int status, JsonNode body, HttpHeaders headers) {
    public JsonNode assertOk() {
      assertThat(status).as("%s", body).isEqualTo(200);
      return body;
    }

    /** Returns the error's message. */
    public String assertError(int expectedStatus, String expectedCode) {
      assertThat(status + " " + body.path("code").asText())
          .as("%s", body)
          .isEqualTo(expectedStatus + " " + expectedCode);
      assertThat(body.path("epoch").asLong()).isPositive();
      return body.path("message").asText();
    }
  }

  /** Sends {@code body}, in which single quotes stand for double quotes. */
  public Reply sendRequest(String method, String path, String body, String... headers) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(baseUrl + path))
            .timeout(Duration.ofMinutes(1))
            .method(method, HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')))
            .header("Authorization", "Bearer " + token);
    if (headers.length > 0) {
      request.headers(headers);
    }
    try {
      HttpResponse<String> response =
          CLIENT.send(request.build(), HttpResponse.BodyHandlers.ofString());
      return new Reply(
          response.statusCode(), Json.MAPPER.readTree(response.body()), response.headers());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  public Reply sendGet(String path) {
    return sendRequest("GET", path, "");
  }

  /** Returns the epoch of the shard of {@code key}. */
  public long readEpoch(String key) {
    return sendGet(ROWS_PATH + "/" + key + "?shape=default").body().path("epoch").asLong();
  }

  public String generateIdempotencyKey() {
    return sendRequest("POST", "/v1/idempotency-keys", "")
        .assertOk()
        .get("idempotency_key")
        .asText();
  }

  public JsonNode readRow(String key, String shape) {
    return sendGet(ROWS_PATH + "/" + key + "?shape=" + shape).assertOk().get("row");
  }

  public Reply writeRow(String method, String key, String shape, String body, String... headers) {
    return sendRequest(method, formatWritePath(key, shape, readEpoch(key)), body, headers);
  }

  public static String formatWritePath(String key, String shape, long epoch) {
    return "%s/%s?shape=%s&epoch=%d".formatted(ROWS_PATH, key, shape, epoch);
  }
}
