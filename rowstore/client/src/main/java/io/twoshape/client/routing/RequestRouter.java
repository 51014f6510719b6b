package io.twoshape.client.routing;

import io.twoshape.core.cluster.NodeInfo;
import io.twoshape.core.epoch.EpochSummary;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.RefusalException;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.core.runtime.Network;
import io.twoshape.protocol.ClientMessage.ClusterDescription;
import io.twoshape.protocol.Operation;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends each call to its shard's leader, and retries it through leader changes, epoch changes and
 * cutovers until it has a final answer, times out or is cancelled. A write applies at most once.
 *
 * <p>It is created and used on its event loop only. Each callback runs exactly once, on that loop,
 * and never inside the method that it was passed to.
 */
public final class RequestRouter {
  private static final String CLOSED_MESSAGE = "the client is closed";

  private final EventLoop loop;
  private final RouterSettings settings;
  private final ClusterView cluster;
  private final RpcClient rpcClient;
  private final ShardDispatcher dispatcher;
  private final WriteFence fence;
  private int outstandingCallCount;
  private boolean closed;

  /**
   * Creates a router that fetches the shard map from one of the store nodes in {@code seeds} on
   * first use.
   */
  public RequestRouter(
      EventLoop loop, Network network, List<NodeInfo> seeds, RouterSettings settings) {
    this.loop = loop;
    this.settings = settings;
    cluster = new ClusterView(loop, network, seeds);
    rpcClient = new RpcClient(loop, network);
    dispatcher = new ShardDispatcher(loop, network, cluster, rpcClient, settings.mirrorsRequests());
    fence = new WriteFence(loop, rpcClient, dispatcher);
  }

  /** Returns the newest epoch seen, which is number 0 before the first reply. */
  public EpochSummary getEpoch() {
    return cluster.getEpoch();
  }

  /**
   * Fetches the shard map and the schemas from any store node. The result is empty after a timeout.
   */
  public void describeCluster(Consumer<Optional<ClusterDescription>> onResult) {
    if (closed) {
      loop.execute(() -> onResult.accept(Optional.empty()));
    } else {
      cluster.awaitDescription(computeDeadlineNanos(), onResult);
    }
  }

  /** Reads one row, in the default read shape if {@code shape} is null. */
  public CallHandle read(
      String table,
      @Nullable String shape,
      String key,
      CallOptions options,
      Consumer<CallOutcome> onOutcome) {
    return submitCall(table, shape, new Payload.Get(key), options, onOutcome);
  }

  /** Reads one page of {@code shard}. */
  public CallHandle scan(
      String table,
      @Nullable String shape,
      int shard,
      Operation.Scan scan,
      CallOptions options,
      Consumer<CallOutcome> onOutcome) {
    return submitCall(table, shape, new Payload.Scan(shard, scan), options, onOutcome);
  }

  /** Applies {@code mutations} atomically. Their keys must belong to one shard. */
  public CallHandle write(
      String table,
      String shape,
      List<Mutation> mutations,
      CallOptions options,
      Consumer<CallOutcome> onOutcome) {
    return submitCall(table, shape, new Payload.Write(mutations), options, onOutcome);
  }

  /**
   * Retries {@code write} with its request id. If it already has an answer, that is the outcome.
   */
  public CallHandle resumeWrite(
      AbandonedWrite write, CallOptions options, Consumer<CallOutcome> onOutcome) {
    return submitCall(
        write.table(),
        write.shape(),
        new Payload.ResumedWrite(write),
        options.withShapeDefinitionId(write.shapeDefinitionId()),
        onOutcome);
  }

  /** As {@link #resumeWrite}, but a write that has no answer yet is refused with CANCELLED. */
  public CallHandle abortWrite(
      AbandonedWrite write, CallOptions options, Consumer<CallOutcome> onOutcome) {
    return resumeWrite(write.toAbort(), options, onOutcome);
  }

  /**
   * Ends a call now, unless it has ended. Its outcome is OUTCOME_UNKNOWN for a write that was sent,
   * and CANCELLED otherwise.
   */
  public void cancelCall(CallHandle handle, String reason) {
    Call call = (Call) handle;
    if (call.isOutstanding()) {
      dispatcher.cancelCall(call, reason);
    } else if (!call.hasEnded()) {
      call.reportAbandoned(ErrorCode.CANCELLED, reason, getEpoch());
    }
  }

  /**
   * Returns unrouted access to this router's connections. Its replies change no epoch or leader.
   */
  public DirectRpc getDirectRpc() {
    return rpcClient;
  }

  /** Ends the outstanding calls as a timeout would, and refuses new ones. */
  public void close() {
    closed = true;
    cluster.completeWaiters(Optional.empty());
    fence.close();
    dispatcher.abandonCalls(CLOSED_MESSAGE);
  }

  private Call submitCall(
      String table,
      @Nullable String shape,
      Payload payload,
      CallOptions options,
      Consumer<CallOutcome> onOutcome) {
    outstandingCallCount++;
    Call call =
        new Call(
            table,
            shape,
            payload,
            options,
            loop.nanoTime(),
            Objects.requireNonNullElse(options.timeout(), settings.timeout()),
            (endedCall, outcome) -> {
              outstandingCallCount--;
              fence.onCallEnded(endedCall, outcome);
              onOutcome.accept(outcome);
            });
    if (closed) {
      refuseCall(call, ErrorCode.UNAVAILABLE, CLOSED_MESSAGE);
    } else if (outstandingCallCount > settings.outstandingCallCountMax()) {
      refuseCall(
          call,
          ErrorCode.OVERLOADED,
          "the client already has " + settings.outstandingCallCountMax() + " outstanding requests");
    } else if (cluster.isReady()) {
      startCall(call);
    } else {
      cluster.awaitDescription(
          call.getDeadlineNanos(),
          description -> {
            if (description.isPresent() && !closed) {
              startCall(call);
            } else {
              refuseCall(
                  call,
                  ErrorCode.UNAVAILABLE,
                  closed ? CLOSED_MESSAGE : "no seed node answered before the timeout");
            }
          });
    }
    return call;
  }

  private void startCall(Call call) {
    if (call.hasEnded()) {
      return;
    }
    int shard;
    try {
      RequestValidator.validateNames(call.table, call.shape, call.options.callerName());
      shard = call.payload.prepareForShard(cluster.getShardCount());
    } catch (RefusalException e) {
      refuseCall(call, e.getCode(), e.getMessage());
      return;
    }
    if (call.payload instanceof Payload.Write write) {
      fence.blockOnConflicts(call, write.getMutations());
    }
    dispatcher.startCall(shard, call);
  }

  private void refuseCall(Call call, ErrorCode code, String message) {
    loop.execute(() -> call.reportAbandoned(code, message, getEpoch()));
  }

  private long computeDeadlineNanos() {
    return loop.nanoTime() + settings.timeout().toNanos();
  }
}
