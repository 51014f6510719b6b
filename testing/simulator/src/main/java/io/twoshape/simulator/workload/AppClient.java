package io.twoshape.simulator.workload;

import io.twoshape.checker.history.Event;
import io.twoshape.checker.history.Outcome;
import io.twoshape.checker.timeline.FenceChecker;
import io.twoshape.client.routing.AbandonedWrite;
import io.twoshape.client.routing.CallHandle;
import io.twoshape.client.routing.CallOptions;
import io.twoshape.client.routing.DirectRpc;
import io.twoshape.client.routing.RequestRouter;
import io.twoshape.client.routing.RouterSettings;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import io.twoshape.core.row.VersionedRow;
import io.twoshape.core.runtime.Peer;
import io.twoshape.core.schema.ShapeDefinitions;
import io.twoshape.protocol.ClientMessage;
import io.twoshape.protocol.Operation;
import io.twoshape.protocol.Result;
import io.twoshape.protocol.SessionId;
import io.twoshape.protocol.ShardMap;
import io.twoshape.simruntime.SimProcess;
import io.twoshape.simulator.cluster.SimCluster;
import io.twoshape.simulator.cluster.SimNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An app server: the production client on its own process, with every call recorded. */
public final class AppClient {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final int PAGE_ROW_COUNT = 7;

  private final SimProcess process;
  private final RequestRouter router;
  private final RecordedHistory history;
  private final int shardCount;

  public AppClient(SimCluster cluster, Site site, RecordedHistory history) {
    this.history = history;
    process = cluster.getWorld().startClient(site, Peer.Role.APP, "app-" + site);
    router =
        new RequestRouter(
            process.getLoop(),
            process.getNetwork(),
            cluster.getNodes().stream().map(SimNode::getInfo).toList(),
            RouterSettings.DEFAULT.withTimeout(TIMEOUT));
    shardCount = cluster.getSettings().shardCount();
  }

  public SimProcess getProcess() {
    return process;
  }

  public void read(String shape, String key, Consumer<Result> onResult) {
    Consumer<Result> recorder = startRead(shape, key).andThen(onResult);
    long sentMicros = history.getTimeMicros();
    router.read(
        Shipments.TABLE,
        shape,
        key,
        CallOptions.DEFAULT,
        outcome -> {
          if (outcome.result() instanceof Result.Refused refused
              && refused.code() == ErrorCode.SHAPE_RETIRED) {
            history.addEvent(
                new Event.RefusedRead(
                    -process.getId(),
                    sentMicros,
                    history.getTimeMicros(),
                    Shipments.TABLE,
                    shape,
                    key,
                    outcome.epoch().number()));
          }
          recorder.accept(outcome.result());
        });
  }

  public WriteCall write(String shape, Mutation mutation, Consumer<Result> onResult) {
    return writeBatch(shape, List.of(mutation), onResult);
  }

  /** Records the batch as one write of each key, so its keys must be distinct. */
  public WriteCall writeBatch(String shape, List<Mutation> mutations, Consumer<Result> onResult) {
    Consumer<Result> recorder =
        mutations.stream()
            .map(mutation -> startWrite(shape, mutation, null))
            .reduce(Consumer::andThen)
            .orElseThrow();
    return new WriteCall(shape, mutations, recorder, onResult);
  }

  /** Sends one read attempt to {@code node}, which may be a deposed leader or a standby. */
  public void probeRead(SimNode node, long epoch, String shape, String key) {
    Consumer<Result> recorder = startRead(shape, key);
    sendAttempt(
        node, epoch, shape, key, new Operation.Get(key), reply -> recorder.accept(reply.result()));
  }

  /** Sends one write attempt with {@code epoch} to {@code node}, in a session of its own. */
  public void probeWrite(
      SimNode node, long epoch, String shape, Mutation mutation, Consumer<Result> onResult) {
    Consumer<Result> recorder =
        startWrite(shape, mutation, new Event.Probe(node.getInfo().site(), epoch))
            .andThen(onResult);
    SessionId session =
        new SessionId(
            process.getLoop().currentTimeMillis(), process.getLoop().getRandom().nextLong());
    sendAttempt(
        node,
        epoch,
        shape,
        mutation.key(),
        new Operation.Write(session, 1, 1, List.of(mutation)),
        reply ->
            // After any other retryable answer, a duplicate of the attempt can still apply.
            recorder.accept(
                reply.result() instanceof Result.Retry retry
                        && FenceChecker.isFenceRefusal(retry.code())
                        && reply.epoch().number() >= epoch
                    ? new Result.Refused(retry.code(), "", 0)
                    : reply.result()));
  }

  /** Scans the whole table. The result is empty if a page was refused. */
  public void scanTable(String shape, Consumer<Optional<List<VersionedRow>>> onRows) {
    new TableScan(shape, onRows).requestPage(0, "");
  }

  private void sendAttempt(
      SimNode node,
      long epoch,
      String shape,
      String key,
      Operation operation,
      Consumer<ClientMessage.Reply> onReply) {
    int shard = ShardMap.computeShard(key, shardCount);
    DirectRpc rpc = router.getDirectRpc();
    long sentCallId =
        rpc.sendRequest(
            node.getId(),
            callId ->
                new ClientMessage.Request(
                    callId,
                    shard,
                    epoch,
                    Shipments.TABLE,
                    shape,
                    ShapeDefinitions.UNBOUND,
                    operation,
                    null,
                    0),
            onReply);
    process.getLoop().schedule(TIMEOUT, () -> rpc.cancelRequest(sentCallId));
  }

  private Consumer<Result> startRead(String shape, String key) {
    long sentMicros = history.getTimeMicros();
    return result -> {
      boolean missing =
          result instanceof Result.Refused refused && refused.code() == ErrorCode.NOT_FOUND;
      if ((missing ? new Result.Found(Mutation.ABSENT, shape, 0, Row.EMPTY) : result)
          instanceof Result.Found row) {
        history.addEvent(
            new Event.Read(
                -process.getId(),
                sentMicros,
                history.getTimeMicros(),
                Shipments.TABLE,
                shape,
                key,
                row.version(),
                row.columns()));
      }
    };
  }

  /** Records the write as unanswered, and returns the callback that records its answer. */
  private Consumer<Result> startWrite(
      String shape, Mutation mutation, Event.@Nullable Probe probe) {
    long sentMicros = history.getTimeMicros();
    Function<Outcome, Event> createEvent =
        outcome ->
            new Event.Write(
                -process.getId(),
                sentMicros,
                sentMicros,
                history.getTimeMicros(),
                Shipments.TABLE,
                shape,
                mutation,
                outcome,
                false,
                probe);
    int index = history.addEvent(createEvent.apply(new Outcome.Unanswered()));
    return result -> {
      if (result instanceof Result.Written written) {
        history.replaceEvent(
            index,
            createEvent.apply(
                new Outcome.Acknowledged(written.version(), written.epoch(), written.site())));
      } else if (result instanceof Result.Refused refused
          && refused.code() != ErrorCode.OUTCOME_UNKNOWN) {
        history.replaceEvent(
            index, createEvent.apply(new Outcome.Refused(refused.code(), refused.detail())));
      }
    };
  }

  /** A write that can be cancelled and resumed. All its calls are one event of the history. */
  public final class WriteCall {
    private final Consumer<Result> recorder;
    private CallHandle handle;
    private @Nullable AbandonedWrite abandonedWrite;

    private WriteCall(
        String shape,
        List<Mutation> mutations,
        Consumer<Result> recorder,
        Consumer<Result> onResult) {
      this.recorder = recorder;
      handle =
          router.write(
              Shipments.TABLE,
              shape,
              mutations,
              CallOptions.DEFAULT,
              outcome -> onCallEnded(outcome.result(), outcome.abandonedWrite(), onResult));
    }

    public void cancel() {
      router.cancelCall(handle, "the application cancelled the write");
    }

    public boolean isResumable() {
      return abandonedWrite != null;
    }

    public void resume(Consumer<Result> onResult) {
      handle =
          router.resumeWrite(
              Objects.requireNonNull(abandonedWrite),
              CallOptions.DEFAULT,
              outcome -> onCallEnded(outcome.result(), outcome.abandonedWrite(), onResult));
      abandonedWrite = null;
    }

    private void onCallEnded(
        Result result, @Nullable AbandonedWrite write, Consumer<Result> onResult) {
      abandonedWrite = write;
      recorder.accept(result);
      onResult.accept(result);
    }
  }

  private final class TableScan {
    private final String shape;
    private final Consumer<Optional<List<VersionedRow>>> onRows;
    private final long sentMicros = history.getTimeMicros();
    private final List<VersionedRow> rows = new ArrayList<>();

    TableScan(String shape, Consumer<Optional<List<VersionedRow>>> onRows) {
      this.shape = shape;
      this.onRows = onRows;
    }

    void requestPage(int shard, String afterKey) {
      router.scan(
          Shipments.TABLE,
          shape,
          shard,
          new Operation.Scan(afterKey, PAGE_ROW_COUNT, false),
          CallOptions.DEFAULT,
          outcome -> onPage(shard, outcome.result()));
    }

    private void onPage(int shard, Result result) {
      if (!(result instanceof Result.Page page)) {
        onRows.accept(Optional.empty());
        return;
      }
      rows.addAll(page.rows());
      if (page.resumeAfterKey() != null) {
        requestPage(shard, page.resumeAfterKey());
      } else if (shard + 1 < shardCount) {
        requestPage(shard + 1, "");
      } else {
        history.recordAudit(shape, sentMicros, rows);
        onRows.accept(Optional.of(rows));
      }
    }
  }
}
