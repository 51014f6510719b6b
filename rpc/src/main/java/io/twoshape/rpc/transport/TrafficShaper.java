package io.twoshape.rpc.transport;

import io.twoshape.core.cluster.Site;
import io.twoshape.core.runtime.EventLoop;
import org.jspecify.annotations.Nullable;

/**
 * Delays or drops the messages of the connections on one loop, and is used on that loop only.
 * Handshakes and heartbeats bypass it. The default methods pass every message.
 */
public interface TrafficShaper {
  TrafficShaper NONE = new TrafficShaper() {};

  /** What the transport does with a message. */
  enum Action {
    PASS,
    DELAY,
    DROP
  }

  /** Creates the shaper for {@code loop} of the network with {@code nodeId} at {@code site}. */
  interface Factory {
    TrafficShaper createShaper(EventLoop loop, int nodeId, @Nullable Site site);
  }

  default Action classifyOutput(Remote remote) {
    return Action.PASS;
  }

  /** Never returns {@link Action#DELAY} for a node: between nodes, the sender adds the delay. */
  default Action classifyInput(Remote remote) {
    return Action.PASS;
  }

  /** Runs {@code write} exactly once, after the earlier writes to {@code remote}. */
  default void delayOutput(Remote remote, int byteCount, Runnable write) {
    write.run();
  }

  /** Runs {@code delivery} after the earlier ones, or drops it if the queue is full. */
  default void delayInput(Runnable delivery) {
    delivery.run();
  }
}
