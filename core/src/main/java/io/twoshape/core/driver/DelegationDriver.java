package io.twoshape.core.driver;

import io.twoshape.core.epoch.Epoch;
import io.twoshape.core.runtime.Network;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * Lets a Raft group at a cutover's target, the <em>decider</em>, order a seal and its decision in
 * place of the control leader. Use it on a control node's event loop.
 */
public interface DelegationDriver {
  /** The orders of the decider's leader. */
  interface Publisher {
    /** Delivers the seal or its decision, until the next call or {@link #stop}. */
    void publishEpoch(Epoch epoch);

    void stop();
  }

  /** Returns the network between the control nodes. */
  Network getNetwork();

  /**
   * Starts the orders of the decider's leader.
   *
   * @param previous the epoch before the seal
   * @param leaderIds the nodes that probably lead a shard, which are served first
   * @param onDrained receives the index of each target shard whose committed epoch is the seal
   *     itself. A later epoch proves nothing, because it may be the abort.
   */
  Publisher startPublisher(Epoch previous, List<Integer> leaderIds, IntConsumer onDrained);

  /**
   * Sends an epoch that a follower of the decider has applied, once, to the leaders that it seals
   * or opens. Every follower sends it to all of them, so a slow one delays nothing.
   *
   * @param startFraction where in the list of those leaders to begin, from 0 to 1
   */
  void relayEpoch(Epoch previous, Epoch epoch, List<Integer> leaderIds, double startFraction);

  /**
   * Has the control leader expect {@code seal} and its two {@code decisions} in the shards'
   * reports. {@code onCommitted} receives the decision that a shard has committed, until the term
   * ends or that epoch is installed.
   */
  void watchDecisions(Epoch seal, List<Epoch> decisions, Consumer<Epoch> onCommitted);

  /**
   * Asks each source shard that has not logged the seal to log its {@code abort} instead. One such
   * <em>refusal</em> rules the handover out. The caller repeats the request.
   */
  void requestRefusal(Epoch abort);
}
