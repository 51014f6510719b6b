package io.twoshape.postgres.worker;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.driver.ControlPeers;
import io.twoshape.core.driver.DatabaseProbe.Database;
import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.runtime.EventLoop;
import io.twoshape.postgres.term.Shard;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A control node's worker and, while it leads, its dispatcher. It is used on the event loop. */
public final class Workers {
  private final EventLoop loop;
  private final int shardCount;
  private final WorkerLink link;
  private final Worker worker;
  private @Nullable Dispatcher dispatcher;

  public Workers(EventLoop loop, List<Shard> shards) {
    this.loop = loop;
    shardCount = shards.size();
    link = new WorkerLink(loop, this::onMessage);
    worker = new Worker(loop, link, shards);
  }

  public void connectPeers(ControlPeers peers) {
    link.connectPeers(peers);
  }

  /** Returns the work of each shard, by its index. {@code epoch} returns the committed epoch. */
  public IntFunction<ShardWork> startTerm(
      long term, Supplier<Epoch> epoch, Predicate<Database> isReachable) {
    dispatcher = new Dispatcher(loop, link, term, shardCount, epoch, isReachable);
    return dispatcher::getWork;
  }

  public void requestLogins() {
    Optional.ofNullable(dispatcher).ifPresent(Dispatcher::requestLogins);
  }

  /** Returns why the control nodes of {@code site} could not steer the databases. */
  public Optional<String> findLoginFailure(Site site, boolean awaitsRequest) {
    return Optional.ofNullable(dispatcher)
        .flatMap(current -> current.findLoginFailure(site, awaitsRequest));
  }

  public void endTerm() {
    if (dispatcher != null) {
      dispatcher.stop();
      dispatcher = null;
    }
  }

  private void onMessage(int senderId, WorkerMessage message) {
    switch (message) {
      case WorkerMessage.Ping ping -> worker.onPing(senderId, ping);
      case WorkerMessage.Assign assign -> worker.onAssign(senderId, assign);
      case WorkerMessage.Cancel cancel -> worker.onCancel(cancel);
      case WorkerMessage.Reports reports -> {
        if (dispatcher != null) {
          dispatcher.onReports(senderId, reports);
        }
      }
    }
  }
}
