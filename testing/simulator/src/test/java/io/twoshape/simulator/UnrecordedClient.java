package io.twoshape.simulator;

import io.twoshape.client.routing.CallOptions;
import io.twoshape.client.routing.CallOutcome;
import io.twoshape.client.routing.RequestRouter;
import io.twoshape.client.routing.RouterSettings;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.VersionedRow;
import io.twoshape.core.runtime.Peer;
import io.twoshape.protocol.Operation;
import io.twoshape.protocol.Result;
import io.twoshape.simruntime.SimProcess;
import io.twoshape.simulator.cluster.SimNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A client for tables that the recorded history does not cover. */
final class UnrecordedClient {
  private final Harness harness;
  private final RequestRouter router;

  UnrecordedClient(Harness harness, Site site) {
    this.harness = harness;
    SimProcess process = harness.world.startClient(site, Peer.Role.APP, "app");
    router =
        new RequestRouter(
            process.getLoop(),
            process.getNetwork(),
            harness.cluster.getNodes().stream().map(SimNode::getInfo).toList(),
            RouterSettings.DEFAULT.withTimeout(Duration.ofMinutes(1)));
  }

  void write(String table, String shape, List<Mutation> mutations, Consumer<Result> onResult) {
    router.write(
        table, shape, mutations, CallOptions.DEFAULT, outcome -> onResult.accept(outcome.result()));
  }

  /** Returns the rows of all pages of each shard. */
  List<VersionedRow> scanShards(String table, String shape, Operation.Scan scan) {
    List<VersionedRow> rows = new ArrayList<>();
    for (int shard : IntStream.range(0, harness.cluster.getSettings().shardCount()).toArray()) {
      for (String afterKey = scan.afterKey(); afterKey != null; ) {
        Operation.Scan next =
            new Operation.Scan(afterKey, scan.limit(), scan.unparsedOnly(), scan.problem());
        Result.Page page = scanPage(table, shape, shard, next);
        rows.addAll(page.rows());
        afterKey = page.resumeAfterKey();
      }
    }
    return rows;
  }

  Result.Page scanPage(String table, String shape, int shard, Operation.Scan scan) {
    CallOutcome outcome =
        harness.awaitCallback(
            onOutcome -> router.scan(table, shape, shard, scan, CallOptions.DEFAULT, onOutcome));
    return (Result.Page) outcome.result();
  }
}
