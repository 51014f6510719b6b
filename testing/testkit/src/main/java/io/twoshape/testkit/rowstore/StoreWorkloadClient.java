package io.twoshape.testkit.rowstore;

import io.twoshape.checker.history.Outcome;
import io.twoshape.client.routing.AbandonedWrite;
import io.twoshape.client.routing.CallOptions;
import io.twoshape.client.routing.CallOutcome;
import io.twoshape.client.routing.RequestRouter;
import io.twoshape.client.routing.RouterSettings;
import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.EpochSummary;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Limits;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.protocol.ClientMessage;
import io.twoshape.protocol.Operation;
import io.twoshape.protocol.Result;
import io.twoshape.rpc.transport.NettyNetwork;
import io.twoshape.testkit.data.ShipmentGenerator;
import io.twoshape.testkit.workload.ProbeSender;
import io.twoshape.testkit.workload.WorkloadClient;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Speaks the row store's wire protocol, with its own sockets and sessions. */
final class StoreWorkloadClient implements WorkloadClient {
  private record TimedOutWrite(AbandonedWrite write) implements UnansweredWrite {}

  private final EventLoop loop;
  private final NettyNetwork network;
  private final PausableNetwork pausableNetwork;
  private final RequestRouter router;

  StoreWorkloadClient(
      EventLoop loop, NettyNetwork network, List<NodeInfo> seeds, RouterSettings settings) {
    this.loop = loop;
    this.network = network;
    pausableNetwork = new PausableNetwork(network);
    router = new RequestRouter(loop, pausableNetwork, seeds, settings);
  }

  @Override
  public void readRow(@Nullable String shape, String key, ReadListener listener) {
    router.read(
        ShipmentGenerator.TABLE,
        shape,
        key,
        CallOptions.DEFAULT,
        outcome -> reportRead(outcome, listener));
  }

  @Override
  public void writeRows(String shape, List<Mutation> mutations, WriteListener listener) {
    router.write(
        ShipmentGenerator.TABLE,
        shape,
        mutations,
        CallOptions.DEFAULT,
        outcome -> reportWrite(outcome, listener));
  }

  // An abort returns the write's first response if it has one.
  @Override
  public void resolveWrite(UnansweredWrite write, WriteListener listener) {
    router.abortWrite(
        ((TimedOutWrite) write).write(),
        CallOptions.DEFAULT,
        outcome -> reportWrite(outcome, listener));
  }

  @Override
  public void scanPage(
      String table, String shape, int shard, String afterKey, Consumer<ScanResult> onResult) {
    router.scan(
        table,
        shape,
        shard,
        new Operation.Scan(afterKey, Limits.BATCH_ROW_COUNT_MAX, false),
        CallOptions.DEFAULT,
        outcome -> onResult.accept(convertPage(outcome.result())));
  }

  @Override
  public void fetchEpoch(Consumer<Optional<Epoch>> onResult) {
    router.describeCluster(
        description -> onResult.accept(description.map(ClientMessage.ClusterDescription::epoch)));
  }

  @Override
  public EpochSummary getKnownEpoch() {
    return router.getEpoch();
  }

  @Override
  public void freezeBefore(Runnable sendRequest) {
    pausableNetwork.pauseBefore(sendRequest);
  }

  @Override
  public void resume() {
    pausableNetwork.resume();
  }

  @Override
  public ProbeSender createProbeSender() {
    return new StoreProbeSender(loop, router);
  }

  @Override
  public void close() {
    router.close();
    network.close();
  }

  /** Converts {@code result} into what the history records. */
  static Outcome convertResult(Result result) {
    return switch (result) {
      case Result.Written written ->
          new Outcome.Acknowledged(written.version(), written.epoch(), written.site());
      case Result.Refused refused when refused.code() == ErrorCode.OUTCOME_UNKNOWN ->
          new Outcome.Unanswered();
      case Result.Refused refused -> new Outcome.Refused(refused.code(), refused.detail());
      // A leader that steps down may leave the write in its log.
      case Result.Retry retry when retry.code() == ErrorCode.NOT_LEADER -> new Outcome.Unanswered();
      case Result.Retry retry -> new Outcome.Refused(retry.code());
      case Result.Found _, Result.Page _ ->
          throw new IllegalStateException("a write was answered with rows");
    };
  }

  private static ScanResult convertPage(Result result) {
    if (result instanceof Result.Page page) {
      return new Page(page.rows(), page.resumeAfterKey());
    }
    Result.Refused refusal = (Result.Refused) result;
    return new ScanFailure(refusal.code(), refusal.message());
  }

  private static void reportRead(CallOutcome outcome, ReadListener listener) {
    if (outcome.result() instanceof Result.Found found) {
      listener.onRow(found.version(), found.columns(), outcome.epoch());
    } else {
      Result.Refused refusal = (Result.Refused) outcome.result();
      listener.onRefusal(refusal.code(), refusal.message(), outcome.epoch());
    }
  }

  private static void reportWrite(CallOutcome outcome, WriteListener listener) {
    listener.onOutcome(
        convertResult(outcome.result()),
        outcome.result() instanceof Result.Refused refusal ? refusal.message() : "",
        outcome.epoch(),
        outcome.abandonedWrite() == null ? null : new TimedOutWrite(outcome.abandonedWrite()));
  }
}
