package io.twoshape.orchestrator;

import io.twoshape.core.codec.Codecs;
import io.twoshape.core.codec.Tag;
import io.twoshape.core.epoch.EpochSummary;
import io.twoshape.core.runtime.Peer;
import io.twoshape.core.runtime.Protocol;
import io.twoshape.orchestrator.log.Change;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The messages between the control leader and the control nodes of a cutover's target. */
public sealed interface DeciderMessage {
  Duration QUERY_INTERVAL = Duration.ofMillis(100);

  /** Three missed replies. */
  Duration REPLY_AGE_MAX = QUERY_INTERVAL.multipliedBy(4);

  Protocol<DeciderMessage> PROTOCOL =
      new Protocol<>(
          24,
          Codecs.derive(DeciderMessage.class),
          Peer.Role.NODE,
          Protocol.TrafficClass.INTERACTIVE);

  /**
   * Asks for a {@link Reply}.
   *
   * @param decider the committed group that the recipient must join; null before there is one
   * @param withdrawn whether that group must abort its seal, unless it has decided
   */
  @Tag(1)
  record Query(Change.@Nullable Decider decider, boolean withdrawn) implements DeciderMessage {}

  /**
   * The state of a node's replica. A new leader and a new decision also send it unasked.
   *
   * @param nonce identifies the node's process
   * @param incarnation that of its replica; 0 if it has none
   * @param epoch the seal or the decision that the group has committed; or null
   * @param abortReason empty unless the group has aborted by itself
   * @param timerDelayMillis see {@link TimerDelayMeter}
   */
  @Tag(2)
  record Reply(
      long nonce,
      long incarnation,
      boolean leads,
      @Nullable EpochSummary epoch,
      String abortReason,
      long timerDelayMillis)
      implements DeciderMessage {}
}
