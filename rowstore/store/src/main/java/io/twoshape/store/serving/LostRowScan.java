package io.twoshape.store.serving;

import io.twoshape.core.row.RefusalException;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.protocol.ClientMessage;
import io.twoshape.protocol.Operation;
import io.twoshape.protocol.Result;
import io.twoshape.store.shard.ShardContext;
import io.twoshape.store.state.ShardState;
import io.twoshape.store.state.VersionFloors;
import io.twoshape.store.storage.TableView;
import java.util.function.Consumer;

/**
 * Reads a replica's rows without the checks of a client's request, for the export of a lost site.
 */
public final class LostRowScan {
  private LostRowScan() {}

  /**
   * Calls back with a page of the scan in {@code request}, or with a refusal. Each row has the
   * version of its last write, because a version floor that the survivor lacks would mark every row
   * as lost.
   */
  public static void readPage(
      ShardContext shard,
      EventLoop loop,
      ClientMessage.Request request,
      Consumer<Result> onResult) {
    ShardState state = shard.state();
    try {
      Target target = Target.resolve(request, state.getCatalog(), VersionFloors.NONE);
      PageScan scan = new PageScan(target, (Operation.Scan) request.operation(), loop::nanoTime);
      TableView view = state.getStorage().getTable(target.tableId()).openView();
      loop.offload(
          EventLoop.Pool.STORAGE,
          () -> scan.readPage(view),
          result -> {
            view.close();
            onResult.accept(result);
          });
    } catch (RefusalException refusal) {
      onResult.accept(Target.toResult(refusal));
    }
  }
}
