package io.twoshape.simulator.cluster;

import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** Random choices. */
public final class RandomChoices {
  private RandomChoices() {}

  public static <T> T pickOne(RandomGenerator random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** Draws a log-uniform duration, so that every order of magnitude is equally likely. */
  public static Duration drawDuration(RandomGenerator random, double millisMin, double millisMax) {
    return Duration.ofNanos(
        (long) (1e6 * millisMin * StrictMath.pow(millisMax / millisMin, random.nextDouble())));
  }
}
