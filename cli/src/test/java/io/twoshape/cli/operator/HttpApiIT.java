package io.twoshape.cli.operator;

import static io.twoshape.cli.support.HttpCaller.ROWS_PATH;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.twoshape.cli.Installation;
import io.twoshape.cli.support.HttpCaller;
import io.twoshape.cli.support.TestCluster;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.row.Limits;
import io.twoshape.core.runtime.Peer;
import io.twoshape.server.Json;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HttpApiIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static TestCluster cluster;
  private static HttpCaller app;

  @BeforeAll
  static void startClusterInDualShape() {
    cluster = TestCluster.start(directory);
    app = cluster.createAppCaller(Site.A);
    cluster.runCommand(
        0, "migrate start " + Installation.resolvePath("examples/split-address.yaml"));
    cluster.runCommand(0, "migrate advance");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void eachTokenGrantsOnlyItsRole() throws IOException {
    new HttpCaller(app.baseUrl(), "wrong")
        .sendGet(ROWS_PATH + "/any?shape=default")
        .assertError(401, "UNAUTHENTICATED");
    new HttpCaller(app.baseUrl(), "wrong").sendGet("/healthz").assertOk();
    HttpCaller appAtControl =
        cluster.createCaller(cluster.getStatus().controlLeaderId(), Peer.Role.APP);
    appAtControl
        .sendRequest(
            "POST", "/v1/commands", "{'id':'1','operator':'app','command':{'type':'advance'}}")
        .assertError(403, "FORBIDDEN");
    app.sendRequest("PUT", "/v1/link-conditions", "{'cuts':[]}").assertError(403, "FORBIDDEN");
    assertThat(appAtControl.sendGet("/v1/epoch").assertOk().get("phase").asText())
        .isEqualTo("dual-shape");
    assertThat(Files.getPosixFilePermissions(directory.resolve("operator.token")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      null | body is required
      {'id':'1','operator':'me'} | body.command is required
      {'id':'1','operator':'me','command':{'type':'start','file_name':'x'}} | plan_text is required
      {'id':'1','operator':'me','command':{'type':'add_node','node':{'id':13}}} | node.role is required
      {'id':'1','operator':'me','command':{'type':'explode'}} | explode
      """)
  void aMalformedCommandNamesItsDefect(String body, String expectedMessage) {
    assertThat(
            cluster
                .createCaller(1, Peer.Role.OPERATOR)
                .sendRequest("POST", "/v1/commands", body)
                .assertError(400, "BAD_REQUEST"))
        .contains(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      epoch=EPOCH | {'status':'Secret'} | 'shape' is required
      shape=v1 | {'status':'Secret'} | 'epoch' is required
      shape=v1&epoch=soon | {} | 'epoch' must be an integer
      shape=v1&shape=v2&epoch=EPOCH | {} | 'shape' is repeated
      shape=v9&epoch=EPOCH | {} | v9
      shape=default&epoch=EPOCH | {} | shape is required
      shape=v1&epoch=EPOCH | {'address':'Secret','city':'Secret'} | city
      shape=v1&epoch=EPOCH | {'weight_grams':'Secret'} | weight_grams
      shape=v1&epoch=EPOCH | {'id':'Secret'} | differs from the key
      shape=v1&epoch=EPOCH | {'address':Secret} | invalid JSON
      shape=v1&epoch=EPOCH | [] | JSON object
      shape=v2&epoch=EPOCH | {'city':'Secret','address_unparsed':'Secret'} | address_unparsed
      """)
  void aBadWriteNamesItsDefectAndChangesNothing(String query, String body, String expectedMessage) {
    String path = ROWS_PATH + "/bad?" + query.replace("EPOCH", Long.toString(app.readEpoch("bad")));
    assertThat(app.sendRequest("PUT", path, body).assertError(400, "BAD_REQUEST"))
        .contains(expectedMessage)
        .doesNotContain("Secret");
    app.sendGet(ROWS_PATH + "/bad?shape=default").assertError(404, "NOT_FOUND");
  }

  @Test
  void aStaleEpochIsRefusedWithTheCurrentOne() {
    for (long epoch : new long[] {0, 1, 2}) {
      HttpCaller.Reply reply =
          app.sendRequest("PUT", HttpCaller.formatWritePath("stale", "v1", epoch), "{}");
      reply.assertError(409, "STALE_EPOCH");
      assertThat(reply.body().get("epoch").asLong()).isEqualTo(cluster.getStatus().epoch());
    }
    app.sendGet(ROWS_PATH + "/stale?shape=default").assertError(404, "NOT_FOUND");
  }

  @Test
  void inputPastALimitIsRefused() {
    for (int byteCount : new int[] {Limits.ROW_BYTES_MAX + 1, 2 * Limits.REQUEST_BYTES_MAX}) {
      app.writeRow("PUT", "large", "v1", "{'notes':'" + "x".repeat(byteCount) + "'}")
          .assertError(413, "TOO_LARGE");
    }
    app.sendGet(ROWS_PATH + "/" + "k".repeat(Limits.KEY_BYTES_MAX + 1) + "?shape=default")
        .assertError(413, "TOO_LARGE");
    app.sendGet(ROWS_PATH + "/large?shape=default").assertError(404, "NOT_FOUND");
    app.sendGet("/v1/tables/missing/rows/large?shape=v1").assertError(404, "UNKNOWN_TABLE");
    app.sendRequest("POST", ROWS_PATH + "/large?shape=default", "{}")
        .assertError(405, "BAD_REQUEST");
  }

  @Test
  void conditionalWritesCompareTheVersion() {
    String firstTag =
        app.writeRow("PUT", "cas", "v1", "{'id':'cas','status':'new'}", "If-None-Match", "*")
            .headers()
            .firstValue("ETag")
            .orElseThrow();
    app.writeRow("PUT", "cas", "v1", "{}", "If-None-Match", "*")
        .assertError(412, "VERSION_MISMATCH");
    String secondVersion =
        app.writeRow("PATCH", "cas", "v2", "{'status':'sent'}", "If-Match", firstTag)
            .assertOk()
            .get("version")
            .asText();
    app.writeRow("DELETE", "cas", "v1", "", "If-Match", firstTag)
        .assertError(412, "VERSION_MISMATCH");
    app.writeRow("DELETE", "cas", "v1", "", "If-Match", secondVersion).assertOk();
    app.writeRow("PATCH", "cas", "v1", "{'status':'lost'}").assertError(404, "NOT_FOUND");
  }

  @Test
  void aRetryThroughAnotherNodeAppliesOnce() {
    String key = app.generateIdempotencyKey();
    app.sendRequest(
            "PUT",
            HttpCaller.formatWritePath("once", "v1", 1),
            "{'status':'first'}",
            "Idempotency-Key",
            key)
        .assertError(409, "STALE_EPOCH");
    JsonNode first =
        app.writeRow("PUT", "once", "v1", "{'status':'first'}", "Idempotency-Key", key).assertOk();
    app.writeRow("PUT", "once", "v1", "{'status':'second'}").assertOk();
    assertThat(
            cluster
                .createAppCaller(Site.B)
                .writeRow("PUT", "once", "v1", "{'status':'first'}", "Idempotency-Key", key)
                .assertOk())
        .isEqualTo(first);
    assertThat(app.readRow("once", "v1").get("status").asText()).isEqualTo("second");
    assertThat(
            app.writeRow("PUT", "once", "v1", "{}", "Idempotency-Key", "retry-1")
                .assertError(400, "BAD_REQUEST"))
        .contains("version 7 UUID");
  }

  @Test
  void aKeyReusedForAnotherWriteDoesNotSuppressThatWrite() {
    String key = app.generateIdempotencyKey();
    app.writeRow("PUT", "reused", "v1", "{'status':'first'}", "Idempotency-Key", key).assertOk();
    app.writeRow("PUT", "reused", "v1", "{'status':'second'}", "Idempotency-Key", key).assertOk();
    assertThat(app.readRow("reused", "v1").get("status").asText()).isEqualTo("second");
  }

  @Test
  void keysAndValuesReadBackExactly() throws IOException {
    String encodedKey = "a%2Fb+c%20%F0%9F%93%A6";
    String body =
        "{\"address\":\"\",\"status\":null,\"notes\":\"null \\u0000 <b>é\",\"weight_grams\":\"9007199254740993\"}";
    app.writeRow("PUT", encodedKey, "v1", body, "Content-Type", "application/x-www-form-urlencoded")
        .assertOk();
    JsonNode reply = app.sendGet(ROWS_PATH + "/" + encodedKey + "?shape=default").assertOk();
    assertThat(reply.get("key").asText()).isEqualTo("a/b+c 📦");
    assertThat(reply.get("row")).isEqualTo(Json.MAPPER.readTree(body));
    app.sendGet(ROWS_PATH + "/%FF?shape=default").assertError(400, "BAD_REQUEST");
  }

  @ParameterizedTest
  @CsvSource({
    "9007199254740991, false",
    "9007199254740992, true",
    "106141411234567897, true",
    "-9007199254740991, false",
    "-9223372036854775808, true"
  })
  void anIntegerThatJavaScriptWouldRoundIsAString(String digits, boolean quoted) {
    for (String value : List.of(digits, "'" + digits + "'")) {
      app.writeRow("PUT", "integer", "v1", "{'weight_grams':" + value + "}").assertOk();

      assertThat(app.readRow("integer", "v1").get("weight_grams"))
          .hasToString(quoted ? '"' + digits + '"' : digits);
    }
  }

  @Test
  void aReadWithoutAShapeIsRefused() {
    for (String path : List.of(ROWS_PATH, ROWS_PATH + "/any")) {
      assertThat(app.sendGet(path).assertError(400, "BAD_REQUEST")).contains("'shape' is required");
    }
  }

  @Test
  void aCursorKeepsItsShape() {
    List.of("cursor-1", "cursor-2").forEach(key -> app.writeRow("PUT", key, "v1", "{}").assertOk());
    String nextPage =
        ROWS_PATH
            + "?cursor="
            + app.sendGet(ROWS_PATH + "?shape=v2&limit=1").assertOk().get("next_cursor").asText();

    assertThat(app.sendGet(ROWS_PATH + "?shape=default").assertOk().get("shape").asText())
        .isEqualTo("v1");
    assertThat(app.sendGet(nextPage + "&shape=default").assertOk().get("shape").asText())
        .isEqualTo("v2");
    assertThat(app.sendGet(nextPage + "&shape=v1").assertError(400, "BAD_REQUEST"))
        .contains("shape 'v2'");
  }

  @Test
  void aScanVisitsEachRowOnce() {
    List<String> expectedKeys = IntStream.range(0, 30).mapToObj(i -> "scan-" + i).toList();
    expectedKeys.forEach(key -> app.writeRow("PUT", key, "v1", "{}").assertOk());
    List<String> keys = new ArrayList<>();
    for (String cursor = ""; cursor != null; ) {
      JsonNode page = app.sendGet(ROWS_PATH + "?shape=v2&limit=7" + cursor).assertOk();
      assertThat(page.get("rows").size()).isLessThanOrEqualTo(7);
      page.get("rows").forEach(row -> keys.add(row.get("key").asText()));
      cursor =
          page.get("next_cursor").isNull() ? null : "&cursor=" + page.get("next_cursor").asText();
    }
    assertThat(keys).doesNotHaveDuplicates().containsAll(expectedKeys);
    app.sendGet(ROWS_PATH + "?shape=v1&cursor=nonsense").assertError(400, "BAD_REQUEST");
  }

  @Test
  void pipelinedRequestsAreServedInOrder() throws IOException {
    String path = HttpCaller.formatWritePath("pipelined", "v1", app.readEpoch("pipelined"));
    String head = " " + path + " HTTP/1.1\r\nAuthorization: Bearer " + app.token() + "\r\n";
    String requests =
        "GET"
            + head
            + "\r\nPUT"
            + head
            + "Content-Length: 2\r\n\r\n{}POST"
            + head
            + "\r\nGET"
            + head
            + "Connection: close\r\n\r\n";
    assertThat(exchangeText(requests))
        .containsSubsequence("HTTP/1.1 404", "HTTP/1.1 200", "HTTP/1.1 405", "HTTP/1.1 200");
  }

  @Test
  void everyRequestOfALongPipelineIsAnswered() throws IOException {
    String responses = exchangeText(formatPut("deep", "", "{}").repeat(500));

    assertThat(responses.lines().filter("HTTP/1.1 200 OK"::equals)).hasSize(500);
  }

  @Test
  void aWriteAfterTheLastResponseIsNotApplied() throws IOException {
    for (String lastRequest :
        List.of(
            formatPut("last", "Connection: close\r\n", "{}"),
            formatPut("last", "", " ".repeat(Limits.REQUEST_BYTES_MAX + 1)))) {
      assertThat(exchangeText(lastRequest + formatPut("after-close", "", "{}")))
          .containsOnlyOnce("HTTP/1.1 ")
          .containsIgnoringCase("connection: close");
    }

    app.sendGet(ROWS_PATH + "/after-close?shape=v1").assertError(404, "NOT_FOUND");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"\"0\"", "0", "\"1\"\"0\"", "\"1", "\"+1\"", "\"01\"", "W/\"1\"", "\"1\", \"2\""})
  void aMalformedEntityTagIsRefused(String tag) {
    app.writeRow("PUT", "tag", "v1", "{}", "If-Match", tag).assertError(400, "BAD_REQUEST");
  }

  @Test
  void aRepeatedConditionIsRefused() {
    String version = app.writeRow("PUT", "repeated", "v1", "{}").assertOk().get("version").asText();
    app.writeRow("PUT", "repeated", "v1", "{}", "If-Match", version, "If-Match", "1")
        .assertError(400, "BAD_REQUEST");
  }

  @Test
  void aReadObeysItsCondition() {
    String tag = "\"" + app.writeRow("PUT", "read", "v1", "{}").assertOk().get("version") + "\"";
    String path = ROWS_PATH + "/read?shape=";
    app.sendRequest("GET", path + "v1", "", "If-Match", "\"999999\"")
        .assertError(412, "VERSION_MISMATCH");
    app.sendRequest("GET", path + "v1", "", "If-Match", tag).assertOk();
    app.sendRequest("GET", path + "v1", "", "If-None-Match", "\"999999\"").assertOk();
    assertThat(app.sendRequest("GET", path + "v1", "", "If-None-Match", "\"x\", W/" + tag).status())
        .isEqualTo(304);
    app.sendRequest("GET", path + "default", "", "If-None-Match", tag).assertOk();
    app.sendRequest("GET", ROWS_PATH + "?shape=v1", "", "If-Match", tag)
        .assertError(400, "BAD_REQUEST");
  }

  @Test
  void anUnknownQueryParameterIsRefused() {
    assertThat(app.sendGet(ROWS_PATH + "?shape=v2&unparse=true").assertError(400, "BAD_REQUEST"))
        .contains("'unparse'", "unparsed");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      {'weight_grams':5} | {'weight_grams':'5'} | true
      {'weight_grams':5} | {'id':'spelling','weight_grams':5} | true
      {'notes':'5'} | {'notes':'5.0'} | false
      {'notes':'5'} | {'notes':'05'} | false
      {'notes':null} | {'notes':'null'} | false
      """)
  void aKeyCoversTheValuesOfAWriteAndNotTheirSpelling(String first, String second, boolean equal) {
    String key = app.generateIdempotencyKey();
    JsonNode firstReply =
        app.writeRow("PUT", "spelling", "v1", first, "Idempotency-Key", key).assertOk();
    JsonNode secondReply =
        app.writeRow("PUT", "spelling", "v1", second, "Idempotency-Key", key).assertOk();
    assertThat(firstReply.equals(secondReply)).isEqualTo(equal);
  }

  @Test
  void aKeyAcceptsTheCorrectionOfAValueOfTheWrongType() {
    String key = app.generateIdempotencyKey();
    app.writeRow("PUT", "type", "v1", "{'notes':5}", "Idempotency-Key", key)
        .assertError(400, "BAD_REQUEST");
    app.writeRow("PUT", "type", "v1", "{'notes':'5'}", "Idempotency-Key", key).assertOk();
  }

  private static String formatPut(String key, String headers, String body) {
    return "PUT %s HTTP/1.1\r\nAuthorization: Bearer %s\r\n%sContent-Length: %d\r\n\r\n%s"
        .formatted(
            HttpCaller.formatWritePath(key, "v1", app.readEpoch(key)),
            app.token(),
            headers,
            body.length(),
            body);
  }

  private static String exchangeText(String requests) throws IOException {
    URI address = URI.create(app.baseUrl());
    try (Socket socket = new Socket(address.getHost(), address.getPort())) {
      socket.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
      socket.getOutputStream().write(requests.getBytes(StandardCharsets.UTF_8));
      socket.shutdownOutput();
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
