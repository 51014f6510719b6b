package io.twoshape.storenode.rows;

import io.twoshape.client.ScanPage;
import io.twoshape.core.row.VersionedRow;
import io.twoshape.server.FutureResults;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** Reads shards page by page. */
final class ShardScans {
  private record PendingPage(int shard, CompletableFuture<ScanPage> page) {}

  private ShardScans() {}

  /** Scans several shards at once, and requests each one's next page before handling its last. */
  static void scanShards(
      Iterator<Integer> shards,
      int parallelScanCountMax,
      BiFunction<Integer, String, CompletableFuture<ScanPage>> requestPageAfterKey,
      Consumer<List<VersionedRow>> onPage) {
    Queue<PendingPage> pending = new ArrayDeque<>();
    while (!pending.isEmpty() || shards.hasNext()) {
      while (pending.size() < parallelScanCountMax && shards.hasNext()) {
        int shard = shards.next();
        pending.add(new PendingPage(shard, requestPageAfterKey.apply(shard, "")));
      }
      PendingPage oldest = pending.remove();
      ScanPage page = ClientCalls.callClient(() -> FutureResults.awaitResult(oldest.page()));
      if (page.resumeAfterKey() != null) {
        pending.add(
            new PendingPage(
                oldest.shard(), requestPageAfterKey.apply(oldest.shard(), page.resumeAfterKey())));
      }
      onPage.accept(page.rows());
    }
  }
}
