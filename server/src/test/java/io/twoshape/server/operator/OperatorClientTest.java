package io.twoshape.server.operator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.CommandRequest;
import io.twoshape.orchestrator.api.CommandResult;
import io.twoshape.server.Json;
import io.twoshape.server.config.ClusterInitializer;
import io.twoshape.server.config.DatabaseConfig;
import io.twoshape.server.config.NodeSettings;
import io.twoshape.server.config.Topology;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Commands against a leader that keeps a request waiting until it receives a cancellation. */
class OperatorClientTest {
  private HttpServer server;
  private OperatorClient client;
  private volatile CommandResult cancellationResult;
  private volatile CommandResult finalResult;
  private volatile boolean cancellationReceived;

  @BeforeEach
  void startLeader(@TempDir Path path) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext("/v1/leader", exchange -> sendReply(exchange, new OperatorApi.Leader(1)));
    server.createContext("/v1/commands", exchange -> sendReply(exchange, runCommand(exchange)));
    server.start();
    NodeInfo node =
        new NodeInfo(
            1, NodeInfo.Role.CONTROL, Site.A, "127.0.0.1", 1, server.getAddress().getPort());
    Topology topology =
        new Topology(
            DatabaseConfig.createExternal("empty", 1, Map.of()),
            List.of(node),
            NodeSettings.DEFAULT,
            false);
    client = new OperatorClient(ClusterInitializer.createDirectory(path, topology, true));
  }

  @AfterEach
  void stopLeader() {
    server.stop(0);
  }

  @Test
  void commandThatIsCancelledAtItsTimeoutNamesTheTimeout() {
    cancellationResult = new CommandResult.Done(Epoch.INITIAL.summarize(), "it will not run");
    finalResult = new CommandResult.Refused("cancelled by alice before it started", false);

    assertThatThrownBy(this::startMigration)
        .hasMessage("timed out, and was cancelled by alice before it started");
  }

  @Test
  void commandThatEndsBeforeItsCancellationKeepsItsReason() {
    cancellationResult = new CommandResult.Refused("the request has already ended", false);
    finalResult = new CommandResult.Refused("the table does not exist", true);

    assertThatThrownBy(this::startMigration).hasMessage("the table does not exist");
  }

  private void startMigration() {
    var _ = client.execute(new Command.Start("plan.yaml", ""), Duration.ofMillis(1), _ -> {});
  }

  private CommandResult runCommand(HttpExchange exchange) throws IOException {
    CommandRequest request = Json.MAPPER.readValue(exchange.getRequestBody(), CommandRequest.class);
    if (request.command() instanceof Command.Cancel) {
      cancellationReceived = true;
      return cancellationResult;
    }
    return cancellationReceived
        ? finalResult
        : new CommandResult.Waiting(Epoch.INITIAL.summarize(), "the command is not committed yet");
  }

  private static void sendReply(HttpExchange exchange, Object reply) throws IOException {
    exchange.sendResponseHeaders(200, 0);
    Json.MAPPER.writeValue(exchange.getResponseBody(), reply);
    exchange.close();
  }
}
