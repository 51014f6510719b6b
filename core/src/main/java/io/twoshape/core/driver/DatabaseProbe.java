package io.twoshape.core.driver;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.Epoch;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * What any control node can do with external databases, without a term. Its methods are called on
 * the event loop, and must not block. It holds no connection while nobody calls it.
 */
public interface DatabaseProbe {
  /** One shard's database at one site. */
  record Database(Site site, int shard) {}

  /**
   * Opens a new connection to each of {@code databases}. Calls back later, on the loop, with those
   * that have not answered within {@code timeout}.
   */
  void findUnreachable(
      List<Database> databases, Duration timeout, Consumer<List<Database>> onUnreachable);

  /**
   * Starts to let a restarted primary of {@code shard} accept writes, if both of its databases show
   * that this is safe.
   *
   * @param knownEpoch the newest epoch that this node has applied, which may be old
   */
  void confirmPrimary(int shard, Epoch knownEpoch);
}
