package io.twoshape.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Phase;
import io.twoshape.orchestrator.api.Command;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class JsonTest {
  @Test
  void commandsWithNestedRecordsSurviveARoundTrip() throws IOException {
    for (Command command :
        List.of(
            new Command.CreateTables("schema.yaml", "table: orders"),
            new Command.AddNode(new NodeInfo(13, NodeInfo.Role.STORE, Site.B, "db13", 7400, 7401)),
            new Command.Advance(Phase.READ_FLIP, true),
            new Command.Rollback(null, false),
            new Command.Pause())) {
      assertThat(Json.MAPPER.readValue(Json.formatIndented(command), Command.class))
          .isEqualTo(command);
    }
  }
}
