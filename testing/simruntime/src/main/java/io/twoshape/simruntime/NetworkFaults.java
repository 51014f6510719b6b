package io.twoshape.simruntime;

import java.time.Duration;

/**
 * Random message faults. Each rate is a probability for one message.
 *
 * @param delayRate how often a message takes up to {@code delayMax} longer, so later ones overtake
 *     it
 */
public record NetworkFaults(
    double lossRate, double duplicationRate, double delayRate, Duration delayMax) {
  public static final NetworkFaults NONE = new NetworkFaults(0, 0, 0, Duration.ZERO);
}
