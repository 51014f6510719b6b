package io.twoshape.orchestrator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.cluster.Site;
import io.twoshape.orchestrator.api.Command;
import io.twoshape.orchestrator.api.CommandRequest;
import io.twoshape.orchestrator.api.CommandResult;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An invalid request is refused, and leaves nothing unbounded or unusable in the control log. */
class RequestValidationTest {
  private final ControlCluster cluster = new ControlCluster(6);

  @Test
  void nodeWithAnUnusableAddressIsRefused() {
    List<NodeInfo> expectedNodes = cluster.getLeader().node.getMembership().nodes();

    cluster.assertRefused(createAddition("host", 74_000, 8000), "port 74000");
    cluster.assertRefused(createAddition("host", -1, 8000), "port -1");
    cluster.assertRefused(createAddition("host", 7000, 0), "http_port 0");
    cluster.assertRefused(createAddition("host", 7000, 7000), "must differ");
    cluster.assertRefused(createAddition("NODE1", 8000, 8001), "node 1 already exists");
    for (String host : List.of("", " ", "a\nb", "a/b", "h".repeat(300))) {
      cluster.assertRefused(createAddition(host, 7000, 8000), "neither a host name nor");
    }

    assertThat(cluster.getLeader().node.getMembership().nodes()).isEqualTo(expectedNodes);
    cluster.runCommand(createAddition("fd00::1", 65_535, 1));
  }

  @Test
  void textThatWouldForgeALogLineOrFillTheHistoryIsRefused() {
    int expectedLength = cluster.getLeader().node.getHistory().size();
    String planText = ControlCluster.createPlan(1, null).planText();

    cluster.assertRefused(
        new CommandRequest("id", "eve\nforged", CommandRequest.ANY_EPOCH, new Command.Pause()),
        "operator has a control character");
    cluster.assertRefused(new Command.Start("a".repeat(900_000), planText), "file_name exceeds");
    cluster.assertRefused(new Command.CreateTables("a\rb", ""), "file_name has a control");
    cluster.assertRefused(new Command.Discard(true, "t".repeat(900_000)), "table exceeds");
    cluster.assertRefused(new Command.Cancel("a\nb"), "request_id has a control");

    assertThat(cluster.getLeader().node.getHistory()).hasSize(expectedLength);
  }

  @Test
  void unexpectedExceptionRefusesOnlyItsRequestWithABoundedReason() {
    CommandResult.Refused refusal =
        StepPlanner.catchRefusal(
            () -> {
              throw new ArithmeticException("x".repeat(900_000));
            },
            result -> result);

    assertThat(refusal.reason()).contains("ArithmeticException").hasSizeLessThan(10_000);
  }

  private static Command createAddition(String host, int port, int httpPort) {
    return new Command.AddNode(new NodeInfo(50, NodeInfo.Role.STORE, Site.A, host, port, httpPort));
  }
}
