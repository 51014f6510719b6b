package io.twoshape.client.routing;

import io.twoshape.client.routing.Call.Attempt;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.protocol.Result;
import io.twoshape.protocol.SessionId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a delayed attempt of an abandoned write from overwriting a later write of this client. The
 * later write is not sent until the shard has answered each abandoned write to its rows, or its
 * abort. Nothing is aborted sooner, so timeouts add no load to a shard that is already overloaded
 * (journal/abandoned-writes.md).
 */
final class WriteFence {
  /** Beyond this many rows, the oldest abandoned writes are no longer fenced. */
  static final int ROW_COUNT_MAX = 16_384;

  private record RowId(String table, String key) {}

  private record RequestId(SessionId session, long sequence) {
    static RequestId of(AbandonedWrite write) {
      return new RequestId(write.operation().session(), write.operation().sequence());
    }
  }

  private static final class Entry {
    final AbandonedWrite abort;
    final List<RowId> rows;

    /** An abort is outstanding exactly while this is not empty. */
    final List<Call> blockedCalls = new ArrayList<>();

    /** The attempt whose reply may still arrive, which makes the abort unnecessary. */
    final @Nullable Long unansweredCallId;

    Entry(AbandonedWrite write, @Nullable Long unansweredCallId) {
      this.unansweredCallId = unansweredCallId;
      abort = write.toAbort();
      rows = listRows(write.table(), write.operation().mutations());
    }
  }

  private final EventLoop loop;
  private final RpcClient rpcClient;
  private final ShardDispatcher dispatcher;
  private final Map<RequestId, Entry> entries = new LinkedHashMap<>();
  private final Map<RowId, Set<Entry>> entriesByRow = new HashMap<>();
  private int rowCount;
  private boolean closed;

  WriteFence(EventLoop loop, RpcClient rpcClient, ShardDispatcher dispatcher) {
    this.loop = loop;
    this.rpcClient = rpcClient;
    this.dispatcher = dispatcher;
  }

  void onCallEnded(Call call, CallOutcome outcome) {
    // A caller that supplies the session retries by itself, perhaps through another router.
    if (outcome.abandonedWrite() != null && call.options.session() == null) {
      addWrite(outcome.abandonedWrite(), call.getLatestAttempt());
    } else if (call.payload instanceof Payload.ResumedWrite resumed) {
      removeWrite(resumed.write());
    }
  }

  private void addWrite(AbandonedWrite write, @Nullable Attempt latest) {
    Attempt unanswered = latest == null || latest.hasReply() ? null : latest;
    Entry entry = new Entry(write, unanswered == null ? null : unanswered.callId());
    if (entries.putIfAbsent(RequestId.of(write), entry) != null) {
      return;
    }
    if (unanswered != null) {
      rpcClient.expectReply(
          unanswered.callId(),
          unanswered.nodeId(),
          reply -> {
            if (!(reply.result() instanceof Result.Retry)) {
              releaseCalls(entry);
            }
          });
    }
    for (RowId row : entry.rows) {
      entriesByRow.computeIfAbsent(row, unused -> new LinkedHashSet<>()).add(entry);
    }
    rowCount += entry.rows.size();
    while (rowCount > ROW_COUNT_MAX) {
      removeWrite(entries.values().iterator().next().abort);
    }
  }

  private void removeWrite(AbandonedWrite write) {
    Entry entry = entries.remove(RequestId.of(write));
    if (entry == null) {
      return;
    }
    if (entry.unansweredCallId != null) {
      rpcClient.removeRequest(entry.unansweredCallId);
    }
    rowCount -= entry.rows.size();
    for (RowId row : entry.rows) {
      Set<Entry> rowEntries = Objects.requireNonNull(entriesByRow.get(row));
      rowEntries.remove(entry);
      if (rowEntries.isEmpty()) {
        entriesByRow.remove(row);
      }
    }
  }

  /** Blocks {@code call}, a new write, on each abandoned write to a row of {@code mutations}. */
  void blockOnConflicts(Call call, List<Mutation> mutations) {
    if (entries.isEmpty()) {
      return;
    }
    Set<Entry> conflicts = new LinkedHashSet<>();
    for (RowId row : listRows(call.table, mutations)) {
      conflicts.addAll(entriesByRow.getOrDefault(row, Set.of()));
    }
    for (Entry entry : conflicts) {
      call.addBlockingWrite();
      entry.blockedCalls.add(call);
      if (entry.blockedCalls.size() == 1) {
        startAbort(entry);
      }
    }
  }

  /** Keeps the aborts from restarting when the router abandons them. */
  void close() {
    closed = true;
  }

  private void startAbort(Entry entry) {
    Call newestCall = entry.blockedCalls.get(entry.blockedCalls.size() - 1);
    dispatcher.startCall(
        entry.abort.shard(),
        new Call(
            entry.abort.table(),
            entry.abort.shape(),
            new Payload.ResumedWrite(entry.abort),
            new CallOptions(0, null, newestCall.options.callerName()),
            newestCall.startNanos,
            Duration.ofNanos(newestCall.getDeadlineNanos() - newestCall.startNanos),
            (abort, outcome) -> onAbortEnded(entry, outcome)));
  }

  private void onAbortEnded(Entry entry, CallOutcome outcome) {
    if (outcome.abandonedWrite() == null) {
      releaseCalls(entry);
      return;
    }
    long now = loop.nanoTime();
    entry.blockedCalls.removeIf(call -> !call.isOutstanding() || call.isExpired(now));
    if (!closed && !entry.blockedCalls.isEmpty()) {
      startAbort(entry);
    }
  }

  private void releaseCalls(Entry entry) {
    removeWrite(entry.abort);
    for (Call call : entry.blockedCalls) {
      call.removeBlockingWrite();
      if (call.isOutstanding()) {
        dispatcher.dispatchCall(call);
      }
    }
    entry.blockedCalls.clear();
  }

  private static List<RowId> listRows(String table, List<Mutation> mutations) {
    return mutations.stream().map(mutation -> new RowId(table, mutation.key())).distinct().toList();
  }
}
