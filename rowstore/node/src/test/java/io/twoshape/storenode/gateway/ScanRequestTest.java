package io.twoshape.storenode.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.row.Row;
import io.twoshape.core.row.VersionedRow;
import io.twoshape.protocol.ClientMessage;
import io.twoshape.protocol.Result;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Scans two scripted shards, of which only the second has entered read-flip. */
@Timeout(60)
class ScanRequestTest {
  private static final List<Epoch> SHARD_EPOCHS =
      List.of(createEpoch(4, Phase.BACKFILL), createEpoch(5, Phase.READ_FLIP));
  private static final List<String> DEFAULT_SHAPES = List.of("v1", "v2");

  @Test
  void pageNamesTheEpochThatSelectedItsShape() throws IOException, InterruptedException {
    try (TestGateway gateway =
        new TestGateway(
            SHARD_EPOCHS.getFirst(), SHARD_EPOCHS.getFirst(), ScanRequestTest::answerScan)) {
      JsonNode page = gateway.sendRequest(gateway.createRequest("/v1/tables/t/rows?shape=default"));

      assertThat(page.findValuesAsText("key")).containsExactly("0-v1", "1-v1");
      assertThat(page.path("shape").asText()).isEqualTo("v1");
      assertThat(page.path("epoch").asLong()).isEqualTo(4);
    }
  }

  private static ClientMessage.Reply answerScan(ClientMessage.Request request) {
    int shard = request.shard();
    String shape = "default".equals(request.shape()) ? DEFAULT_SHAPES.get(shard) : request.shape();
    List<VersionedRow> rows = List.of(new VersionedRow(shard + "-" + shape, 1, Row.EMPTY));
    return new ClientMessage.Reply(
        request.callId(),
        SHARD_EPOCHS.get(shard).summarize(),
        NodeInfo.NO_NODE,
        1,
        new Result.Page(shape, 1, rows, null));
  }

  private static Epoch createEpoch(long number, Phase phase) {
    return new Epoch(number, phase, Site.A, 0, false, true, phase, List.of());
  }
}
