package io.twoshape.store.replication;

import io.twoshape.core.driver.ShardStatus;
import java.time.Duration;

/**
 * A shard leader's end of the stream between the sites. A cutover replaces one kind with the other.
 */
public sealed interface StreamEnd permits StreamSender, StreamReceiver {
  /** How long the other end may be silent and still count as reachable. */
  Duration REACHABLE_TIMEOUT = Duration.ofSeconds(1);

  void onMessage(int senderId, StreamMessage message);

  /** Returns the node id of the leader at the other site, or 0. */
  int getPeerId();

  ShardStatus.Replication getStatus();

  /** Returns whether a site copy would start again under a leader that has restarted during it. */
  boolean hasCopyProgress();

  void close();
}
