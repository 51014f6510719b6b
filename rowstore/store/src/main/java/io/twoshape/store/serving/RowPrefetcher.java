package io.twoshape.store.serving;

import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.schema.Table;
import io.twoshape.protocol.Operation;
import io.twoshape.raft.RaftHost;
import io.twoshape.store.shard.ShardContext;
import java.util.List;
import java.util.function.Consumer;

/**
 * Loads a request's rows into memory on another thread, so that a table larger than memory does not
 * block the event loop. To the protocol, this is only a delay of the request.
 */
public final class RowPrefetcher {
  private static final int PENDING_KEY_COUNT_MAX = 4096;
  private static final long PENDING_BYTES_MAX = 16 << 20;

  private final RaftHost raft;
  private int pendingKeyCount;
  private long pendingBytes;

  public RowPrefetcher(RaftHost raft) {
    this.raft = raft;
  }

  /** Passes the call to {@code onLoaded} later, or refuses it if too many wait for the disk. */
  public void prefetchRows(ShardContext shard, ServerCall call, Consumer<ServerCall> onLoaded) {
    if (pendingKeyCount >= PENDING_KEY_COUNT_MAX || pendingBytes >= PENDING_BYTES_MAX) {
      call.replyRetry(ErrorCode.OVERLOADED, shard.group().getLeaderId());
      return;
    }
    Table table = shard.state().getCommittedEpoch().findTable(call.request().table());
    if (table == null) {
      // Only a pending epoch has the table, so it has no rows.
      onLoaded.accept(call.markPrefetched());
      return;
    }
    List<String> keys = listKeys(call.request().operation());
    int bytes = call.estimateHeapBytes();
    pendingKeyCount += keys.size();
    pendingBytes += bytes;
    raft.probeDisk();
    shard
        .state()
        .getStorage()
        .getTable(table.id())
        .prefetchRows(
            keys,
            () -> {
              pendingKeyCount -= keys.size();
              pendingBytes -= bytes;
              onLoaded.accept(call.markPrefetched());
            });
  }

  private static List<String> listKeys(Operation operation) {
    return switch (operation) {
      case Operation.Get get -> List.of(get.key());
      case Operation.Write write -> write.mutations().stream().map(Mutation::key).toList();
      case Operation.Scan _ -> List.of();
    };
  }
}
