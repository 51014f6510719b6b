package io.twoshape.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twoshape.core.cluster.Site;
import io.twoshape.rpc.message.Result;
import io.twoshape.simulator.cluster.SimNode;
import io.twoshape.simulator.workload.AppClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How a client learns the result of an election. The first store node leads shard 0. */
class FailoverScheduleTest extends ScriptedCluster {

  private static final String KEY = findKey(0);

  private final List<SimNode> nodes = getStoreNodes(Site.A);

  @ParameterizedTest
  @ValueSource(ints = {0, 8, 16})
  void remoteWriteCompletesThreeLinkCrossingsAfterTheElection(int writeAgeMillis) {
    AppClient remote = harness.startClient(Site.B);
    runMillis(3000);
    awaitResult(startWrite(remote, createPut(KEY, "status", "old")), Result.Written.class);
    CompletableFuture<Result> write = startWrite(remote, createPut(KEY, "status", "new"));
    network.cutOneWay(nodes.getFirst().getId(), remote.getProcess().getId());
    runMillis(writeAgeMillis);

    nodes.getFirst().getProcess().pause();
    waitUntil(
        () ->
            nodes.stream()
                .skip(1)
                .anyMatch(node -> node.findReplica(0).group().getLeaderId() == node.getId()));
    runMillis(52);

    assertThat(write).isCompletedWithValueMatching(Result.Written.class::isInstance);
  }

  @Test
  void replicaWhoseElectionFailsAnswersAfterTheHoldTimeoutAndThenAtOnce() {
    runMillis(3000);
    nodes.subList(0, 2).forEach(node -> node.getProcess().pause());
    runMillis(200);

    CompletableFuture<Result> held = sendWriteToLastNode();
    runMillis(100);
    assertThat(held).isNotDone();
    runMillis(50);
    assertThat(held).isCompletedWithValueMatching(Result.Retry.class::isInstance);

    runMillis(100);
    CompletableFuture<Result> later = sendWriteToLastNode();
    runMillis(5);
    assertThat(later).isCompletedWithValueMatching(Result.Retry.class::isInstance);
  }

  private CompletableFuture<Result> sendWriteToLastNode() {
    CompletableFuture<Result> result = new CompletableFuture<>();
    client.probeWrite(
        nodes.getLast(),
        getEpoch().number(),
        "v1",
        createPut(KEY, "status", "new"),
        result::complete);
    return result;
  }
}
