package io.twoshape.storenode.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.plan.SchemaFile;
import io.twoshape.protocol.ClientMessage;
import io.twoshape.protocol.Operation;
import io.twoshape.protocol.Result;
import io.twoshape.protocol.SessionId;
import java.net.http.HttpRequest;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Checks what a gateway sends to a shard for an HTTP write. */
@Timeout(60)
class RowRequestTest {
  private static final Epoch OLD_EPOCH =
      new Epoch(1, Phase.BASELINE, Site.A, 0, false, false, Phase.BASELINE, List.of());
  private static final Epoch EPOCH =
      new Epoch(
          2,
          Phase.BASELINE,
          Site.A,
          0,
          false,
          false,
          Phase.BASELINE,
          SchemaFile.parse(
              "schema.yaml",
              "{table: t, shape: v1, key: {name: id, type: text}, columns: [{name: price, type: double}]}"));

  private final List<Operation.Write> writes = new CopyOnWriteArrayList<>();

  @Test
  void aLaggingGatewayParsesWithTheShapesOfAnotherNode() throws Exception {
    try (TestGateway gateway = new TestGateway(OLD_EPOCH, EPOCH, this::answerWrite)) {
      // The first connection can take longer than the gateway waits, and a caller retries a 503.
      while (writes.isEmpty()) {
        putRow(gateway, "{\"price\":5}");
      }
    }
    assertThat(writes.getFirst().mutations().getFirst().columns().get("price")).isEqualTo(5.0);
  }

  @Test
  void aWriteOfAnUnknownEpochIsNotSent() throws Exception {
    try (TestGateway gateway = new TestGateway(OLD_EPOCH, OLD_EPOCH, this::answerWrite)) {
      assertThat(putRow(gateway, "{\"price\":5}").path("code").asText()).isEqualTo("EPOCH_AHEAD");
    }
    assertThat(writes).isEmpty();
  }

  @Test
  void equalDoublesShareASession() throws Exception {
    try (TestGateway gateway = new TestGateway(EPOCH, EPOCH, this::answerWrite)) {
      assertThat(writePrice(gateway, "1.0")).isEqualTo(writePrice(gateway, "1"));
      assertThat(writePrice(gateway, "1e20"))
          .isEqualTo(writePrice(gateway, "100000000000000000000"));
      assertThat(writePrice(gateway, "0.0"))
          .isEqualTo(writePrice(gateway, "0"))
          .isNotEqualTo(writePrice(gateway, "-0.0"));
    }
  }

  @Test
  void aRetryNamesTheSessionThatVersion020Stored() throws Exception {
    try (TestGateway gateway = new TestGateway(EPOCH, EPOCH, this::answerWrite)) {
      writePrice(gateway, "5");
    }
    assertThat(writes.getLast().aliasSession())
        .isEqualTo(new SessionId(1717986918400L, -1069077180419675279L));
  }

  private SessionId writePrice(TestGateway gateway, String price) throws Exception {
    assertThat(putRow(gateway, "{\"price\":" + price + "}").has("version")).isTrue();
    return writes.getLast().session();
  }

  private static JsonNode putRow(TestGateway gateway, String body) throws Exception {
    return gateway.sendRequest(
        gateway
            .createRequest("/v1/tables/t/rows/k?shape=v1&epoch=2")
            .header("Idempotency-Key", "01900000-0000-7000-8000-000000000000")
            .PUT(HttpRequest.BodyPublishers.ofString(body)));
  }

  private ClientMessage.Reply answerWrite(ClientMessage.Request request) {
    if (request.operation() instanceof Operation.Write write) {
      writes.add(write);
    }
    return new ClientMessage.Reply(
        request.callId(), EPOCH.summarize(), NodeInfo.NO_NODE, 1, new Result.Written(1, 2, Site.A));
  }
}
