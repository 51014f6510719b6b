package io.twoshape.orchestrator;

import java.time.Duration;

/**
 * The orchestrator's thresholds. None of them affects safety.
 *
 * @param quietPeriod how long a shape must be unused before a step refuses it
 * @param cutoverLagMax the replication lag or request delay above which a cutover does not seal
 * @param drainTimeout how long a seal may wait for its drain proofs before it is aborted
 * @param cutoverInterval how long writes stay open between two seals, at least
 * @param deadNodeTimeout how long a store node may be silent before its replicas are rebuilt
 */
public record ControlSettings(
    Duration quietPeriod,
    Duration cutoverLagMax,
    Duration drainTimeout,
    Duration cutoverInterval,
    Duration deadNodeTimeout) {
  /**
   * The drain timeout leaves room for two elections within the 2 s bound on the write pause. The
   * switch interval equals that bound, so a write that meets one seal ends before the next.
   */
  public static final ControlSettings DEFAULTS =
      new ControlSettings(
          Duration.ofSeconds(10),
          Duration.ofMillis(250),
          Duration.ofMillis(500),
          Duration.ofSeconds(2),
          Duration.ofMinutes(1));
}
