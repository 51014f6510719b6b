package io.twoshape.testkit.workload;

import io.twoshape.checker.history.Outcome;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.epoch.EpochSummary;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import io.twoshape.core.row.VersionedRow;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.server.ClusterException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A client that is not part of the load. Its methods block, so they are called off its loop. */
public final class ToolClient {
  /** The outcome of a write, and the error message unless it was acknowledged. */
  public record WriteResult(Outcome outcome, String message) {
    /** Returns the version of the acknowledged write, or throws the failure of {@code activity}. */
    public long requireVersion(String activity) {
      if (outcome instanceof Outcome.Acknowledged acknowledged) {
        return acknowledged.version();
      }
      throw createFailure(activity, WriteOutcomes.getErrorCode(outcome), message);
    }
  }

  private final ClientLoops loops;
  private final EventLoop loop;
  private final WorkloadClient client;

  ToolClient(ClientLoops loops, EventLoop loop, WorkloadClient client) {
    this.loops = loops;
    this.loop = loop;
    this.client = client;
  }

  public EventLoop getLoop() {
    return loop;
  }

  /** Starts {@code request} on the loop and waits for its callback. */
  public <T> T awaitReply(Consumer<Consumer<T>> request) {
    CompletableFuture<T> reply = new CompletableFuture<>();
    loop.execute(() -> request.accept(reply::complete));
    return loops.awaitResult(reply);
  }

  /** Returns a sender that may be used on the loop only. */
  public ProbeSender createProbeSender() {
    return awaitReply(onSender -> onSender.accept(client.createProbeSender()));
  }

  /**
   * Reads in the default read shape. The result is empty if the row is absent or the read fails.
   */
  public Optional<VersionedRow> readRow(String key) {
    return awaitReply(onResult -> client.readRow(null, key, new RowListener(key, onResult)));
  }

  public WriteResult writeRows(String shape, List<Mutation> mutations) {
    return awaitReply(
        onResult ->
            client.writeRows(
                shape,
                mutations,
                (outcome, message, _, _) -> onResult.accept(new WriteResult(outcome, message))));
  }

  public WorkloadClient.Page scanPage(String table, String shape, int shard, String afterKey) {
    WorkloadClient.ScanResult result =
        awaitReply(onResult -> client.scanPage(table, shape, shard, afterKey, onResult));
    return switch (result) {
      case WorkloadClient.Page page -> page;
      case WorkloadClient.ScanFailure failure ->
          throw createFailure("the audit of shard " + shard, failure.code(), failure.message());
    };
  }

  public Epoch fetchEpoch() {
    Optional<Epoch> epoch = awaitReply(client::fetchEpoch);
    return epoch.orElseThrow(() -> new ClusterException("no node answers"));
  }

  public EpochSummary getKnownEpoch() {
    return awaitReply(onEpoch -> onEpoch.accept(client.getKnownEpoch()));
  }

  /** Closes the connections in the background. */
  public void close() {
    loop.execute(client::close);
  }

  private static ClusterException createFailure(String activity, ErrorCode code, String message) {
    return new ClusterException("%s failed with %s: %s".formatted(activity, code, message));
  }

  private record RowListener(String key, Consumer<Optional<VersionedRow>> onResult)
      implements WorkloadClient.ReadListener {
    @Override
    public void onRow(long version, Row columns, EpochSummary epoch) {
      onResult.accept(Optional.of(new VersionedRow(key, version, columns)));
    }

    @Override
    public void onRefusal(ErrorCode code, String message, EpochSummary epoch) {
      onResult.accept(Optional.empty());
    }
  }
}
